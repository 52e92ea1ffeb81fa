//! Where a call goes: to a vat's queue, a peer's outbox, or the queue of a promise that this kernel decides.
//!
//! Routing never refuses for a full outbox or vat queue. Whoever brings in new work asks the [policy](crate::policy)
//! first. Calls that move on from a promise have an overdraft of their own at each outbox.

use std::ops::Range;

use vatkeep_abi::{Code, Moment, Rejection};
use vatkeep_wire::{Question, Receipt, Target};

use super::VatStep;
use crate::{
    graph::{By, Way, target_rejected_as, undeliverable},
    mail::{Outgoing, ToPairs},
    policy::{Admitted, Class, Cost, FORWARDED, Queue},
    state::{
        Call, CallBehind, Consequence, Decider, Load, PairId, PromiseId, ReplyTo, Report, Slot, Task, VatId,
    },
};

impl VatStep<'_> {
    /// The call keeps its expiry until it has left this kernel or reached a vat.
    #[inline]
    pub(super) fn route(&mut self, target: Slot, call: Call, expiry: Option<Moment>) {
        match self.way(target) {
            _ if call.caller.is_some() => self.route_to_grant(target, call, expiry),
            Way::Broken(Code::BadTarget) => self.route_by_name(target, call, expiry),
            Way::Peer(pair, target, slot) => {
                let expires_in_ms = expiry.map(|expiry| expiry.0.saturating_sub(self.clock.moment().0));
                self.post_call(pair, (target, slot), call, 0, expires_in_ms)
            }
            Way::Behind(promise) => self.queue_behind(promise, call, expiry),
            way => self.send_along(way, call),
        }
    }

    pub(crate) fn send_call(&mut self, pair: PairId, target: Target, stands_for: Slot, call: Call, hops: u8) {
        self.post_call(pair, (target, stands_for), call, hops, None);
    }

    #[inline]
    fn post_call(
        &mut self,
        pair: PairId,
        (target, stands_for): (Target, Slot),
        call: Call,
        hops: u8,
        expires_in_ms: Option<u64>,
    ) {
        let result = self.result_of(&call);
        match stands_for {
            Slot::Object(id) => _ = self.graph.send(id),
            Slot::Promise(id) => self.note_pipelined(id, result),
        }
        let question = Question::Result(result.0);
        self.set_decider(result, Decider::Peer { pair, question, entry: 0, pipelined: false });
        let Call { method, args, .. } = call;
        self.mail.post(ToPairs::Call(Outgoing { pair, target, method, args, result, hops, expires_in_ms }));
    }

    /// The promise for a call that goes to a peer.
    #[inline]
    pub(super) fn result_of(&mut self, call: &Call) -> PromiseId {
        match call.reply {
            ReplyTo::Promise(result) => result,
            // Only an answer shows that it has ended well: the peer may be lost at any time before.
            ReplyTo::OneWay { pair: None, vat, label } => {
                let report = Report::Sender { vat: VatId(vat), label, method: call.method.to_string() };
                self.new_promise(Decider::Queued, Some(report))
            }
            ReplyTo::OneWay { .. } | ReplyTo::Nobody | ReplyTo::Asker(..) => {
                unreachable!("only calls with a result are forwarded")
            }
        }
    }

    /// Fails a call to something that is no object. If that is a rejected promise, the error says how it was rejected.
    pub(crate) fn refuse_target(&mut self, target: Slot, call: &Call) {
        let mut error = undeliverable(Code::BadTarget);
        if let Slot::Promise(id) = target
            && let end = self.graph.last_leader(id)
            && let Some(Err(cause)) = self.graph.verdict(end)
        {
            match cause.code {
                // A chain of pipelined calls all give the first cause.
                Code::BadTarget => error.message = cause.message.clone(),
                code => error.message = target_rejected_as(code).message,
            }
        }
        self.fail(call.reply, &call.method, error);
    }

    pub(crate) fn send_along(&mut self, way: Way, call: Call) {
        match way {
            Way::Vat(vat, target) => self.enqueue(vat, Task::Call { target, call }),
            Way::Peer(pair, target, slot) => self.send_call(pair, target, slot, call, 0),
            Way::Behind(promise) => self.queue_behind(promise, call, None),
            Way::Broken(code) => self.fail(call.reply, &call.method, undeliverable(code)),
        }
    }

    fn queue_behind(&mut self, id: PromiseId, call: Call, expiry: Option<Moment>) {
        self.want_outcome(id);
        let pending = self.graph.pending(id).expect("calls only wait for pending promises");
        let (place, bytes) = (pending.queued_calls, u64::from(pending.queued_bytes) + call.args.size_bytes());
        let cost = Cost { load: Load { entries: u64::from(place) + 1, bytes }, ..Cost::default() };
        if let Err(code) = self.policy().admit(Class::Forwarded.unless_flush(&call), Queue::Promise, cost) {
            return self.fail(call.reply, &call.method, undeliverable(code));
        }
        let pending = self.graph.pending_mut(id).expect("it was just read");
        (pending.queued_calls, pending.queued_bytes) = (place + 1, bytes as u32);
        if let ReplyTo::Promise(result) = call.reply {
            self.set_decider(result, Decider::Behind(id));
            self.suspect_waiter(result);
        }
        self.graph.hold_all(&call.args.slots, By::Root);
        self.log.count_written(call.args.size_bytes());
        self.db.behind.create((id, place), CallBehind { sender: call.sender, expiry, call });
    }

    /// Sends on the calls that waited for the promise, which no longer counts them as queued. Once the step is full, or `most`
    /// have gone, the rest are put off, unless something would then come between. Returns whether all have gone.
    pub(crate) fn forward_queue(&mut self, id: PromiseId, places: Range<u32>, most: usize) -> bool {
        let may_put_off = !self.has_put_off() || self.agenda.vacant_place.is_some();
        for place in places.clone() {
            let moved = (place - places.start) as usize;
            if moved > 0 && may_put_off && (moved >= most || self.is_step_full()) {
                self.put_off(Consequence::Move(id, place..places.end));
                return false;
            }
            let row = self.db.behind.remove(&(id, place)).expect("a promise's queue has no gaps");
            let call = Call { sender: row.sender, ..row.call };
            // One that is only failed has had to be read.
            self.log.count_written(call.args.size_bytes());
            self.graph.release_all(&call.args.slots, By::Root);
            if let ReplyTo::Promise(result) = call.reply {
                if self.graph.pending(result).is_none() {
                    continue; // It waited on itself, and has been reported as not run.
                }
                self.set_decider(result, Decider::Queued);
                let error = self.doubt_call_behind(result, id, &call);
                if let Some(error) = error.or_else(|| self.withdraw_if_due(id.into(), &call, row.expiry)) {
                    self.reject_later(result, error);
                    continue;
                }
            }
            let way = self.way(id.into());
            self.note_call(way, &call, |_| format!("a holder of promise {}", id.0));
            let grant = matches!(way, Way::Broken(_)).then(|| self.senders_grant(id.into(), &call)).flatten();
            let (way, has_room) = match grant.and_then(|granted| self.queue_of_grant(&granted)) {
                Some(Queue::Vat(vat)) => (Way::Vat(vat, self.vats[vat].row.root), true),
                Some(Queue::Outbox(pair)) => (way, self.make_room_onward(pair, &call)),
                _ => (way, self.has_room_to_move_on(way, &call)),
            };
            if let ReplyTo::Promise(result) = call.reply {
                self.keep_order_along(way, result);
            }
            match has_room {
                true => self.route(id.into(), call, row.expiry),
                false => self.send_along(Way::Broken(Code::OutboxFull), call),
            }
        }
        true
    }

    /// Makes room in any outbox that a call to a promise goes on to.
    #[inline]
    pub(crate) fn has_room_to_move_on(&mut self, way: Way, call: &Call) -> bool {
        let Way::Peer(pair, ..) = way else { return true };
        self.make_room_onward(pair, call)
    }

    fn make_room_onward(&mut self, pair: PairId, call: &Call) -> bool {
        let (posted, one) =
            (*self.mail.forwarded_to(pair), Load { entries: 1, bytes: call.args.size_bytes() });
        let mut cost = Cost {
            load: posted.load + one,
            in_outboxes: posted.load + one,
            overdrawn: posted.overdrawn + one,
        };
        match self.policy().admit(Class::Forwarded.unless_flush(call), Queue::Outbox(pair), cost) {
            Ok(Admitted::WithinLimits) => cost.overdrawn = posted.overdrawn,
            Ok(Admitted::OnOverdraft) => self.mail.post(ToPairs::Overdraw(pair, FORWARDED, one)),
            Err(_) => return false,
        }
        *self.mail.forwarded_to(pair) = cost;
        true
    }

    /// Tells whoever made a call that it failed.
    pub(crate) fn fail(&mut self, reply: ReplyTo, method: &str, error: Rejection) {
        match reply {
            ReplyTo::Promise(result) => self.reject_later(result, self.in_view_of_a_restore(result, error)),
            ReplyTo::OneWay { pair: None, vat, label } => {
                self.enqueue(VatId(vat), Task::SendFailed { label, method: method.to_owned(), error });
            }
            ReplyTo::OneWay { pair: Some((pair, proof)), vat, label } => {
                let receipt = Receipt { vat, label, proof };
                self.mail.post(ToPairs::Failed { pair, receipt, method: method.into(), error: error.into() });
            }
            ReplyTo::Asker(pair, number) => {
                self.mail.post(ToPairs::Return { pair, number, outcome: Err(error) })
            }
            ReplyTo::Nobody => {}
        }
    }
}
