//! While all is well, copies say only what a record or a deadline calls for.
//!
//! Any message of a leader's shows that it is alive, so a heartbeat only fills a gap, and a report goes only beside
//! another message. One copy's doubt brings back all heartbeats, and a report on every link at each busy tick.
//!
//! Those reports would also expose a copy that has gone back in time. Without them, [`crate::link::Hearsay`] does.

use raft::{INVALID_ID, ProgressState, eraftpb::Message};

use super::{HEARTBEAT_TICKS, Running, idling};
use crate::{
    Output,
    core::{BEATS_PER_TICK, Context},
    internals::Internals,
    link::Link,
    service::{MARGIN_PPM, MARGIN_US},
};

/// A doubt lasts this long after its cause, so that one that comes and goes is not news each time.
const DOUBT_TICKS: u64 = 4;
/// A follower that is asked something has this long to answer.
const ANSWER_TICKS: u64 = 2;
/// Between the reports of a leader and a follower, unless traffic is steady. They date the records.
const LIGHT_REPORT_TICKS: u64 = 8;

#[derive(Default)]
pub(super) struct Calm {
    doubted_at_tick: u64,
    is_at_ease: bool,
    /// A link holds up messages or loses them, so all links are measured, to find whose fault that is.
    has_poor_link: bool,
    /// As the others were last told.
    pub told: bool,
}

impl Running {
    /// This copy knows of nothing amiss.
    pub(super) fn is_at_ease(&self) -> bool {
        self.calm.is_at_ease
    }

    /// No copy needs a report at each tick. One of an earlier release always does.
    pub(super) fn are_all_calm(&self) -> bool {
        let is_calm = |link: &Link| link.report.as_ref().is_some_and(|report| report.is_calm);
        self.calm.told && self.followers().all(|(_, link)| is_calm(link))
    }

    /// By what any step can change.
    fn is_settled(&self, context: &Context) -> bool {
        let (raft, members) = (&self.node.raft, &self.history.current);
        let is_sound = |copy| self.links.get(copy).is_some_and(|link| link.is_sound(context.tick));
        let is_replicating = |(&copy, progress): (&u64, &raft::Progress)| {
            copy == raft.id || progress.state == ProgressState::Replicate
        };
        let is_serving = self.tickets.is_some() && self.request.is_none() && !raft.has_pending_conf();
        raft.leader_id != INVALID_ID
            && self.has_joined()
            && !self.is_on_trial()
            && members.learners.is_empty()
            && members.voters.iter().all(|copy| *copy == raft.id || is_sound(copy))
            && (!self.leads() || (is_serving && raft.prs().iter().all(is_replicating)))
    }

    /// At each tick.
    pub(super) fn look_for_doubts(&mut self, context: &Context) {
        let tick = context.tick;
        let is_mute =
            |link: &Link| link.unanswered_since_tick.is_some_and(|since| tick > since + ANSWER_TICKS);
        let is_held_up = !self.laggards.is_empty()
            || self.followers().any(|(_, link)| is_mute(link))
            || self.sparing.awaited_us(context.now_us) > ANSWER_TICKS * context.config.tick_us;
        let has_strangers = self.others(context).len() != self.followers().count();
        if (self.leads() && is_held_up)
            || has_strangers
            || self.trouble(context).is_some()
            || self.receiving.is_open()
        {
            self.calm.doubted_at_tick = tick;
        }
        let margin_us = MARGIN_US + 2 * self.jitter.us;
        let is_poor =
            |link: &Link| link.delays.bad_us(tick) > margin_us || link.losses.bad_ppm(tick) > MARGIN_PPM;
        self.calm.has_poor_link = self.links.values().any(is_poor);
    }

    /// After every step, before its messages are sent.
    pub(super) fn review_calm(&mut self, context: &mut Context) {
        if !self.is_settled(context) {
            self.calm.doubted_at_tick = context.tick;
        }
        self.calm.is_at_ease = context.tick > self.calm.doubted_at_tick + DOUBT_TICKS;
        let is_calm = self.calm.is_at_ease && !self.calm.has_poor_link;
        if std::mem::replace(&mut self.calm.told, is_calm) != is_calm {
            self.report_to_all(context);
        }
        if !self.calm.is_at_ease {
            self.links.values_mut().for_each(|link| link.unanswered_since_tick = None);
            self.hurry();
        }
    }

    /// Returns what to send in place of a heartbeat that confirms no read, if anything.
    pub(super) fn fill_gap(&self, context: &Context, heartbeat: Message) -> Option<Message> {
        let (copy, raft) = (heartbeat.to, &self.node.raft);
        // An election takes both followers, so the reserve need hear no more often than when all is idle.
        let is_reserve = self.reserve(context) == Some(copy);
        let gap_ticks = if is_reserve { idling::HEARTBEAT_TICKS - 1 } else { HEARTBEAT_TICKS as u64 };
        if context.tick < self.links.get(&copy)?.led_at_beat / BEATS_PER_TICK + gap_ticks {
            return None;
        }
        // Raft would follow a heartbeat's answer with that.
        let owes_answer = raft.prs().get(copy)?.matched < raft.raft_log.last_index();
        owes_answer.then(|| self.node.empty_append(copy)).flatten().or(Some(heartbeat))
    }

    /// At each tick, if all are calm. Followers have nothing else to say to each other.
    pub(super) fn report_among_followers(&mut self, context: &mut Context) {
        if !self.leads() && context.tick.is_multiple_of(idling::REPORT_TICKS) {
            let leader = self.node.raft.leader_id;
            let others = self.others(context).into_iter().filter(|&copy| copy != leader);
            others.for_each(|copy| self.report_to(context, copy));
        }
    }

    /// After every step, so that a report which is due shares a packet with what that step has sent.
    pub(super) fn report_alongside(&mut self, context: &mut Context) {
        // A reserve's stamps move only when it speaks, and the other follower must soon hear that they have.
        let is_busy_reserve = self.has_busy_leader() && self.unsynced.iter().any(|batch| batch.may_wait);
        if (context.outputs.is_empty() && !is_busy_reserve) || !self.are_all_calm() {
            return;
        }
        let ticks = if self.has_busy_leader() || self.is_pulsing() {
            1
        } else if self.is_quiet(context) {
            idling::REPORT_TICKS
        } else {
            LIGHT_REPORT_TICKS
        };
        let is_addressed = |copy| {
            (is_busy_reserve && copy == self.node.raft.leader_id)
                || context
                    .outputs
                    .iter()
                    .any(|output| matches!(output, Output::Send { to, .. } if *to == copy))
        };
        let due = self.followers().filter(|(_, link)| context.tick >= link.reported_at_tick + ticks);
        for copy in Vec::from_iter(due.map(|(&copy, _)| copy).filter(|&copy| is_addressed(copy))) {
            self.report_to(context, copy);
        }
    }
}
