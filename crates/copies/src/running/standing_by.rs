//! When a follower's owner should replay the log ahead of need, so that a kernel boots at once if this copy is elected.

use super::Running;
use crate::{Output, core::Context};

/// A log shorter than this is replayed in a few milliseconds, and is not worth memory at every follower.
const LEAST_BYTES: u64 = 2 << 20;
const STEP_BYTES: u64 = 128 << 10;

#[derive(Default)]
pub(super) struct StandingBy {
    /// Of entries since the last step.
    pub bytes: u64,
    has_begun: bool,
}

impl Running {
    /// After a sync, which shows that the disk would answer a read.
    pub fn stand_by(&mut self, context: &mut Context) {
        if self.standing_by.bytes >= STEP_BYTES
            && !self.leads()
            && self.has_joined()
            && self.store().is_whole()
        {
            let store = self.store().clone();
            self.standing_by.bytes = 0;
            self.standing_by.has_begun |= store.stats().log_bytes_held >= LEAST_BYTES;
            if self.standing_by.has_begun {
                context.outputs.push_back(Output::StandBy(Some((store, self.node.raft.raft_log.applied))));
            }
        }
    }

    /// After a checkpoint, or when the store closes. A kernel that has gone idle cuts, which empties the log.
    pub(super) fn stand_down(&mut self, context: &mut Context, is_closing: bool) {
        let is_needless =
            is_closing || (!self.has_steady_traffic() && self.store().stats().log_bytes_held < LEAST_BYTES);
        if is_needless && std::mem::take(&mut self.standing_by.has_begun) {
            context.outputs.push_back(Output::StandBy(None));
        }
    }
}
