//! Which of its clients' new calls a kernel takes.
//!
//! This is asked only once the call's key has been found absent, so its "did not run" holds for every try, and a repeat
//! of a known call is never refused. The rule is that a call may not join a queue that is full, or that has a
//! standing delay: the door's, or the outbox's to a peer that its first crank sends to.

use super::Policy;
use crate::{
    Busy, Shortage,
    graph::Way,
    limits::{PEER_GROWTH_ENTRIES, SHORT_ENTRIES},
    load::OutboxPressure,
    load::tuning::SILENT_CUT_US,
    state::{PairId, VatId},
    waits::Reason,
};

impl Policy<'_> {
    pub fn admit_new_rows(&self) -> Result<(), Busy> {
        if self.is_space_low() {
            Err(Busy::new(Shortage::DiskFull, "the kernel's disk is full"))
        } else {
            Ok(())
        }
    }

    /// Judges a new call at the head of its line, so that those which have waited longest are the ones to go.
    pub fn admit_at_door(&self, way: Way, is_late: bool) -> Result<(), Busy> {
        self.refuse_if_stopped(way)?;
        self.admit_new_rows()?;
        let text = if is_late {
            "calls are coming faster than the kernel can run them"
        } else if self.would_pile_up(way) {
            "the vat has a long queue, and checkpoints are too far behind to store more"
        } else if self.would_starve_queues() {
            "checkpoints are too far behind for the calls that have been taken"
        } else {
            return Ok(());
        };
        Err(Busy::new(Shortage::Overload, text))
    }

    /// Turns are shared by time, but a kernel that stalls is short of bytes. New calls would take those from the ones that it
    /// has stored, however thinly these are spread over vats. A vat whose queue is its own doing does not count.
    fn would_starve_queues(&self) -> bool {
        let now_us = self.clock.now.steady_us;
        let is_held_up = |id: VatId| {
            let is_halted = self.waits.parked(id).is_some_and(Reason::may_never_end);
            !(is_halted || self.vats[id].is_slow() || self.vats[id].is_throttled(now_us))
        };
        let held_up = self.vats.by_name.values().filter(|id| is_held_up(**id));
        self.log.has_stalled_lately(now_us)
            && held_up.map(|id| self.vats[*id].queue().entries).sum::<u64>() > SHORT_ENTRIES
    }

    fn refuse_if_stopped(&self, way: Way) -> Result<(), Busy> {
        let text = "the vat has code of an old release, and is stopped until `vatkeep vat upgrade`";
        match way {
            Way::Vat(vat, _) if self.vats[vat].is_stopped() => Err(Busy::new(Shortage::QueueFull, text)),
            _ => Ok(()),
        }
    }

    /// The door does not wait for a vat that is slow or failing, so its calls would be stored far faster than they run.
    fn would_pile_up(&self, way: Way) -> bool {
        let Way::Vat(vat, _) = way else { return false };
        let (parked, vat) = (self.waits.parked(vat), &self.vats[vat]);
        vat.queue().entries > SHORT_ENTRIES
            && (vat.is_slow() || matches!(parked, Some(Reason::Aside | Reason::Host { .. })))
            && self.is_held_up_by_checkpoints()
    }

    /// Whether clients' calls that would add to this outbox are refused. Slowing the whole door instead would let one
    /// slow peer hold up every client.
    pub fn is_peer_swamped(&self, id: PairId, pressure: &mut OutboxPressure) -> bool {
        let (pair, now_us) = (&self.peers[id], self.clock.now.steady_us);
        let waited_us = self.oldest_entry_ms(id).unwrap_or(0) * 1000;
        let is_stuck = pair.outbox_growth() > PEER_GROWTH_ENTRIES && waited_us > SILENT_CUT_US;
        let refuses = pressure.refuses(now_us, pair, waited_us) || is_stuck;
        if refuses {
            pair.refused_at_us.set(Some(now_us));
        }
        refuses
    }
}
