//! Keeps work that the kernel starts by itself from flooding a stream ahead of calls.
//!
//! A stream is first in, first out. If 60,000 holds fall due at once, their timers can fire several times faster than
//! the peers can finish what each one sets off, and every other settlement on those links waits behind them all. So
//! while such a source has work without a break, it sends in rounds. Each waits for the peer to have run the last, and
//! is sized to add only a few milliseconds to the link's quickest round trip.
//!
//! What a timer sets off goes on after its round has run, and many kernels' least rounds may be too much for one peer.
//! So timers also rest after a round that met a queue.

use super::Source;
use crate::{Lookup, state::PairId};

/// Rounds are measured in drops. Any other entry may set off cranks, and counts for this many.
const ENTRY_WEIGHT: u64 = 32;
const FIRST_ROUND: u64 = 32 * ENTRY_WEIGHT;
const LEAST_ROUND: u64 = 16 * ENTRY_WEIGHT;
const MOST_ROUND: u64 = 1024 * ENTRY_WEIGHT;
/// How much longer than the quickest one a round may take, and still grow; or half as long again, if that is more.
const QUEUEING_US: u64 = 5000;
/// A peer that takes this much longer is not waited for, until it has run the round. It may be paused, or draining
/// a backlog, and the source has work for others too.
const PATIENCE_US: u64 = 250_000;
/// Timers rest for this many times what their round spent in queues, up to [`PATIENCE_US`]. See `journal/floods.md`.
const REST_FACTOR: u64 = 4;
/// After this long without a break nothing is held back. A promise may be waiting behind any of it, even drops, and
/// must settle in time.
const LONGEST_PACED_US: u64 = 15_000_000;

struct Stream {
    round: u64,
    /// What is in the round being filled.
    added: u64,
    /// The last entry of the round that the peer has yet to run, and when that was sent.
    awaited: Option<(u64, u64)>,
    quickest_us: Option<u64>,
}

/// One pacer for timers, and one that collection and jobs share.
#[derive(Default)]
pub(crate) struct Pacers {
    pub timers: Pacer,
    pub sweeping: Pacer,
    /// The source whose turn it is.
    pub running: Option<Source>,
}

impl Pacers {
    pub fn of(&mut self, source: Source) -> Option<&mut Pacer> {
        match source {
            Source::Timers => Some(&mut self.timers),
            Source::Released | Source::Jobs => Some(&mut self.sweeping),
            _ => None,
        }
    }

    /// Entry `number` has been added to a connected peer's stream.
    #[inline]
    pub fn sent(&mut self, pair: PairId, number: u64, is_drop: bool, now_us: u64) {
        if let Some(pacer) = self.running.and_then(|source| self.of(source)) {
            pacer.sent(pair, number, is_drop, now_us);
        }
    }

    /// The peer has run every entry up to `number`.
    pub fn acknowledged(&mut self, pair: PairId, number: u64, now_us: u64) {
        if let Some(queued_us) = self.timers.acknowledged(pair, number, now_us) {
            self.timers.rest_until(now_us + PATIENCE_US.min(REST_FACTOR * queued_us));
        }
        self.sweeping.acknowledged(pair, number, now_us);
    }
}

#[derive(Default)]
pub(crate) struct Pacer {
    streams: Lookup<PairId, Stream>,
    /// When it first sent anything since its last break.
    began_us: Option<u64>,
    /// The streams that it waits for, and when it will give up on each.
    waits: Vec<(PairId, u64)>,
    rests_until_us: u64,
}

impl Pacer {
    fn sent(&mut self, pair: PairId, number: u64, is_drop: bool, now_us: u64) {
        let is_late = now_us >= *self.began_us.get_or_insert(now_us) + LONGEST_PACED_US;
        let new = Stream { round: FIRST_ROUND, added: 0, awaited: None, quickest_us: None };
        let stream = self.streams.entry(pair).or_insert(new);
        if stream.awaited.is_some() || is_late {
            return;
        }
        stream.added += if is_drop { 1 } else { ENTRY_WEIGHT };
        if stream.added >= stream.round {
            (stream.added, stream.awaited) = (0, Some((number, now_us)));
            self.waits.push((pair, now_us + stream.quickest_us.unwrap_or(0) + PATIENCE_US));
        }
    }

    /// If that ends a round which met a queue, returns how long it spent there.
    fn acknowledged(&mut self, pair: PairId, number: u64, now_us: u64) -> Option<u64> {
        let stream = self.streams.get_mut(&pair)?;
        let (_, sent_us) = stream.awaited.take_if(|(last, _)| *last <= number)?;
        let took_us = now_us - sent_us;
        let quickest_us =
            *stream.quickest_us.insert(stream.quickest_us.map_or(took_us, |us| us.min(took_us)));
        let has_room = took_us <= quickest_us + QUEUEING_US.max(quickest_us / 2);
        stream.round = (stream.round * 3 / if has_room { 2 } else { 4 }).clamp(LEAST_ROUND, MOST_ROUND);
        self.waits.retain(|(other, _)| *other != pair);
        (!has_room).then_some(took_us - quickest_us)
    }

