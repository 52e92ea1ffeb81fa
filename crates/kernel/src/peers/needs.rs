//! What a pair's steps will read. Each function is for a [probe](crate::waits).

use vatkeep_abi::MAX_GRANT_BYTES;
use vatkeep_wire::{self as wire, Entry, Export, Name, Question, Reference, Tag, Target};

use super::PairStep;
use crate::{
    graph::Slots,
    mail::{GrantName, Need},
    state::{
        Decider, EndStep, Listener, ObjectId, PairId, Pending, PromiseId, PromiseState, SequelStage, Slot,
        VatId,
    },
    vats::Watched,
};

impl PairStep<'_> {
    /// Returns the vat that the entry calls, if that is known.
    pub(crate) fn need_entry(&mut self, pair: PairId, entry: &Entry<'_>) -> Option<VatId> {
        match *entry {
            Entry::Call { target, ref args, reply, .. } => {
                if let wire::ReplyTo::Result(number) = reply {
                    self.db.answers.get(&(pair, Question::Result(number)));
                }
                self.need_references(pair, &args.refs);
                let target = match target {
                    Target::Object(name) => ObjectId(name.number).into(),
                    Target::Promise(question) => self.db.answers.get(&(pair, question))?.0,
                };
                return self.graph.need_way(target);
            }
            Entry::CallGrant { vat, grant, ref args, result, .. } => {
                self.db.answers.get(&(pair, Question::Result(result)));
                self.need_references(pair, &args.refs);
                // A longer name would be no key, and the entry is refused for it.
                (grant.len() <= MAX_GRANT_BYTES).then_some(())?;
                let id = *self.vats.by_name.get(vat)?;
                self.mail.needs.push(Need::Grant(GrantName { vat: vat.into(), name: grant.into() }));
                return Some(id);
            }
            Entry::Expired { result, ref refs } => {
                self.db.answers.get(&(pair, Question::Result(result)));
                self.need_references(pair, refs);
            }
            Entry::Resolve { question, ref outcome, .. } => {
                let value = self.need_references(pair, outcome.as_ref().map_or(&[], |value| &value.refs));
                let id = match question {
                    Question::Result(number) => PromiseId(number),
                    Question::Passed(number) => *self.db.passed.get(&(pair, number))?,
                };
                self.mail.needs.push(Need::Settle(id, value));
            }
            Entry::Open { parcel, result } => {
                self.db.answers.get(&(pair, Question::Result(result)));
                let id = self.in_parcel(parcel)?;
                let value = self.graph.need_value_of(id);
                self.mail.needs.push(Need::Pass(pair, value));
            }
            Entry::Finish(question) => self.need_answer(pair, question),
            Entry::Forget(number) => {
                self.db.passed.get(&(pair, number)).copied().map(|id| self.graph.need(id))?
            }
            Entry::Release { pin } => {
                self.db.pins.get(&(pair, pin)).copied().map(|id| self.graph.need(id))?
            }
            Entry::Drop { object, .. } | Entry::Claim(object) => {
                self.db.exports.get(&(pair, ObjectId(object.number)));
                self.graph.need(ObjectId(object.number));
            }
            Entry::Claimed { claim, .. } => {
                let import = self.db.claims.get(&(pair, claim))?.import;
                self.db.unconfirmed.get(&import);
                self.graph.need(import);
            }
            Entry::Gone { object, .. } => {
                self.need_import(pair, object).map(|id| self.mail.needs.push(Need::Watches(id)))?
            }
            Entry::Reconcile(ref message) => self.need_reconcile(pair, message),
            _ => {}
        }
        None
    }

    pub(super) fn need_answer(&mut self, pair: PairId, question: Question) {
        match self.db.answers.get(&(pair, question)).map(|answer| answer.0) {
            Some(Slot::Promise(id)) => {
                self.mail.needs.push(Need::Unlisten(id, Listener::peer(pair, question)))
            }
            Some(object) => self.graph.need(object),
            None => {}
        }
    }

    fn need_import(&mut self, pair: PairId, export: Export) -> Option<ObjectId> {
        self.find_import(pair, export).inspect(|id| self.graph.need(*id))
    }

    /// For [`Self::take_handoff`]. Returns the object, if the kernel has it already.
    pub(crate) fn need_name(&mut self, name: Name) -> Option<Slot> {
        let export = Export { number: name.number, tag: name.tag };
        let known = if (name.home, name.incarnation) == (self.history.id(), self.history.incarnation()) {
            self.own_object(export).map(|(id, _)| id)
        } else {
            let home = self.peers.find(wire::trace::Party { id: name.home, incarnation: name.incarnation });
            home.and_then(|home| self.find_import(home, export))
        };
        let stray = || {
            if !self.db.strays.is_empty() {
                self.db.strays.get(&self.kept_under(name));
            }
            self.db.strays.get(&name).copied().inspect(|id| _ = self.db.stray_names.get(id))
        };
        let id = known.or_else(stray)?;
        self.db.unconfirmed.get(&id);
        self.graph.need(id);
        Some(id.into())
    }

    /// Returns those that the kernel has already.
    fn need_references(&mut self, pair: PairId, refs: &[Reference]) -> Slots {
        let mut highest = 0;
        for reference in refs {
            if let Reference::Dormant { origin, .. } = reference
                && origin.home == self.history.id()
            {
                self.graph.need(PromiseId(origin.number));
            }
        }
        let known = |reference: &Reference| match *reference {
            Reference::Mine(export) | Reference::Dormant { parcel: export, .. } => {
                // An earlier one may become the pair's highest import, so that this one has to be looked for.
                if export.number <= highest {
                    self.db.imports.get(&(pair, export));
                }
                highest = highest.max(export.number);
                let has_strays = !self.db.strays.is_empty();
                let known = self.need_import(pair, export).map(Slot::from);
                known.or_else(|| has_strays.then(|| self.need_name(self.import_name(pair, export)))?)
            }
            Reference::Yours(Export { number, tag }) => {
                let (home, incarnation) = (self.history.id(), self.history.incarnation());
                self.need_name(Name { home, incarnation, number, tag })
            }
            Reference::Third { name, .. } => self.need_name(name),
            Reference::Promise(passed) => {
                let own =
                    (passed.origin.home == self.history.id()).then_some(PromiseId(passed.origin.number));
                let relay = self.db.relays.get(&(pair, passed.alias.0)).copied();
                let known = [own, relay, self.db.passed.get(&(pair, passed.number)).copied()];
                known.iter().flatten().for_each(|id| self.graph.need(*id));
                known.into_iter().flatten().next().map(Slot::from)
            }
        };
        refs.iter().filter_map(known).collect()
    }

    /// Returns whether there are any.
    pub(crate) fn need_sequels(&mut self, stage: SequelStage) -> bool {
        let keys = self.first_sequels(stage, self.limits.step_rows());
        for key @ &(_, pair, id) in &keys {
            let Some(&number) = self.db.sequels.get(key) else { continue };
            if self.db.answers.get(&(pair, Question::Passed(number))).is_some() {
                self.mail.needs.push(Need::Pass(pair, Slots::from_slice(&[id.into()])));
            }
        }
        !keys.is_empty()
    }

    fn need_claims(&mut self, pair: PairId, limit: usize) {
        for key in self.db.claims.keys(&(pair, 0), limit, |key| key.0 == pair) {
            self.db.claims.get(&key).inspect(|claim| _ = self.db.unconfirmed.get(&claim.import));
        }
    }

    pub(crate) fn need_to_sweep_ended(&mut self, pair: PairId, step: EndStep, from: u64, watched: &Watched) {
        let limit = self.limits.step_rows();
        let mut held = Slots::new();
        match step {
            EndStep::Promises if self.peers[pair].row.awaited == 0 => {}
            EndStep::Promises => {
                let mut lost = Vec::new();
                self.graph.promises().slice(&self.peers.lost_from, limit, |id, promise| {
                    if let PromiseState::Pending(Pending { decider: Decider::Peer { pair, .. }, .. }) =
                        promise.state
                    {
                        lost.extend(self.peers[pair].has_ended().then_some(*id));
                    }
                });
                self.mail.needs.extend(lost.into_iter().map(|id| Need::Settle(id, Slots::new())));
            }
            EndStep::Outbox => _ = self.need_chunk(pair, self.peers[pair].row.first_chunk),
            EndStep::Watches => self.mail.needs.extend(watched.targets.iter().copied().map(Need::Watches)),
            EndStep::Claims => self.need_claims(pair, limit),
            EndStep::Passed => {
                for key in self.db.passed.keys(&(pair, 0), limit, |key| key.0 == pair) {
                    held.extend(self.db.passed.get(&key).map(|id| (*id).into()));
                }
            }
            EndStep::Answers => {
                for key in self.db.answers.keys(&(pair, Question::Result(0)), limit, |key| key.0 == pair) {
                    self.need_answer(pair, key.1);
                }
            }
            EndStep::Pins => {
                self.need_claims(pair, limit);
                for key in self.db.pins.keys(&(pair, 0), limit, |key| key.0 == pair) {
                    held.extend(self.db.pins.get(&key).map(|id| (*id).into()));
                }
            }
            EndStep::Exports => {
                for key in self.db.exports.keys(&(pair, ObjectId(from)), limit + 1, |key| key.0 == pair) {
                    held.extend(self.db.exports.get(&key).map(|_| key.1.into()));
                }
            }
            EndStep::Imports => {
                let start = (pair, Export { number: from, tag: Tag::default() });
                for key in self.db.imports.keys(&start, limit, |key| key.0 == pair) {
                    self.db.strays.get(&self.import_name(pair, key.1));
                    held.extend(self.db.imports.get(&key).map(|id| (*id).into()));
                }
            }
        }
        self.graph.need_all(&held);
    }
}
