//! When a slow vat sheds calls from the head of its queue, so that the rest are reached in time.
//!
//! The queue is reckoned by the clock, and not by what its cranks are charged. They also wait for other vats, for rows and
//! for another thread, and on a kernel that is behind, shedding itself takes time.

/// A vat sheds the calls that it could not reach in this time.
const SHED_NS: u64 = 30_000_000_000;
/// Once it has been slow for this many cranks in a row.
const SHED_STREAK: u32 = 16;
/// A task counts for at most this many times the usual, since a pause says nothing of how fast the queue moves.
const LONGEST_TASK_PACES: u64 = 8;

/// Kept only while the vat is slow and has a queue.
pub(crate) struct Shedding {
    cranks: u32,
    /// How long its cranks have taken lately, from the end of one to the end of the next.
    pace_ns: u64,
    last_task_us: u64,
    /// What is left of the queue as it once was, and of the `SHED_NS` that began then.
    entries_left: u64,
    left_ns: u64,
}

impl Shedding {
    pub fn new(now_us: u64, cost_ns: u64, entries: u64) -> Self {
        Self { cranks: 1, pace_ns: cost_ns, last_task_us: now_us, entries_left: entries, left_ns: SHED_NS }
    }

    /// A task has left the queue, and `entries` are still in it. If it ran, `cost_ns` is what the vat's cranks now cost.
    pub fn note_task(&mut self, now_us: u64, cost_ns: Option<u64>, entries: u64) {
        let took_us = now_us - std::mem::replace(&mut self.last_task_us, now_us);
        let took_ns = (took_us * 1000).min(LONGEST_TASK_PACES * self.pace_ns);
        if let Some(cost_ns) = cost_ns {
            self.cranks = self.cranks.saturating_add(1);
            self.pace_ns = ((15 * self.pace_ns + took_ns) / 16).max(cost_ns);
        }
        (self.entries_left, self.left_ns) = match self.entries_left {
            ..=1 => (entries, SHED_NS),
            entries_left => (entries_left - 1, self.left_ns.saturating_sub(took_ns)),
        };
    }

    pub fn is_swamped(&self, entries: u64) -> bool {
        let takes_ns = |entries: u64| entries.saturating_mul(self.pace_ns);
        self.cranks >= SHED_STREAK
            && (takes_ns(entries) > SHED_NS || takes_ns(self.entries_left) > self.left_ns)
    }
}
