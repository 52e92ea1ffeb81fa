//! When a vat sheds calls from the head of its queue, so that the rest are reached in time.
//!
//! A call is shed only once it has waited too long, and never on a forecast. The wait is reckoned by the clock, and not by
//! what cranks cost. They also wait for other vats, for rows and for another thread.

use std::{cell::Cell, collections::VecDeque};

use crate::load::tuning::{ARRIVAL_GRAIN_US, BRIEF_QUEUE_US, DELAYED_US, LONGEST_TASK_US, SHED_US};

/// Kept only while the vat has a queue that has outlasted a batch.
pub(crate) struct Shedding {
    last_task_us: u64,
    /// How many tasks have left the queue, and the time that they count for.
    tasks: u64,
    spent_us: u64,
    /// By each `spent_us`, how many tasks had come. The first is the earliest that includes the head of the queue.
    arrivals: VecDeque<(u64, u64)>,
    /// The `spent_us` at which the latest backlog was first and last judged.
    judged_us: Cell<Option<(u64, u64)>>,
}

impl Shedding {
    pub fn new(now_us: u64, entries: u64) -> Self {
        Self {
            last_task_us: now_us,
            tasks: 0,
            spent_us: 0,
            arrivals: [(0, entries)].into(),
            judged_us: Cell::new(None),
        }
    }

    /// A task has been run or shed, and `entries` are still in the queue.
    pub fn note_task(&mut self, now_us: u64, entries: u64) {
        let took_us = now_us - std::mem::replace(&mut self.last_task_us, now_us);
        self.tasks += 1;
        self.spent_us += took_us.min(LONGEST_TASK_US);
        while self.arrivals.pop_front_if(|(_, come)| *come <= self.tasks).is_some() {}
        if self.arrivals.back().is_none_or(|(at_us, _)| at_us + ARRIVAL_GRAIN_US <= self.spent_us) {
            self.arrivals.push_back((self.spent_us, self.tasks + entries));
        }
    }

    /// Whether the task at the head of the queue has waited too long.
    pub fn is_swamped(&self) -> bool {
        self.has_waited(SHED_US)
    }

    pub fn is_brief(&self, entries: u64) -> Option<bool> {
        let left_us = entries.saturating_mul(self.spent_us).checked_div(self.tasks)?;
        let same = self.judged_us.get().filter(|(_, last_us)| self.spent_us < last_us + BRIEF_QUEUE_US.0);
        let first_us = same.map_or(self.spent_us, |(first_us, _)| first_us);
        self.judged_us.set(Some((first_us, self.spent_us)));
        Some(left_us < BRIEF_QUEUE_US.0 && self.spent_us - first_us + left_us < BRIEF_QUEUE_US.1)
    }

    pub fn is_delayed(&self) -> bool {
        self.has_waited(DELAYED_US)
    }

    fn has_waited(&self, us: u64) -> bool {
        self.arrivals.front().is_some_and(|(at_us, _)| at_us + us <= self.spent_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_is_brief_by_its_own_age_and_not_by_that_of_a_short_queue_before_it() {
        let mut shedding = Shedding::new(0, 8);
        let brief_s = Vec::from_iter((1..400).filter(|second| {
            shedding.note_task(second * 1_000_000, 8);
            ((100..200).contains(second) || *second >= 300) && shedding.is_brief(10) == Some(true)
        }));
        assert_eq!(brief_s, Vec::from_iter((100..135).chain(300..335)));
    }
}
