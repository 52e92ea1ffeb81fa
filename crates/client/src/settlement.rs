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
    pub balance: i64,
    /// `None` for an opening balance.
    pub id: Option<String>,
    pub payer: Option<Party>,
    pub payee: Option<Party>,
    pub reference: Option<String>,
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

/// An escrow's root, or one of its desks.
#[derive(Clone)]
pub struct Escrow(pub Client, pub Ref);

impl Escrow {
    /// A repeat gets the present status.
    pub async fn settle(&self, settlement: &Settlement) -> Result<Status, Error> {
        self.0.call(self.1, "settle", &(settlement,)).await
    }

    /// With a saved idempotency key, a repeat waits for the first call's answer.
    pub async fn settle_with_key(&self, settlement: &Settlement, key: &str) -> Result<Status, Error> {
        self.0.call_with_key(self.1, "settle", &(settlement,), key).await
    }

    pub async fn status(&self, id: &str) -> Result<Option<Status>, Error> {
        self.0.read(self.1, "status", &(id,)).await
    }

    /// Returns the ledger's teller.
    pub async fn connect(&self, ledger: &str, mandate: Ref) -> Result<Ref, Error> {
        self.0.call(self.1, "connect", &(ledger, mandate)).await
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

    pub async fn mandate(&self, name: &str, terms: &MandateTerms) -> Result<Ref, Error> {
        self.0.call(self.1, "mandate", &(name, terms)).await
    }
}
