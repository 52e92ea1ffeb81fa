//! Notices when backlogs can spare no more time, if their promises are to settle within 60 s.
//!
//! Short batches and the live lane's share keep other calls prompt during a drain, and slow it. The 60 s are a promise and
//! promptness is not, so a kernel that is late gives that up.

use crate::load::tuning::{BACKLOG_RESET_US, BACKLOG_US, DRAIN_AIM_US, LATENESS_SAMPLE_US, SENT_PER_TAKEN};
use crate::peers::Pair;

pub(super) fn has_lost_promises(pair: &Pair) -> bool {
    pair.has_ended() && pair.row.awaited > 0
}

/// The work that a pair's backlog holds for this kernel.
pub(super) fn entries_to_take(pair: &Pair) -> u64 {
    if pair.has_ended() {
        return pair.row.awaited;
    }
    let calls = pair.outbox().entries.min(pair.row.awaited);
    pair.inbound_entries() + calls + (pair.outbox().entries - calls) / SENT_PER_TAKEN
}

#[derive(Default)]
pub(super) struct Lateness {
    sampled_us: u64,
    /// When the backlog was first and last seen.
    seen_us: Option<(u64, u64)>,
}

impl Lateness {
    pub fn is_due(&self, now_us: u64) -> bool {
        now_us >= self.sampled_us + LATENESS_SAMPLE_US
    }

    /// Whether the kernel is late, with this much work waiting in its vats, on the links that are up and at pairs that have ended.
    pub fn sample(&mut self, now_us: u64, waiting_us: u64) -> bool {
        self.sampled_us = now_us;
        if waiting_us < BACKLOG_US {
            return false;
        }
        let earlier = self.seen_us.filter(|(_, last_us)| now_us <= last_us + BACKLOG_RESET_US);
        let first_us = earlier.map_or(now_us, |(first_us, _)| first_us);
        self.seen_us = Some((first_us, now_us));
        (now_us - first_us).saturating_add(waiting_us) >= DRAIN_AIM_US
    }
}
