//! Copies with nothing to do speak less often, and sleep through the ticks between.
//!
//! Those ticks are made up at the next step, so every timeout is as long as ever. A follower is awake for the end of
//! its leader's lease, so one that was paused still has time to read what came meanwhile.

use super::Running;
use crate::core::Context;

/// For so long nothing must have been written or asked.
const QUIET_TICKS: u64 = 40;
pub(super) const HEARTBEAT_TICKS: u64 = 5;
pub(super) const REPORT_TICKS: u64 = 15;
/// A copy that has been silent for longer is watched at each tick.
const SILENT_TICKS: u64 = 7;

#[derive(Default)]
pub(super) struct Idling {
    /// The term, the last index and the commit index.
    log: (u64, u64, u64),
    pub stirred_at_tick: u64,
}

impl Running {
    /// After every step.
    pub(super) fn note_stirring(&mut self, context: &Context) {
        let raft = &self.node.raft;
        let log = (raft.term, raft.raft_log.last_index(), raft.raft_log.committed);
        if std::mem::replace(&mut self.idling.log, log) != log {
            self.idling.stirred_at_tick = context.tick;
        }
    }

    pub(super) fn is_quiet(&self, context: &Context) -> bool {
        context.tick >= self.idling.stirred_at_tick + QUIET_TICKS
    }

    pub(super) fn is_idle(&self, context: &Context) -> bool {
        let raft = &self.node.raft;
        let is_content = |(&copy, progress): (&u64, &raft::Progress)| {
            let is_heard =
                self.links.get(&copy).is_some_and(|it| it.heard_within(SILENT_TICKS, context.tick));
            copy == raft.id
                || ((is_heard || self.is_at_ease()) && progress.matched == raft.raft_log.last_index())
        };
        self.is_quiet(context)
            && raft.leader_id != raft::INVALID_ID
            && (!self.leads() || raft.prs().iter().all(is_content))
            && self.has_joined()
            && self.unsynced.is_empty()
            && self.request.is_none()
            && raft.lead_transferee.is_none()
            && !self.receiving.is_open()
            && !self.has_busy_leader()
            && !self.health.is_watching_kernel()
            && self.trouble(context).is_none()
    }

    pub(super) fn heartbeat_ticks(&self, context: &Context) -> u64 {
        if self.is_idle(context) { HEARTBEAT_TICKS } else { super::HEARTBEAT_TICKS as u64 }
    }

    /// A kernel that was lately at work, and was found in a step, is looked at again at the next tick.
    fn may_be_held_up(&self, context: &Context) -> bool {
        let was_in_step = context.in_hand.into_iter().flatten().any(|work| work.is_some());
        self.health.is_watching_kernel()
            || (was_in_step && context.tick <= self.idling.stirred_at_tick + HEARTBEAT_TICKS)
    }

    /// How many of the next ticks can wait.
    pub fn spare_ticks(&self, context: &Context) -> u64 {
        let until = |period: u64| period - 1 - context.tick % period;
        let until_silent = || SILENT_TICKS.saturating_sub(self.leader_silence_ticks(context) + 1);
        let is_light = || self.is_at_ease() && !self.has_busy_leader() && !self.is_nearly_steady();
        match (self.is_idle(context), self.leads()) {
            (true, true) => until(HEARTBEAT_TICKS),
            (true, false) => until_silent(),
            (false, true) if is_light() && !self.may_be_held_up(context) => {
                until(self.heartbeat_ticks(context))
            }
            // It measures its jitter now and then, for when traffic becomes steady.
            (false, false) if self.is_at_ease() && !self.has_busy_leader() => {
                until_silent().min(until(REPORT_TICKS))
            }
            (false, _) => 0,
        }
    }

    /// Before a tick that has waited on purpose.
    pub fn excuse_lateness(&mut self) {
        self.jitter.forget_waking();
    }

    /// After it, so that the next is late only by its own delay.
    pub fn backdate_waking(&mut self, due_us: u64, beat_us: u64) {
        self.jitter.forget_waking();
        self.jitter.wake(due_us, 0, beat_us);
    }
}
