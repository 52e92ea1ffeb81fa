//! Taking a peer's entries, one a step and in order.
//!
//! An entry is checked in full before it changes anything. A good one is consumed however full any queue is, or two
//! kernels could wait on each other for ever; only its sender's [`super::account`] holds it up, or a disk with no [room](crate::room) for it.
//! Taking it commits even if the crank that it causes does not.

use std::sync::Arc;

use bytes::Buf;
use smallvec::SmallVec;
use vatkeep_abi::{
    Code, MAX_BODY_BYTES, MAX_GRANT_BYTES, MAX_METHOD_BYTES, MAX_REFS, MAX_TEXT_BYTES, Rejection,
};
use vatkeep_wire::{
    self as wire, Batch, Entry, KernelId, Payload, Question, Reference, Target, record,
    trace::{Party, Trace},
};

use super::{PairStep, Peers};
use crate::{
    LinkError,
    graph::{By, undeliverable},
    mail::{Callee, FollowUp, GrantName, Incoming, ToKernel, ToVats},
    schedule::Source,
    state::{Answer, Decider, Listener, Message, PairId, Print, PromiseId, ReplyTo, Slot},
};

/// How far past the entry in hand a batch is fetched.
const INBOX_LEAD_BYTES: usize = 512;

/// The batch at the head of an inbox, while its first entry is being taken.
pub(crate) struct Head {
    batch: Batch,
    /// Where that entry is in it.
    first: std::ops::Range<usize>,
}

impl Head {
    /// The entries after the first.
    #[inline]
    pub fn rest(&self) -> &[u8] {
        &self.batch.entries[self.first.end..]
    }
}

