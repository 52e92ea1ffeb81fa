//! How long the entries of a numbered queue wait. One is timed at a time, so it costs the same however long the queue.

#[derive(Clone, Copy, Default)]
pub(crate) struct Delay {
    /// The entry, and when it joined.
    timed: Option<(u64, u64)>,
    last_us: u64,
}

impl Delay {
    /// Returns what the last that was timed took. The queue has `served` up to that entry, and `next` is timed unless another still is.
    pub fn read_us(&mut self, now_us: u64, served: u64, next: Option<u64>) -> u64 {
        if let Some((_, joined_us)) = self.timed.take_if(|(entry, _)| *entry <= served) {
            self.last_us = now_us - joined_us;
        }
        self.timed = self.timed.or(next.map(|entry| (entry, now_us)));
        self.last_us
    }

    /// How long the one that is being timed has waited so far.
    pub fn so_far_us(&self, now_us: u64) -> u64 {
        self.timed.map_or(0, |(_, joined_us)| now_us - joined_us)
    }
}
