//! One patience for a leader's silences and hangs, which a kernel's copies share.
//!
//! Machines that are equally slow stall at different moments, and moving the lead at each stall gains nothing. So once a
//! leader that was replaced proves well, every copy waits for twice as long as it had stalled. Each copy reports only
//! what it has seen itself, and that fades, so no two keep each other's patience up.
//!
//! A silence outlasts the usual lease only where every copy that could take over has lately stalled for as long.

use super::{LEASE_TICKS, Running};
use crate::{
    core::{BEATS_PER_TICK, Context},
    link::Link,
    measures::Patience,
    message::Stalls,
};

/// No hang is waited out for longer.
const MOST_BEATS: u64 = 120 * BEATS_PER_TICK;
/// Nor any silence, which may be a dead machine's.
const MOST_SILENT_BEATS: u64 = 40 * BEATS_PER_TICK;
/// The lease is twice those stalls, less this. So stalls that the usual lease outlasts with room to spare add nothing.
const SPARE_BEATS: u64 = 6 * BEATS_PER_TICK;

#[derive(Default)]
pub(super) struct Forbearance {
    of_leaders: Patience,
    of_follower: Patience,
    /// This copy's own stalls in any role, if they were short enough to wait out.
    pub of_self: Patience,
    /// As of the last beat. A leader may be deposed before it finds that it has stalled.
    led: bool,
}

impl Forbearance {
    /// A leader stalled for long enough to be replaced, and is well again.
    pub fn learn(&mut self, beats: u64) {
        if beats < MOST_BEATS {
            self.of_leaders.learn(beats);
        }
    }

    /// At each beat.
    pub fn wake(&mut self, late_beats: u64, leads: bool) {
        if !std::mem::replace(&mut self.led, leads) && late_beats < MOST_BEATS {
            self.of_follower.learn(late_beats);
        }
    }

    pub fn fade(&mut self, tick: u64) {
        self.of_leaders.fade(tick);
        self.of_follower.fade(tick);
        self.of_self.fade(tick);
    }

    pub fn seen(&self) -> Stalls {
        Stalls { leader_beats: self.of_leaders.longest_beats, follower_beats: self.of_follower.longest_beats }
    }
}

impl Running {
    /// For the longest such stall that any copy has seen.
    fn shared_patience(&self, context: &Context, beats: fn(Stalls) -> u64) -> u64 {
        let reachable = self.links.values().filter(|link| link.is_reachable(context.tick));
        let theirs = reachable.filter_map(Link::past).map(|past| beats(past.stalls));
        let longest_beats = theirs.fold(beats(self.forbearance.seen()), u64::max);
        Patience { longest_beats }.beats(0).min(MOST_BEATS)
    }

    /// For how long a leader may stall before it is replaced, at the least.
    pub(super) fn forborne_beats(&self, context: &Context) -> u64 {
        self.shared_patience(context, |stalls| stalls.leader_beats)
    }

    /// This copy is far later than it meant to be, and has done nothing for so long.
    pub fn note_stall(&mut self, beats: u64) {
        if beats < MOST_SILENT_BEATS {
            self.forbearance.of_self.learn(beats);
        }
    }

    /// For how long a leader and its followers go without word of each other, if that is longer than usual.
    pub(super) fn longer_lease_beats(&self) -> Option<u64> {
        let heirs = self.followers().filter(|(copy, _)| **copy != self.node.raft.leader_id);
        let theirs = heirs.map(|(_, link)| link.report.as_ref().map_or(0, |report| report.stall_beats));
        let stall_beats =
            theirs.chain((!self.leads()).then_some(self.forbearance.of_self.longest_beats)).min()?;
        let beats = Patience { longest_beats: stall_beats }.beats(0).saturating_sub(SPARE_BEATS);
        (beats > LEASE_TICKS as u64 * BEATS_PER_TICK).then_some(beats.min(MOST_SILENT_BEATS))
    }

    /// The part of [`Self::forborne_beats`] for which followers are apt to stall too.
    pub(super) fn commonly_forborne_beats(&self, context: &Context) -> u64 {
        self.forborne_beats(context).min(self.shared_patience(context, |stalls| stalls.follower_beats))
    }
}
