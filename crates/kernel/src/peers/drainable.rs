//! Keeping an outbox to what its link can drain in time.
//!
//! A link carries one window in each round trip, however idle both machines are. What was learnt of it is stored, since a
//! backlog gathers while there is no link to time.

use vatkeep_wire::KernelId;

use crate::{Kernel, state::PairId};

/// How much of the 60 s a backlog may spend on the wire.
const DRAIN_S: u64 = 45;

impl Kernel {
    pub(super) fn load_drainable(&mut self) {
        self.db.drainable.keep_resident(&PairId(0));
        self.db.drainable.slice(&PairId(0), usize::MAX, |id, bytes| self.peers[*id].drainable_bytes = *bytes);
    }

    pub(super) fn most_outbox_bytes(&self, id: PairId) -> u64 {
        self.limits.peer_outbox_bytes.min(self.peers[id].drainable_bytes)
    }

    /// The link to this peer can carry at most so much.
    pub fn hear_link_rate(&mut self, peer: KernelId, bytes_per_s: u64) {
        let Some(id) = self.peers.live(peer) else { return };
        let (bytes, before) = (bytes_per_s.saturating_mul(DRAIN_S), self.most_outbox_bytes(id));
        if bytes >= self.limits.peer_outbox_bytes {
            if std::mem::replace(&mut self.peers[id].drainable_bytes, u64::MAX) != u64::MAX {
                self.db.drainable.remove(&id);
            }
        } else if bytes.abs_diff(before) > before / 16 {
            self.peers[id].drainable_bytes = bytes;
            self.db.drainable.put(id, bytes);
        }
    }
}
