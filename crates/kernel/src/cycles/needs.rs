//! What the collector's steps will read, as [`crate::cold`] says it of others. Like them, these fill no cache.

use vatkeep_wire::trace::Seed;

use super::Quarry;
use crate::{
    Kernel,
    objects::first_map_key,
    state::{Decider, Kind, MapKey, ObjectId, PairId, Scope, Slot},
};

impl Kernel {
    pub(super) fn need_seed(&mut self, seed: Seed) {
        match seed {
            Seed::Object { number, .. } => _ = self.graph.objects().peek(&ObjectId(number)),
            Seed::Promise { asker, question } => {
                _ = self.peers.find(asker).map(|pair| self.db.answers.get(&(pair, question)))
            }
        }
    }

    /// For describing it to a trace that came by `likeliest`.
    pub(super) fn need_node(&mut self, slot: Slot, quarry: Quarry, likeliest: Option<PairId>) {
        match (slot, quarry) {
            (Slot::Object(id), Quarry::Garbage) => {
                let Some(object) = self.graph.objects().peek(&id).filter(|it| !it.is_dead_end(&self.vats))
                else {
                    return;
                };
                let (exports, has_maps) =
                    (object.exports, matches!(&object.kind, Kind::Local(local) if local.maps_hold));
                self.find_exports(id, exports, likeliest);
                if has_maps {
                    self.need_maps(&first_map_key(id));
                }
            }
            (Slot::Promise(id), Quarry::Garbage) => _ = self.graph.promises().peek(&id),
            (Slot::Promise(id), Quarry::Deadlock) => {
                if let Some(&Decider::Suspended(call)) = self.graph.decider(id) {
                    let awaited = self.db.suspended.get(&call).map(|call| call.promises.clone());
                    awaited.iter().flatten().for_each(|id| _ = self.graph.promises().get(id));
                }
            }
            (Slot::Object(_), Quarry::Deadlock) => {}
        }
    }

    pub(super) fn need_maps(&mut self, from: &MapKey) {
        let mut left = self.limits.slice_rows + 1;
        self.db.maps.scan_within(Scope::Owner, from, |_, _| {
            left -= 1;
            left > 0
        });
    }

    /// For the next slice of each verdict.
    pub(super) fn need_verdicts(&mut self) {
        let rows = self.step_rows();
        let last = |slots: &[Slot]| slots[slots.len().saturating_sub(rows)..].to_vec();
        let acquitted = self.cycles.acquitted.as_ref().map(|(slots, _)| last(slots));
        self.need_all(&acquitted.unwrap_or_default());
        last(&self.cycles.condemned).into_iter().for_each(|slot| self.need_to_dismantle(slot));
    }
}
