//! A leader that is held up is timed against its followers, on the entries that they all have to sync.
//!
//! What counts against it is only its *lag*: how much longer it has waited than a follower did for any of those. And
//! that counts only once the follower has proved it, by syncing an entry when the leader was already that far behind.

use std::collections::BTreeMap;

use super::Running;
use crate::{core::Context, internals::Internals};

/// A follower with nothing to sync may have stalled unseen. So it is given an entry this often on the way to a verdict.
const PROBES: u64 = 4;

#[derive(Default)]
pub(super) struct Race {
    heats: BTreeMap<u64, Heat>,
    /// The lag at which an entry was last proposed for this.
    probed_at_beats: u64,
}

#[derive(Default)]
struct Heat {
    /// An entry that the follower has yet to confirm, and for how many beats that has been known.
    awaited: Option<(u64, u64)>,
    /// The longest that it has taken, but for its distance.
    longest_beats: u64,
    /// How many beats ago it still lacked the last entry that it has confirmed since.
    proof_beats: Option<u64>,
}

impl Race {
    /// Of a leader that has waited for so long, behind this follower.
    pub fn lag_behind(&self, copy: u64, waited_beats: u64) -> u64 {
        self.heats.get(&copy).map_or(0, |heat| waited_beats.saturating_sub(heat.longest_beats))
    }

    /// The same, as it was when that follower last proved it.
    pub fn proved_lag_behind(&self, copy: u64, waited_beats: u64) -> u64 {
        let proof_beats = self.heats.get(&copy).and_then(|heat| heat.proof_beats);
        proof_beats.map_or(0, |beats| self.lag_behind(copy, waited_beats.saturating_sub(beats)))
    }

    /// The greatest lag that holds for this many followers.
    pub fn behind(&self, followers: usize, lag: impl Fn(&Self, u64) -> u64) -> u64 {
        let mut lags = Vec::from_iter(self.heats.keys().map(|&copy| lag(self, copy)));
        lags.sort_unstable();
        lags.into_iter().nth_back(followers - 1).unwrap_or(0)
    }
}

impl Running {
    /// At each beat in which this leader is held up.
    pub(super) fn time_followers(&mut self, context: &Context, beats: u64) {
        let raft = &self.node.raft;
        for (&copy, link) in self.links.iter().filter(|it| self.history.current.voters.contains(it.0)) {
            let heat = self.race.heats.entry(copy).or_default();
            let matched = raft.prs().get(copy).map_or(0, |it| it.matched);
            heat.proof_beats.iter_mut().for_each(|age| *age += beats);
            match heat.awaited.take().map(|(index, age)| (index, age + beats)) {
                Some((index, age)) if matched >= index => heat.proof_beats = Some(age),
                Some((index, age)) => {
                    let distance_beats = link.round_trips.least_us().unwrap_or(0) / context.beat_us();
                    heat.longest_beats = heat.longest_beats.max(age.saturating_sub(distance_beats));
                    heat.awaited = Some((index, age));
                }
                None => {}
            }
        }
    }

    /// Then, for a lag that would be a hang at `most_beats`.
    pub(super) fn probe_if_due(&mut self, lag_beats: u64, most_beats: u64) {
        let last = self.node.raft.raft_log.last_index();
        let is_done = |&copy: &u64| self.node.raft.prs().get(copy).is_some_and(|it| it.matched == last);
        let is_due = lag_beats >= most_beats.min(self.race.probed_at_beats + most_beats.div_ceil(PROBES));
        if is_due && self.race.heats.keys().any(is_done) {
            self.race.probed_at_beats = lag_beats;
            self.probe();
            let first = if self.probes.end == last + 1 { self.probes.start } else { last + 1 };
            self.probes = first..self.node.raft.raft_log.last_index() + 1;
        }
    }

    /// Whether this leader has nothing to sync but such entries. To time that sync with more would never end.
    pub(super) fn syncs_only_probes(&self) -> bool {
        let log = &self.node.raft.raft_log;
        self.probes.start <= log.persisted + 1 && self.probes.end == log.last_index() + 1
    }

    /// And last.
    pub(super) fn await_followers(&mut self) {
        let (raft, last) = (&self.node.raft, self.node.raft.raft_log.last_index());
        for (&copy, heat) in &mut self.race.heats {
            if raft.prs().get(copy).is_some_and(|it| it.matched < last) {
                heat.awaited.get_or_insert((last, 0));
            }
        }
    }

    /// Gives every copy an entry to sync that is no record, and no traffic. It would put off the start of a kernel.
    pub(super) fn probe(&mut self) {
        if self.tickets.is_some() && self.leads() && self.node.raft.lead_transferee.is_none() {
            self.node.propose_all([Vec::new()]);
            self.traffic.overlook_entry();
        }
    }
}
