//! When a slow vat sheds calls from the head of its queue, so that the rest are reached in time.
//!
//! A call is shed only once it has waited too long, and never on a forecast. The wait is reckoned by the clock, and not by
//! what cranks cost. They also wait for other vats, for rows and for another thread.

use std::collections::VecDeque;

/// A vat sheds the calls that have waited this long.
const SHED_US: u64 = 30_000_000;
/// Arrivals are timed to within this.
const GRAIN_US: u64 = 100_000;
/// Its pace is timed over rounds of this many cranks, and is not known until it has been slow for two.
const ROUND_CRANKS: u64 = 8;
/// The time before a task counts for at most this many times the usual, so that a pause sheds nothing.
const LONGEST_TASK_PACES: u64 = 8;

/// Kept only while the vat is slow and has a queue.
pub(crate) struct Shedding {
    cranks: u64,
    last_task_us: u64,
    round_us: u64,
    last_rounds_us: [u64; 2],
    /// How many tasks have left the queue, and the time that they count for.
    tasks: u64,
    spent_us: u64,
    /// By each `spent_us`, how many tasks had come. The first is the earliest that includes the head of the queue.
    arrivals: VecDeque<(u64, u64)>,
}

impl Shedding {
    pub fn new(now_us: u64, entries: u64) -> Self {
        Self {
            cranks: 1,
            last_task_us: now_us,
            round_us: 0,
            last_rounds_us: [0; 2],
            tasks: 0,
            spent_us: 0,
            arrivals: [(0, entries)].into(),
        }
    }

    /// From one crank to the next, in the quicker round. A pause or a few endless loops slow only one.
    fn pace_us(&self) -> u64 {
        self.last_rounds_us[0].min(self.last_rounds_us[1]) / ROUND_CRANKS
    }

    /// A task has been run or shed, and `entries` are still in the queue.
    pub fn note_task(&mut self, now_us: u64, has_run: bool, entries: u64) {
        let took_us = now_us - std::mem::replace(&mut self.last_task_us, now_us);
        if has_run {
            (self.cranks, self.round_us) = (self.cranks + 1, self.round_us + took_us);
            if self.cranks.is_multiple_of(ROUND_CRANKS) {
                self.last_rounds_us = [self.last_rounds_us[1], std::mem::take(&mut self.round_us)];
            }
        }
        self.tasks += 1;
        self.spent_us += took_us.min(LONGEST_TASK_PACES * self.pace_us());
        while self.arrivals.pop_front_if(|(_, come)| *come <= self.tasks).is_some() {}
        if self.arrivals.back().is_none_or(|(at_us, _)| at_us + GRAIN_US <= self.spent_us) {
            self.arrivals.push_back((self.spent_us, self.tasks + entries));
        }
    }

    /// Whether the task at the head of the queue has waited too long.
    pub fn is_swamped(&self) -> bool {
        self.arrivals.front().is_some_and(|(at_us, _)| at_us + SHED_US <= self.spent_us)
    }
}
