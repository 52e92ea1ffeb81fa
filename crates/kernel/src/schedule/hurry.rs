//! Notices when backlogs are draining too slowly for their promises to settle in time.
//!
//! Short batches keep other calls prompt during a drain, and cost it about a fifth of the thread. The 60 s are a
//! promise and promptness is not, so a kernel that is running late gives that up.

use std::collections::{BTreeMap, VecDeque};

use super::CAUGHT_UP_ENTRIES;
use crate::state::PairId;

const SAMPLE_US: u64 = 1_000_000;
/// A drain should end this long after it began, which leaves slack.
const AIM_US: u64 = 45_000_000;
/// Any kernel clears this many entries in a moment.
const FEW_ENTRIES: u64 = 10_000;
/// A link that is back within this long was only reset, and its drain goes on.
const RESET_US: u64 = 10_000_000;
/// The rate is that of this long. One second's is too unsteady, and the whole drain's would hide a slow end.
const RATE_US: u64 = 8_000_000;
const LEAST_RATE_US: u64 = 3_000_000;

/// One peer's backlog.
struct Drain {
    began_us: u64,
    /// Waiting both ways, when its link was last up.
    entries: u64,
    down_since_us: Option<u64>,
}

impl Drain {
    fn shrink_to(&mut self, entries: u64) -> i64 {
        std::mem::replace(&mut self.entries, entries) as i64 - entries as i64
    }

    fn is_cut(&self, now_us: u64) -> bool {
        self.down_since_us.is_some_and(|since_us| now_us > since_us + RESET_US)
    }
}

#[derive(Default)]
pub(super) struct Hurry {
    drains: BTreeMap<PairId, Drain>,
    sampled_us: u64,
    /// How far all drains have shrunk since boot.
    shrunk: i64,
    /// The time and `shrunk` of each recent sample.
    samples: VecDeque<(u64, i64)>,
    pub is_needed: bool,
}

impl Hurry {
    pub fn connected(&mut self, pair: PairId, entries: u64, now_us: u64) {
        let earlier = self.drains.remove(&pair).filter(|drain| !drain.is_cut(now_us));
        let drain = earlier.unwrap_or(Drain { began_us: now_us, entries, down_since_us: None });
        self.drains.insert(pair, Drain { down_since_us: None, ..drain });
    }

    pub fn disconnected(&mut self, pair: PairId, entries: u64, now_us: u64) {
        if let Some(drain) = self.drains.get_mut(&pair).filter(|drain| drain.down_since_us.is_none()) {
            self.shrunk += drain.shrink_to(entries);
            drain.down_since_us = Some(now_us);
        }
    }

    pub fn is_due(&self, now_us: u64) -> bool {
        now_us >= self.sampled_us + SAMPLE_US
    }

