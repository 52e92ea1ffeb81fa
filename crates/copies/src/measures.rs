//! What a copy learns from experience: how long to wait for something, and how long it usually takes.

use std::collections::VecDeque;

/// The longest delay is remembered less an eighth after each this many ticks.
const FADE_TICKS: u64 = 200;
const SAMPLES: usize = 16;
const OUTLIERS: usize = 2;
/// No time counts for more than this above the median.
const MOST_EXCESS_US: u64 = 40_000;

/// How many beats to wait before taking a delay for a failure. It outgrows each delay that ended by itself, so a false
/// alarm is not repeated, and shrinks again over minutes.
#[derive(Default)]
pub(crate) struct Patience {
    pub longest_beats: u64,
}

impl Patience {
    pub fn beats(&self, least: u64) -> u64 {
        least.max(2 * self.longest_beats + 2)
    }

    pub fn learn(&mut self, beats: u64) {
        self.longest_beats = self.longest_beats.max(beats);
    }

    pub fn fade(&mut self, tick: u64) {
        if tick.is_multiple_of(FADE_TICKS) {
            self.longest_beats = self.longest_beats * 7 / 8;
        }
    }
}

/// The last few times that something took.
#[derive(Default)]
pub(crate) struct Times(VecDeque<u64>);

impl Times {
    pub fn add(&mut self, us: u64) {
        if self.0.len() == SAMPLES {
            self.0.pop_front();
        }
        self.0.push_back(us);
    }

    pub fn least_us(&self) -> Option<u64> {
        self.0.iter().copied().min()
    }

    /// The mean without the worst few, so that a few stalls do not count and constant ones do. `None` at first.
    pub fn usual_us(&self) -> Option<u64> {
        let mut times = Vec::from_iter(self.0.iter().copied());
        times.sort_unstable();
        times.truncate(times.len().saturating_sub(OUTLIERS));
        let most_us = times.get(times.len() / 2).filter(|_| times.len() > OUTLIERS)? + MOST_EXCESS_US;
        Some(times.iter().map(|&us| us.min(most_us)).sum::<u64>() / times.len() as u64)
    }
}
