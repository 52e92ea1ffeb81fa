//! When a vat sheds calls from the head of its queue, so that the rest are reached in time.
//!
//! A call is shed only once it has waited too long, and never on a forecast. The wait is reckoned by the clock, and not by
//! what cranks cost. They also wait for other vats, for rows and for another thread.
//!
//! But a kernel that stalls is short of bytes, and a refusal takes as many as a light crank does. Shedding such calls would reach
//! the rest no sooner, so stalls do not count against them.

use std::{cell::Cell, collections::VecDeque};

use crate::load::tuning::{
    ARRIVAL_GRAIN_US, BRIEF_QUEUE_US, DELAYED_US, LIGHT_TASK_BYTES, LONGEST_TASK_US, SHED_US,
};

/// Kept only while the vat has a queue that has outlasted a batch.
pub(crate) struct Shedding {
    last_task_us: u64,
    /// How many tasks have left the queue, and the time that they count for.
    tasks: u64,
    spent_us: u64,
    /// The part of that time which shedding could not have saved, and what those tasks wrote.
    stalled_us: u64,
    written_bytes: u64,
    /// The first is the earliest that includes the head of the queue.
    arrivals: VecDeque<Arrivals>,
    /// The `spent_us` at which the latest backlog was first and last judged.
    judged_us: Cell<Option<(u64, u64)>>,
}

/// How many tasks had come by these readings of the clocks.
#[derive(Default)]
struct Arrivals {
    tasks: u64,
    spent_us: u64,
    stalled_us: u64,
}

/// A task that has been run or shed.
#[derive(Clone, Copy, Default)]
pub(crate) struct Taken {
    pub at_us: u64,
    /// For each of its calls, and apart from their arguments, which a refusal deletes too.
    pub written_bytes: u64,
    /// When the kernel was last stalled, unless the vat is slow anyway.
    pub stalled_at_us: Option<u64>,
}

impl Shedding {
    pub fn new(now_us: u64, entries: u64) -> Self {
        Self {
            last_task_us: now_us,
            tasks: 0,
            spent_us: 0,
            stalled_us: 0,
            written_bytes: 0,
            arrivals: [Arrivals { tasks: entries, ..Arrivals::default() }].into(),
            judged_us: Cell::new(None),
        }
    }

    /// After it, `entries` are still in the queue.
    pub fn note_task(&mut self, task: Taken, entries: u64) {
        let last_us = std::mem::replace(&mut self.last_task_us, task.at_us);
        let took_us = (task.at_us - last_us).min(LONGEST_TASK_US);
        self.tasks += 1;
        self.spent_us += took_us;
        self.written_bytes += task.written_bytes;
        if task.stalled_at_us > Some(last_us) && self.written_bytes <= self.tasks * LIGHT_TASK_BYTES {
            self.stalled_us += took_us;
        }
        while self.arrivals.pop_front_if(|come| come.tasks <= self.tasks).is_some() {}
        if self.arrivals.back().is_none_or(|last| last.spent_us + ARRIVAL_GRAIN_US <= self.spent_us) {
            let Self { tasks, spent_us, stalled_us, .. } = *self;
            self.arrivals.push_back(Arrivals { tasks: tasks + entries, spent_us, stalled_us });
        }
    }

    /// Whether the task at the head of the queue has waited too long.
    pub fn is_swamped(&self) -> bool {
        let is_late =
            |head: &Arrivals| head.spent_us + SHED_US + (self.stalled_us - head.stalled_us) <= self.spent_us;
        self.arrivals.front().is_some_and(is_late)
    }

    pub fn is_brief(&self, entries: u64) -> Option<bool> {
        let left_us = entries.saturating_mul(self.spent_us).checked_div(self.tasks)?;
        let same = self.judged_us.get().filter(|(_, last_us)| self.spent_us < last_us + BRIEF_QUEUE_US.0);
        let first_us = same.map_or(self.spent_us, |(first_us, _)| first_us);
        self.judged_us.set(Some((first_us, self.spent_us)));
        Some(left_us < BRIEF_QUEUE_US.0 && self.spent_us - first_us + left_us < BRIEF_QUEUE_US.1)
    }

    pub fn is_delayed(&self) -> bool {
        self.arrivals.front().is_some_and(|head| head.spent_us + DELAYED_US <= self.spent_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_is_brief_by_its_own_age_and_not_by_that_of_a_short_queue_before_it() {
        let mut shedding = Shedding::new(0, 8);
        let brief_s = Vec::from_iter((1..400).filter(|second| {
            shedding.note_task(Taken { at_us: second * 1_000_000, ..Taken::default() }, 8);
            ((100..200).contains(second) || *second >= 300) && shedding.is_brief(10) == Some(true)
        }));
        assert_eq!(brief_s, Vec::from_iter((100..135).chain(300..335)));
    }
}
