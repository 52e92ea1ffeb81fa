//! How far apart a kernel keeps its groups of records.
//!
//! A group costs a sync, a seal and a write to each peer, however little is in it, and keeps the disk from its other users. So a
//! *crowded* kernel, one whose input comes during its syncs, rests between groups. A caller who is alone sends nothing during
//! its own sync, and so never waits for that. journal/spacing.md and journal/spare-wait.md have the figures.

use std::time::Duration;

use vatkeep_kernel::Traffic;

/// A crowded kernel's groups begin this many syncs' time apart, up to a limit. With copies each costs three machines.
const SYNCS_PER_GAP: u64 = 3;
const LONGEST_GAP_US: u64 = 1000;
const LONGEST_GAP_WITH_COPIES_US: u64 = 1500;
/// A hub's are further apart, by the peers that the last one wrote to.
const GAP_PER_PEER_US: u64 = 30;
/// A kernel whose clients have many calls under way keeps them further apart too, so that more calls share each message to a
/// peer. That may take only a small part of what those calls wait anyway.
const GAP_PER_CALL_US: u64 = 20;
/// If its peers are near, that wait is mostly the gaps themselves, which would keep each other wide. So it takes more calls.
const NEAR_GAP_PER_CALL_US: u64 = 5;
const NEAR_ROUND_TRIP_US: u64 = 1000;
const GAPS_PER_WAIT: u64 = 16;
const WIDEST_GAP_US: u64 = 4000;
/// A settlement waits for this many groups in a row, so that many gaps must fit in what the operator will spare.
const GROUPS_PER_SETTLEMENT: u64 = 5;
/// If the operator has not said, a kernel spares this share of the two round trips to a peer and the rounds of those groups.
const PATHS_PER_SPARE_WAIT: u64 = 6;
const MOST_UNASKED_SPARE_US: u64 = 40_000;
/// Nor is a wait any use to a thread that is short of time. So from the first of these loads to the second, its gap grows to so
/// much for each peer that a group writes to, and for the group's own sync.
const SHORT_OF_TIME_PERCENT: (u64, u64) = (88, 98);
const SHORT_GAP_PER_PEER_US: u64 = 100;
/// It grows sooner and further, by these, for as long as it is within a settlement's two round trips to a peer.
const BUSY_PERCENT: (u64, u64) = (70, 95);
const BUSY_GAP_PER_PEER_US: u64 = 1000;
const MOST_BUSY_GAP_US: u64 = 12_000;
/// A gap is worth this much at most for each input of the last group, so it shrinks again if it gathers little.
const GAP_PER_INPUT_US: u64 = 1000;
/// A link's round trip includes the rests and syncs of the threads at both ends. Even the least of a busy link's has up to this
/// much of those, which is no distance.
const THREADS_ROUND_TRIP_US: u64 = 2 * LONGEST_GAP_US;
/// One group in this many is watched for input, since that costs a look at the sockets.
const GROUPS_PER_WATCH: u64 = 4;
/// Input during a watched group counts for this many groups. It takes two to make a kernel crowded.
const CROWDING_GROUPS: u64 = 24;
/// About this many rounds overlap at most. More would take little off a wait, and each costs every copy a message and a
/// sync.
pub(crate) const ROUNDS_IN_FLIGHT: u64 = 16;
/// The gap between short rounds is doubled, by this much at most, since little of a wait is at stake.
pub(crate) const MOST_EXTRA_GAP_US: u64 = 250;

