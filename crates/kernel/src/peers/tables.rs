//! The import and export tables, and handoff.
//!
//! 1. An import is keyed by its whole name, never by its route.
//! 2. Only the home's sending of a reference sets its export's last mention.
//! 3. A drop deletes the export exactly when its position is at or after that mention.
//! 4. Deleting an import, stamping its drop and numbering that in the outbox are one step.
//! 5. Each handoff pins the giver's import until the taker releases it.
//! 6. The taker claims a new import in the step that receives it. If it has the row already, it releases at once,
//!    unless the import's first claim is unanswered: then the row rests on other givers' pins alone, and it claims again,
//!    once for each giver.
//! 7. A claim makes a missing export with no mention, and leaves an existing one alone.
//! 8. Once the home has answered the claim, the taker releases the pin, even if it has dropped the object since.
//! 9. A peer that is lost keeps its exports and pins until a [`super::canvass`] is done. A retirement keeps the claims too.

use smallvec::SmallVec;
use vatkeep_abi::Code;
use vatkeep_wire::{Entry, Export, Name, trace::Party};

use super::{PairRows, PairStep};
use crate::{
    graph::By,
    state::{Claim, ExportRow, Import, Kind, ObjectId, PairId, Standing, Unconfirmed},
};

pub(super) const RECENT_NAMES: usize = 32;

impl super::Peers {
    #[inline]
    pub fn is_closed(&self, name: Export) -> bool {
        self.closings.get(&name.number).is_some_and(|closing| closing.closes(name))
    }
}

impl super::PairPart {
    pub fn set_may_be_closed(&mut self, objects: std::collections::BTreeSet<u64>) {
        self.peers.may_be_closed = objects;
    }

    pub fn set_closings(&mut self, closings: impl IntoIterator<Item = crate::Closing>) {
        self.peers.closings.extend(closings.into_iter().map(|closing| (closing.0.0, closing)));
    }
}

