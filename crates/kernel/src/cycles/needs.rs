//! What the collector's steps will read, as [`crate::waits`] says it of others. Like them, these fill no cache.

use vatkeep_wire::trace::Seed;

use super::Quarry;
use crate::{
    Kernel,
    state::{Decider, Kind, MapKey, ObjectId, PairId, Scope, Slot, first_map_key},
    vats::VatStep,
};

impl Kernel {
    pub(super) fn need_seed(&mut self, seed: Seed) {
        match seed {
            Seed::Object { number, .. } => _ = self.graph.peek_counts(ObjectId(number).into()),
            Seed::Promise { asker, question } => {
                _ = self.peers.find(asker).map(|pair| self.db.answers.get(&(pair, question)))
            }
        }
    }

    /// For describing it to a trace that came by `likeliest`.
    pub(super) fn need_node(&mut self, slot: Slot, quarry: Quarry, likeliest: Option<PairId>) {
        match (slot, quarry) {
            (_, Quarry::Garbage) if self.is_dead_end(slot) => {}
            (Slot::Object(id), Quarry::Garbage) => {
                let Some(counts) = self.graph.peek_counts(slot) else { return };
                self.find_exports(id, counts.exports, likeliest);
                let object = self.graph.objects().peek(&id);
                let has_maps =
                    object.is_some_and(|it| matches!(&it.kind, Kind::Local(local) if local.maps_hold));
                if has_maps {
                    self.need_maps(&first_map_key(id));
                }
            }
            (Slot::Promise(id), Quarry::Deadlock) => {
                if let Some(&Decider::Suspended(call)) = self.graph.decider(id) {
                    let awaited = self.vats.rows().suspended.get(&call).map(|call| call.promises.clone());
                    awaited.iter().flatten().for_each(|id| _ = self.graph.promises().get(id));
                }
            }
            (Slot::Object(_), Quarry::Deadlock) | (Slot::Promise(_), Quarry::Garbage) => {}
        }
    }

    pub(super) fn need_maps(&mut self, from: &MapKey) {
        let mut left = self.limits.slice_rows + 1;
        self.vats.rows().maps.scan_within(Scope::Owner, from, |_, _| {
            left -= 1;
            left > 0
        });
    }

    /// Goes through `nodes` until it has read a step's worth of bytes, and returns how many that took. It takes at least one.
    pub(super) fn need_some<T: Copy>(&mut self, nodes: &[T], need: fn(&mut Self, T)) -> usize {
        let full_bytes = self.log.backing().loaded_bytes.get() + self.log.step_bytes() as usize;
        let last = nodes.iter().position(|node| {
            need(self, *node);
            self.log.backing().loaded_bytes.get() >= full_bytes
        });
        last.map_or(nodes.len(), |last| last + 1)
    }

    /// For the next slice of each verdict. Returns how many of the condemned are in it.
    pub(super) fn need_verdicts(&mut self) -> usize {
        let rows = self.limits.step_rows();
        let last = |slots: &[Slot]| Vec::from_iter(slots.iter().rev().take(rows).copied());
        let acquitted = self.cycles.acquitted.as_ref().map(|(slots, _)| last(slots));
        self.graph.need_all(&acquitted.unwrap_or_default());
        self.need_some(&last(&self.cycles.condemned), |kernel, node| {
            VatStep::of(kernel).need_to_dismantle(node)
        })
    }
}
