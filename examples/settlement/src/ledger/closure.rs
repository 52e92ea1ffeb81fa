//! A ledger is closed from a restore until it has been put right, since money that a lost leg spent could be spent again.

use vatkeep_sdk::prelude::*;

use super::Ledger;

const CLOSED: Alarm = Alarm::new(
    "closed_ledger",
    "The ledger started on a backup or a moved store, or may have taken another's place, and declines every leg.",
);

pub(super) const IS_CLOSED: &str = "the ledger was restored or replaced, and is still closed";

impl Ledger {
    /// For a ledger that has kept no note of its history: a new one, or one of version 0.3.
    pub(super) fn first_open_in() -> u64 {
        if vatkeep_sdk::kernel_may_have_lost_state() { 0 } else { incarnation() }
    }

    pub(super) fn is_open(&self) -> bool {
        self.counts.open_in == incarnation()
    }

    pub(super) fn set_closure_alarm(&self) {
        if self.is_open() { CLOSED.raise_on_restore("ledger") } else { CLOSED.raise("ledger") }
    }
}
