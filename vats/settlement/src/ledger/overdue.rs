//! The alarm for holds that are past their time.
//!
//! Nearly every hold ends within milliseconds, and an alarm for each would be a tenth of a settlement's cost. So holds
//! that are open together, and are due within a second of each other, share one. Its subject is the first one's number.

use vatkeep_sdk::prelude::*;

use super::{Ledger, Reserved};

pub(super) const OVERDUE: Alarm = Alarm::new(
    "overdue_hold",
    "Money is on hold past its time, or its escrow was lost. The ledger's `holds` lists it. Bring back the escrow \
     or its link.",
);

/// How long after its timeout a decision may take to arrive.
const GRACE: Duration = Duration::from_secs(10);
const SHARED_SPAN: Duration = Duration::from_secs(1);

/// The group that new holds may join, for as long as any of its own is open.
#[record(packed)]
#[derive(Default)]
pub(super) struct Group {
    first: u64,
    /// When the first is due.
    due: Moment,
    open: u64,
}

/// The groups of holds that share an alarm.
#[section]
#[derive(Default)]
#[serde(transparent)]
pub(super) struct HoldAlarms {
    group: Group,
    /// How many holds are open in each group but the newest.
    groups: Map<u64, u64>,
}

impl HoldAlarms {
    /// Returns the hold's group.
    pub fn expect_end(&mut self, hold: u64, timeout_ms: u64) -> u64 {
        let timeout = Duration::from_millis(timeout_ms);
        let due = Moment::now() + timeout;
        let group = &mut self.group;
        if group.open > 0 {
            if (group.due..group.due + SHARED_SPAN).contains(&due) {
                group.open += 1;
                return group.first;
            }
            self.groups.insert(&group.first, &group.open);
        }
        *group = Group { first: hold, due, open: 1 };
        OVERDUE.raise_after(timeout + GRACE, hold);
        hold
    }

    pub fn leave_group(&mut self, group: Option<u64>) {
        let Some(first) = group else { return };
        let leave = |open: &mut u64| {
            *open -= 1;
            *open == 0
        };
        let was_last = if self.group.first == first {
            leave(&mut self.group.open)
        } else {
            self.groups.update(&first, leave) == Some(true) && self.groups.remove(&first).is_some()
        };
        if was_last {
            OVERDUE.clear(first);
        }
    }
}

impl Ledger {
    /// Raises the alarm for a hold whose escrow has been lost.
    pub(super) fn review_alarm(&self, number: u64, hold: &Reserved) {
        if self.earlier.lost_escrows.contains(&hold.witness) {
            OVERDUE.raise(format_args!("{number}, of a lost escrow"));
        }
    }

    pub(super) fn clear_alarm(&mut self, number: u64, hold: &Reserved) {
        if self.wary && self.earlier.lost_escrows.contains(&hold.witness) {
            OVERDUE.clear(format_args!("{number}, of a lost escrow"));
        }
        self.alarms.leave_group(hold.group);
    }
}
