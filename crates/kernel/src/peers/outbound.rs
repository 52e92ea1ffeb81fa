//! Turning calls and resolutions into entries: local references become names, pins and promise numbers.
//!
//! The value of each settled promise that an entry mentions follows it, as do the values of those in that value. What a
//! step has no room for is stored among the sequels, and sent before anything else that was put off. Each of those promises
//! keeps its number until all of that is done, so it is sent once however often it is mentioned, and a ring of them comes to an end.

use smallvec::SmallVec;
use vatkeep_abi::Code;
use vatkeep_wire::{self as wire, Entry, Export, Payload, Question, Reference};

use super::PairStep;
use crate::{
    Lookup,
    graph::By,
    mail::{FollowUp, GrantCall, Outgoing},
    state::{Decider, Kind, Message, ObjectId, Outcome, PairId, PromiseId, SequelKey, SequelStage, Slot},
};

/// What must follow an entry because of the references in it.
#[derive(Default)]
pub(super) struct Sequel {
    /// The number that each promise was passed under.
    pub passed: Lookup<PromiseId, u64>,
    /// Those of them that had settled already.
    pub settled: Vec<(u64, PromiseId)>,
    /// The entry resolves a passed promise, so the promises in it are passed although no program has sent them.
    pub is_nested: bool,
    /// The entry resolves a promise of any kind.
    pub is_outcome: bool,
    gone: Vec<(Export, Code)>,
}