#[derive(Default)]
pub(crate) struct Spacing {
    has_copies: bool,
    /// See [`crate::Options::spare_wait_us`].
    spare_us: Option<u64>,
    /// See [`crate::Engine::note_load`]. It is a moving mean.
    load_percent: u64,
    /// How many peers the last group wrote to.
    last_peers: u64,
    /// Requests and entries since the last group, and in it.
    inputs: (u64, u64),
    /// Of the path alone. It is a moving mean over the batches that are sent.
    peer_round_trip_us: u64,
    /// A link has more than its batch could take, in either direction, and moves only one batch a group.
    has_backlog: bool,
    /// No batch ends before this.
    pub next_us: u64,
    pub sync_time: Duration,
    /// How many peers the last seal had entries for.
    pub peers: u64,
    /// As of the last seal.
    pub traffic: Traffic,
    groups: u64,
    /// In groups.
    crowding: u64,
    /// Input until this moment came during a watched group.
    watched_until_us: Option<u64>,
    /// The record whose round is being timed, and when the log was given it.
    timed: Option<(u64, u64)>,
    /// From handing a record over until it is durable.
    round_us: Option<u64>,
}

impl Spacing {
    pub fn new(has_copies: bool, spare_us: Option<u64>) -> Self {
        Self { has_copies, spare_us, ..Self::default() }
    }

    pub fn is_crowded(&self) -> bool {
        self.crowding > CROWDING_GROUPS && !self.sync_time.is_zero()
    }

    fn most_gap_us(&self) -> u64 {
        self.spare_us.map_or(u64::MAX, |us| us / GROUPS_PER_SETTLEMENT)
    }

    /// The gap that costs no more than the wait that can be spared.
    fn spare_gap_us(&self) -> u64 {
        let path_us = 2 * self.peer_round_trip_us + GROUPS_PER_SETTLEMENT * self.round_us.unwrap_or(0);
        let spare_us = self.spare_us.unwrap_or((path_us / PATHS_PER_SPARE_WAIT).min(MOST_UNASKED_SPARE_US));
        (spare_us / GROUPS_PER_SETTLEMENT).max(self.busy_gap_us()).min(self.inputs.1 * GAP_PER_INPUT_US)
    }

    fn busy_gap_us(&self) -> u64 {
        let gap_us = |(least, most), per_peer_us: u64| {
            let widest_us = MOST_BUSY_GAP_US.min((self.last_peers + 1) * per_peer_us);
            widest_us * (self.load_percent.clamp(least, most) - least) / (most - least)
        };
        let busy_us = gap_us(BUSY_PERCENT, BUSY_GAP_PER_PEER_US).min(2 * self.peer_round_trip_us);
        busy_us.max(gap_us(SHORT_OF_TIME_PERCENT, SHORT_GAP_PER_PEER_US))
    }

    pub fn note_load(&mut self, percent: u64) {
        self.load_percent = (3 * self.load_percent + percent.min(100) + 2) / 4;
    }

    /// The gap that the traffic calls for.
    pub fn wide_gap_us(&self) -> u64 {
        let Traffic { calls_under_way, mean_wait_us } = self.traffic;
        let is_near = self.peer_round_trip_us < NEAR_ROUND_TRIP_US;
        let per_call_us = if is_near { NEAR_GAP_PER_CALL_US } else { GAP_PER_CALL_US };
        let gap_us = (mean_wait_us / GAPS_PER_WAIT).min(calls_under_way * per_call_us).min(WIDEST_GAP_US);
        let gap_us = gap_us.max(self.spare_gap_us()).min(self.most_gap_us());
        if self.is_crowded() && gap_us > LONGEST_GAP_WITH_COPIES_US { gap_us } else { 0 }
    }

    pub fn is_watching(&self) -> bool {
        self.watched_until_us == Some(u64::MAX)
    }

    pub fn note_backlog(&mut self, entries: u64) {
        self.has_backlog |= entries > 0;
    }

    /// A batch is to be sent to a peer, whose link's shortest round trip is this.
    pub fn note_batch(&mut self, round_trip_us: Option<u64>) {
        self.peers += 1;
        let path_us = round_trip_us.unwrap_or(0).saturating_sub(THREADS_ROUND_TRIP_US);
        self.peer_round_trip_us = (self.peer_round_trip_us * 15 + path_us) / 16;
    }

    /// A request or a peer's entries have come.
    pub fn note_input(&mut self, now_us: u64, count: u64) {
        self.inputs.0 += count;
        if self.watched_until_us.take().is_some_and(|until_us| now_us <= until_us) {
            self.crowding = (self.crowding + CROWDING_GROUPS).min(3 * CROWDING_GROUPS);
        }
    }

