//! Typed methods for the shipped bank, hub and screen. Times are milliseconds since the Unix epoch.

use serde::{Deserialize, Serialize};

use crate::{
    Client, Error, Ref,
    cores::Details,
    settlement::{Entry, Page, Party},
};

/// What a payer learns by a check of the name.
#[derive(PartialEq, Eq, Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reveal {
    Name,
    #[default]
    NameIfClose,
    Match,
    Nothing,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Alias {
    pub alias: String,
    pub account: u64,
    pub name: String,
    pub reveal: Reveal,
    /// The account that has it now, if it is to move.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub moved_from: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Likeness {
    Match,
    CloseMatch,
    NoMatch,
    Unchecked,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Checked {
    pub result: Likeness,
    pub name: Option<String>,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Payee {
    /// `ALIAS@BANK`.
    Alias(String),
    Account(Party),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Queueing {
    pub deadline: u64,
    /// A higher one is paid first.
    pub priority: u8,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Order {
    /// Save it first: to repeat an order under its ID never pays twice.
    pub id: String,
    pub account: u64,
    pub to: Payee,
    pub amount: i64,
    pub reference: Option<String>,
    /// Pay only if the alias is in this name.
    pub name: Option<String>,
    pub queue: Option<Queueing>,
    /// If funds are short, fail and leave the ID unused.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_wait: bool,
    /// No commit is decided after it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub deadline: Option<u64>,
    /// With these it goes to `@BANK`, and is first offered to that one's core.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub details: Option<Details>,
}

impl Order {
    pub fn new(id: String, account: u64, to: Payee, amount: i64) -> Self {
        Self {
            id,
            account,
            to,
            amount,
            reference: None,
            name: None,
            queue: None,
            may_wait: false,
            deadline: None,
            details: None,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PaymentOutcome {
    Requested,
    Queued,
    /// It has left, and may be paid or not.
    Pending,
    Committed,
    Refunded,
    Refused,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Payment {
    pub id: String,
    pub outcome: PaymentOutcome,
    pub account: u64,
    pub payee: Party,
    pub amount: i64,
    pub reference: Option<String>,
    pub name: Option<String>,
    pub deadline: Option<u64>,
    pub priority: Option<u8>,
    pub code: Option<String>,
    pub reason: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Return {
    /// The first payment's ID, and the account that it paid.
    pub payment: String,
    pub account: u64,
    /// By default, all that is left.
    pub amount: Option<i64>,
    /// From 1, which is the default. A repeat of a part returns nothing more.
    pub part: Option<u32>,
    pub reference: Option<String>,
    pub payer: Option<Party>,
    /// Needed if the first payment had details.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub deadline: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub details: Option<Details>,
}

#[derive(Clone, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
pub struct Request {
    pub id: String,
    /// The account that is to be paid.
    pub account: u64,
    /// `ALIAS@BANK`.
    pub payer: String,
    pub amount: i64,
    pub expires: u64,
    pub reference: Option<String>,
    /// The payee's, for the payer to see.
    pub name: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RequestState {
    Open,
    Paid,
    Declined,
    Expired,
    /// Its payer accepted it, but the payment was refunded.
    Failed,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[non_exhaustive]
pub struct RequestStatus {
    pub state: RequestState,
    pub terms: Request,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Notice {
    pub number: u64,
    pub at: u64,
    pub payment: Option<Payment>,
    pub request: Option<RequestStatus>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Period {
    pub since: Option<u64>,
    pub before: Option<u64>,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[non_exhaustive]
pub struct AccountStatement {
    pub rows: Vec<Entry>,
    pub next: Option<String>,
    /// Earlier lines may have been pruned.
    pub whole_since: Option<u64>,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Position {
    pub ledger: String,
    pub currency: Option<String>,
    /// What the other members owe it.
    pub net: i128,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Window {
    pub number: u64,
    pub closed: Option<u64>,
    pub positions: Vec<Position>,
}

/// What one settlement adds to a bank's position.
#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Netted {
    pub id: String,
    /// The account whose own ID that is.
    pub payer: Option<Party>,
    pub amount: i128,
}

/// A leg of an exchange, at a screened account.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Agreed {
    /// Its address, if the hook screens this account at several ledgers of the currency.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ledger: Option<String>,
    pub currency: Option<String>,
    pub account: u64,
    pub amount: i64,
}

/// A bank's root, or one of its readers.
#[derive(Clone)]
pub struct Bank(pub Client, pub Ref);

impl Bank {
    pub async fn join(&self, hub: &str) -> Result<(), Error> {
        self.0.call(self.1, "join", &(hub,)).await
    }

    /// Sends through `hub` from now on, and answers all of a scheme's `hubs`.
    pub async fn join_scheme(&self, hub: &str, hubs: &[String]) -> Result<(), Error> {
        self.0.call(self.1, "join_scheme", &(hub, hubs)).await
    }

    pub async fn use_core(&self, account: u64) -> Result<(), Error> {
        self.0.call(self.1, "use_core", &(account,)).await
    }

    /// For a [`Core`](crate::cores::Core).
    pub async fn core(&self) -> Result<Ref, Error> {
        self.0.call(self.1, "core", &()).await
    }

    /// It has only `pay`. With `holders`, it pays only from those accounts of a core.
    pub async fn payer(&self, accounts: &[(u64, u64)], holders: Option<&[String]>) -> Result<Ref, Error> {
        self.0.call(self.1, "payer", &(accounts, holders)).await
    }

    pub async fn revoke_given(&self, given: Ref) -> Result<(), Error> {
        self.0.call(self.1, "revoke_given", &(given,)).await
    }

    pub async fn set_aliases(&self, aliases: &[Alias]) -> Result<(), Error> {
        self.0.call(self.1, "set_aliases", &(aliases,)).await
    }

    pub async fn remove_aliases(&self, aliases: &[String]) -> Result<(), Error> {
        self.0.call(self.1, "remove_aliases", &(aliases,)).await
    }

    pub async fn check_payee(&self, to: &str, name: Option<&str>) -> Result<Checked, Error> {
        self.0.read(self.1, "check_payee", &(to, name)).await
    }

    pub async fn pay(&self, order: &Order) -> Result<Payment, Error> {
        self.0.repeatable().call(self.1, "pay", &(order,)).await
    }

    /// With `wait`, it waits up to 20 s for an open one to end.
    pub async fn payment(&self, account: u64, id: &str, wait: bool) -> Result<Option<Payment>, Error> {
        self.0.read(self.1, "payment", &(account, id, wait)).await
    }

    pub async fn queued(&self, account: u64, after: Option<&str>) -> Result<Page<Payment>, Error> {
        self.0.read(self.1, "queued", &(account, after)).await
    }

    pub async fn cancel(&self, account: u64, id: &str) -> Result<Payment, Error> {
        self.0.repeatable().call(self.1, "cancel", &(account, id)).await
    }

    pub async fn return_payment(&self, terms: &Return) -> Result<Payment, Error> {
        self.0.repeatable().call(self.1, "return_payment", &(terms,)).await
    }

    /// A repeat says how it stands.
    pub async fn request(&self, request: &Request) -> Result<RequestStatus, Error> {
        self.0.repeatable().call(self.1, "request", &(request,)).await
    }

    pub async fn requests(&self, account: u64, after: Option<&str>) -> Result<Page<Payment>, Error> {
        self.0.read(self.1, "requests", &(account, after)).await
    }

    pub async fn accept(&self, account: u64, id: &str) -> Result<Payment, Error> {
        self.0.repeatable().call(self.1, "accept", &(account, id)).await
    }

    pub async fn decline(&self, account: u64, id: &str) -> Result<Payment, Error> {
        self.0.repeatable().call(self.1, "decline", &(account, id)).await
    }

    pub async fn statement(
        &self,
        account: u64,
        period: Period,
        after: Option<&str>,
    ) -> Result<AccountStatement, Error> {
        self.0.read(self.1, "statement", &(account, period, after)).await
    }

    pub async fn balance_at(&self, account: u64, time: u64) -> Result<i64, Error> {
        self.0.read(self.1, "balance_at", &(account, time)).await
    }

    pub async fn currency(&self) -> Result<Option<String>, Error> {
        self.0.read(self.1, "currency", &()).await
    }

    /// It waits up to 20 s for a notice.
    pub async fn follow(&self, after: Option<&str>) -> Result<Page<Notice>, Error> {
        self.0.read(self.1, "follow", &(after,)).await
    }

    /// With no number, the open one.
    pub async fn window(&self, number: Option<u64>) -> Result<Window, Error> {
        self.0.read(self.1, "window", &(number,)).await
    }

    pub async fn window_payments(&self, number: u64, after: Option<u64>) -> Result<Page<Netted, u64>, Error> {
        self.0.read(self.1, "window_payments", &(number, after)).await
    }
}

/// A hub's root, or one of its readers.
#[derive(Clone)]
pub struct Hub(pub Client, pub Ref);

impl Hub {
    /// `bank` is that vat's address.
    pub async fn admit(&self, ledger: &str, bank: &str) -> Result<(), Error> {
        self.0.call(self.1, "admit", &(ledger, bank)).await
    }

    pub async fn expel(&self, ledger: &str) -> Result<(), Error> {
        self.0.call(self.1, "expel", &(ledger,)).await
    }

    /// Makes one scheme of the hubs at these addresses, each of which must be told the same.
    pub async fn link(&self, hubs: &[String]) -> Result<(), Error> {
        self.0.call(self.1, "link", &(hubs,)).await
    }

    pub async fn close_window(&self, number: u64) -> Result<Window, Error> {
        self.0.call(self.1, "close_window", &(number,)).await
    }

    /// With no number, the open one.
    pub async fn window(&self, number: Option<u64>) -> Result<Window, Error> {
        self.0.read(self.1, "window", &(number,)).await
    }

    /// The `payer` is needed if several have paid under the ID.
    pub async fn window_of(&self, id: &str, payer: Option<&Party>) -> Result<Option<u64>, Error> {
        self.0.read(self.1, "window_of", &(id, payer)).await
    }
}

/// A screen's root.
#[derive(Clone)]
pub struct Screen(pub Client, pub Ref);

impl Screen {
    pub async fn agree(&self, id: &str, legs: &[Agreed], until: u64) -> Result<(), Error> {
        self.0.call(self.1, "agree", &(id, legs, until)).await
    }
}
