//! How far apart to keep the messages that each carry many payments.
//!
//! Work grows with their number, far more than with their length, and they grow by themselves only at a kernel that is full. So
//! the longer answers take beyond what they can, the longer a sender lets payments gather. A caller who is alone never waits,
//! since its last payment took longer than a gap. journal/full-hubs.md has the figures.

use vatkeep_sdk::prelude::*;

const WIDEST_GAP_MS: u64 = 50;
/// So many payments wait for no others.
pub(crate) const PLENTY: usize = 96;

#[record(packed)]
#[derive(Default, Clone, Copy)]
pub(crate) struct Spacing {
    /// What the quickest of the recent answers took.
    took_ms: u64,
    /// The same of all answers, once there has been one.
    least_ms: u64,
    has_least: bool,
    /// When the last message left.
    left: Moment,
}

impl Spacing {
    /// It falls at once and rises by steps, so that a slow payee spaces no one else's payments.
    pub fn note_answer(&mut self, ms: u64) {
        self.took_ms = ms.min(self.took_ms + self.took_ms / 8 + 1);
        self.least_ms = if self.has_least { ms.min(self.least_ms) } else { ms };
        self.has_least = true;
    }

    pub fn note_leaving(&mut self) {
        self.left = Moment::now();
    }

    pub fn gap(&self) -> Duration {
        let queued_ms = self.took_ms.saturating_sub(self.least_ms);
        Duration::from_millis((queued_ms / 2).min(self.took_ms / 4).min(WIDEST_GAP_MS))
    }

    /// When the next message may leave, unless that is now.
    pub fn due(&self) -> Option<Moment> {
        Some(self.left + self.gap()).filter(|it| Moment::now() < *it)
    }
}