impl PairStep<'_> {
    pub(super) fn append_call(&mut self, call: &Outgoing) {
        let &Outgoing { pair, target, ref method, ref args, result, hops, expires_in_ms } = call;
        expires_in_ms.inspect(|span_ms| self.expire_next_call(pair, *span_ms));
        self.graph.number_call(result, self.peers[pair].row.sent + 1);
        self.pair_mut(pair).row.awaited += 1;
        let mut sequel = Sequel::default();
        let (args, reply) = (self.payload(pair, args, &mut sequel), wire::ReplyTo::Result(result.0));
        self.send(pair, &Entry::Call { target, method, args, reply, hops });
        self.counters.calls_sent += 1;
        self.send_sequel(pair, sequel);
    }

    pub(super) fn append_grant_call(&mut self, call: &GrantCall) {
        let &GrantCall { member, ref from, ref granted, ref method, ref args, result, expires_in_ms } = call;
        let pair = match self.pair_with_member(member) {
            Ok(pair) => pair,
            Err(error) => return self.follow_up(FollowUp::Unsent(result, error.into())),
        };
        self.peers[pair].has_calls_by_name = true;
        let (question, entry) = (Question::Result(result.0), self.peers[pair].row.sent + 1);
        self.follow_up(FollowUp::Sent(result, Decider::Peer { pair, question, entry, pipelined: false }));
        self.pair_mut(pair).row.awaited += 1;
        expires_in_ms.inspect(|span_ms| self.expire_next_call(pair, *span_ms));
        let mut sequel = Sequel::default();
        let (args, vat, grant) = (self.payload(pair, args, &mut sequel), &granted.vat, &granted.name);
        self.send(pair, &Entry::CallGrant { from, vat, grant, method, args, result: result.0 });
        self.counters.calls_sent += 1;
        self.send_sequel(pair, sequel);
    }

    pub(crate) fn send_resolution(&mut self, pair: PairId, question: Question, outcome: &Outcome) {
        self.send_value_of(pair, question, None, outcome);
    }

    /// `owner` is the promise that stores the outcome, if one does.
    pub(crate) fn send_value_of(
        &mut self,
        pair: PairId,
        question: Question,
        owner: Option<PromiseId>,
        outcome: &Outcome,
    ) {
        if self.peers[pair].has_ended() {
            // Until the sweep came, the answer would keep a copy of the value on the disk.
            return self.forget_answer(pair, question);
        }
        let mut sequel = Sequel::default();
        self.resolve_question(pair, question, owner, outcome, false, &mut sequel);
        self.send_sequel(pair, sequel);
    }

    fn resolve_question(
        &mut self,
        pair: PairId,
        question: Question,
        owner: Option<PromiseId>,
        outcome: &Outcome,
        keep: bool,
        sequel: &mut Sequel,
    ) {
        let takes_calls = outcome.as_ref().is_ok_and(|value| value.as_reference().is_some());
        if !takes_calls {
            self.forget_answer(pair, question);
        }
        if let Err(error) = outcome {
            self.note_rejection(pair, question, error);
        }
        (sequel.is_outcome, sequel.is_nested) = (true, matches!(question, Question::Passed(_)));
        let loan =
            owner.and_then(|owner| self.policy().loan_of(owner, outcome, self.peers[pair].row.outbox_bytes));
        let before_bytes = self.peers[pair].row.outbox_bytes + loan.map_or(0, |loan| loan.bytes);
        match (outcome.as_ref().map(|value| self.payload(pair, value, sequel)).map_err(Clone::clone), loan) {
            (Ok(Payload { refs, .. }), Some(loan)) => {
                let outcome = Ok(Payload { body: &[], refs });
                self.send_on_loan(pair, &Entry::Resolve { question, outcome, keep }, loan)
            }
            (outcome, _) => _ = self.send(pair, &Entry::Resolve { question, outcome, keep }),
        }
        if owner.is_some() {
            self.log.room.note_copy(self.peers[pair].row.outbox_bytes.saturating_sub(before_bytes));
        }
        self.counters.resolutions_sent += 1;
    }

    pub(super) fn send_sequel(&mut self, pair: PairId, mut sequel: Sequel) {
        let mut next = 0;
        while let Some(&(number, id)) = sequel.settled.get(next)
            && !self.must_put_off()
        {
            self.send_settled(pair, number, id, &mut sequel);
            next += 1;
        }
        for (number, _) in sequel.settled.drain(..next) {
            self.send(pair, &Entry::Forget(number));
        }
        self.end_sequel(pair, sequel);
    }

    fn send_settled(&mut self, pair: PairId, number: u64, id: PromiseId, sequel: &mut Sequel) {
        let (owner, outcome) =
            self.graph.value(id).map(|(owner, it)| (owner, it.clone())).expect("it had settled");
        self.resolve_question(pair, Question::Passed(number), Some(owner), &outcome, true, sequel);
    }

    /// Stores the settled promises that are left in it.
    fn end_sequel(&mut self, pair: PairId, sequel: Sequel) {
        for (object, code) in sequel.gone {
            self.send(pair, &Entry::Gone { object, code });
        }
        if !sequel.settled.is_empty() && self.db.sequels.is_empty() {
            self.follow_up(FollowUp::Sequels);
        }
        for (number, id) in sequel.settled {
            self.db.sequels.create((SequelStage::Owed, pair, id), number);
        }
    }

    pub(crate) fn first_sequels(&mut self, stage: SequelStage, limit: usize) -> Vec<SequelKey> {
        if self.db.sequels.is_empty() {
            return Vec::new();
        }
        self.db.sequels.keys(&(stage, PairId(0), PromiseId(0)), limit, |key| key.0 == stage)
    }

    /// The number that a settled promise has among the pair's stored sequels.
    pub(crate) fn number_in_sequels(&mut self, pair: PairId, id: PromiseId) -> Option<u64> {
        [SequelStage::Owed, SequelStage::Sent]
            .into_iter()
            .find_map(|stage| self.db.sequels.get(&(stage, pair, id)).copied())
    }

    /// Goes on with the stored sequels of one stage.
    pub(crate) fn send_stored_sequels(&mut self, stage: SequelStage) {
        for _ in 0..self.limits.step_rows() {
            let Some(key @ (_, pair, id)) = self.first_sequels(stage, 1).pop() else { return };
            let number = *self.db.sequels.get(&key).expect("it was just listed");
            // The answer holds the promise. A faulty peer can let go of it early.
            let is_held = |step: &mut Self| step.db.answers.get(&(pair, Question::Passed(number))).is_some();
            if stage == SequelStage::Sent {
                self.send(pair, &Entry::Forget(number));
            } else if !self.peers[pair].has_ended() && is_held(self) {
                let mut sequel = Sequel::default();
                self.send_settled(pair, number, id, &mut sequel);
                self.end_sequel(pair, sequel);
                self.db.sequels.create((SequelStage::Sent, pair, id), number);
            }
            self.db.sequels.remove(&key);
            if self.log.is_step_full() {
                break;
            }
        }
    }

    /// The payload must go into the pair's very next entry.
    pub(super) fn payload<'a>(
        &mut self,
        pair: PairId,
        message: &'a Message,
        sequel: &mut Sequel,
    ) -> Payload<'a> {
        let mut refs = SmallVec::with_capacity(message.slots.len());
        for slot in &message.slots {
            refs.push(match *slot {
                Slot::Object(id) => self.pass_object(pair, id, sequel),
                Slot::Promise(id) => self.pass_promise(pair, id, sequel),
            });
        }
        Payload { body: &message.body, refs }
    }

    fn pass_object(&mut self, pair: PairId, id: ObjectId, sequel: &mut Sequel) -> Reference {
        let name = match self.graph.send(id).kind {
            Kind::Import(import) if import.pair == pair => return Reference::Yours(import.export),
            Kind::Import(import) => Some(self.import_name(import.pair, import.export)),
            Kind::Broken(_) => self.db.stray_names.get(&id).map(|stray| stray.name),
            Kind::Local(_) | Kind::Resolver { .. } | Kind::Parcel(_) | Kind::Granted(_) => None,
        };
        let Some(name) = name else {
            let name = self.mention(pair, id);
            sequel.gone.extend(self.breakage(id).map(|code| (name, code)));
            return Reference::Mine(name);
        };
        let has_met =
            matches!(self.graph.object(id).kind, Kind::Import(import) if self.peers[import.pair].is_live());
        self.counters.handoffs += 1;
        Reference::Third { name, pin: self.add_pin(pair, id), has_met }
    }

    pub(super) fn add_pin(&mut self, pair: PairId, id: ObjectId) -> u64 {
        // Stored pins are twice an ID, or one more.
        let pin = 2 * self.ids.draw();
        self.db.pins.create((pair, pin), id);
        self.pair_mut(pair).row.held += 1;
        self.graph.hold(id, By::Root);
        pin
    }
}
