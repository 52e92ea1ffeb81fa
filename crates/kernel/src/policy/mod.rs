//! Whether there is room for work. Whether a queue is overloaded is for [`crate::load`] to say.
//!
//! A [`Policy`] is the levels of everything that is bounded, and its verdicts are functions of those. Whoever brings work
//! asks first, and gives its [`Class`] and [`Cost`]. What has been admitted is never refused later, by mail or by an outbox.

mod cranks;
mod disk;
mod door;
mod holding_back;
mod outboxes;

use vatkeep_abi::Code;

use crate::{
    Limits,
    clock::Clock,
    commit::Log,
    graph::Way,
    limits::{PROMISE_QUEUE_BYTES, ROWS_PER_CALL_BYTES, VAT_QUEUE_SHARE, WAITING_BYTES},
    peers::Peers,
    state::{Call, Load, PairId, VatId},
    vats::Vats,
    waits::Waits,
};

pub(crate) use cranks::{Bulk, Want};

/// The account for calls that were sent to a promise here, and that move on to another kernel.
pub(crate) const FORWARDED: VatId = VatId(u32::MAX);

#[derive(Clone, Copy)]
pub(crate) struct Policy<'a> {
    pub limits: &'a Limits,
    pub clock: &'a Clock,
    pub log: &'a Log,
    pub waits: &'a Waits,
    pub vats: &'a Vats,
    pub peers: &'a Peers,
}

/// Whose a call is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Class {
    /// A peer's or a client's, as it arrives.
    Outside,
    /// A call's first crank sends it.
    New,
    Upgrade,
    /// This vat sends it to finish something that has begun.
    Finishing(VatId),
    /// It was sent to a promise here, and goes on to whatever that stands for.
    Forwarded,
    /// It is never refused, since its answer must come after the calls ahead of it.
    Flush,
}

impl Class {
    pub fn unless_flush(self, call: &Call) -> Self {
        if call.method.is_empty() { Self::Flush } else { self }
    }
}

/// Where a call waits.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Queue {
    Vat(VatId),
    Outbox(PairId),
    Promise,
}

/// A call, with whatever is ahead of it that the levels do not show.
#[derive(Clone, Copy, Default)]
pub(crate) struct Cost {
    pub load: Load,
    /// For an outbox: the same for all outboxes together, and the part of it that an overdraft would have to pay for.
    pub in_outboxes: Load,
    pub overdrawn: Load,
}

