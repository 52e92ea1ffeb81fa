//! Passing a promise to a peer, and knowing one again when it arrives.
//!
//! A passed promise is relayed, and so is each promise in its value. If every mention made a new relay, promises that
//! hold each other would be copied along every path between them, or for ever round a ring. So a mention becomes a
//! promise that we have already whenever that cannot let one member speak for another:
//!
//! - one of our own that has come back, which we know by its signed name;
//! - one that the same peer has passed before, which we know by the alias that the peer gave it.
//!
//! That leaves one relay for each chain of kernels. A program pays for each mention that it sends, but a promise in the
//! value of another passed promise travels by itself, along exponentially many chains. No two of those may be merged, since
//! a kernel that is on only one may lie. So past [`EAGER_HOPS`] such a nested mention is *dormant*: its outcome is not
//! relayed until someone waits for it, calls it, looks at it or sends it on in a call.

use std::sync::Arc;

use vatkeep_abi::{Code, Effect, Rejection};
use vatkeep_wire::{Entry, Export, Name, Passed, Question, Reference, Tag};

use super::{PairStep, outbound::Sequel};
use crate::{
    graph::By,
    mail::FollowUp,
    state::{Decider, Kind, Listener, PairId, Promise, PromiseId, Relay, Slot, Timer},
};

/// How many kernels in a row relay a nested promise without being asked.
const EAGER_HOPS: u8 = 1;
/// How long a promise may take to go round a ring of kernels and still be known again.
const RETURN_MS: u64 = 10_000;

