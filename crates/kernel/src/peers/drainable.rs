//! Keeping an outbox to what its link can drain in time.
//!
//! A link carries one window in each round trip, however idle both machines are, and its line may carry less. What was learnt
//! of it is stored, since a backlog gathers while there is no link to time.

use vatkeep_wire::KernelId;

use super::PairStep;
use crate::state::{Drainable, PairId};

/// How much of the 60 s a backlog may spend on the wire.
const DRAIN_S: u64 = 45;
/// A peer that takes less than this in that time is stalling, which says nothing of its line.
const LEAST_LINE_BYTES: u64 = 512 << 10;
/// A link that has never been timed is taken for one of 150 ms, which has room for six million short calls.
const UNTIMED_BYTES: u64 = 1200 << 20;

impl Drainable {
    pub(super) const UNTIMED: Self = Self {
        by_window: UNTIMED_BYTES,
        by_line: None,
        entries: None,
        earlier_entries: None,
        drained_at_s: 0,
    };
}

/// The drain rate is measured over at least this long.
const RATE_WINDOW_US: u64 = 500_000;

/// How fast streams have been moving, from the readings that status requests take.
#[derive(Default)]
pub(super) struct DrainRate {
    at_us: u64,
    drained: u64,
    per_s: f64,
}

impl PairStep<'_> {
    pub(super) fn load_drainable(&mut self) {
        self.db.drainable.keep_resident(&PairId(0));
        self.db.drainable.slice(&PairId(0), usize::MAX, |id, bytes| self.peers[*id].drainable = *bytes);
    }

    /// A new incarnation has the line and the machines of the last.
    pub(super) fn inherit_drainable(&mut self, id: PairId) {
        let peer = self.peers[id].row.peer;
        let mut earlier =
            self.peers.pairs.iter().rev().filter(|it| it.row.peer == peer).map(|it| it.drainable);
        if let Some(learnt) = earlier.find(|it| it.by_line.is_some() || it.entries.is_some()) {
            self.peers[id].drainable = learnt;
            self.db.drainable.put(id, learnt);
        }
    }

    pub fn hear_link_rate(&mut self, peer: KernelId, bytes_per_s: u64) {
        let Some(id) = self.peers.live(peer) else { return };
        let bytes = match bytes_per_s.saturating_mul(DRAIN_S) {
            bytes if bytes < self.limits.peer_outbox_bytes => bytes,
            _ => u64::MAX,
        };
        if bytes.abs_diff(self.peers[id].drainable.by_window) > bytes / 16 {
            self.peers[id].drainable.by_window = bytes;
            self.db.drainable.put(id, self.peers[id].drainable);
        }
    }

    pub fn hear_line_rate(&mut self, peer: KernelId, bytes_per_s: u64, was_full: bool) {
        let Some(id) = self.peers.live(peer) else { return };
        let (bytes, drainable) =
            (bytes_per_s.saturating_mul(DRAIN_S).max(LEAST_LINE_BYTES), &mut self.peers[id].drainable);
        if was_full || drainable.by_line.is_some_and(|known| known < bytes) {
            drainable.by_line = Some(bytes);
            self.db.drainable.put(id, *drainable);
        }
    }

    /// Entries acknowledged or taken each second. It is sampled as outboxes are trimmed, too.
    pub(crate) fn sample_drain_rate(&mut self) -> f64 {
        let (rate, at_us, drained) =
            (&mut self.peers.drain_rate, self.clock.now.steady_us, self.peers.drained);
        if at_us >= rate.at_us + RATE_WINDOW_US {
            *rate = DrainRate {
                at_us,
                drained,
                per_s: (drained - rate.drained) as f64 * 1e6 / (at_us - rate.at_us) as f64,
            };
        }
        rate.per_s
    }
}
