//! What clients give an escrow, and what they get back.

use vatkeep_sdk::prelude::*;

use super::Teller;
use crate::{
    Cause, Decision, Side, check_name,
    id::{check_id, deal_id, locked_deal_name},
    wire::{MAX_LEGS, MAX_REFERENCE_BYTES},
};

/// They must fit in one row, and one message, with the rest of their settlement.
const MAX_MEMO_BYTES: usize = 1_800_000;
const MAX_NOTE_BYTES: usize = 4096;

#[record]
#[derive(Clone, Debug)]
#[serde(deny_unknown_fields)]
pub struct Settlement {
    pub id: String,
    pub legs: Vec<Leg>,
    /// Refund if still undecided after this long.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timeout_ms: Option<u64>,
    /// Commit only if this is fulfilled, and count the timeout from then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub when: Option<Promise>,
    /// Travels with each commit and release.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub note: Option<Bytes>,
    #[serde(default, deserialize_with = "crate::or_default", skip_serializing_if = "crate::is_default")]
    pub wait_until: WaitUntil,
    /// Shown in each of its lines.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reference: Option<String>,
    /// If funds or a mandate's limit are short, or the time is up, fail and leave the ID unused, in place of a refund.
    #[serde(default, deserialize_with = "crate::or_default", skip_serializing_if = "crate::is_default")]
    pub may_wait: bool,
    /// The address of a vat that can [give the `when` again](super::CONDITIONS_GRANT), if a lost disk breaks it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub when_from: Option<String>,
    /// The ID is its one paying account's own, so that no other account's settlement can have or take it.
    #[serde(default, deserialize_with = "crate::or_default", skip_serializing_if = "crate::is_default")]
    pub id_per_payer: bool,
    /// Refund if still undecided when the escrow's wall clock has passed this.
    #[serde(default, skip_serializing_if = "Option::is_none", rename = "deadline")]
    pub deadline: Option<Time>,
}

/// When `settle` answers.
#[record]
#[derive(Clone, Copy, PartialEq, Eq, Debug, Default)]
#[serde(rename_all = "snake_case")]
pub enum WaitUntil {
    /// Every ledger has applied the outcome, or been listed as in doubt.
    #[default]
    Applied,
    /// The outcome is final, and on its way to the ledgers.
    Decided,
}

#[record]
#[derive(Clone, Debug)]
#[serde(deny_unknown_fields)]
pub struct Leg {
    /// One of the escrow's tellers. Its operator may instead give the mandate or root that was connected.
    pub ledger: Ref<Teller>,
    pub account: u64,
    /// Negative to pay, positive to receive.
    pub amount: i64,
    /// Travels with the reserve.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub memo: Option<Bytes>,
    /// It must be the ledger's. A teller knows it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub currency: Option<String>,
}

/// What an escrow calls a leg's ledger.
#[record]
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Debug)]
#[serde(untagged, expecting = "a ledger's name or number")]
pub enum Label {
    /// The name that was given to `connect`.
    Connected(String),
    /// What code before version 0.6 called a ledger that it had not connected: its reference's fingerprint.
    Direct(u64),
}

impl Leg {
    pub fn new<T>(ledger: Ref<T>, account: u64, amount: i64) -> Self {
        Self { ledger: ledger.cast(), account, amount, memo: None, currency: None }
    }
}

impl Settlement {
    pub fn new(id: impl Into<String>, legs: Vec<Leg>) -> Self {
        Self {
            id: id.into(),
            legs,
            timeout_ms: None,
            when: None,
            note: None,
            wait_until: WaitUntil::Applied,
            reference: None,
            may_wait: false,
            when_from: None,
            id_per_payer: false,
            deadline: None,
        }
    }

    /// Whether its sender may use its ID at all, even to repeat it.
    pub(super) fn check_secret(&self) -> Result<()> {
        if let Some(name) = locked_deal_name(&self.id) {
            let is_own = self.note.as_ref().is_some_and(|secret| deal_id(name, secret) == self.id);
            ensure!(is_own, "only the arbiter that made the ID `{}` can use it", self.id);
        }
        Ok(())
    }