impl PairStep<'_> {
    pub(super) fn pass_promise(&mut self, pair: PairId, id: PromiseId, sequel: &mut Sequel) -> Reference {
        let own_name = self.past.promise_name(self.secrets, id);
        let relay = self.graph.promises().get(&id).and_then(|promise| promise.relay.as_deref().copied());
        let (origin, hops) = relay.map_or((own_name, 0), |relay| {
            (relay.origin, relay.hops.saturating_add(sequel.is_nested.into()))
        });
        // An outcome may be the answer to an `Open`. If that roused what it holds, each `Open` could cause the next, without end.
        if hops > EAGER_HOPS && (sequel.is_nested || sequel.is_outcome && self.graph.is_dormant(id)) {
            let parcel = self.new_object(Kind::Parcel(id.into()));
            self.graph.hold(id, By::Node(parcel.into()));
            return Reference::Dormant { parcel: self.mention(pair, parcel), origin };
        }
        // It is even, since a peer may have stored an odd one that a liar chose.
        let alias = Tag((u128::from_le_bytes(own_name.tag.0) & !1).to_le_bytes());
        Reference::Promise(Passed { number: self.owe_promise(pair, id, sequel), origin, hops, alias })
    }

    /// It may be going round a ring in which no one keeps it.
    fn keep_for_its_return(&mut self, id: PromiseId) {
        self.graph.hold(id, By::Root);
        self.timers.expire_after(self.clock, self.ids, RETURN_MS, Timer::Release(id));
    }

    pub(super) fn take_dormant(&mut self, pair: PairId, parcel: Export, origin: Name) -> PromiseId {
        let parcel = self.find_import(pair, parcel).unwrap_or_else(|| self.add_import(pair, parcel));
        if let Some(own) = self.own_promise(origin).filter(|id| self.may_stand_in(*id)) {
            return own;
        }
        let id = self.new_promise(Decider::Dormant(parcel.into()));
        self.graph.hold(parcel, By::Node(id.into()));
        self.graph.examine_soon(id.into());
        self.promise_mut(id).relay = Some(Box::new(Relay { origin, hops: EAGER_HOPS + 1, key: None }));
        id
    }

    pub(super) fn ask_to_open(&mut self, pair: PairId, parcel: Export, id: PromiseId) {
        self.pair_mut(pair).row.awaited += 1;
        self.send(pair, &Entry::Open { parcel, result: id.0 });
    }

    /// The promise in our parcel with that name.
    pub(super) fn in_parcel(&mut self, parcel: Export) -> Option<PromiseId> {
        let (id, _) = self.own_object(parcel)?;
        if let Kind::Parcel(Slot::Promise(id)) = self.graph.object(id).kind { Some(id) } else { None }
    }

    pub(super) fn open_parcel(&mut self, pair: PairId, parcel: Export, number: u64) {
        let question = Question::Result(number);
        let Some(id) = self.in_parcel(parcel) else {
            let error = Rejection::new(Code::NoSuchObject, Effect::InDoubt, "the reference names no promise");
            return self.send_resolution(pair, question, &Err(error));
        };
        self.add_answer(pair, question, id);
        match self.graph.value(id).map(|(owner, outcome)| (owner, Arc::clone(outcome))) {
            Some((owner, outcome)) => self.send_value_of(pair, question, Some(owner), &outcome),
            None => self.follow_up(FollowUp::Listen(id, Listener::Result(pair, number))),
        }
    }

    /// An unrooted promise may be on a garbage cycle that another kernel is emptying. The peer's copy keeps the objects in
    /// its value alive, but not the parcels that ours leads to.
    pub(super) fn may_stand_in(&mut self, id: PromiseId) -> bool {
        let holds_promises = |it: &Promise| it.slots().iter().any(|slot| matches!(slot, Slot::Promise(_)));
        !self.graph.promises().get(&id).is_some_and(holds_promises)
            || self.graph.holds(id.into()).is_some_and(|holds| holds.rooted > 0)
    }

    /// The number under which we will resolve it. A pending promise needs only one, however often it is passed.
    fn owe_promise(&mut self, pair: PairId, id: PromiseId, sequel: &mut Sequel) -> u64 {
        if let Some(number) = sequel.passed.get(&id) {
            return *number;
        }
        let is_pending = self.graph.pending(id).is_some();
        if is_pending && self.has_passed(pair, id) {
            return id.0;
        }
        if !is_pending && let Some(number) = self.number_in_sequels(pair, id) {
            return number;
        }
        let number = if is_pending { id.0 } else { self.ids.draw() };
        sequel.passed.insert(id, number);
        self.add_answer(pair, Question::Passed(number), id);
        if is_pending {
            self.follow_up(FollowUp::Listen(id, Listener::Passed(pair, number)));
        } else {
            sequel.settled.push((number, id));
        }
        number
    }

    /// Whether the pair is owed this pending promise already. No checkpoint says so of one that is newer than it.
    pub(crate) fn has_passed(&mut self, pair: PairId, id: PromiseId) -> bool {
        let (answers, key) = (self.db.answers.reader(), (pair, Question::Passed(id.0)));
        let is_new = self.log.backing().is_young(id.0);
        if is_new { answers.cached(&key).is_some() } else { answers.get(&key).is_some() }
    }

    /// Each number gets a promise, to take the peer's resolution, even if one that we have stands in for it.
    pub(super) fn take_passed(&mut self, pair: PairId, passed: Passed) -> PromiseId {
        let Passed { number, origin, hops, alias } = passed;
        let known = self.own_promise(origin).or_else(|| {
            self.db.relays.get(&(pair, alias.0)).copied().filter(|id| !self.cycles.is_disowning(*id))
        });
        let known = known.filter(|id| self.may_stand_in(*id));
        if let Some(id) = self.db.passed.get(&(pair, number)) {
            return known.unwrap_or(*id);
        }
        let question = Question::Passed(number);
        let id = self.new_promise(Decider::Peer { pair, question, entry: 0, pipelined: false });
        let row = &mut self.pair_mut(pair).row;
        (row.awaited, row.held) = (row.awaited + 1, row.held + 1);
        self.db.passed.create((pair, number), id);
        self.graph.hold(id, By::Root);
        if let Some(known) = known {
            return known;
        }
        // It may take the place of one that may not stand in.
        self.db.relays.put((pair, alias.0), id);
        self.promise_mut(id).relay = Some(Box::new(Relay { origin, hops, key: Some((pair, alias)) }));
        if hops > EAGER_HOPS || origin.home == self.history.id() {
            self.keep_for_its_return(id);
        }
        id
    }

    fn promise_mut(&mut self, id: PromiseId) -> &mut Promise {
        self.graph.promise_mut(id).expect("the caller has it")
    }

    pub(super) fn own_promise(&mut self, origin: Name) -> Option<PromiseId> {
        let id = PromiseId(origin.number);
        let is_ours = origin.home == self.history.id() && origin == self.past.promise_name(self.secrets, id);
        let is_known = |promise: &Promise| promise.relay.is_none() && !self.cycles.is_disowning(id);
        (is_ours && self.graph.promises().get(&id).is_some_and(is_known)).then_some(id)
    }

    pub(crate) fn forget_relay(&mut self, id: PromiseId, relay: Option<&Relay>) {
        if let Some((pair, alias)) = relay.and_then(|relay| relay.key)
            && self.db.relays.get(&(pair, alias.0)) == Some(&id)
        {
            self.db.relays.remove(&(pair, alias.0));
        }
    }

    /// The promise is garbage and is about to be emptied, so no mention may bring it back. Counting may have freed it.
    pub(crate) fn disown_promise(&mut self, id: PromiseId) {
        let unknown =
            Box::new(Relay { origin: self.past.promise_name(self.secrets, id), hops: 0, key: None });
        let relay = self.graph.promise_mut(id).and_then(|promise| promise.relay.replace(unknown));
        self.forget_relay(id, relay.as_deref());
    }
}
