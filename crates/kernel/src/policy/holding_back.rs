//! When a source must wait rather than add to the queue of a vat that is parked, or only just behind.

use super::Policy;
use crate::{
    limits::{COLD_QUEUE_ENTRIES, SCARCE_QUEUE_ENTRIES},
    schedule::Source,
    state::{Load, VatId},
    waits::Reason,
};

impl Policy<'_> {
    /// Whether a peer or the clients must keep their next call to this vat, since enough are waiting behind its errand.
    /// Their own buffers then take the strain, as they do for a vat that is running.
    #[inline]
    pub fn holds_back(&self, vat: VatId, source: Source) -> Option<Reason> {
        let until_us = self.vats[vat].shut_until_us;
        if source == Source::Clients && self.clock.now.steady_us < until_us {
            return Some(Reason::Full { vat, until_us });
        }
        let half = self.limits.vat_queue_entries / 2;
        let half_bytes = self.limits.vat_queue_bytes / 2;
        if let Some(reason) = self.holds_back_past(vat, half, half_bytes)
            && self.would_overflow_a_brief_queue(vat, source)
        {
            return Some(reason);
        }
        let most_entries = match self.waits.parked(vat)? {
            Reason::Rows | Reason::Module
                if source == Source::Clients && self.is_held_up_by_checkpoints() =>
            {
                half.min(SCARCE_QUEUE_ENTRIES)
            }
            // Its calls to other vats are reached only if the queue can take all that is ahead of them.
            Reason::Rows if matches!(source, Source::Peer(pair) if self.peers[pair].inbound_entries() <= half) => {
                half
            }
            Reason::Rows => half.min(COLD_QUEUE_ENTRIES),
            Reason::Module => half,
            _ => return None,
        };
        self.holds_back_past(vat, most_entries, half_bytes)
    }

    /// Whether a peer's backlog would be refused by a vat that will soon have run all that it has.
    fn would_overflow_a_brief_queue(&self, id: VatId, source: Source) -> bool {
        let (vat, Source::Peer(pair)) = (&self.vats[id], source) else { return false };
        let entries = self.peers[pair].inbound_entries();
        let bytes = entries.saturating_mul(vat.queue().bytes / vat.queue().entries.max(1));
        !self.vat_has_room(id, Load { entries, bytes }, 1)
            && match (self.waits.parked(id), vat.has_brief_queue()) {
                (None | Some(Reason::Aside), Some(is_brief)) => is_brief,
                // The queue has gathered behind one long crank.
                (parked, _) => parked == Some(Reason::Aside),
            }
    }

    /// No limit refuses a flush, so one that finds a queue far past its limit waits in its peer's buffers.
    pub fn holds_back_flush(&self, vat: VatId) -> Option<Reason> {
        self.holds_back_past(vat, self.limits.vat_queue_entries.saturating_mul(2), u64::MAX)
    }

    fn holds_back_past(&self, vat: VatId, most_entries: u64, most_bytes: u64) -> Option<Reason> {
        let queue = self.vats[vat].queue();
        (!queue.fits(most_entries, most_bytes))
            .then(|| Reason::Vat { vat, tasks: queue.entries.min(COLD_QUEUE_ENTRIES).div_ceil(2) })
    }
}
