//! The one place that refuses a client's call for want of room.
//!
//! It is asked only once the call's key has been found absent, so its "did not run" holds for every try, and a repeat
//! of a known call is never refused. The rule is that a call may not join a queue that is full, or that has a
//! standing delay: the door's, or the outbox's to a peer that its first crank sends to.

use vatkeep_abi::Code;

use super::pressure::{OutboxPressure, Pressure, SHORT_ENTRIES};
use crate::{
    Busy, Kernel, Lookup, Shortage,
    crank::Parked,
    route::{Way, undeliverable},
    state::{Load, PairId},
};

/// How far an outbox may grow towards a connected peer. One that takes nothing has no rate to judge its delay by.
const PEER_GROWTH_ENTRIES: u64 = 65_536;
/// Anyone may ask for a probe, so the store is written for one no more often than this.
const PROBE_GAP_US: u64 = 1_000_000;

#[derive(Default)]
pub(super) struct Admission {
    pub door: Pressure,
    admitted: u64,
    peers: Lookup<PairId, OutboxPressure>,
    is_space_low: bool,
    next_probe_us: u64,
}

impl Kernel {
    /// The store is living on its reserve, which is for finishing what has begun.
    pub fn set_space_low(&mut self, is_low: bool) {
        self.clients.admission.is_space_low = is_low;
    }

    pub fn is_space_low(&self) -> bool {
        self.clients.admission.is_space_low || self.is_out_of_room()
    }

    /// Why a new call might not be run now, whatever the load.
    pub fn hindrance(&self) -> Option<&'static str> {
        let stalled = self.is_stalled().then_some("checkpoints are too far behind");
        let failing = self.is_host_failing().then_some("this machine cannot run a vat");
        self.is_space_low().then_some("the disk is full").or(stalled).or(failing)
    }

    /// Has the next seal write a record, so that the replies which follow show that the store still takes one.
    /// Returns whether it will.
    pub fn probe_store(&mut self) -> bool {
        let now_us = self.clock.now.steady_us;
        let is_due =
            now_us >= self.clients.admission.next_probe_us && self.is_running() && !self.is_space_low();
        if is_due {
            self.clients.admission.next_probe_us = now_us + PROBE_GAP_US;
            self.log.note_change();
        }
        is_due
    }

    pub(super) fn admit_new_rows(&self) -> Result<(), Busy> {
        if self.is_space_low() {
            Err(Busy::new(Shortage::DiskFull, "the kernel's disk is full"))
        } else {
            Ok(())
        }
    }

    /// Judges a new call at the head of its line, so that those which have waited longest are the ones to go.
    pub(super) fn admit_new_call(&mut self, way: Way, load: Load, is_late: bool) -> Result<(), Busy> {
        self.refuse_if_stopped(way)?;
        self.admit_new_rows()?;
        if is_late || self.would_pile_up(way) {
            return Err(Busy::new(
                Shortage::Overload,
                "calls are coming faster than the kernel can run them",
            ));
        }
        self.clients.admission.admitted += 1;
        let full = match way {
            Way::Peer(pair, ..) if !self.outbox_has_room(pair, load, load) => Some(Code::OutboxFull),
            _ => self.refuses_outsider(way, load.bytes),
        };
        full.map_or(Ok(()), |code| Err(undeliverable(code).into()))
    }

    /// The door does not wait for a vat that is slow or failing, so its calls would be stored far faster than they run.
    fn would_pile_up(&self, way: Way) -> bool {
        let Way::Vat(vat, _) = way else { return false };
        let vat = &self.vats[vat];
        vat.queue().entries > SHORT_ENTRIES
            && (vat.is_slow() || matches!(vat.parked, Some(Parked::Aside | Parked::Failed)))
            && self.is_held_up_by_checkpoints()
    }

    /// Judged by the request at its head, which came at `since_us`.
    pub(super) fn is_door_overloaded(&mut self, since_us: u64) -> bool {
        let length = self.clients.door.len() - 1;
        let (Admission { door, admitted, .. }, now_us) =
            (&mut self.clients.admission, self.clock.now.steady_us);
        door.outlast_stall(now_us, length, since_us);
        door.refuses(now_us, length, *admitted)
            || door.is_late(now_us, since_us)
            || door.overdue_at_us(since_us).is_some_and(|at_us| at_us <= now_us)
    }

    /// Whether clients' calls that would add to this outbox are refused. Slowing the whole door instead would let one
    /// slow peer hold up every client.
    pub(crate) fn is_peer_swamped(&mut self, id: PairId) -> bool {
        let (pair, now_us) = (&self.peers[id], self.clock.now.steady_us);
        let waited_us = self.oldest_entry_ms(id).unwrap_or(0) * 1000;
        self.clients.admission.peers.entry(id).or_default().refuses(now_us, pair, waited_us)
            || pair.outbox_growth() > PEER_GROWTH_ENTRIES
    }
}
