//! What a slow payment waited for at its bank, for `vatkeep why`. Its escrow knows only the time from its submission on.

use vatkeep_sdk::prelude::*;

use super::{Bank, OrderKey};
use crate::{companion::Companion, messages::Outcome};

/// As in an escrow's timeline.
const SLOW_MS: u64 = 250;
/// Of one payment.
const MOST_KEPT: usize = 8;

pub(super) const LOOK_UP: &str = "look up the alias";
pub(super) const RELAY: &str = "relay the alias's look-up";
pub(super) const SETTLE: &str = "settle it";

#[record(compact)]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Wait {
    pub whom: String,
    /// What that was to do.
    pub what: String,
    pub ms: u64,
}

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Evidence {
    pub status: Standing,
    pub account: u64,
    /// Longest first.
    pub waits: Vec<Wait>,
}

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Standing {
    pub id: String,
    pub outcome: Outcome,
}

/// Zero, unless it is long enough to keep.
pub(super) fn if_slow(ms: u64) -> u64 {
    if ms < SLOW_MS { 0 } else { ms }
}

pub(super) fn note(bank: Ref<Bank>, key: &OrderKey, whom: &str, what: &str, ms: u64) {
    if ms < SLOW_MS {
        return;
    }
    bank.update(|bank| {
        let mut waits = bank.waits.get(key).unwrap_or_default();
        waits.push(Wait { whom: whom.to_owned(), what: what.to_owned(), ms });
        waits.sort_by_key(|it| std::cmp::Reverse(it.ms));
        waits.truncate(MOST_KEPT);
        bank.waits.insert(key, &waits);
    });
}

impl Bank {
    pub(super) fn evidence_of(&self, key: &OrderKey) -> Option<Evidence> {
        let outcome = self.state_of(key).payment()?.outcome;
        let status =
            (outcome.is_final() || self.is_ready()).then(|| Standing { id: key.1.clone(), outcome })?;
        Some(Evidence {
            status,
            account: key.0,
            waits: self.lots.waits(key).or_else(|| self.waits.get(key))?,
        })
    }
}