    /// `backlog` gives what is left of a connected peer's, both ways.
    pub fn sample(&mut self, now_us: u64, backlog: impl Fn(PairId) -> u64) {
        self.sampled_us = now_us;
        self.drains.retain(|pair, drain| {
            if drain.down_since_us.is_none() {
                self.shrunk += drain.shrink_to(backlog(*pair));
            }
            drain.entries >= CAUGHT_UP_ENTRIES && !drain.is_cut(now_us)
        });
        let Some(began_us) = self.drains.values().map(|drain| drain.began_us).min() else {
            return self.is_needed = false;
        };
        self.samples.retain(|&(at_us, _)| at_us >= began_us && now_us <= at_us + RATE_US);
        self.samples.push_back((now_us, self.shrunk));

        let (took_us, done) = (now_us - self.samples[0].0, (self.shrunk - self.samples[0].1).max(0) as u64);
        let entries: u64 = self.drains.values().map(|drain| drain.entries).sum();
        let left_us = (began_us + AIM_US).saturating_sub(now_us);
        let is_slow =
            took_us >= LEAST_RATE_US && entries.saturating_mul(took_us) > done.saturating_mul(left_us);
        let is_any_up = self.drains.values().any(|drain| drain.down_since_us.is_none());
        self.is_needed = entries > FEW_ENTRIES && is_any_up && (is_slow || left_us == 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAIRS: [PairId; 2] = [PairId(0), PairId(1)];

    /// Two peers that share a backlog.
    struct Rig {
        hurry: Hurry,
        entries: u64,
        seconds: u64,
    }

    impl Rig {
        fn new(entries: u64) -> Self {
            let mut rig = Self { hurry: Hurry::default(), entries, seconds: 0 };
            rig.connect();
            rig
        }

        fn connect(&mut self) {
            for pair in PAIRS {
                self.hurry.connected(pair, self.entries / 2, self.seconds * SAMPLE_US);
            }
        }

        fn disconnect(&mut self, pairs: &[PairId]) {
            pairs
                .iter()
                .for_each(|pair| self.hurry.disconnected(*pair, self.entries / 2, self.seconds * SAMPLE_US));
        }

        /// Returns whether the kernel hurries after a second that clears this many.
        fn second(&mut self, cleared: u64) -> bool {
            (self.seconds, self.entries) = (self.seconds + 1, self.entries.saturating_sub(cleared));
            self.hurry.sample(self.seconds * SAMPLE_US, |_| self.entries / 2);
            self.hurry.is_needed
        }
    }

    /// Drains `entries` at one rate, or when hurried at a quarter more. Half of the links are down at every
    /// `reset_s`th sample. Returns the seconds taken, and those hurried.
    fn drain(entries: u64, per_s: u64, reset_s: u64) -> (u64, u64) {
        let (mut rig, mut hurried) = (Rig::new(entries), 0);
        while rig.entries > 0 {
            hurried += u64::from(rig.hurry.is_needed);
            rig.entries = rig.entries.saturating_sub(if rig.hurry.is_needed { per_s * 5 / 4 } else { per_s });
            if (rig.seconds + 1) % reset_s == 0 {
                rig.disconnect(&PAIRS[..1]);
            }
            rig.second(0);
            rig.connect();
        }
        let seconds = rig.seconds;
        assert!(!rig.second(0));
        (seconds, hurried)
    }

    #[test]
    fn a_drain_that_will_end_in_time_is_never_hurried_however_often_its_links_are_reset() {
        for reset_s in [2, 3, 5, u64::MAX] {
            assert_eq!(drain(8_000_000, 200_000, reset_s), (40, 0));
        }
    }

    #[test]
    fn a_drain_that_would_be_late_is_hurried_from_its_first_seconds_however_often_its_links_are_reset() {
        for reset_s in [2, 3, 5, u64::MAX] {
            let (seconds, hurried) = drain(8_000_000, 125_000, reset_s);
            assert!(
                seconds <= 52 && hurried + 4 >= seconds,
                "{hurried} of {seconds} s, reset every {reset_s}"
            );
        }
    }

    #[test]
    fn a_drain_that_starts_fast_and_then_slows_is_soon_hurried() {
        let mut rig = Rig::new(8_000_000);
        for second in 1..30 {
            let is_needed = rig.second(match second {
                1 => 0,
                ..=16 => 400_000,
                _ => 30_000,
            });
            assert!(if second <= 15 { !is_needed } else { is_needed || second < 23 }, "at {second} s");
        }
    }

    #[test]
    fn a_backlog_that_grows_is_hurried_and_a_later_one_starts_afresh() {
        let mut rig = Rig::new(100_000);
        for _ in 0..9 {
            rig.entries += 100_000;
            rig.second(0);
        }
        assert!(rig.hurry.is_needed);
        rig.disconnect(&PAIRS);
        rig.seconds = 100;
        rig.connect();
        assert!((0..9).all(|_| !rig.second(100_000)));
    }

    #[test]
    fn a_stall_or_a_short_cut_does_not_start_the_time_again() {
        for is_cut in [false, true] {
            let mut rig = Rig::new(8_000_000);
            assert!((0..20).all(|_| !rig.second(190_000)));
            if is_cut {
                rig.disconnect(&PAIRS);
            }
            rig.seconds += 9;
            rig.connect();
            let hurried = Vec::from_iter((0..15).map(|_| rig.second(190_000)));
            assert!(hurried[3..].iter().all(|is_needed| *is_needed), "{hurried:?}");
        }
    }

    #[test]
    fn nothing_is_hurried_while_every_link_is_down() {
        let mut rig = Rig::new(8_000_000);
        assert_eq!((0..5).map(|_| rig.second(1000)).last(), Some(true));
        rig.disconnect(&PAIRS);
        assert!((0..20).all(|_| !rig.second(0)));
    }
}