    /// The log has been given a group that starts with record `number`, and whose last batch began at `began_us`.
    pub fn handed(&mut self, now_us: u64, began_us: u64, number: u64) {
        self.inputs = (0, if std::mem::take(&mut self.has_backlog) { 0 } else { self.inputs.0 });
        let longest_us = if self.has_copies { LONGEST_GAP_WITH_COPIES_US } else { LONGEST_GAP_US };
        let for_syncs_us = (SYNCS_PER_GAP * self.sync_time.as_micros() as u64).min(longest_us);
        self.last_peers = std::mem::take(&mut self.peers);
        let for_peers_us = GAP_PER_PEER_US * self.last_peers;
        let gap_us = for_syncs_us.max(for_peers_us).max(self.wide_gap_us()).min(self.most_gap_us());
        let rested_us = if self.is_crowded() { began_us.max(self.next_us).min(now_us) + gap_us } else { 0 };
        let overlap_us = self.round_us.unwrap_or(0) / ROUNDS_IN_FLIGHT;
        self.next_us = rested_us.max(now_us + overlap_us + overlap_us.min(MOST_EXTRA_GAP_US));
        self.timed.get_or_insert((number, now_us));
        (self.groups, self.crowding) = (self.groups + 1, self.crowding.saturating_sub(1));
        self.watched_until_us = self.groups.is_multiple_of(GROUPS_PER_WATCH).then_some(u64::MAX);
    }

    /// The log is free again.
    pub fn freed(&mut self, now_us: u64) {
        self.watched_until_us = self.watched_until_us.map(|until_us| until_us.min(now_us));
    }

