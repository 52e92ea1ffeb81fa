//! Holding a promise back, once its decider has fulfilled it with an object elsewhere, until the calls that went by way of the
//! decider have arrived. Later calls go straight to the object, and would overtake them.
//!
//! Either of two answers shows that they have: that of the last such call, if it ran, or that of a *flush* that follows it.

use std::sync::Arc;

use vatkeep_abi::{Effect, REF_BODY, Rejection};
use vatkeep_wire::{Question, Target};

use super::VatStep;
use crate::{
    graph::By,
    state::{Call, Consequence, Decider, Listener, Message, ObjectId, Outcome, PairId, PromiseId, ReplyTo},
};

impl VatStep<'_> {
    /// The call with this result is being sent to the promise's decider.
    pub(super) fn note_pipelined(&mut self, id: PromiseId, result: PromiseId) {
        if let Some(Decider::Peer { pipelined, .. }) = self.graph.pending_mut(id).map(|it| &mut it.decider) {
            *pipelined = true;
            self.set_last_call(id, Some(result));
        }
    }

    pub(super) fn last_call(&mut self, id: PromiseId) -> Option<PromiseId> {
        self.graph.promises().get(&id)?.last_call
    }

    fn set_last_call(&mut self, id: PromiseId, result: Option<PromiseId>) {
        self.graph.promise_mut(id).expect("it is pending").last_call = result;
    }

    pub(super) fn embargo(&mut self, pair: PairId, question: Question, id: PromiseId, object: ObjectId) {
        let last_call = self.last_call(id);
        let flush = self.new_promise(Decider::Queued, None);
        self.listen(flush, Listener::Embargo(id));
        // It goes ahead of any calls that wait here, since those wait for it.
        let call = Call {
            method: "".into(),
            args: Message::null(),
            reply: ReplyTo::Promise(flush),
            caller: None,
            sender: None,
            items: 0,
        };
        self.send_call(pair, Target::Promise(question), id.into(), call, 0);
        self.set_last_call(id, last_call);
        if let Some(result) = last_call.filter(|result| self.graph.pending(*result).is_some()) {
            self.listen(result, Listener::Embargo(id));
        }
        self.graph.hold(object, By::Root);
        self.set_decider(id, Decider::Embargo(object));
        self.counters.embargoes += 1;
    }

    /// `answered` is the promise's flush, or its last call.
    pub(super) fn review_embargo(&mut self, held_back: PromiseId, answered: PromiseId, outcome: &Outcome) {
        let Some(&Decider::Embargo(object)) = self.graph.decider(held_back) else { return };
        let has_run = outcome.as_ref().err().is_none_or(|error| error.effect == Effect::Ran);
        if has_run || self.last_call(held_back) != Some(answered) {
            let value = Message { body: REF_BODY.into(), slots: [object.into()].into() };
            self.agenda.consequences.push_back(Consequence::Settle(held_back, Arc::new(Ok(value))));
        }
    }

    /// The pair that owed it has ended. If an embargo waits for it, calls may yet arrive that later ones would overtake.
    pub(super) fn lose_answer(&mut self, id: PromiseId, error: Rejection) {
        if let Some(Listener::Embargo(held_back)) = self.graph.pending(id).and_then(|it| it.listener)
            && let Some(Decider::Embargo(_)) = self.graph.decider(held_back)
        {
            self.reject(held_back, Rejection { effect: Effect::InDoubt, ..error.clone() });
        }
        self.reject(id, error);
    }
}
