//! A busy leader's pulse: its promise to send each follower something at least every other beat, so that a short silence
//! means something. Entries keep the promise as well as pulses do, and a kernel with little to do makes none.
//!
//! A leader that is held up by nothing naps until a pulse is due. That pulse then always asks for an answer.

use super::Running;
use crate::{
    core::{Context, NAP_BEATS},
    link::Link,
    message::{Body, Envelope, Pulse},
};

/// Traffic is steady once this many ticks in a row have brought entries.
const STEADY_TICKS: u32 = 4;
/// From then on a tick that brings none undoes this many that did, and it is steady until none is left.
const LULL_WEIGHT: u32 = 2;

#[derive(Default)]
pub(super) struct Traffic {
    last_index: u64,
    /// These stand still while the kernel is held up, or has no leader.
    busy_ticks: u32,
    is_steady: bool,
    /// Pulses outlast the promise by a few ticks, for a copy that does not report whether it has heard that taken back.
    pulsing_ticks: u32,
}

impl Traffic {
    /// For one that the copies have made themselves.
    pub fn overlook_entry(&mut self) {
        self.last_index += 1;
    }
}

impl Running {
    pub fn has_steady_traffic(&self) -> bool {
        self.traffic.is_steady
    }

    pub(super) fn is_nearly_steady(&self) -> bool {
        self.traffic.busy_ticks + 1 >= STEADY_TICKS
    }

    pub(super) fn is_pulsing(&self) -> bool {
        self.leads() && self.traffic.pulsing_ticks > 0
    }

    /// At each tick.
    pub(super) fn measure_traffic(&mut self) {
        let are_all_calm = self.are_all_calm();
        let (traffic, raft) = (&mut self.traffic, &self.node.raft);
        let last_index = raft.raft_log.last_index();
        if std::mem::replace(&mut traffic.last_index, last_index) != last_index {
            traffic.busy_ticks = (traffic.busy_ticks + 1).min(2 * STEADY_TICKS);
        } else if raft.leader_id != raft::INVALID_ID && raft.raft_log.committed == last_index {
            traffic.busy_ticks =
                if traffic.is_steady { traffic.busy_ticks.saturating_sub(LULL_WEIGHT) } else { 0 };
        }
        traffic.is_steady = traffic.busy_ticks >= if traffic.is_steady { 1 } else { STEADY_TICKS };
        traffic.pulsing_ticks = match (traffic.is_steady, are_all_calm) {
            (true, _) => STEADY_TICKS,
            (false, true) => 0,
            (false, false) => traffic.pulsing_ticks.saturating_sub(1),
        };
    }

    /// The other voters.
    pub(super) fn followers(&self) -> impl Iterator<Item = (&u64, &Link)> {
        self.links.iter().filter(|(copy, _)| self.history.current.voters.contains(copy))
    }

    /// When this leader had last heard from enough other voters to commit.
    fn answered_at_beat(&self, context: &Context) -> Option<u64> {
        let latest = self.followers().filter_map(|(_, link)| link.heard_at_beat).max();
        let heard = |(&copy, link): (_, &Link)| {
            if self.may_be_writing(context, copy) { latest } else { link.heard_at_beat }
        };
        let mut beats = Vec::from_iter(self.followers().filter_map(heard));
        beats.sort_unstable();
        beats.into_iter().rev().take(self.history.current.helpers()).next_back()
    }

    /// For how many whole beats it has not.
    pub(super) fn unheard_beats(&self, context: &Context) -> u64 {
        self.answered_at_beat(context).map_or(0, |beat| (context.beat - beat).saturating_sub(1))
    }

    pub(super) fn may_nap(&self, context: &Context) -> bool {
        let raft = &self.node.raft;
        self.is_pulsing()
            && self.sparing.awaited_us(context.now_us) < context.beat_us()
            && !self.sparing.has_many_rounds()
            && !self.health.is_watching_kernel()
            && self.request.is_none()
            && raft.lead_transferee.is_none()
            && self.unheard_beats(context) < NAP_BEATS
    }

    pub(super) fn pulse_due_at_beat(&self, context: &Context) -> u64 {
        self.followers()
            .map(|(_, link)| link.led_at_beat)
            .chain(self.answered_at_beat(context))
            .min()
            .unwrap_or(0)
            + NAP_BEATS
    }

    /// At each beat.
    pub(super) fn pulse(&mut self, context: &mut Context, is_tick: bool) {
        if !self.leads() {
            return;
        }
        let (is_pulsing, is_promised) = (self.is_pulsing(), self.has_steady_traffic());
        let unheard_beats = if is_pulsing { self.unheard_beats(context) } else { 0 };
        let is_for_all = unheard_beats > 0 || (is_tick && !self.are_all_calm());
        let is_due = |link: &Link| {
            link.expects_pulses != is_promised
                || (is_pulsing
                    && (is_for_all || link.is_alerted || context.beat >= link.led_at_beat + NAP_BEATS))
        };
        let pulse = Pulse {
            term: self.node.raft.term,
            is_promised,
            unheard_beats: unheard_beats.max(self.may_nap(context).into()),
        };
        for copy in Vec::from_iter(self.followers().filter(|(_, link)| is_due(link)).map(|(&copy, _)| copy)) {
            let may_wait = self.grant_leeway(context, copy, unheard_beats < NAP_BEATS, &[]);
            let envelope = Envelope { may_wait, ..self.envelope(context, copy, Body::Pulse(pulse)) };
            context.post(&envelope);
            self.links.entry(copy).and_modify(|link| {
                (link.expects_pulses, link.is_alerted) = (is_promised, unheard_beats >= NAP_BEATS)
            });
        }
    }

    pub(super) fn answer_pulse(&mut self, context: &mut Context, from: u64, pulse: Pulse) {
        if self.may_wait && self.are_all_calm() {
            return;
        }
        if self.links[&from].reported_at_tick < context.tick {
            self.report_to(context, from);
        } else if pulse.unheard_beats > 0 && !self.may_wait {
            self.send(context, from, Body::Echo);
        }
    }
}
