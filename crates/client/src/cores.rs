//! Typed methods for a bank whose accounts are in its own core. Times are milliseconds since the Unix epoch.

use serde::{Deserialize, Serialize};

use crate::{
    Bytes, Client, Error, Ref,
    payments::{AccountStatement, Order, Payment, Period, Return},
    settlement::Party,
};

#[derive(Clone, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
pub struct Holder {
    /// Such as an IBAN.
    pub account: String,
    pub name: String,
}

/// Up to 8,192 bytes in all.
#[derive(Clone, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
pub struct Details {
    pub payer: Holder,
    pub payee: Holder,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub end_to_end_id: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub remittance: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub data: Option<Bytes>,
    /// Only `return_payment` sets it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub return_of: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    In,
    Out,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Offered,
    Accepted,
    Declined,
    Committed,
    Released,
    /// It may have been pruned.
    TooOld,
    /// It may have ended before a restore. Wait for its end, or ask again.
    Unknown,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Offered,
    Committed,
    Released,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[non_exhaustive]
pub struct CorePayment {
    pub key: String,
    pub direction: Direction,
    pub state: State,
    pub id: String,
    /// The other one.
    pub bank: String,
    /// The ledger's account that pays.
    pub account: u64,
    pub amount: i64,
    pub deadline: u64,
    pub code: Option<String>,
    pub reason: Option<String>,
    pub details: Option<Details>,
    /// A restore has lost them, and the other bank has yet to say whether it has them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_details: bool,
    /// The code is the payee's core's own.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub by_core: bool,
}

/// Its `key` and `event` may come again.
#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[non_exhaustive]
pub struct CoreRow {
    pub number: u64,
    pub at: u64,
    pub key: String,
    pub direction: Direction,
    pub event: Event,
    pub id: String,
    pub bank: String,
    pub account: u64,
    pub amount: i64,
    /// Money that moved with no offer has none.
    pub deadline: Option<u64>,
    pub code: Option<String>,
    pub reason: Option<String>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub by_core: bool,
    pub reference: Option<String>,
    /// How many such rows came just before it with the same ID, direction and other side, as legs of one settlement do.
    pub earlier_legs: Option<u32>,
    pub details: Option<Details>,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[non_exhaustive]
pub struct CorePage {
    pub rows: Vec<CoreRow>,
    pub next: String,
    pub more: bool,
    /// The bank has been restored: answer again each offer that has no end.
    pub last_shared: Option<u64>,
    /// What the hub calls this bank, once it has had an offer.
    pub own_name: Option<String>,
}

#[derive(Clone, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
pub struct Verdict {
    pub key: String,
    /// With none, the offer is accepted.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub code: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[non_exhaustive]
pub struct CoreTerms {
    /// The settlement account.
    pub account: u64,
    pub currency: Option<String>,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[non_exhaustive]
pub struct CoreReturns {
    pub parts: Vec<CorePayment>,
    /// The bank may lack parts that were refunded up to then: it was restored or deployed anew, or has pruned them.
    pub restored: Option<u64>,
}

/// What a bank's `core` gives. What its `payer` gives has only `pay`.
#[derive(Clone)]
pub struct Core(pub Client, pub Ref);

impl Core {
    pub async fn terms(&self) -> Result<CoreTerms, Error> {
        self.0.read(self.1, "terms", &()).await
    }

    /// Up to then the bank's entries in ISO 20022 have references of an earlier form. The first call fixes that time for good.
    pub async fn upgraded(&self) -> Result<u64, Error> {
        self.0.read(self.1, "upgraded", &()).await
    }

    pub async fn pay(&self, order: &Order) -> Result<Payment, Error> {
        self.0.repeatable().call(self.1, "pay", &(order,)).await
    }

    pub async fn return_payment(&self, terms: &Return) -> Result<Payment, Error> {
        self.0.repeatable().call(self.1, "return_payment", &(terms,)).await
    }

    /// It waits up to 20 s for a row. An end has details only if `whole` is true.
    pub async fn follow(
        &self,
        after: Option<&str>,
        limit: Option<usize>,
        whole: bool,
    ) -> Result<CorePage, Error> {
        self.0.read(self.1, "follow", &(after, limit, whole)).await
    }

    /// Up to 1,000. The first verdict on an offer stands.
    pub async fn answer(&self, verdicts: &[Verdict]) -> Result<Vec<State>, Error> {
        self.0.repeatable().call(self.1, "answer", &(verdicts,)).await
    }

    /// A bank's root and its readers have this too.
    pub async fn look_up(&self, id: &str) -> Result<Vec<CorePayment>, Error> {
        self.0.read(self.1, "look_up", &(id,)).await
    }

    /// Only the one with that key, however many have its ID.
    pub async fn look_up_key(&self, key: &str) -> Result<Option<CorePayment>, Error> {
        self.0.read(self.1, "look_up_key", &(key,)).await
    }

    /// The parts that were sent to return one payer's payment.
    pub async fn returns_to(&self, id: &str, payer: &Party) -> Result<CoreReturns, Error> {
        self.0.read(self.1, "returns", &(id, payer)).await
    }

    /// The parts that were sent to return the payments under an ID. Their details' `return_of` tells them from any others.
    pub async fn returns(&self, id: &str) -> Result<CoreReturns, Error> {
        self.0.read(self.1, "returns", &(id,)).await
    }

    /// The settlement account's.
    pub async fn statement(&self, period: Period, after: Option<&str>) -> Result<AccountStatement, Error> {
        self.0.read(self.1, "statement", &(period, after, 1000)).await
    }

    pub async fn balance_at(&self, time: u64) -> Result<i64, Error> {
        self.0.read(self.1, "balance_at", &(time,)).await
    }
}
