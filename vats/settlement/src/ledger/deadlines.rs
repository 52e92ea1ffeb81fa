//! The deadline of a payment with details, whose reference is `HASH~DEADLINE~details`.
//!
//! A ledger holds nothing for one whose deadline is before the [time of its next line](super::dates). So once that has a floor,
//! a payment that has neither a hold nor a line here can never commit, through any escrow, and whatever their clocks say.

use vatkeep_sdk::prelude::*;

use super::{Ledger, dates::balance_after, share::PackedShare};
use crate::{Cause, cause::Reason, wire::Objection};

const ENDING: &str = "~details";

impl Ledger {
    /// What a share shows ends in its reference.
    #[inline(always)]
    pub(super) fn check_deadline(&self, share: &PackedShare) -> Result<(), Objection> {
        match share.shown_bytes().strip_suffix(ENDING.as_bytes()).and_then(last_number) {
            Some(deadline) if deadline < self.line_time().0 => {
                let reason = Reason::new(Cause::Declined, "its deadline has passed by the ledger's clock");
                Err(Objection::Declined(reason.at(share.moves[0].leg)))
            }
            _ => Ok(()),
        }
    }
}

fn last_number(text: &[u8]) -> Option<u64> {
    str::from_utf8(text.rsplit(|byte| *byte == b'~').next()?).ok()?.parse().ok()
}

/// Returns a time that has just passed. No later hold has a deadline up to then, whatever is restored.
pub(super) async fn pass(this: Ref<Ledger>, account: u64) -> Result<Time> {
    let time = Time(now().0 - 1);
    balance_after(this, account, time).await.map(|_| time)
}