    /// Every record up to this number is durable.
    pub fn durable(&mut self, now_us: u64, number: u64) {
        if let Some((_, since_us)) = self.timed.take_if(|(timed, _)| *timed <= number) {
            // It rises slowly, so that a stall does not space out the rounds that follow it.
            let most_us = self.round_us.map_or(u64::MAX, |last_us| last_us + last_us / 4 + ROUNDS_IN_FLIGHT);
            self.round_us = Some(now_us.saturating_sub(since_us).min(most_us));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SYNC_US: u64 = 200;

    /// The gap after each of a hundred groups, when input comes this long after the log is given one.
    fn gaps_us(spacing: &mut Spacing, input_after_us: u64, peers: u64) -> Vec<u64> {
        gaps_with_us(spacing, input_after_us, |spacing| spacing.peers = peers)
    }

    fn gaps_with_us(spacing: &mut Spacing, input_after_us: u64, seal: impl Fn(&mut Spacing)) -> Vec<u64> {
        spacing.sync_time = Duration::from_micros(SYNC_US);
        Vec::from_iter((0..100).map(|_| {
            let now_us = spacing.next_us + 2 * SYNC_US;
            seal(spacing);
            spacing.handed(now_us, now_us, 1);
            spacing.freed(now_us + SYNC_US);
            spacing.note_input(now_us + input_after_us, 1);
            spacing.next_us - now_us
        }))
    }

    #[test]
    fn a_caller_who_is_alone_never_waits_however_soon_it_calls_again() {
        assert_eq!(gaps_us(&mut Spacing::new(false, None), SYNC_US + 1, 2), [0; 100]);
    }

    #[test]
    fn groups_are_wide_apart_only_if_calls_are_both_many_and_slow() {
        let gap_us = |calls_under_way, mean_wait_us| {
            let traffic = Traffic { calls_under_way, mean_wait_us };
            gaps_us(&mut Spacing { traffic, ..Spacing::new(false, None) }, SYNC_US, 2)[99]
        };
        assert_eq!([gap_us(1000, 10_000), gap_us(30, 100_000)], [SYNCS_PER_GAP * SYNC_US; 2]);
        assert_eq!([gap_us(1000, 32_000), gap_us(1000, 100_000)], [2000, WIDEST_GAP_US]);
    }

    #[test]
    fn a_hundred_slow_calls_widen_the_gap_only_if_peers_are_some_way_off() {
        let gap_us = |peer_round_trip_us| {
            let traffic = Traffic { calls_under_way: 100, mean_wait_us: 32_000 };
            gaps_us(&mut Spacing { traffic, peer_round_trip_us, ..Spacing::new(false, None) }, SYNC_US, 2)[99]
        };
        assert_eq!([200, 4000].map(gap_us), [SYNCS_PER_GAP * SYNC_US, 2000]);
    }

    #[test]
    fn a_crowd_spends_the_spare_wait_only_as_far_as_that_fills_its_groups() {
        let gap_us = |spare_us, input_after_us, inputs, backlog| {
            let seal = |spacing: &mut Spacing| {
                spacing.inputs.0 = inputs;
                spacing.note_backlog(backlog);
            };
            gaps_with_us(&mut Spacing::new(false, Some(spare_us)), input_after_us, seal)[99]
        };
        assert_eq!([gap_us(100_000, SYNC_US, 500, 0), gap_us(100_000, SYNC_US, 3, 0)], [20_000, 3000]);
        assert_eq!(gap_us(100_000, SYNC_US, 500, 1), SYNCS_PER_GAP * SYNC_US);
        assert_eq!([gap_us(100_000, SYNC_US + 1, 500, 0), gap_us(0, SYNC_US, 500, 0)], [0, 0]);
    }

    #[test]
    fn a_thread_that_is_short_of_time_spaces_its_groups_by_the_peers_that_they_write_to() {
        let gap_us = |spare_us, load_percent, peers| {
            let seal = |spacing: &mut Spacing| {
                (spacing.inputs.0, spacing.peers) = (500, peers);
                spacing.note_load(load_percent);
            };
            gaps_with_us(&mut Spacing::new(false, spare_us), SYNC_US, seal)[99]
        };
        assert_eq!([gap_us(None, 100, 11), gap_us(None, 100, 29)], [SYNCS_PER_GAP * SYNC_US, 3000]);
        assert_eq!([gap_us(None, 100, 200), gap_us(Some(10_000), 100, 50)], [MOST_BUSY_GAP_US, 2000]);
    }

    #[test]
    fn a_busy_thread_that_keeps_up_spaces_its_groups_only_if_its_peers_are_some_way_off() {
        let gap_ms = |round_trip_us| {
            let seal = |spacing: &mut Spacing| {
                spacing.inputs.0 = 500;
                spacing.note_load(85);
                (0..11).for_each(|_| spacing.note_batch(Some(round_trip_us)));
            };
            (gaps_with_us(&mut Spacing::new(false, None), SYNC_US, seal)[99] as f64 / 1000.0).round()
        };
        // Busy kernels on one machine have measured the second.
        assert_eq!([200, 2200, 4000, 8000].map(gap_ms), [1.0, 1.0, 4.0, 7.0]);
    }

    #[test]
    fn by_default_far_peers_leave_a_wait_to_spare() {
        let gap_ms = |round_trip_ms: u64| {
            let seal = |spacing: &mut Spacing| {
                spacing.inputs.0 = 500;
                spacing.note_batch(Some(round_trip_ms * 1000));
            };
            (gaps_with_us(&mut Spacing::new(false, None), SYNC_US, seal)[99] as f64 / 1000.0).round()
        };
        assert_eq!([4, 60, 400].map(gap_ms), [1.0, 4.0, 8.0]);
    }

    #[test]
    fn groups_are_spaced_for_as_long_as_input_comes_during_syncs() {
        let spacing = &mut Spacing::new(false, None);
        assert_eq!(gaps_us(spacing, SYNC_US, 2)[10..], [SYNCS_PER_GAP * SYNC_US; 90]);
        assert_eq!(gaps_us(spacing, SYNC_US, 300), [300 * GAP_PER_PEER_US; 100]);
        assert_eq!(gaps_us(spacing, SYNC_US + 1, 2)[50..], [0; 50]);
    }
}