    fn rest_until(&mut self, until_us: u64) {
        let end_us = self.began_us.map_or(0, |began_us| began_us + LONGEST_PACED_US);
        self.rests_until_us = self.rests_until_us.max(until_us.min(end_us));
    }

    /// The source has nothing to do, so what comes next is no part of a flood.
    pub fn reset(&mut self) {
        if self.began_us.is_some() {
            *self = Self::default();
        }
    }

    /// When the source may go on, unless acknowledgements come first.
    pub fn held_until_us(&self) -> u64 {
        self.waits.iter().map(|(_, until_us)| *until_us).fold(self.rests_until_us, u64::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A source that always has more, and a peer that is `trip_us` away and takes `entry_us` for each entry.
    /// Returns the size of each round.
    fn rounds(trip_us: u64, entry_us: u64, count: usize) -> Vec<u64> {
        let (mut pacer, mut number, mut now_us) = (Pacer::default(), 0, 0);
        let round = |_| {
            let first = number;
            while pacer.held_until_us() <= now_us && number < first + 100_000 {
                number += 1;
                pacer.sent(PairId(0), number, false, now_us);
            }
            now_us += trip_us + (number - first) * entry_us;
            pacer.acknowledged(PairId(0), number, now_us);
            number - first
        };
        (0..count).map(round).collect()
    }

    #[test]
    fn a_round_is_a_few_milliseconds_of_the_peers_work_or_about_half_of_a_long_round_trip() {
        for (trip_us, entry_us, work_us) in
            [(1000, 100, 4000..13_000), (1000, 10, 3000..9000), (40_000, 100, 15_000..40_000)]
        {
            for entries in &rounds(trip_us, entry_us, 100)[30..] {
                assert!(work_us.contains(&(entries * entry_us)), "{entries} at {entry_us} µs");
            }
        }
    }

    /// Six kernels' timers always have more for one peer. It acknowledges an entry after 50 µs of work, and what that sets
    /// off takes it 350 more. Returns how many entries they send in 10 s, and the mean µs of work in the peer's queue.
    fn flood_from_six_kernels() -> (u64, u64) {
        let mut kernels: [(Pacers, u64, u64); 6] = Default::default();
        let (mut busy_until_us, mut queued_us) = (0, 0);
        for now_us in (0..10_000_000).step_by(1000) {
            for (pacers, number, answer_us) in &mut kernels {
                if *answer_us <= now_us {
                    pacers.acknowledged(PairId(0), *number, now_us);
                }
                let (first, start_us) = (*number, now_us.max(busy_until_us));
                while pacers.timers.held_until_us() <= now_us && *number < first + 1024 {
                    *number += 1;
                    pacers.timers.sent(PairId(0), *number, false, now_us);
                    *answer_us = start_us + 1000 + 50 * (*number - first);
                    busy_until_us = start_us + 400 * (*number - first);
                }
            }
            queued_us += busy_until_us.saturating_sub(now_us);
        }
        (kernels.iter().map(|(_, number, _)| number).sum(), queued_us / 10_000)
    }

    #[test]
    fn many_kernels_timers_keep_a_peer_busy_and_its_queue_short() {
        let (entries, queued_us) = flood_from_six_kernels();
        assert!(entries > 20_000 && queued_us < 30_000, "{entries} entries, and a queue of {queued_us} µs");
    }

    #[test]
    fn timers_do_not_rest_past_the_end_of_their_pacing() {
        let mut pacers = Pacers::default();
        for (round, (sent_us, run_us)) in (0..).zip([(0, 1000), (2000, LONGEST_PACED_US - 1)]) {
            (1..=100).for_each(|nth| pacers.timers.sent(PairId(0), 100 * round + nth, false, sent_us));
            pacers.acknowledged(PairId(0), 100 * (round + 1), run_us);
        }
        assert_eq!(pacers.timers.held_until_us(), LONGEST_PACED_US);
    }

    #[test]
    fn a_flood_of_drops_that_has_lasted_too_long_is_let_through() {
        let mut pacer = Pacer::default();
        pacer.sent(PairId(0), 1, true, 0);
        (2..=MOST_ROUND).for_each(|number| pacer.sent(PairId(0), number, true, LONGEST_PACED_US));
        assert_eq!(pacer.held_until_us(), 0);
    }

    #[test]
    fn a_flood_that_has_lasted_too_long_is_let_through() {
        assert_eq!(rounds(1_000_000, 100, 16).last(), Some(&100_000));
    }

    #[test]
    fn a_silent_peer_holds_the_source_up_only_once() {
        let mut pacer = Pacer::default();
        (1..=FIRST_ROUND).for_each(|number| pacer.sent(PairId(0), number, true, 0));
        assert_eq!(pacer.held_until_us(), PATIENCE_US);
        (2000..9000).for_each(|number| pacer.sent(PairId(0), number, false, PATIENCE_US));
        assert_eq!(pacer.held_until_us(), PATIENCE_US);
    }

    #[test]
    fn a_source_that_takes_breaks_is_never_held_up() {
        let mut pacer = Pacer::default();
        for number in 1..1000 {
            pacer.sent(PairId(0), number, false, number);
            assert_eq!(pacer.held_until_us(), 0);
            if number % 20 == 0 {
                pacer.reset();
            }
        }
    }
}
