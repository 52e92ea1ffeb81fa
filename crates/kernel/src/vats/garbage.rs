//! Breaking the vats' own part of a cycle that the collector has found. Ordinary counting, drops and rejections do the rest.

use vatkeep_abi::{Code, Effect, Rejection};

use super::VatStep;
use crate::{
    graph::{By, broken},
    state::{Decider, Kind, PromiseId, PromiseState, Slot},
};

impl VatStep<'_> {
    /// A probe for disowning some of these. Returns how many.
    pub(crate) fn need_to_disown_some(&mut self, ids: &[PromiseId]) -> usize {
        self.need_some(ids, Self::need_to_disown)
    }

    /// A probe for emptying some of these. Returns how many.
    pub(crate) fn need_to_empty_some(&mut self, slots: &[Slot]) -> usize {
        self.need_some(slots, Self::need_to_dismantle)
    }

    /// Goes through `nodes` until it has read a step's worth of bytes, and returns how many that took. It takes at least one.
    fn need_some<T: Copy>(&mut self, nodes: &[T], need: fn(&mut Self, T)) -> usize {
        let full_bytes = self.log.backing().loaded_bytes.get() + self.log.step_bytes() as usize;
        let last = nodes.iter().position(|node| {
            need(self, *node);
            self.log.backing().loaded_bytes.get() >= full_bytes
        });
        last.map_or(nodes.len(), |last| last + 1)
    }

    /// Returns how many the step had room for. A promise may leave its body to its keys.
    pub(crate) fn empty_some(&mut self, slots: &[Slot]) -> usize {
        let last = slots.iter().position(|slot| {
            self.counters.cycle_objects_collected += u64::from(self.empty(*slot).is_some());
            self.is_step_full()
        });
        last.map_or(slots.len(), |last| last + 1)
    }

    fn empty(&mut self, slot: Slot) -> Option<()> {
        let code = Code::NoSuchObject;
        match slot {
            Slot::Object(id) => matches!(self.graph.objects().get(&id)?.kind, Kind::Local(_))
                .then(|| self.empty_object(id, code)),
            Slot::Promise(id) => {
                self.graph.leave_body_to_keys(id, self.log);
                // A faulty peer may have had a dormant one roused since the verdict.
                let promise = self.graph.promise_mut(id).filter(|promise| !promise.stays())?;
                let slots = promise.slots().to_vec();
                promise.state = PromiseState::Settled(Err(broken(code)).into());
                self.graph.release_all(&slots, By::Node(slot));
                Some(())
            }
        }
    }

    /// An earlier rejection on the same cycle may have freed it.
    pub(super) fn reject_stuck(&mut self, id: PromiseId) {
        let effect = match self.graph.decider(id) {
            Some(Decider::Behind(_)) => Effect::DidNotRun,
            Some(Decider::Suspended(_) | Decider::Follows(_)) => Effect::Ran,
            _ => return,
        };
        self.counters.promise_cycles += 1;
        let error = Rejection::new(Code::Cycle, effect, "the promise was waiting on itself");
        self.reject(id, self.in_view_of_a_restore(id, error));
    }
}