    pub fn check(&self) -> Result<()> {
        check_id(&self.id)?;
        ensure!((2..=MAX_LEGS).contains(&self.legs.len()), "a settlement has 2 to {MAX_LEGS} legs");
        let sum: i128 = self.legs.iter().map(|leg| i128::from(leg.amount)).sum();
        ensure!(sum == 0, "the legs' amounts must add up to zero");
        for currency in self.legs.iter().filter_map(|leg| leg.currency.as_deref()) {
            check_name(currency, "a currency's")?;
        }
        let note_bytes = self.note.as_ref().map_or(0, |note| note.len());
        ensure!(note_bytes <= MAX_NOTE_BYTES, "a note is at most {MAX_NOTE_BYTES} bytes");
        self.check_secret()?;
        let memo_bytes: usize = self.legs.iter().flat_map(|leg| &leg.memo).map(|memo| memo.len()).sum();
        ensure!(
            memo_bytes <= MAX_MEMO_BYTES,
            "a settlement's memos are at most {MAX_MEMO_BYTES} bytes in all"
        );
        ensure!(
            self.deadline.is_none() || self.when.is_none(),
            "a settlement with a `when` has no `deadline`"
        );
        if let Some(address) = &self.when_from {
            ensure!(self.when.is_some(), "`when_from` needs a `when`");
            crate::party::check_address(address)?;
        }
        check_reference(self.reference.as_deref())
    }
}

pub(super) fn check_reference(reference: Option<&str>) -> Result<()> {
    ensure!(
        reference.map_or(0, str::len) <= MAX_REFERENCE_BYTES,
        "a reference is at most {MAX_REFERENCE_BYTES} bytes"
    );
    Ok(())
}

/// It never changes once it is not `Pending`.
#[record]
#[derive(Clone, Copy, PartialEq, Eq, Debug, Default)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    #[default]
    Pending,
    Committed,
    Refunded,
}

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Status {
    pub id: String,
    pub outcome: Outcome,
    /// Every ledger has durably applied the outcome.
    pub applied: bool,
    /// Every leg is reserved, and the settlement waits only for its `when`.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub funded: bool,
    /// Why it was refunded. A refund from before version 0.6 has only the text.
    #[serde(default, skip_serializing_if = "Option::is_none", rename = "code")]
    pub code: Option<Cause>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    /// The legs whose ledger has been lost, and has yet to confirm their end.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub in_doubt: Vec<u32>,
    /// Only its outcome is left.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub pruned: bool,
    /// The account whose own ID that is.
    #[serde(default, skip_serializing_if = "Option::is_none", rename = "payer")]
    pub payer: Option<Side>,
}

impl Status {
    pub(super) fn committed(id: String, applied: bool) -> Self {
        let outcome = Outcome::Committed;
        Self {
            id,
            outcome,
            applied,
            funded: false,
            code: None,
            reason: None,
            in_doubt: Vec::new(),
            pruned: false,
            payer: None,
        }
    }

    pub(super) fn pruned(id: String, outcome: Outcome, applied: bool) -> Self {
        Self { outcome, pruned: true, ..Self::committed(id, applied) }
    }
}

/// A leg whose ledger never confirmed the escrow's decision.
#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Doubt {
    pub id: String,
    pub leg: u32,
    pub account: u64,
    pub amount: i64,
    /// `None` if the escrow lost its decision with a disk. The ledgers' statements then show what it was.
    pub decision: Option<Decision>,
    pub error: String,
}

/// The record of an operator's closing an in-doubt leg.
#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct LegResolution {
    pub id: String,
    pub leg: u32,
    pub account: u64,
    pub amount: i64,
    pub decision: Decision,
    pub note: String,
    pub at: Time,
    /// The ledger confirmed it. If not, its operator must apply it, with `resolve` or `adjust`.
    pub applied: bool,
}
