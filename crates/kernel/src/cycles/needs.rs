//! What the collector's steps will read, as [`crate::waits`] says it of others. Like them, these fill no cache.

use vatkeep_wire::trace::Seed;

use super::{CollectorStep, Quarry};
use crate::state::{Decider, Kind, MapKey, ObjectId, PairId, Scope, Slot, first_map_key};

impl CollectorStep<'_> {
    pub(super) fn need_seed(&mut self, seed: Seed) {
        match seed {
            Seed::Object { number, .. } => _ = self.graph.peek_counts(ObjectId(number).into()),
            Seed::Promise { asker, question } => {
                _ = self.peers.find(asker).map(|pair| self.pair_rows.need_answer(pair, question))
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
                    let awaited =
                        self.vat_reader.rows().suspended.get(&call).map(|call| call.promises.clone());
                    awaited.iter().flatten().for_each(|id| _ = self.graph.promises().get(id));
                }
            }
            (Slot::Object(_), Quarry::Deadlock) | (Slot::Promise(_), Quarry::Garbage) => {}
        }
    }

    pub(super) fn need_maps(&mut self, from: &MapKey) {
        let mut left = self.limits.slice_rows + 1;
        self.vat_reader.rows().maps.scan_within(Scope::Owner, from, |_, _| {
            left -= 1;
            left > 0
        });
    }
}
