//! A busy leader's pulse: its promise to send each follower something at least every other beat, so that a short silence
//! means something. Entries keep the promise as well as pulses do, and a kernel with little to do makes none.
//!
//! A leader with nothing in hand naps through the beat between. Its pulse then always asks for an answer.

use super::Running;
use crate::{
    core::{Context, NAP_BEATS},
    link::Link,
    message::{Body, Pulse},
};

/// Traffic is steady once this many more ticks have brought entries than have not.
const STEADY_TICKS: u32 = 4;

#[derive(Default)]
pub(super) struct Traffic {
    last_index: u64,
    /// It stands still while the kernel is held up, or has no leader.
    busy_ticks: u32,
    /// Pulses outlast the promise by a few ticks, to take it back.
    pulsing_ticks: u32,
    pub is_napping: bool,
}

impl Running {
    pub fn has_steady_traffic(&self) -> bool {
        self.traffic.busy_ticks >= STEADY_TICKS
    }

    pub(super) fn is_pulsing(&self) -> bool {
        self.leads() && self.traffic.pulsing_ticks > 0
    }

    /// At each tick.
    pub(super) fn measure_traffic(&mut self) {
        let (traffic, raft) = (&mut self.traffic, &self.node.raft);
        let last_index = raft.raft_log.last_index();
        if std::mem::replace(&mut traffic.last_index, last_index) != last_index {
            traffic.busy_ticks = (traffic.busy_ticks + 1).min(2 * STEADY_TICKS);
        } else if raft.leader_id != raft::INVALID_ID && raft.raft_log.committed == last_index {
            traffic.busy_ticks = traffic.busy_ticks.saturating_sub(1);
        }
        let is_steady = traffic.busy_ticks >= STEADY_TICKS;
        traffic.pulsing_ticks =
            if is_steady { STEADY_TICKS } else { traffic.pulsing_ticks.saturating_sub(1) };
    }

    fn followers(&self) -> impl Iterator<Item = (&u64, &Link)> {
        self.links.iter().filter(|(copy, _)| self.history.current.voters.contains(copy))
    }

    /// For how many whole beats this leader has heard from too few other voters to commit.
    pub(super) fn unheard_beats(&self, context: &Context) -> u64 {
        let latest = self.followers().filter_map(|(_, link)| link.heard_at_beat).max();
        let heard = |(&copy, link): (_, &Link)| {
            if self.may_be_writing(context, copy) { latest } else { link.heard_at_beat }
        };
        let mut beats = Vec::from_iter(self.followers().filter_map(heard));
        beats.sort_unstable();
        let heard_at_beat = beats.into_iter().rev().take(self.history.current.helpers()).next_back();
        heard_at_beat.map_or(0, |beat| (context.beat - beat).saturating_sub(1))
    }

    fn may_nap(&self, context: &Context) -> bool {
        let raft = &self.node.raft;
        self.is_pulsing()
            && context.beat.is_multiple_of(NAP_BEATS)
            && raft.raft_log.committed == raft.raft_log.last_index()
            && self.unsynced.is_empty()
            && !self.sparing.has_many_rounds()
            && !self.health.is_watching_kernel()
            && self.request.is_none()
            && raft.lead_transferee.is_none()
            && self.unheard_beats(context) < NAP_BEATS
    }

    /// At each beat.
    pub(super) fn pulse(&mut self, context: &mut Context, is_tick: bool) {
        self.traffic.is_napping = self.may_nap(context);
        if !self.is_pulsing() {
            return;
        }
        let unheard_beats = self.unheard_beats(context).max(self.traffic.is_napping.into());
        let pulse =
            Pulse { term: self.node.raft.term, is_promised: self.has_steady_traffic(), unheard_beats };
        let due = self
            .followers()
            .filter(|(_, link)| is_tick || unheard_beats > 0 || link.appended_at_beat + 1 < context.beat);
        for copy in due.map(|(&copy, _)| copy).collect::<Vec<_>>() {
            self.send(context, copy, Body::Pulse(pulse));
        }
    }
}
