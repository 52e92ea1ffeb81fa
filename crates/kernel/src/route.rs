//! Where a call goes: to a vat's queue, a peer's outbox, or the queue of a promise that this kernel decides.
//!
//! Routing never refuses for a full outbox or vat queue. Whoever brings in new work asks [`Kernel::way`] and checks
//! for room first. Calls that move on from a promise have an overdraft of their own at each outbox.

use std::ops::Range;

use vatkeep_abi::{Code, Effect, Rejection};
use vatkeep_wire::{Entry, Question, Receipt, Target};

use crate::{
    Kernel,
    graph::By,
    objects::broken,
    state::{
        Call, Consequence, Decider, Kind, Load, ObjectId, PairId, PromiseId, PromiseState, ReplyTo, Slot,
        Standing, Task, VatId,
    },
};

/// The most bytes of calls that may wait for one promise. No other step runs while they move on.
const PROMISE_QUEUE_BYTES: u64 = 16 << 20;

/// The account for calls that were sent to a promise here, and that move on to another kernel.
const FORWARDED: VatId = VatId(u32::MAX);

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub(crate) enum Way {
    Vat(VatId, ObjectId),
    /// The slot is the import or promise that stands for the target here.
    Peer(PairId, Target, Slot),
    Behind(PromiseId),
    Broken(Code),
}

pub(crate) fn undeliverable(code: Code) -> Rejection {
    let text = match code {
        Code::BadTarget => "the call's target was rejected, or is not an object",
        Code::QueueFull => "too many calls are waiting for the target",
        Code::OutboxFull => "the outbox to the target's kernel is full",
        _ => return broken(code),
    };
    Rejection::new(code, Effect::DidNotRun, text)
}

pub(crate) fn target_rejected_as(code: Code) -> Rejection {
    let text = format!("the call's target was rejected as {}", code.name());
    Rejection::new(Code::BadTarget, Effect::DidNotRun, text)
}

impl Kernel {
    pub(crate) fn way(&mut self, mut target: Slot) -> Way {
        let object = loop {
            let id = match target {
                Slot::Object(id) => break id,
                Slot::Promise(id) => id,
            };
            target = match &self.graph.promises().get(&id).expect("what is held exists").state {
                PromiseState::Settled(outcome) => {
                    match outcome.as_ref().as_ref().map(|value| value.as_reference()) {
                        Ok(Some(slot)) => slot,
                        _ => return Way::Broken(Code::BadTarget),
                    }
                }
                // Calls that have yet to be forwarded go first.
                PromiseState::Pending(pending) if pending.queued_calls > 0 => return Way::Behind(id),
                PromiseState::Pending(pending) => match pending.decider {
                    Decider::Follows(leader) => leader.into(),
                    Decider::Peer { pair, question, .. } => {
                        return self.way_to_peer(pair, Target::Promise(question), target);
                    }
                    _ => return Way::Behind(id),
                },
            };
        };
        match &self.graph.objects().get(&object).expect("what is held exists").kind {
            Kind::Local(local) if self.vats[local.vat].row.terminated => Way::Broken(Code::VatTerminated),
            Kind::Local(local) => Way::Vat(local.vat, object),
            &Kind::Import(import) => match import.gone {
                Some(code) => Way::Broken(code),
                None => self.way_to_peer(import.pair, Target::Object(import.export), target),
            },
            Kind::Resolver { .. } => Way::Broken(Code::BadTarget),
            Kind::Broken(code) => Way::Broken(*code),
        }
    }

    fn way_to_peer(&self, pair: PairId, target: Target, slot: Slot) -> Way {
        match self.peers[pair].row.standing {
            Standing::Ended(code) => Way::Broken(code),
            _ => Way::Peer(pair, target, slot),
        }
    }

    pub(crate) fn route(&mut self, target: Slot, call: Call) {
        match self.way(target) {
            Way::Broken(Code::BadTarget) => self.refuse_target(target, &call),
            way => self.send_along(way, call),
        }
    }

    /// Fails a call to something that is no object. If that is a rejected promise, the error says how it was rejected.
    pub(crate) fn refuse_target(&mut self, target: Slot, call: &Call) {
        let mut error = undeliverable(Code::BadTarget);
        if let Slot::Promise(id) = target
            && let end = self.last_leader(id)
            && let Some(Err(cause)) = self.graph.verdict(end)
        {
            // A chain of pipelined calls all give the first cause.
            error.message = match cause.code {
                Code::BadTarget => cause.message.clone(),
                code => target_rejected_as(code).message,
            };
        }
        self.fail(call.reply, &call.method, error);
    }

