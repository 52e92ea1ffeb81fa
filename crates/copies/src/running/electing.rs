//! When a copy stands for election.
//!
//! Standing early is safe on a guess: with pre-vote, no term changes unless a second copy has lost the leader too. So
//! a follower gives up at once on a leader that hangs up or steps down, and soon on one that breaks its promise of a
//! pulse. Time is counted in beats that this copy was awake for, so one that was paused blames no one.

use raft::{
    INVALID_ID, StateRole,
    eraftpb::{Message, MessageType},
};
use vatkeep_store::Position;

use super::{HEARTBEAT_TICKS, LEASE_TICKS, Running};
use crate::{
    core::{BEATS_PER_TICK, Context, NAP_BEATS},
    internals::Internals,
    link::Link,
    measures::Patience,
    message::{Pulse, Vitals},
    rejoin::recency,
};

/// The patience for a leader that has promised a pulse, before experience and the round trip add to it.
const LEAST_BEATS: u64 = 6;
/// The most that experience makes of that, unless followers stall too. A leader that alone keeps stalling for longer is
/// worth replacing each time.
const MOST_PROMISED_BEATS: u64 = 7 * BEATS_PER_TICK;
/// A stall is no failure unless it is this many times the jitter of a copy that could take over.
const STALL_PER_JITTER: u64 = 10;
/// A follower that has no jitter wakes for one tick in so many, to find that out.
const MEASURED_TICKS: u64 = 4;
/// The patience for any other leader, and the most for any unless the [lease](super::forbearing) is longer.
const MOST_BEATS: u64 = LEASE_TICKS as u64 * BEATS_PER_TICK;
/// A pre-vote changes nothing, so it is repeated: at each beat at first, and then this often.
const RETRY_BEATS: u64 = 2 * BEATS_PER_TICK;
/// A candidate waits for its votes twice as long each time, up to this many doublings, since voters must sync first.
const MOST_DOUBLINGS: u64 = 3;
/// One save of a ballot may take this many times as long as another, and up to this much longer than twice as long.
const SAVE_FACTOR: u64 = 8;
const MOST_SPARE_BEATS: u64 = 200 * BEATS_PER_TICK;

#[derive(Default)]
pub(super) struct Watch {
    term: u64,
    /// When this copy took that term, and how long it then was until a leader was known.
    term_began_us: u64,
    election_us: u64,
    /// The last leader that was known, and its term.
    leader: u64,
    led_term: u64,
    heard_at_beat: u64,
    answered_at_tick: u64,
    /// The last of its pulses, when that came, and the beat since when this copy has answered them in vain.
    pulse: Pulse,
    pulsed_at_beat: u64,
    unheard_since_beat: u64,
    /// It is ignored until then, because it cannot hear.
    deaf_until_beat: u64,
    /// A leader that was given up for its silence, its term, and when that began. It may soon be heard again.
    suspect: Option<(u64, u64, u64)>,
    /// Those that ended by themselves.
    pub silences: Patience,
    stand_at_beat: u64,
    /// When this copy first kept a rival back, since it last knew of a leader or a new term.
    outranks_since_beat: Option<u64>,
    /// When the step began that has saved a ballot since the last beat.
    pub saved_at_us: Option<u64>,
}

impl Running {
    /// Whether a beat, and not only a tick, could make this copy act.
    pub(super) fn is_watchful(&self, context: &Context) -> bool {
        let is_fresh = context.beat < self.watch.heard_at_beat + MOST_BEATS;
        !self.leads() && is_fresh && (self.watch.pulse.is_promised || self.node.raft.leader_id == INVALID_ID)
    }

    pub(super) fn leader_silence_ticks(&self, context: &Context) -> u64 {
        (context.beat - self.watch.heard_at_beat) / BEATS_PER_TICK
    }

    pub(super) fn has_busy_leader(&self) -> bool {
        self.watch.pulse.is_promised
    }

    /// Whether a watchful copy can have no reason to act before the next tick. One that is woken late stays alert, so
    /// that it measures its jitter often, until that excuses all that it can. Waking would then only add to the want of CPU.
    pub(super) fn may_doze(&self, context: &Context) -> bool {
        let most_excused_us = MOST_PROMISED_BEATS * context.beat_us();
        self.node.raft.leader_id != INVALID_ID
            && self.watch.pulse.unheard_beats < NAP_BEATS
            && context.beat + context.beats_to_tick() <= self.watch.heard_at_beat + LEAST_BEATS
            && !(context.beat_us()..most_excused_us / STALL_PER_JITTER).contains(&self.jitter.us)
    }