impl PairStep<'_> {
    /// The name of our object that branch `born` made.
    #[inline]
    fn name_of(&mut self, id: ObjectId, born: u32) -> Export {
        let recent = &mut self.peers.recent_names[id.0 as usize % RECENT_NAMES];
        recent.take_if(|name| name.number != id.0);
        *recent.get_or_insert_with(|| self.past.export_name(self.secrets, id, born))
    }

    /// Our own object with that name, and the branch that made it.
    pub(crate) fn own_object(&mut self, name: Export) -> Option<(ObjectId, u32)> {
        let id = ObjectId(name.number);
        let born =
            self.graph.objects().get(&id).filter(|object| !matches!(object.kind, Kind::Import(_)))?.born;
        (self.name_of(id, born) == name).then_some((id, born))
    }

    /// The same, unless the name is closed to the pair that uses it.
    #[inline]
    pub(super) fn own_object_for(&mut self, pair: Option<PairId>, name: Export) -> Option<(ObjectId, u32)> {
        if self.peers.is_closed(name) || self.peers.may_be_closed.contains(&name.number) {
            self.db.exports.get(&(pair?, ObjectId(name.number)))?;
        }
        self.own_object(name)
    }

    /// The same, or else a broken one.
    pub(super) fn own_or_broken(&mut self, pair: Option<PairId>, name: Export) -> ObjectId {
        let (home, incarnation, Export { number, tag }) =
            (self.history.id(), self.history.incarnation(), name);
        let own = self.own_object_for(pair, name).map(|(id, _)| id);
        own.unwrap_or_else(|| self.stray(Name { home, incarnation, number, tag }, Code::NoSuchObject))
    }

    /// Notes that the pair's next entry mentions our object, and returns its name.
    pub(super) fn mention(&mut self, pair: PairId, id: ObjectId) -> Export {
        let (born, exported) = (self.graph.object(id).born, self.export_count(id) > 0);
        let row = ExportRow { mention: self.peers[pair].row.sent + 1, born };
        let name = self.name_of(id, born);
        let old = exported
            .then(|| self.db.exports.get_mut(&(pair, id)))
            .flatten()
            .map(|old| std::mem::replace(old, row));
        self.peers[pair].checks.before_mention(id, old);
        if old.is_none() {
            self.add_export(pair, name, row);
        }
        name
    }

    pub(crate) fn add_export(&mut self, pair: PairId, name: Export, row: ExportRow) {
        let id = ObjectId(name.number);
        self.list_export(pair, name, row);

        self.graph.hold(id, By::Export);
    }

    pub(super) fn list_export(&mut self, pair: PairId, name: Export, row: ExportRow) {
        self.db.exports.create((pair, ObjectId(name.number)), row);
        self.count_export(pair, name, true);
    }

    pub(crate) fn count_export(&mut self, pair: PairId, name: Export, present: bool) {
        let pair = self.pair_mut(pair);
        pair.row.exports.change(name, present);
        pair.checks.fresh_exports.change(name, present);
    }

    pub(super) fn remove_export(&mut self, pair: PairId, name: Export) {
        let id = ObjectId(name.number);
        self.db.exports.remove(&(pair, id));
        self.count_export(pair, name, false);

        self.graph.release(id, By::Export);
    }

    pub(super) fn export_count(&mut self, id: ObjectId) -> u32 {
        self.graph.counts(id.into()).expect("what is held exists").exports
    }

    /// Each pair that the object is exported to.
    pub(crate) fn exports_of(&mut self, id: ObjectId) -> SmallVec<[(PairId, ExportRow); 2]> {
        let count = self.export_count(id);
        let found = PairRows::new(self.db).exports(self.peers, id, count, self.peers.last_exporter);
        found.last().inspect(|(pair, _)| self.peers.last_exporter = *pair);
        found
    }

    pub(crate) fn announce_gone(&mut self, id: ObjectId, code: Code) {
        for (pair, row) in self.exports_of(id) {
            let object = self.name_of(id, row.born);
            self.send(pair, &Entry::Gone { object, code });
        }
    }

    pub(super) fn take_drop(&mut self, pair: PairId, name: Export, seen: u64) {
        let id = ObjectId(name.number);
        let row = self.db.exports.get(&(pair, id)).copied().filter(|row| self.name_of(id, row.born) == name);
        self.peers[pair].checks.on_drop(name, seen, row.is_some());
        match row {
            Some(row) if seen >= row.mention => self.remove_export(pair, name),
            Some(_) => self.counters.stale_drops += 1,
            None => {}
        }
    }

    pub(super) fn take_claim(&mut self, pair: PairId, name: Export, claim: u64) {
        let found = self.own_object_for(Some(pair), name);
        self.peers[pair].checks.on_claim(name, found.map(|(_, born)| born));
        if found.is_none() && self.may_have_gone_with_a_giver(name) {
            self.send(pair, &Entry::Gone { object: name, code: Code::PeerRetired });
        }
        self.send(pair, &Entry::Claimed { claim, found: found.is_some() });
        let Some((id, born)) = found else { return self.counters.claims_refused += 1 };
        if self.db.exports.get(&(pair, id)).is_none() {
            self.counters.claims_making_exports += 1;
            self.add_export(pair, name, ExportRow { mention: 0, born });
        }
        if let Some(code) = self.breakage(id) {
            self.send(pair, &Entry::Gone { object: name, code });
        }
    }

    /// Whether the name is genuine, and its object may have been collected with what a retired peer held.
    fn may_have_gone_with_a_giver(&mut self, name: Export) -> bool {
        let id = ObjectId(name.number);
        let mut branches = 0..=self.secrets.branch();
        self.graph.objects().get(&id).is_none()
            && !self.history.retired_peers().is_empty()
            && branches.any(|born| self.past.export_name(self.secrets, id, born) == name)
    }

    pub(super) fn take_gone(&mut self, pair: PairId, export: Export, code: Code) {
        let Some(id) = self.find_import(pair, export) else { return };
        // Before it answers a claim, the home can only guess at a retirement. It does not know who the giver was.
        let is_retired = |giver: &PairId| self.peers[*giver].row.standing == Standing::Ended(code);
        let is_wrong_guess = code == Code::PeerRetired
            && self.db.unconfirmed.get(&id).is_some_and(|row| !row.givers.iter().any(is_retired));
        if !is_wrong_guess {
            self.break_import(id, code);
        }
    }

    pub(crate) fn find_import(&mut self, pair: PairId, export: Export) -> Option<ObjectId> {
        let possible = export.number <= self.peers[pair].row.highest_import;
        possible.then(|| self.db.imports.get(&(pair, export)))?.copied()
    }

    pub(crate) fn add_import(&mut self, pair: PairId, export: Export) -> ObjectId {
        let kind = Kind::Import(Import { pair, export, gone: None });
        let stray = self.take_back_stray(self.import_name(pair, export));
        let (source, is_upgraded) = (self.source_in(pair, export), self.log.backing().is_upgraded());
        let id = stray.unwrap_or_else(|| self.new_object(kind.clone()));
        let object = self.graph.object_mut(id);
        object.source = object.source.take().filter(|_| is_upgraded).or(source.map(Box::new));
        object.kind = kind;
        self.list_import(pair, export, id);
        id
    }

    pub(super) fn list_import(&mut self, pair: PairId, export: Export, id: ObjectId) {
        self.db.imports.create((pair, export), id);
        let pair = self.pair_mut(pair);
        pair.row.highest_import = pair.row.highest_import.max(export.number);
        pair.row.imports.change(export, true);
        pair.checks.fresh_imports.change(export, true);
    }

    pub(crate) fn unlist_import(&mut self, pair: PairId, export: Export) -> Option<ObjectId> {
        let id = self.db.imports.remove(&(pair, export))?;
        let pair = self.pair_mut(pair);
        pair.row.imports.change(export, false);
        pair.checks.fresh_imports.change(export, false);
        Some(id)
    }

    /// Nothing holds the import any more.
    pub(crate) fn drop_import(&mut self, id: ObjectId, Import { pair, export, .. }: Import) {
        // Another object has the row only if the table was damaged; then the drop is that one's to send.
        if self.db.imports.get(&(pair, export)).is_none_or(|listed| *listed == id) {
            self.unlist_import(pair, export);
            self.counters.drops_sent += 1;
            let number =
                self.send(pair, &Entry::Drop { object: export, seen: self.peers[pair].row.received });
            self.peers[pair].checks.last_drop = (number, export.number);
        }
    }

    /// The local ID of an object named by someone other than its home, who holds it for us under `giver`'s pin, and may
    /// say that it `has_met` that home.
    pub(crate) fn take_handoff(
        &mut self,
        name: Name,
        giver: Option<(PairId, u64)>,
        has_met: bool,
    ) -> ObjectId {
        let export = Export { number: name.number, tag: name.tag };
        let home = if export == Export::NOTHING {
            Err(Code::NoSuchObject)
        } else if name.incarnation == super::WHOEVER_ANSWERS {
            Err(Code::PeerRestarted { state_lost: true })
        } else if name.home != self.history.id() {
            self.pair_on_word(
                Party { id: name.home, incarnation: name.incarnation },
                giver.map(|(pair, _)| pair),
                has_met,
            )
            .map(Some)
        } else if name.incarnation < self.history.incarnation() {
            Err(Code::PeerRestarted { state_lost: true })
        } else {
            (name.incarnation == self.history.incarnation()).then_some(None).ok_or(Code::NoSuchObject)
        };
        let id = match home {
            Ok(Some(pair)) => match self.find_import(pair, export) {
                Some(id) => match giver {
                    Some((by, _)) if self.peers[pair].row.claims > 0 && self.add_giver(id, by) => {
                        self.claim(pair, export, id, giver);
                        return id;
                    }
                    _ => id,
                },
                None => match self.find_stray(name) {
                    // An operator's import asks again, since the home may have reopened the name.
                    Some((id, true)) if giver.is_some() || self.breakage(id) != Some(Code::NoSuchObject) => {
                        id
                    }
                    _ => {
                        let id = self.add_import(pair, export);
                        let claim = (pair, self.claim(pair, export, id, giver));
                        let givers = Vec::from_iter(giver.map(|(by, _)| by));
                        self.db.unconfirmed.put(id, Unconfirmed { claim, givers });
                        return id;
                    }
                },
            },
            Ok(None) => self.own_or_broken(giver.map(|(pair, _)| pair), export),
            Err(code) => self.stray(name, code),
        };
        self.release_pin(giver);
        id
    }

    /// Returns whether the import is unconfirmed, and this giver is a new one.
    fn add_giver(&mut self, import: ObjectId, giver: PairId) -> bool {
        let is_new = self.db.unconfirmed.get(&import).is_some_and(|row| !row.givers.contains(&giver));
        if is_new {
            self.db.unconfirmed.get_mut(&import).expect("it was just read").givers.push(giver);
        }
        is_new
    }

    /// Returns the claim's number.
    fn claim(&mut self, pair: PairId, export: Export, import: ObjectId, giver: Option<(PairId, u64)>) -> u64 {
        let (last_drop, dropped) = self.peers[pair].checks.last_drop;
        if dropped == export.number && last_drop > self.peers[pair].row.acknowledged {
            self.counters.claims_crossing_drops += 1;
        }
        let number = self.send(pair, &Entry::Claim(export));
        self.db.claims.create((pair, number), Claim { import, giver });
        if let Some((giver, _)) = giver {
            self.charge_onward(giver, pair);
        }
        self.pair_mut(pair).row.claims += 1;
        number
    }

    /// Ends a claim that was answered, or whose pair has ended.
    pub(super) fn end_claim(&mut self, pair: PairId, number: u64, found: bool) {
        let Some(claim) = self.db.claims.remove(&(pair, number)) else { return };
        let home = self.pair_mut(pair);
        (home.row.claims, home.last_claim_answered) = (home.row.claims - 1, number);
        if self.db.unconfirmed.get(&claim.import).is_some_and(|row| row.claim == (pair, number)) {
            self.db.unconfirmed.remove(&claim.import);
        }
        self.release_pin(claim.giver);
        if !found
            && let Some(&Kind::Import(import)) =
                self.graph.objects().get(&claim.import).map(|object| &object.kind)
        {
            self.set_adrift(pair, import.export);
        }
    }

    fn release_pin(&mut self, giver: Option<(PairId, u64)>) {
        if let Some((pair, pin)) = giver {
            self.send(pair, &Entry::Release { pin });
        }
    }

    pub(super) fn break_import(&mut self, id: ObjectId, code: Code) {
        if let Kind::Import(import) = &mut self.graph.object_mut(id).kind {
            import.gone.get_or_insert(code);
            self.fire_watches(id, code);
        }
    }
}