    pub(crate) fn send_along(&mut self, way: Way, call: Call) {
        match way {
            Way::Vat(vat, target) => self.enqueue(vat, Task::Call { target, call }),
            Way::Peer(pair, target, slot) => self.send_call(pair, target, slot, &call, 0),
            Way::Behind(promise) => self.queue_behind(promise, call),
            Way::Broken(code) => self.fail(call.reply, &call.method, undeliverable(code)),
        }
    }

    fn queue_behind(&mut self, id: PromiseId, call: Call) {
        let limit = self.limits.promise_queue_entries;
        let pending = self.graph.pending_mut(id).expect("calls only wait for pending promises");
        let bytes = u64::from(pending.queued_bytes) + call.args.size_bytes();
        // A flush must not be refused: its answer would end an embargo while earlier calls still wait here.
        if (pending.queued_calls >= limit || bytes > PROMISE_QUEUE_BYTES) && !call.method.is_empty() {
            return self.fail(call.reply, &call.method, undeliverable(Code::QueueFull));
        }
        let place = pending.queued_calls;
        pending.queued_calls += 1;
        pending.queued_bytes = bytes as u32;
        if let ReplyTo::Promise(result) = call.reply {
            self.set_decider(result, Decider::Behind(id));
            self.suspect_waiter(result);
        }
        self.graph.hold_all(&call.args.slots, By::Root);
        self.log.count_written(call.args.size_bytes());
        self.db.behind.create((id, place), call);
    }

    /// Sends on the calls that waited for the promise, which no longer counts them as queued. Once the step is full, or `most`
    /// have gone, the rest are put off, unless something would then come between. Returns whether all have gone.
    pub(crate) fn forward_queue(&mut self, id: PromiseId, places: Range<u32>, most: usize) -> bool {
        let may_put_off = !self.has_put_off() || self.vacant_place.is_some();
        for place in places.clone() {
            let moved = (place - places.start) as usize;
            if moved > 0 && may_put_off && (moved >= most || self.is_step_full()) {
                self.put_off(Consequence::Move(id, place..places.end));
                return false;
            }
            let call = self.db.behind.remove(&(id, place)).expect("a promise's queue has no gaps");
            // One that is only failed has had to be read.
            self.log.count_written(call.args.size_bytes());
            self.graph.release_all(&call.args.slots, By::Root);
            if let ReplyTo::Promise(result) = call.reply {
                if self.graph.pending(result).is_none() {
                    continue; // It waited on itself, and has been reported as not run.
                }
                self.set_decider(result, Decider::Queued);
                if result.0 <= self.last_id_at_boot
                    && let way = self.way(id.into())
                    && let Some(error) = self.doubt_old_call(way)
                {
                    self.reject_later(result, error);
                    continue;
                }
            }
            let way = self.way(id.into());
            match self.has_room_to_move_on(way, &call) {
                true => self.route(id.into(), call),
                false => self.send_along(Way::Broken(Code::OutboxFull), call),
            }
        }
        true
    }

    /// Makes room in any outbox that a call to a promise goes on to.
    pub(crate) fn has_room_to_move_on(&mut self, way: Way, call: &Call) -> bool {
        let load = Load { entries: 1, bytes: call.args.size_bytes() };
        match way {
            Way::Peer(pair, ..) if !self.outbox_has_room(pair, load, load) => {
                // A flush has room whatever happens, since its answer must come after the calls ahead of it.
                let has_room = call.method.is_empty() || self.overdraft_has_room(pair, FORWARDED, load);
                if has_room {
                    self.overdraw(pair, FORWARDED, load);
                }
                has_room
            }
            _ => true,
        }
    }

    /// Tells whoever made a call that it failed.
    pub(crate) fn fail(&mut self, reply: ReplyTo, method: &str, error: Rejection) {
        match reply {
            ReplyTo::Promise(result) => self.reject_later(result, error),
            ReplyTo::OneWay { pair: None, vat, label } => {
                self.enqueue(VatId(vat), Task::SendFailed { label, method: method.to_owned(), error });
            }
            ReplyTo::OneWay { pair: Some((pair, proof)), vat, label } => {
                self.send(pair, &Entry::Failed { receipt: Receipt { vat, label, proof }, method, error });
            }
            ReplyTo::Asker(pair, number) => self.send_resolution(pair, Question::Result(number), &Err(error)),
            ReplyTo::Nobody => {}
        }
    }
}