impl Cost {
    pub fn of_one(bytes: u64) -> Self {
        let load = Load { entries: 1, bytes };
        Self { load, in_outboxes: load, overdrawn: load }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Admitted {
    WithinLimits,
    /// Past the limit of an outbox, which its sender must record.
    OnOverdraft,
}

impl Policy<'_> {
    #[inline]
    pub fn admit(&self, class: Class, queue: Queue, cost: Cost) -> Result<Admitted, Code> {
        let fits = match queue {
            Queue::Vat(vat) => self.admits_to_vat(class, vat, cost.load),
            Queue::Outbox(pair) => match self.admit_to_outbox(class, pair, cost) {
                Ok(_) if class == Class::Outside && self.is_space_low() => false,
                verdict => return verdict,
            },
            // Promises are too many for each to have some of a full disk.
            Queue::Promise if class == Class::Outside => !self.is_space_low(),
            Queue::Promise => {
                class == Class::Flush
                    || cost.load.fits(self.limits.promise_queue_entries.into(), PROMISE_QUEUE_BYTES)
            }
        };
        if fits { Ok(Admitted::WithinLimits) } else { Err(Code::QueueFull) }
    }

    /// [`Self::admit`], for one call that goes this way.
    pub fn admit_along(&self, class: Class, way: Way, call_bytes: u64) -> Result<Admitted, Code> {
        let queue = match way {
            Way::Vat(vat, _) => Queue::Vat(vat),
            Way::Peer(pair, ..) => Queue::Outbox(pair),
            Way::Behind(_) => Queue::Promise,
            Way::Broken(_) => return Ok(Admitted::WithinLimits),
        };
        self.admit(class, queue, Cost::of_one(call_bytes))
    }

    fn admits_to_vat(&self, class: Class, vat: VatId, load: Load) -> bool {
        match class {
            Class::Flush | Class::Forwarded => true,
            // That queue does not drain until an upgrade has committed.
            Class::Upgrade if self.vats[vat].is_stopped() => true,
            Class::New | Class::Upgrade => self.vat_has_room(vat, load, VAT_QUEUE_SHARE),
            Class::Finishing(_) => self.vat_has_overdraft(vat, load),
            Class::Outside => {
                let queue = self.vats[vat].queue();
                let stored_bytes = queue.bytes + queue.entries * ROWS_PER_CALL_BYTES + load.bytes;
                (self.is_brisk(vat) || self.vat_has_room(vat, load, 1))
                    && (stored_bytes <= WAITING_BYTES || !self.is_space_low())
            }
        }
    }

    #[inline]
    fn admit_to_outbox(&self, class: Class, pair: PairId, cost: Cost) -> Result<Admitted, Code> {
        let has_overdraft = match class {
            Class::Outside | Class::New | Class::Upgrade if self.is_overcommitted(pair) => false,
            _ if self.outbox_has_room(pair, cost.load, cost.in_outboxes) => {
                return Ok(Admitted::WithinLimits);
            }
            Class::Outside | Class::New | Class::Upgrade => false,
            Class::Finishing(vat) => self.overdraft_has_room(pair, vat, cost.overdrawn),
            Class::Forwarded => self.overdraft_has_room(pair, FORWARDED, cost.overdrawn),
            Class::Flush => true,
        };
        if has_overdraft { Ok(Admitted::OnOverdraft) } else { Err(Code::OutboxFull) }
    }

    /// Whether a peer or client should run this vat in its own turn.
    #[inline]
    pub fn is_brisk(&self, id: VatId) -> bool {
        self.waits.parked(id).is_none()
            && !self.vats[id].is_slow()
            && !self.vats[id].is_throttled(self.clock.now.steady_us)
    }

    #[inline]
    pub fn runs_at_once(&self, way: Way) -> bool {
        matches!(way, Way::Vat(id, _) if self.vats[id].queue().entries == 0 && self.is_brisk(id) && !self.gathers(id))
    }

    /// Whether its tasks wait for the next round, to run beside other vats'.
    #[inline]
    pub fn gathers(&self, id: VatId) -> bool {
        self.vats.round.least_ns.is_some_and(|least_ns| self.vats[id].usual.ns >= least_ns)
            && self.is_brisk(id)
            && self.may_run_ahead()
            // The door would go on storing calls that it could have refused.
            && !self.is_held_up_by_checkpoints()
    }

    /// Not while the disk is filling, a crank may be undone for what it would store or send, or a step may push rows out of memory.
    #[inline]
    pub fn may_run_ahead(&self) -> bool {
        let is_room_scarce = self.is_short_of_room() || self.log.epoch_bytes() < self.limits.checkpoint_bytes;
        !(is_room_scarce || self.may_owe_too_many_answers() || self.log.backing().budget.is_overrun())
    }

    /// Whether `load` fits within `1 / share` of the vat's queue. A call always fits an empty one.
    pub fn vat_has_room(&self, id: VatId, load: Load, share: u64) -> bool {
        let total = self.vats[id].queue() + load;
        total.entries == 1
            || total.fits(self.limits.vat_queue_entries / share, self.limits.vat_queue_bytes / share)
    }

    /// Whether `load` fits in the room beyond the vat's limit that is kept for finishing calls already begun.
    fn vat_has_overdraft(&self, id: VatId, load: Load) -> bool {
        let limits = &self.limits;
        let entries = limits.vat_queue_entries.saturating_add(limits.vat_overdraft_entries);
        (self.vats[id].queue() + load)
            .fits(entries, limits.vat_queue_bytes.saturating_add(limits.vat_overdraft_bytes))
    }
}