    /// Whether that holds until the tick after, too. It wakes for some ticks to measure its jitter, and for all if it has any.
    pub fn may_doze_through_tick(&self, context: &Context) -> bool {
        context.beat + context.beats_to_tick() + BEATS_PER_TICK <= self.watch.heard_at_beat + LEAST_BEATS
            && self.is_at_ease()
            && !(context.tick + 1).is_multiple_of(MEASURED_TICKS)
            && self.jitter.us < context.beat_us() / 4
    }

    /// This copy may have been paused for these beats.
    pub fn excuse_silence(&mut self, beats: u64, context: &Context) {
        self.watch.heard_at_beat = context.beat.min(self.watch.heard_at_beat + beats);
    }

    /// The jitter of the steadiest copy that could take over from the leader.
    pub(super) fn successors_jitter_us(&self, context: &Context) -> u64 {
        let own = (!self.leads()).then_some(self.jitter.us);
        self.followers_vitals(context).map(|vitals| vitals.jitter_us).chain(own).min().unwrap_or(0)
    }

    /// For how long that copy might have stalled too, had it led.
    pub(super) fn excused_beats(&self, context: &Context) -> u64 {
        (STALL_PER_JITTER * self.successors_jitter_us(context) / context.beat_us()).min(MOST_PROMISED_BEATS)
    }

    /// Of the other followers that are sound.
    fn followers_vitals(&self, context: &Context) -> impl Iterator<Item = &Vitals> {
        let (leader, tick) = (self.watch.leader, context.tick);
        let sound = self.links.iter().filter(move |&(&copy, link)| copy != leader && link.is_sound(tick));
        sound.filter_map(|(_, link)| link.vitals())
    }

    /// An election takes both followers, so a silence that only one had, as while it caught up, is no reason to wait.
    fn patience_beats(&self, context: &Context) -> u64 {
        let theirs = self.followers_vitals(context).map(|vitals| vitals.silence_beats);
        let shared = Patience { longest_beats: theirs.fold(self.watch.silences.longest_beats, u64::min) };
        let round_trip_us = self.links.get(&self.watch.leader).and_then(|link| link.round_trips.least_us());
        let least_beats = LEAST_BEATS.max(self.excused_beats(context));
        let learnt_beats =
            shared.beats(least_beats).max(self.forborne_beats(context)).min(MOST_PROMISED_BEATS);
        let beats = learnt_beats.max(self.commonly_forborne_beats(context))
            + round_trip_us.unwrap_or(0) / context.beat_us();
        let usual_beats = if self.watch.pulse.is_promised { beats.min(MOST_BEATS) } else { MOST_BEATS };
        self.longer_lease_beats().unwrap_or(usual_beats)
    }

    pub(super) fn fade_suspicion(&mut self, context: &Context) {
        self.watch.silences.fade(context.tick);
        self.forbearance.fade(context.tick);
    }

    /// At each beat. A voter saves its ballot before it answers, so an election takes longer on slow disks: as long as
    /// this copy's own ballot did, or a few of the others' syncs.
    pub(super) fn allow_for_ballot(&mut self, context: &Context) {
        if let Some(began_us) = self.watch.saved_at_us.take() {
            let own_us = (context.now_us - began_us).saturating_sub(context.config.tick_us);
            let theirs = self.followers_vitals(context).filter_map(|vitals| vitals.commit_us);
            let theirs_us = theirs.min().unwrap_or(0);
            if self.node.raft.state == StateRole::Candidate {
                self.watch.stand_at_beat += (2 * own_us).max(3 * theirs_us) / context.beat_us();
            }
        }
        // A voter is silent while it saves. To ask again would throw its vote away, and could win nothing without it.
        if self.node.raft.state == StateRole::Candidate && self.unheard_beats(context) >= 2 * RETRY_BEATS {
            self.watch.stand_at_beat = self.watch.stand_at_beat.max(context.beat + RETRY_BEATS);
        }
    }

    /// For a new leader, if longer than usual. Each follower is silent while it saves that it follows this one, as it
    /// was over its vote.
    pub(super) fn first_lease_beats(&self, context: &Context) -> Option<u64> {
        let beats = self.watch.election_us / context.beat_us();
        let save_beats = (SAVE_FACTOR * beats).min(2 * beats + MOST_SPARE_BEATS);
        (2 * beats > RETRY_BEATS && !self.node.raft.commit_to_current_term())
            .then_some(MOST_BEATS + save_beats)
    }

