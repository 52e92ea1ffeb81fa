//! The alarm for holds that are past their time.
//!
//! Nearly every hold ends within milliseconds, and an alarm for each would be a tenth of a settlement's cost. So holds
//! that are open together, and are due within a second of each other, share one. Its subject is the first one's number.

use vatkeep_sdk::prelude::*;

use super::{Ledger, Reserved};
use crate::DEFAULT_TIMEOUT_MS;

const OVERDUE: Alarm = Alarm::new(
    "overdue_hold",
    "Money is on hold past its time, or its escrow was lost. The ledger's `holds` lists it. Bring back the escrow \
     or its link; `resolve` a hold only once you know what became of the other legs.",
);

/// How long after its timeout a decision may take to arrive.
const GRACE: Duration = Duration::from_secs(10);
const SHARED_SPAN: Duration = Duration::from_secs(1);

/// The group that new holds may join: its first hold, when that is due, and how many of its holds are open.
pub(super) type Group = (u64, Moment, u64);

impl Ledger {
    /// Returns the hold's group.
    pub(super) fn expect_end(&mut self, hold: u64, timeout_ms: u64) -> u64 {
        let timeout = Duration::from_millis(timeout_ms);
        let due = Moment::now() + timeout;
        if let Some((first, its_due, open)) = &mut self.group {
            if (*its_due..*its_due + SHARED_SPAN).contains(&due) {
                *open += 1;
                return *first;
            }
            self.groups.insert(first, open);
        }
        self.group = Some((hold, due, 1));
        OVERDUE.raise_after(timeout + GRACE, hold);
        hold
    }

    /// Gives a hold of version 0.3 a group, and raises the alarm for one whose escrow has been lost.
    pub(super) fn review_alarm(&mut self, number: u64, mut hold: Reserved) {
        if hold.escrow_name.is_none() && hold.group.is_none() {
            hold.group = Some(self.expect_end(number, DEFAULT_TIMEOUT_MS));
            self.holds.insert(&number, &hold);
        }
        if self.lost_escrows.contains(&hold.escrow) {
            OVERDUE.raise(format_args!("{number}, of a lost escrow"));
        }
    }

    pub(super) fn clear_alarm(&mut self, number: u64, hold: &Reserved) {
        if self.wary && self.lost_escrows.contains(&hold.escrow) {
            OVERDUE.clear(format_args!("{number}, of a lost escrow"));
        }
        let Some(first) = hold.group else { return };
        let leave = |open: &mut u64| {
            *open -= 1;
            *open == 0
        };
        let was_last = match &mut self.group {
            Some((newest, _, open)) if *newest == first => leave(open) && self.group.take().is_some(),
            _ => self.groups.update(&first, leave) == Some(true) && self.groups.remove(&first).is_some(),
        };
        if was_last {
            OVERDUE.clear(first);
        }
    }
}
