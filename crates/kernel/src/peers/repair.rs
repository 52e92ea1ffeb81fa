//! Repairing a difference between our exports and a peer's imports.
//!
//! Repairs only add rows, or break names that have no object. A row is deleted only by an ordinary drop, after
//! the importer has searched all its objects for a holder. So no repair loses an object or splits an identity.

use std::collections::BTreeSet;

use vatkeep_wire::{Entry, Export, Tag, reconcile::Reconcile};

use super::{PairStep, Tally};
use crate::state::{ExportRow, Import, Kind, Missing, ObjectId, PairId, Work};

impl PairStep<'_> {
    /// The home's side. Both sets are as of the same marker.
    pub(super) fn repair(
        &mut self,
        pair: PairId,
        ours: &BTreeSet<Export>,
        theirs: &BTreeSet<Export>,
        tally: &mut Tally,
    ) {
        let (home, peer) = (self.history.id(), self.peers[pair].row.peer);
        let mut unknown = Vec::new();
        for name in theirs.difference(ours).take(65_536) {
            let done = match self.own_object_for(Some(pair), *name) {
                Some((id, born)) => {
                    self.restore_export(pair, id, *name, born);
                    "the export was restored"
                }
                None => {
                    unknown.push(*name);
                    "it names nothing, so the import was broken"
                }
            };
            tally.note(format!(
                "{peer} imports object {} of {home}, which does not export it; {done}",
                name.number
            ));
        }
        let mut missing = Vec::new();
        for name in ours.difference(theirs) {
            let done = "the importer was asked to restore or drop it";
            tally.note(format!(
                "{home} exports object {} to {peer}, which does not import it; {done}",
                name.number
            ));
            if let Some((id, _)) = self.own_object(*name) {
                missing.push(self.mention(pair, id));
            }
        }
        self.counters.table_differences += ours.symmetric_difference(theirs).count() as u64;
        for (names, message) in [(missing, Reconcile::Missing as fn(_) -> _), (unknown, Reconcile::Unknown)] {
            if !names.is_empty() {
                self.send(pair, &Entry::Reconcile(message(names)));
            }
        }
    }

    fn restore_export(&mut self, pair: PairId, id: ObjectId, name: Export, born: u32) {
        if self.db.exports.get(&(pair, id)).is_some() {
            return;
        }
        let row = ExportRow { mention: 0, born };
        // A row that was lost leaves its hold behind.
        if self.exports_of(id).len() < self.export_count(id) as usize {
            self.list_export(pair, name, row);
        } else {
            self.add_export(pair, name, row);
        }
    }

    pub(super) fn disown_unknown(&mut self, pair: PairId, names: &[Export]) {
        for name in names {
            self.set_adrift(pair, *name);
        }
    }

    pub(super) fn look_for_missing(&mut self, pair: PairId, names: &[Export]) {
        let searching = !self.db.missing.is_empty();
        let missing = Missing { entry: self.peers[pair].row.received, reported: self.ids.draw() };
        for name in names {
            self.db.missing.put((pair, *name), missing);
        }
        if !searching && !names.is_empty() {
            let began = self.ids.draw();
            self.add_job(Work::Reindex { began, from: Some(ObjectId(0)) });
        }
    }

    /// Searches one slice of the objects for imports that have lost their rows. After that, drops what it did not find.
    pub(crate) fn reindex(&mut self, began: u64, from: Option<ObjectId>) -> Option<Work> {
        let limit = self.limits.step_rows();
        if let Some(from) = from {
            let mut imports = Vec::new();
            let from = self.graph.objects().slice(&from, 16 * limit, |id, object| {
                if let Kind::Import(Import { pair, export, .. }) = object.kind {
                    imports.push((*id, pair, export));
                }
            });
            for (id, pair, export) in imports {
                let wanted = !self.peers[pair].has_ended() && self.db.missing.get(&(pair, export)).is_some();
                if wanted && self.db.imports.get(&(pair, export)).is_none() {
                    self.list_import(pair, export, id);
                }
            }
            return Some(Work::Reindex { began, from });
        }
        let mut searched = Vec::new();
        self.db.missing.scan(&(PairId(0), Export { number: 0, tag: Tag::default() }), |key, missing| {
            searched.extend((missing.reported < began).then_some((*key, missing.entry)));
            searched.len() < limit
        });
        for (key @ (pair, object), seen) in &searched {
            self.db.missing.remove(key);
            if self.db.imports.get(key).is_none() {
                self.send(*pair, &Entry::Drop { object: *object, seen: *seen });
            }
        }
        match (self.db.missing.is_empty(), searched.is_empty()) {
            (true, _) => None,
            (false, false) => Some(Work::Reindex { began, from: None }),
            (false, true) => Some(Work::Reindex { began: self.ids.draw(), from: Some(ObjectId(0)) }),
        }
    }
}