    /// At each beat.
    pub(super) fn watch_leader(&mut self, context: &mut Context) {
        let (leader, silent_beats) = (self.node.raft.leader_id, context.beat - self.watch.heard_at_beat);
        if !self.leads() && leader != INVALID_ID && silent_beats >= self.patience_beats(context) {
            let silent_ms = silent_beats * context.beat_us() / 1000;
            context.note(format!("copy {leader} leads, but has been silent for {silent_ms} ms"));
            self.watch.suspect =
                self.watch.pulse.is_promised.then_some((leader, self.watch.term, self.watch.heard_at_beat));
            self.give_up_leader(context);
        }
    }

    /// Ends the lease and stands, after a copy with no trouble has had its chance.
    pub(super) fn give_up_leader(&mut self, context: &Context) {
        if self.node.raft.state == StateRole::Follower {
            self.node.forget_leader();
            self.watch.stand_at_beat = context.beat + if self.trouble(context).is_some() { 2 } else { 0 };
        }
    }

    /// For a copy that has just joined. If there is a leader, it will be heard first.
    pub(super) fn stand_soon(&mut self, context: &mut Context) {
        self.note_term(context);
        self.watch.stand_at_beat = context.beat + RETRY_BEATS;
    }

    /// After every step.
    pub(super) fn stand_if_due(&mut self, context: &mut Context) {
        self.note_term(context);
        let raft = &self.node.raft;
        // Raft asserts that a new leader's whole log is synced.
        let is_synced = self.unsynced.is_empty() && raft.raft_log.persisted == raft.raft_log.last_index();
        let is_due = raft.leader_id == INVALID_ID && context.beat >= self.watch.stand_at_beat;
        if is_due && is_synced && self.has_joined() && raft.promotable() {
            self.watch.stand_at_beat = context.beat + if self.is_watchful(context) { 1 } else { RETRY_BEATS };
            self.node.campaign().expect("a copy may always ask for pre-votes");
        }
    }

    /// A new term has a candidate, which is given time.
    fn note_term(&mut self, context: &mut Context) {
        let (watch, raft) = (&mut self.watch, &self.node.raft);
        if std::mem::replace(&mut watch.term, raft.term) != raft.term {
            watch.term_began_us = context.now_us;
            let rounds = if raft.state == StateRole::Candidate { raft.term - watch.led_term - 1 } else { 0 };
            let beats = (MOST_BEATS + BEATS_PER_TICK) << rounds.min(MOST_DOUBLINGS);
            watch.stand_at_beat = context.beat + beats + context.rng.u64(..=BEATS_PER_TICK);
            (watch.pulse, watch.deaf_until_beat, watch.outranks_since_beat) = Default::default();
        }
        watch.outranks_since_beat.take_if(|_| raft.leader_id != INVALID_ID);
        if raft.leader_id != INVALID_ID && (watch.leader, watch.led_term) != (raft.leader_id, raft.term) {
            (watch.leader, watch.led_term, watch.heard_at_beat) = (raft.leader_id, raft.term, context.beat);
            watch.election_us = context.now_us.saturating_sub(watch.term_began_us);
        }
    }

    /// The copy may have restarted, so it counts as sound only once it reports again.
    pub fn suspect(&mut self, context: &Context, copy: u64) {
        self.links.entry(copy).and_modify(|link| link.report = None);
        self.watch.suspect.take_if(|(suspect, ..)| *suspect == copy);
        if self.node.raft.leader_id == copy {
            self.give_up_leader(context);
        }
    }

    /// For every message from a copy's present process.
    pub(super) fn note_alive(&mut self, context: &mut Context, copy: u64) {
        let Some((_, term, since)) = self.watch.suspect.take_if(|(suspect, ..)| *suspect == copy) else {
            return;
        };
        let beats = context.beat - since;
        if beats < MOST_BEATS {
            self.watch.silences.learn(beats);
            self.forbearance.learn(if term < self.node.raft.term { beats } else { 0 });
            context
                .note(format!("copy {copy} had only stalled, for {} ms", beats * context.beat_us() / 1000));
        }
    }

    fn is_leader(&self, copy: u64, term: u64) -> bool {
        (copy, term) == (self.watch.leader, self.watch.led_term) && term == self.node.raft.term
    }

