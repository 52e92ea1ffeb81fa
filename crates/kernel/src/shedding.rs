//! When a slow vat sheds calls from the head of its queue, so that the rest are reached in time.
//!
//! The queue is reckoned by the clock, and not by what its cranks cost. They also wait for other vats, for rows and for another
//! thread, and on a kernel that is behind, shedding itself takes time.

/// A vat sheds the calls that it could not reach in this time.
const SHED_NS: u64 = 30_000_000_000;
/// Its pace is timed over rounds of this many cranks, and is not known until it has been slow for two.
const ROUND_CRANKS: u64 = 8;
/// A task uses up at most this many times the usual of `SHED_NS`, so that a pause sheds nothing.
const LONGEST_TASK_PACES: u64 = 8;

/// Kept only while the vat is slow and has a queue.
pub(crate) struct Shedding {
    cranks: u64,
    last_task_us: u64,
    round_ns: u64,
    last_rounds_ns: [u64; 2],
    /// What is left of the queue as it once was, and of the `SHED_NS` that began then.
    entries_left: u64,
    left_ns: u64,
}

impl Shedding {
    pub fn new(now_us: u64, entries: u64) -> Self {
        Self {
            cranks: 1,
            last_task_us: now_us,
            round_ns: 0,
            last_rounds_ns: [0; 2],
            entries_left: entries,
            left_ns: SHED_NS,
        }
    }

    /// From one crank to the next, in the quicker round. A pause or a few endless loops slow only one.
    fn pace_ns(&self) -> u64 {
        self.last_rounds_ns[0].min(self.last_rounds_ns[1]) / ROUND_CRANKS
    }

    /// A task has been run or shed, and `entries` are still in the queue.
    pub fn note_task(&mut self, now_us: u64, has_run: bool, entries: u64) {
        let took_ns = (now_us - std::mem::replace(&mut self.last_task_us, now_us)) * 1000;
        if has_run {
            (self.cranks, self.round_ns) = (self.cranks + 1, self.round_ns + took_ns);
            if self.cranks.is_multiple_of(ROUND_CRANKS) {
                self.last_rounds_ns = [self.last_rounds_ns[1], std::mem::take(&mut self.round_ns)];
            }
        }
        let used_ns = took_ns.min(LONGEST_TASK_PACES * self.pace_ns());
        (self.entries_left, self.left_ns) = match self.entries_left {
            ..=1 => (entries, SHED_NS),
            entries_left => (entries_left - 1, self.left_ns.saturating_sub(used_ns)),
        };
    }

    pub fn is_swamped(&self, entries: u64) -> bool {
        let takes_ns = |entries: u64| entries.saturating_mul(self.pace_ns());
        takes_ns(entries) > SHED_NS || takes_ns(self.entries_left) > self.left_ns
    }
}
