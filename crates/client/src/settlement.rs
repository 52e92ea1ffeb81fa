//! Typed methods for the shipped escrow and ledger.

use serde::{Deserialize, Serialize};

use crate::{Bytes, Client, Error, Ref};

/// A dated ID for a settlement: a version 7 UUID.
pub fn new_id() -> String {
    uuid::Uuid::now_v7().to_string()
}

#[derive(Clone, Debug, Serialize)]
pub struct Leg {
    /// A teller.
    pub ledger: Ref,
    pub account: u64,
    /// Negative to pay, and positive to receive.
    pub amount: i64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub memo: Option<Bytes>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub currency: Option<String>,
}

impl Leg {
    pub fn new(ledger: Ref, account: u64, amount: i64) -> Self {
        Self { ledger, account, amount, memo: None, currency: None }
    }
}

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum WaitUntil {
    Applied,
    Decided,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Settlement {
    /// From [`new_id`]. Save it first: to repeat a settlement under its ID never pays twice.
    pub id: String,
    pub legs: Vec<Leg>,
    /// Text for both parties' statements.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reference: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timeout_ms: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub when: Option<Ref>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub note: Option<Bytes>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub wait_until: Option<WaitUntil>,
    /// If funds are short, fail and leave the ID unused.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub may_wait: bool,
    /// The ID is the one paying account's own, so others may use it too.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub id_per_payer: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Pending,
    Committed,
    Refunded,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Status {
    pub id: String,
    /// The account whose own ID that is.
    pub payer: Option<Party>,
    pub outcome: Outcome,
    pub applied: bool,
    /// Why it was refunded.
    pub code: Option<String>,
    pub reason: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Balance {
    pub account: u64,
    pub balance: i64,
    pub held: i64,
    pub incoming: i64,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Party {
    pub ledger: String,
    pub account: u64,
}

/// One line of a ledger's statement.
#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Entry {
    pub number: u64,
    pub at: Option<u64>,
    pub account: u64,
    pub amount: i64,
    /// `None` for a line that a recovery wrote.
    pub balance: Option<i64>,
    /// `None` for an opening balance.
    pub id: Option<String>,
    pub payer: Option<Party>,
    pub payee: Option<Party>,
    pub reference: Option<String>,
    /// If a restore has left `at` a guess: the earliest and the latest that it can be.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub between: Option<(u64, u64)>,
}

/// Part of a statement. Pass `next` back for the rest.
#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Statement {
    pub rows: Vec<Entry>,
    pub next: String,
    pub more: bool,
}

/// Accounts are ranges, with both ends included.
#[derive(Clone, Debug, Default, Serialize)]
pub struct MandateTerms {
    pub debit: Vec<(u64, u64)>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub credit: Option<Vec<(u64, u64)>>,
    pub limit: u64,
}

/// Part of a listing. Pass `next` back for the rest.
#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Page<Row, Cursor = String> {
    pub rows: Vec<Row>,
    pub next: Option<Cursor>,
    /// For a listing that can be followed, whose `next` never ends: whether it has more rows already.
    pub more: Option<bool>,
    /// For a bank's notices, after a restore: the number after which rows come anew.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_shared: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Payer {
    /// A teller.
    pub ledger: Ref,
    pub account: u64,
}

/// A place in the file's `ledgers`, an account there, an amount, and a reference.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Item(pub usize, pub u64, pub i64, pub Option<String>);

/// One account pays many. It may be sent again, and pays nothing twice.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PaymentFile {
    pub id: String,
    pub payer: Payer,
    /// The payees' tellers.
    pub ledgers: Vec<Ref>,
    pub items: Vec<Item>,
    /// For a file that goes in parts: how many items it has in all, and the place of the first of these.
    pub count: Option<u32>,
    pub first: u32,
    pub timeout_ms: Option<u64>,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[non_exhaustive]
pub struct FileStatus {
    pub id: String,
    pub count: u32,
    pub received: u32,
    pub committed: u32,
    pub refunded: u32,
    pub refused: u32,
    pub done: bool,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[non_exhaustive]
pub struct ItemOutcome {
    pub item: u32,
    /// It has none if it was refused.
    pub outcome: Option<Outcome>,
    pub code: Option<String>,
    pub reason: Option<String>,
}

/// An escrow before version 0.6 knew some ledgers only by a number.
#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Label {
    Name(String),
    Number(u64),
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Posting {
    pub leg: u32,
    pub ledger: Label,
    pub account: u64,
    pub amount: i64,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Decided {
    pub number: u64,
    pub at: u64,
    pub id: String,
    /// The account whose own ID that is.
    pub payer: Option<Party>,
    pub outcome: Outcome,
    /// It has none if it was `settled_by` another escrow.
    pub legs: Vec<Posting>,
    pub settled_by: Option<String>,
    pub code: Option<String>,
    pub reason: Option<String>,
    pub reference: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Filter {
    pub ledger: Option<String>,
    pub since: Option<u64>,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Awaited {
    pub party: String,
    pub name: Option<String>,
    pub why: String,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Recovery {
    pub open: bool,
    pub directory: Option<String>,
    pub fetched: u64,
    pub waits_for: Vec<Awaited>,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Freeze {
    All,
    Debits,
    Credits,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
pub struct Limits {
    pub payment: Option<u64>,
    pub day: Option<u64>,
    /// How long after midnight in UTC the account's day begins.
    pub day_starts_ms: u32,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Controls {
    pub frozen: Option<Freeze>,
    pub closed: bool,
    pub limits: Limits,
    pub paid_today: u64,
    /// The part of that which a restore gave back, and which may have been paid earlier.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub doubtful: Option<u64>,
}

/// The ledger asks the vat at the address `hook` about legs that credit or debit these ranges of accounts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Screening {
    pub hook: String,
    pub credits: Vec<(u64, u64)>,
    pub debits: Vec<(u64, u64)>,
}

/// Every credit, and no debit.
impl Default for Screening {
    fn default() -> Self {
        Self { hook: String::new(), credits: vec![(0, u64::MAX)], debits: Vec::new() }
    }
}

/// The methods by which an escrow's or a ledger's root recovers.
#[derive(Clone)]
pub struct Recovering(Client, Ref);

impl Recovering {
    pub async fn recovery(&self) -> Result<Recovery, Error> {
        self.0.read(self.1, "recovery", &()).await
    }

    pub async fn enrol(&self, directory: &str, key: Option<&str>) -> Result<(), Error> {
        self.0.call(self.1, "enrol", &(directory, key)).await
    }

    pub async fn recovery_key(&self) -> Result<String, Error> {
        self.0.read(self.1, "recovery_key", &()).await
    }

    pub async fn open_without(&self, party: &str) -> Result<(), Error> {
        self.0.call(self.1, "open_without", &(party,)).await
    }

    pub async fn gone(&self, party: &str) -> Result<(), Error> {
        self.0.call(self.1, "gone", &(party,)).await
    }
}

/// An escrow's root, or one of its desks or readers.
#[derive(Clone)]
pub struct Escrow(pub Client, pub Ref);

impl Escrow {
    /// A repeat gets the present status.
    pub async fn settle(&self, settlement: &Settlement) -> Result<Status, Error> {
        self.0.repeatable().call(self.1, "settle", &(settlement,)).await
    }

    /// With a saved idempotency key, a repeat waits for the first call's answer.
    pub async fn settle_with_key(&self, settlement: &Settlement, key: &str) -> Result<Status, Error> {
        self.0.repeatable().call_with_key(self.1, "settle", &(settlement,), key).await
    }

    pub async fn status(&self, id: &str) -> Result<Option<Status>, Error> {
        self.0.read(self.1, "status", &(id,)).await
    }

    /// For a settlement with `id_per_payer`, such as a bank's payment.
    pub async fn status_of(&self, id: &str, payer: &Party) -> Result<Option<Status>, Error> {
        self.0.read(self.1, "status_of", &(id, payer)).await
    }

    pub async fn submit_file(&self, file: &PaymentFile) -> Result<FileStatus, Error> {
        self.0.repeatable().call(self.1, "submit_file", &(file,)).await
    }

    pub async fn file(&self, id: &str) -> Result<Option<FileStatus>, Error> {
        self.0.read(self.1, "file", &(id,)).await
    }

    /// It waits up to 20 s for the next item to end.
    pub async fn file_outcomes(&self, id: &str, after: Option<u32>) -> Result<Page<ItemOutcome, u32>, Error> {
        self.0.read(self.1, "file_outcomes", &(id, after)).await
    }

    pub async fn outcomes(&self, after: Option<&str>, filter: &Filter) -> Result<Page<Decided>, Error> {
        self.0.read(self.1, "outcomes", &(after, None::<u32>, filter)).await
    }

    pub fn recovering(&self) -> Recovering {
        Recovering(self.0.clone(), self.1)
    }

    /// Returns the ledger's teller.
    pub async fn connect(&self, ledger: &str, mandate: Ref) -> Result<Ref, Error> {
        self.0.call(self.1, "connect", &(ledger, mandate)).await
    }

    /// A teller with which a leg can only pay into that member's ledger.
    pub async fn payee(&self, member: &str) -> Result<Ref, Error> {
        self.0.call(self.1, "payee", &(member,)).await
    }

    pub async fn teller(&self, ledger: &str, debit: &[(u64, u64)]) -> Result<Ref, Error> {
        self.0.call(self.1, "teller", &(ledger, debit)).await
    }
}

/// A ledger's root, or one of its readers.
#[derive(Clone)]
pub struct Ledger(pub Client, pub Ref);

impl Ledger {
    /// Returns how many were new.
    pub async fn open_accounts(&self, first: u64, count: u64, balance: i64) -> Result<u64, Error> {
        self.0.call(self.1, "open_accounts", &(first, count, balance)).await
    }

    pub async fn balance(&self, account: u64) -> Result<Balance, Error> {
        self.0.read(self.1, "balance", &(account,)).await
    }

    pub async fn statement(&self, after: Option<&str>) -> Result<Statement, Error> {
        self.0.read(self.1, "statement", &(after,)).await
    }

    pub async fn freeze(&self, account: u64, what: Freeze) -> Result<Controls, Error> {
        self.0.call(self.1, "freeze", &(account, what)).await
    }

    pub async fn unfreeze(&self, account: u64) -> Result<Controls, Error> {
        self.0.call(self.1, "unfreeze", &(account,)).await
    }

    pub async fn close_account(&self, account: u64) -> Result<Controls, Error> {
        self.0.call(self.1, "close_account", &(account,)).await
    }

    pub async fn limit_account(&self, account: u64, limits: Limits) -> Result<Controls, Error> {
        self.0.call(self.1, "limit_account", &(account, limits)).await
    }

    pub async fn controls(&self, account: u64) -> Result<Controls, Error> {
        self.0.read(self.1, "controls", &(account,)).await
    }

    pub async fn screen(&self, screening: &Screening) -> Result<(), Error> {
        self.0.call(self.1, "screen", &(screening,)).await
    }

    pub async fn end_screening(&self) -> Result<(), Error> {
        self.0.call(self.1, "end_screening", &()).await
    }

    pub async fn conflicts(&self, after: Option<&str>) -> Result<Page<String>, Error> {
        self.0.read(self.1, "conflicts", &(after,)).await
    }

    pub async fn dismiss(&self, conflict: &str) -> Result<(), Error> {
        self.0.call(self.1, "dismiss", &(conflict,)).await
    }

    pub fn recovering(&self) -> Recovering {
        Recovering(self.0.clone(), self.1)
    }

    pub async fn mandate(&self, name: &str, terms: &MandateTerms) -> Result<Ref, Error> {
        self.0.call(self.1, "mandate", &(name, terms)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_default_screening_covers_every_credit_and_no_debit() {
        let Screening { credits, debits, .. } = Screening::default();
        assert_eq!((credits, debits), (vec![(0, u64::MAX)], vec![]));
    }
}