    /// For what only a leader sends. Returns whether to heed it.
    pub(super) fn hear_from_leader(&mut self, context: &Context, copy: u64, term: u64) -> bool {
        if !self.is_leader(copy, term) {
            return true;
        }
        let watch = &mut self.watch;
        let silent_beats = context.beat - std::mem::replace(&mut watch.heard_at_beat, context.beat);
        if watch.pulse.is_promised && silent_beats < MOST_BEATS {
            // A nap may touch one beat more than it lasts.
            watch.silences.learn(if silent_beats > NAP_BEATS + 1 { silent_beats } else { 0 });
            // Or the patience would fade while such stalls went on.
            self.forbearance.learn(if silent_beats > MOST_PROMISED_BEATS { silent_beats } else { 0 });
        }
        context.beat >= watch.deaf_until_beat
    }

    /// A leader that has heard no one is deaf only if this copy has been answering all that time.
    pub(super) fn hear_pulse(&mut self, context: &mut Context, from: u64, pulse: Pulse) {
        if !self.is_leader(from, pulse.term) {
            return;
        }
        // It had nothing to answer for as long as no pulse came.
        let pulsed_at_beat = std::mem::replace(&mut self.watch.pulsed_at_beat, context.beat);
        let silent_beats = (context.beat - pulsed_at_beat).saturating_sub(NAP_BEATS);
        self.watch.unheard_since_beat = context.beat.min(self.watch.unheard_since_beat + silent_beats);
        self.hear_from_leader(context, from, pulse.term);
        let before = std::mem::replace(&mut self.watch.pulse, pulse);
        self.answer_pulse(context, from, pulse);
        if pulse.unheard_beats <= before.unheard_beats || !before.is_promised {
            (self.watch.unheard_since_beat, self.watch.deaf_until_beat) = (context.beat, 0);
            self.watch.silences.learn(before.unheard_beats);
        } else if before.unheard_beats == 0 {
            // Pulses that have waited for this copy to read them all come in one beat.
            self.watch.unheard_since_beat = context.beat;
        }
        let unheard_beats = pulse.unheard_beats.min(context.beat + 1 - self.watch.unheard_since_beat);
        if unheard_beats + 1 >= self.patience_beats(context) {
            self.watch.deaf_until_beat = context.beat + RETRY_BEATS;
            if self.node.raft.leader_id == from {
                let unheard_ms = unheard_beats * context.beat_us() / 1000;
                context.note(format!("copy {from} leads, but has heard no one for {unheard_ms} ms"));
                self.give_up_leader(context);
            }
        } else if self.node.raft.leader_id == INVALID_ID && context.beat >= self.watch.deaf_until_beat {
            // Or followers whose messages were only held up would elect each other before the next heartbeat.
            self.imagine_heartbeat(context, from);
        }
    }

    fn imagine_heartbeat(&mut self, context: &Context, from: u64) {
        // A real one says where the leader's log ends.
        if self.node.raft.leader_id != from && self.is_known_to_lag(context) {
            return;
        }
        let (msg_type, to, term) = (MessageType::MsgHeartbeat, self.node.raft.id, self.node.raft.term);
        // The only error is a message from a copy that is no longer a member.
        let _ = self.node.step(Message { msg_type, from, to, term, ..Default::default() });
    }

    /// Takes the part of a long message for the heartbeats that are stuck behind it. The answer confirms no read.
    pub fn arriving(&mut self, context: &Context, from: u64) {
        let term = self.node.raft.term;
        self.receiving.note_life();
        self.links.entry(from).and_modify(|link| link.stirred_at_tick = context.tick);
        let is_due = context.tick >= self.watch.answered_at_tick + HEARTBEAT_TICKS as u64;
        if self.is_leader(from, term) && self.hear_from_leader(context, from, term) && is_due {
            self.watch.answered_at_tick = context.tick;
            self.imagine_heartbeat(context, from);
        }
    }

    /// Of two copies that ask for pre-votes at once, only one may get the other's, or they would split the vote. That
    /// one asks again at once, since the other has evidently given up the leader too. If it has not won in good time, it may be
    /// unable to, and gives way.
    pub(super) fn outranks(&mut self, context: &Context, rival: &Message) -> bool {
        let raft = &self.node.raft;
        let is_rival_well = self.links.get(&rival.from).and_then(Link::trouble).is_none();
        let ours = (recency(self.store().last()), self.trouble(context).is_none(), rival.from);
        let theirs = (recency(Position { index: rival.index, term: rival.log_term }), is_rival_well, raft.id);
        let outranks = raft.state == StateRole::PreCandidate
            && rival.term == raft.term + 1
            && ours > theirs
            && context.beat < *self.watch.outranks_since_beat.get_or_insert(context.beat) + MOST_BEATS;
        if outranks {
            self.watch.stand_at_beat = context.beat;
        }
        // A rival with a shorter log is refused by Raft itself.
        outranks && ours.0 == theirs.0
    }
}
