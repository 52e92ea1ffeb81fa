//! Probes of the graph. Each reads the rows that a step will, and goes as far as those that are at hand let it.

use smallvec::SmallVec;

use super::{Graph, Quarry};
use crate::state::{Decider, Kind, PairId, PromiseId, PromiseState, Slot, VatId};

/// How far a chain of promises is followed.
pub(crate) const MAX_DEPTH: u32 = 8;

pub(crate) type Slots = SmallVec<[Slot; 4]>;

impl Graph {
    /// For a hold or a release.
    #[inline]
    pub fn need(&mut self, slot: impl Into<Slot>) {
        let slot = slot.into();
        if !self.backing.is_young(slot.number()) {
            self.need_old(slot);
        }
    }

    fn need_old(&mut self, slot: Slot) {
        let holds = self.holds(slot);
        if holds.is_some_and(|holds| holds.suspect) {
            self.suspects(Quarry::Garbage).get(&slot);
        }
        // Past a step's allowance, or if what it holds is cold, it will be listed to be collected later.
        if self.deferred_count() > 0 {
            self.is_deferred(slot);
        }
    }

    /// Whether the node or suspended call with this ID needs no probe, and nor does anything that it holds. To hold
    /// something is to write its row, and what has been written since the last checkpoint is in memory.
    #[inline]
    pub fn holds_only_warm(&self, id: u64) -> bool {
        self.backing.is_young(id) && self.deferred_count() == 0
    }

    #[inline]
    pub fn need_all(&mut self, slots: &[Slot]) {
        slots.iter().for_each(|slot| self.need(*slot));
    }

    /// For [`Self::way`]. Returns the vat that it leads to, if that is known.
    pub fn need_way(&mut self, mut target: Slot) -> Option<VatId> {
        for _ in 0..8 * MAX_DEPTH {
            self.need(target);
            target = match target {
                Slot::Object(id) => match &self.objects().get(&id)?.kind {
                    Kind::Local(local) => return Some(local.vat),
                    _ => return None,
                },
                Slot::Promise(id) => match &self.promises().get(&id)?.state {
                    PromiseState::Settled(outcome) => outcome.as_ref().as_ref().ok()?.as_reference()?,
                    PromiseState::Pending(pending) => match pending.decider {
                        Decider::Follows(leader) => self.skip_followers(leader).into(),
                        _ => return None,
                    },
                },
            };
        }
        None
    }

    /// The pair that calls to it go to, as far as its own row says.
    pub fn pair_of(&mut self, target: Slot) -> Option<PairId> {
        match target {
            Slot::Object(id) if let Kind::Import(import) = self.objects().get(&id)?.kind => Some(import.pair),
            Slot::Promise(id) if let Decider::Peer { pair, .. } = self.decider(id)? => Some(*pair),
            _ => None,
        }
    }

    /// For the promise, and for holding what it holds.
    pub fn need_value_of(&mut self, id: PromiseId) -> Slots {
        self.need(id);
        let held = self.promises().get(&id).map(|it| Slots::from_slice(it.slots())).unwrap_or_default();
        self.need_all(&held);
        self.lends_to_keys(id);
        match self.value(id) {
            Some((owner, _)) if owner != id => self.need_value_of(owner),
            _ => held,
        }
    }
}