fn require(holds: bool, complaint: &'static str) -> Result<(), &'static str> {
    if holds { Ok(()) } else { Err(complaint) }
}

fn check_payload(payload: &Payload<'_>) -> Result<(), &'static str> {
    require(
        payload.body.len() <= MAX_BODY_BYTES && payload.refs.len() <= MAX_REFS,
        "a value is over the size limit",
    )
}

fn check_rejection(error: &Rejection) -> Result<(), &'static str> {
    require(
        error.message.len() <= MAX_TEXT_BYTES && error.data.len() <= MAX_TEXT_BYTES,
        "an error is over the size limit",
    )
}

impl PairStep<'_> {
    pub fn receive(&mut self, peer: KernelId, batch: Batch) -> Result<(), LinkError> {
        let Some(id) = self.peers.live(peer).filter(|id| self.peers[*id].link.is_some()) else {
            return Ok(());
        };
        if !self.history.is_running() || self.is_overdrawn(id) || self.waits_for_room(id) {
            self.be_bound(id, batch.mark)?;
        }
        let link = self.peers[id].link.as_mut().expect("it is connected");
        if batch.first != link.expected {
            return Err(LinkError::Violation(format!(
                "it sent entry {} in place of {}",
                batch.first, link.expected
            )));
        }
        let mut rest = &batch.entries[..];
        if batch.count == 0
            || !(0..batch.count).all(|_| record::take_sized(&mut rest).is_ok())
            || !rest.is_empty()
        {
            return Err(LinkError::Violation("a batch does not hold the entries that it counts".to_owned()));
        }
        link.expected += u64::from(batch.count);
        link.heard_at = self.meta.position;
        link.inbox_bytes += batch.entries.len();
        let (mark, is_first) = (batch.mark, !std::mem::replace(&mut link.is_marked, true));
        link.inbox.push_back(batch);
        if is_first {
            // A copied store may hang up before its entry is taken.
            self.pair_mut(id).save_mark(mark);
        }
        self.waits.wake(Source::Peer(id));
        Ok(())
    }

    pub fn hear_backlog(&mut self, peer: KernelId, entries: u64) {
        if let Some(link) = self.peers.live(peer).and_then(|id| self.peers[id].link.as_mut()) {
            link.backlog = entries.min(u64::from(u32::MAX));
        }
    }

    /// It must be given to [`Self::put_back`].
    #[inline(always)]
    pub fn take_head(&mut self, pair: PairId) -> Option<Head> {
        let batch = self.peers[pair].link.as_mut()?.inbox.pop_front()?;
        let mut rest = &batch.entries[..];
        let length = record::take_sized(&mut rest).expect("the batch's framing was checked").len();
        // The batch was decrypted on another core, or long ago.
        rest.get(INBOX_LEAD_BYTES..).inspect(|ahead| Print::of(*ahead).fetch());
        if self.log.footprints().step().is_some() {
            self.look_ahead(rest);
        }
        let end = batch.entries.len() - rest.len();
        Some(Head { batch, first: end - length..end })
    }

    #[inline(always)]
    pub fn put_back(&mut self, pair: PairId, Head { mut batch, first }: Head, is_taken: bool) {
        let Some(link) = &mut self.peers[pair].link else { return };
        if is_taken {
            link.inbox_bytes -= first.end;
            batch.entries.advance(first.end);
        }
        if !batch.entries.is_empty() {
            link.inbox.push_front(batch);
        }
    }

    /// `None` if it is malformed.
    #[inline(always)]
    pub fn read_entry<'a>(&self, pair: PairId, head: &'a Head) -> Option<Entry<'a>> {
        self.peers[pair].link.as_ref()?;
        Entry::decode(&head.batch.entries[head.first.clone()])
    }

    /// Takes what [`Self::read_entry`] gave, or closes the link.
    #[inline]
    pub fn take_entry(&mut self, id: PairId, head: &Head, entry: Option<&Entry<'_>>) {
        let checked = entry
            .ok_or("an entry is malformed")
            .and_then(|entry| self.check_entry(id, entry).map(|()| entry));
        let entry = match checked {
            Ok(entry) => entry,
            Err(complaint) => {
                return self.close_link(self.peers[id].row.peer, LinkError::Violation(complaint.to_owned()));
            }
        };
        let pair = self.pair_mut(id);
        pair.row.received += 1;
        pair.save_mark(head.batch.mark);
        self.counters.entries_received += 1;
        self.peers.drained += 1;
        self.apply_entry(id, entry);
        if self.vats.loose_at.contains_key(&id) && ends_overtaking(entry) {
            self.mail.vats.push_back(ToVats::Heard(id));
        }
    }

    /// Starts to fetch what the entries after this one will need.
    fn look_ahead(&self, mut entries: &[u8]) {
        let mut next_subject = || record::take_sized(&mut entries).ok().and_then(Entry::subject);
        if let Some(id) = next_subject() {
            self.log.footprints().of(id).for_each(Print::fetch);
        }
        if let Some(id) = next_subject() {
            self.log.footprints().expect(id);
        }
    }

    fn check_result(&mut self, pair: PairId, number: u64) -> Result<(), &'static str> {
        require(
            self.db.answers.get(&(pair, Question::Result(number))).is_none(),
            "a result's number is in use",
        )
    }

    fn check_entry(&mut self, pair: PairId, entry: &Entry<'_>) -> Result<(), &'static str> {
        match entry {
            Entry::Call { target, method, args, reply, .. } => {
                check_payload(args)?;
                require(method.len() <= MAX_METHOD_BYTES, "a method name is over the size limit")?;
                match *reply {
                    wire::ReplyTo::Result(number) => {
                        let question = Question::Result(number);
                        require(*target != Target::Promise(question), "a call is sent to its own result")?;
                        self.check_result(pair, number)
                    }
                    wire::ReplyTo::OneWay(_) => require(
                        matches!(target, Target::Object(_)) && !method.is_empty(),
                        "a one-way call needs an object and a method",
                    ),
                }
            }
            Entry::CallGrant { from, grant, method, args, result, .. } => {
                check_payload(args)?;
                let names_fit = from.len().max(grant.len()) <= MAX_GRANT_BYTES;
                require(
                    names_fit && (1..=MAX_METHOD_BYTES).contains(&method.len()),
                    "a name has a wrong size",
                )?;
                self.check_result(pair, *result)
            }
            Entry::Expired { result, refs } => {
                require(refs.len() <= MAX_REFS, "an entry is malformed")?;
                self.check_result(pair, *result)
            }
            Entry::Open { result, .. } => self.check_result(pair, *result),
            Entry::Resolve { question, outcome, keep } => {
                require(
                    self.asked(pair, *question).is_some(),
                    "it resolved a promise that it does not decide",
                )?;
                require(
                    !keep || matches!(question, Question::Passed(_)),
                    "only a passed promise can be kept",
                )?;
                let value = match outcome {
                    Ok(value) => value,
                    Err(error) => return check_rejection(error),
                };
                check_payload(value)?;
                let to_promise = value.is_reference()
                    && matches!(value.refs[0], Reference::Promise(_) | Reference::Dormant { .. });
                require(!to_promise, "it resolved a promise to a promise")
            }
            Entry::Finish(question) => {
                let answer = self.db.answers.get(&(pair, *question)).copied();
                require(
                    answer.is_some_and(|answer| {
                        answer.promise().is_none_or(|id| self.graph.pending(id).is_none())
                    }),
                    "it finished with a promise that has not resolved",
                )
            }
            Entry::Forget(number) => {
                let known = self.db.passed.get(&(pair, *number)).is_some();
                require(
                    known && self.asked(pair, Question::Passed(*number)).is_none(),
                    "it forgot an unresolved promise",
                )
            }
            Entry::Failed { receipt, method, error } => {
                require(
                    *receipt == self.past.receipt(pair, receipt.vat, receipt.label)
                        && (receipt.vat as usize) < self.vats.all.len()
                        && method.len() <= MAX_METHOD_BYTES,
                    "it failed a call that we never made",
                )?;
                check_rejection(error)
            }
            Entry::Reconcile(wire::reconcile::Reconcile::Audit { .. }) => require(
                self.peers[pair].checks.has_room_for_an_audit(),
                "it asked for too many audits at once",
            ),
            _ => Ok(()),
        }
    }

    fn promise_of(&mut self, pair: PairId, question: Question) -> Option<PromiseId> {
        match question {
            Question::Result(number) => Some(PromiseId(number)),
            Question::Passed(number) => self.db.passed.get(&(pair, number)).copied(),
        }
    }

    /// The pending promise that the pair owes us as `question`.
    pub(super) fn asked(&mut self, pair: PairId, question: Question) -> Option<PromiseId> {
        let id = self.promise_of(pair, question)?;
        matches!(*self.graph.decider(id)?, Decider::Peer { pair: owner, question: owed, .. } if (owner, owed) == (pair, question))
            .then_some(id)
    }

    fn apply_entry(&mut self, pair: PairId, entry: &Entry<'_>) {
        match *entry {
            Entry::Call { target, method, ref args, reply, hops } => {
                let callee = match (self.target_of(pair, target), target) {
                    (Ok(slot), _) => Callee::Slot(slot),
                    (Err(_), Target::Promise(question)) => {
                        Callee::None(self.forgotten_target(pair, question).into())
                    }
                    (Err(code), _) => Callee::None(undeliverable(code).into()),
                };
                self.take_call(pair, callee, method, args, reply, hops)
            }
            Entry::CallGrant { from, vat, grant, method, ref args, result } => {
                let grant = GrantName { vat: vat.into(), name: grant.into() };
                let callee =
                    Callee::Grant((grant, crate::vats::address(self.peers[pair].row.peer, from)).into());
                self.take_call(pair, callee, method, args, wire::ReplyTo::Result(result), 0)
            }
            Entry::Expired { result, ref refs } => {
                self.discard(pair, refs);
                self.send_resolution(pair, Question::Result(result), &Err(super::expiry::expired()));
            }
            Entry::Resolve { question, ref outcome, keep } => {
                self.take_resolution(pair, question, outcome, keep)
            }
            Entry::Open { parcel, result } => self.open_parcel(pair, parcel, result),
            Entry::Finish(question) => self.forget_answer(pair, question),
            Entry::Forget(number) => self.forget_passed(pair, number),
            Entry::Failed { receipt, method, ref error } => self.fail_one_way(receipt, method, error.clone()),
            Entry::Drop { object, seen } => self.take_drop(pair, object, seen),
            Entry::Claim(object) => self.take_claim(pair, object, self.peers[pair].row.received),
            Entry::Claimed { claim, found } => self.end_claim(pair, claim, found),
            Entry::Canvass(ref canvass) => self.take_question(pair, self.peers[pair].row.received, canvass),
            Entry::Canvassed { question, ref heard } => self.take_answer(pair, question, heard),
            Entry::Release { pin } => self.unpin(pair, pin),
            Entry::Gone { object, code } => self.take_gone(pair, object, code),
            Entry::Ping => {}
            Entry::Reconcile(ref message) => self.take_reconcile(pair, message.clone()),
            Entry::Trace(ref message) => self.take_trace(pair, &[], Vec::new(), message.as_received()),
            Entry::Relay { ref ahead, ref behind, ref trace } => {
                self.take_trace(pair, ahead, behind.clone(), trace.as_received())
            }
        }
    }

    pub(super) fn target_of(&mut self, pair: PairId, target: Target) -> Result<Slot, Code> {
        match target {
            Target::Object(name) => {
                self.own_object_for(Some(pair), name).map(|(id, _)| id.into()).ok_or(Code::NoSuchObject)
            }
            Target::Promise(question) => {
                self.db.answers.get(&(pair, question)).map(|answer| answer.0).ok_or(Code::BadTarget)
            }
        }
    }

    #[inline]
    fn take_call(
        &mut self,
        pair: PairId,
        mut callee: Callee,
        method: &str,
        args: &Payload<'_>,
        reply: wire::ReplyTo,
        hops: u8,
    ) {
        let is_refused = !method.is_empty() && self.has_handed_over_too_much(pair, args);
        if is_refused {
            callee = Callee::None(undeliverable(Code::OutboxFull).into());
        }
        // No limit refuses a flush, so it must carry nothing.
        let args = if method.is_empty() || is_refused {
            self.discard(pair, &args.refs);
            Message::null()
        } else {
            self.message(pair, args)
        };
        let reply = match reply {
            wire::ReplyTo::Result(number) => ReplyTo::Asker(pair, number),
            wire::ReplyTo::OneWay(wire::Receipt { vat, label, proof }) => {
                ReplyTo::OneWay { pair: Some((pair, proof)), vat, label }
            }
        };
        self.mail.vats.push_back(ToVats::PeerCall(Incoming {
            pair,
            callee,
            method: method.into(),
            args,
            reply,
            hops,
        }));
    }

    fn take_resolution(
        &mut self,
        pair: PairId,
        question: Question,
        outcome: &Result<Payload<'_>, Rejection>,
        keep: bool,
    ) {
        let id = self.promise_of(pair, question).expect("the entry was checked");
        let outcome = Arc::new(match outcome {
            Ok(payload) => Ok(self.message(pair, payload)),
            Err(error) => Err(self.doubt_answer(id, error.clone())),
        });
        self.mail.vats.push_back(ToVats::Answer { pair, question, id, outcome });
        if let (Question::Passed(number), false) = (question, keep) {
            self.forget_passed(pair, number);
        }
    }

    fn message(&mut self, pair: PairId, payload: &Payload<'_>) -> Message {
        let mut message =
            Message { slots: SmallVec::with_capacity(payload.refs.len()), body: payload.body.into() };
        for reference in &payload.refs {
            message.slots.push(match *reference {
                Reference::Mine(export) => {
                    self.find_import(pair, export).unwrap_or_else(|| self.add_import(pair, export)).into()
                }
                Reference::Yours(name) => self.own_or_broken(Some(pair), name).into(),
                Reference::Third { name, pin, has_met } => {
                    self.take_handoff(name, Some((pair, pin)), has_met).into()
                }
                Reference::Promise(passed) => self.take_passed(pair, passed).into(),
                Reference::Dormant { parcel, origin } => self.take_dormant(pair, parcel, origin).into(),
            });
        }
        message
    }

    /// Takes references that no one will see. The sender has counted them, but a third kernel need not hear of any.
    fn discard(&mut self, pair: PairId, refs: &[Reference]) {
        let mut rest = Payload { body: &[], refs: SmallVec::new() };
        for reference in refs {
            match *reference {
                Reference::Third { pin, .. } => _ = self.send(pair, &Entry::Release { pin }),
                other => rest.refs.push(other),
            }
        }
        self.message(pair, &rest);
    }

    pub(crate) fn add_answer(&mut self, pair: PairId, question: Question, answer: impl Into<Slot>) {
        let answer = answer.into();
        self.db.answers.create((pair, question), Answer(answer));
        self.pair_mut(pair).row.held += 1;
        self.graph.hold(answer, By::Root);
    }

    pub(super) fn forget_answer(&mut self, pair: PairId, question: Question) {
        if let Some(answer) = self.db.answers.remove(&(pair, question)) {
            self.pair_mut(pair).row.held -= 1;
            if let Some(id) = answer.promise().filter(|id| self.graph.pending(*id).is_some()) {
                self.follow_up(FollowUp::Unlisten(id, Listener::peer(pair, question)));
            }
            self.graph.release(answer.0, By::Root);
        }
    }

    pub(super) fn forget_passed(&mut self, pair: PairId, number: u64) {
        if let Some(id) = self.db.passed.remove(&(pair, number)) {
            self.pair_mut(pair).row.held -= 1;
            self.graph.release(id, By::Root);
        }
    }

    pub(super) fn unpin(&mut self, pair: PairId, pin: u64) {
        if let Some(id) = self.db.pins.remove(&(pair, pin)) {
            self.pair_mut(pair).row.held -= 1;
            self.graph.release(id, By::Root);
        }
    }

    fn take_trace(&mut self, pair: PairId, ahead: &[Party], behind: Vec<Party>, trace: Trace) {
        self.mail.kernel.push_back(ToKernel::Trace { pair, ahead: ahead.to_vec(), behind, trace });
    }
}

impl Peers {
    pub fn inbox_bytes(&self, peer: KernelId) -> usize {
        self.link(peer).map_or(0, |link| link.inbox_bytes)
    }
}

/// The vats judge a call for themselves. The rest of these bear only on what is collected, for which no time is promised.
fn ends_overtaking(entry: &Entry<'_>) -> bool {
    use Entry::{Call, CallGrant, Claim, Drop, Finish, Forget, Ping, Release};
    !matches!(
        entry,
        Call { .. }
            | CallGrant { .. }
            | Finish(_)
            | Forget(_)
            | Drop { .. }
            | Claim(_)
            | Release { .. }
            | Ping
    )
}
