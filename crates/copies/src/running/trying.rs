//! A kernel with little to do measures its copies seldom, so their figures may be old, and from different times.
//!
//! While a figure could move the lead, the leader therefore holds a *trial*: all sync the same entries, and report on
//! every link at each tick. It adds entries only to traffic that has too few.

use super::Running;
use crate::core::Context;

/// A trial has an entry once none has come for so long.
const GAP_TICKS: u64 = 2;
/// But no more than this many in a row, since only a kernel's records lead to a checkpoint.
const MOST_ENTRIES: u64 = 500;
/// It outlasts its cause by so long, since a slow disk has a quick sync now and then.
const LINGER_TICKS: u64 = 10;

impl Running {
    pub(super) fn is_on_trial(&self) -> bool {
        let leaders = self.links.get(&self.node.raft.leader_id).and_then(|link| link.report.as_ref());
        if self.leads() { self.trial_ticks > 0 } else { leaders.is_some_and(|report| report.holds_trial) }
    }

    /// At each tick.
    pub(super) fn hold_trial(&mut self, context: &mut Context, is_needed: bool) {
        let was_held = self.trial_ticks > 0;
        self.trial_ticks = if is_needed { LINGER_TICKS } else { self.trial_ticks.saturating_sub(1) };
        let is_held = self.trial_ticks > 0;
        if is_held != was_held {
            self.report_to_all(context);
        }
        let has_room = self.trial_entries < MOST_ENTRIES;
        if is_held
            && has_room
            && self.unsynced.is_empty()
            && context.tick >= self.idling.stirred_at_tick + GAP_TICKS
        {
            self.trial_entries += 1;
            self.probe();
        }
    }
}
