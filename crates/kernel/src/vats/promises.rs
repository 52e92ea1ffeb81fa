//! Promises: who decides each, who listens, and what settling sets off.
//!
//! A promise settles once. The calls queued on it move on, in order, before anyone hears of its outcome, so no
//! later call can overtake them.

use std::sync::Arc;

use vatkeep_abi::{Code, Deadline, Effect, REF_BODY, Rejection};
use vatkeep_wire::Question;

use super::VatStep;
use crate::{
    clock::Clock,
    graph::By,
    limits::SHORT_BYTES,
    mail::{ToClients, ToKernel, ToPairs},
    state::{
        Consequence, Decider, Expiry, Kind, Listener, Message, Outcome, PairId, Pending, PromiseId, Report,
        Slot, Task, Timer, VatId, Work, outcome_bytes, promise_in,
    },
    timers::Dial,
};

/// What a promise that follows another gets. Its own call did run, whatever became of the other's.
fn followed(outcome: &Arc<Outcome>) -> Arc<Outcome> {
    match &**outcome {
        Err(error) if error.effect == Effect::DidNotRun => {
            Arc::new(Err(Rejection { effect: Effect::Ran, ..error.clone() }))
        }
        _ => outcome.clone(),
    }
}

pub(crate) fn overdue() -> Rejection {
    Rejection::new(Code::Overdue, Effect::Ran, "the promise was left open past its deadline")
}

fn restarted() -> Rejection {
    let text = "the kernel that held the promise open restarted";
    Rejection::new(Code::PeerRestarted { state_lost: false }, Effect::Ran, text)
}

impl Expiry {
    /// `own_branch` is this boot's.
    pub(super) fn due_rejection(self, clock: &Clock, own_branch: u32) -> Option<Rejection> {
        match self {
            Self::Default { branch, .. } if branch != own_branch => Some(restarted()),
            Self::Default { uptime_ms, .. } => (uptime_ms <= clock.uptime_ms()).then(overdue),
            Self::Stated(_) | Self::Span(_) => (clock.ms_until(self.deadline()?) == 0).then(overdue),
        }
    }
}

impl VatStep<'_> {
    pub(crate) fn create_promise(&mut self, id: PromiseId, decider: Decider, report: Option<Report>) {
        self.graph.create_promise(id, decider, report, self.clock.uptime_s());
    }

    pub(crate) fn new_promise(&mut self, decider: Decider, report: Option<Report>) -> PromiseId {
        let id = PromiseId(self.ids.draw());
        self.create_promise(id, decider, report);
        id
    }

    /// Makes a promise that a program leaves open.
    pub(crate) fn open_promise(&mut self, id: PromiseId, vat: VatId, deadline: Option<Deadline>) {
        let decider = self.leave_open(id, vat, deadline);
        self.create_promise(id, decider, None);
    }

    /// Sets the promise's timer, unless that would never be due. Returns its decider.
    pub(super) fn leave_open(&mut self, id: PromiseId, vat: VatId, deadline: Option<Deadline>) -> Decider {
        let expiry = if let Some(deadline) = deadline {
            let expiry = match deadline {
                Deadline::Wall(time) => Expiry::Stated(time),
                Deadline::Steady(moment) => Expiry::Span(moment),
            };
            if !expiry.is_endless() {
                self.timers.set_deadline(deadline, id.0, Timer::Overdue(id));
            }
            expiry
        } else {
            let uptime_ms = self.clock.uptime_ms().saturating_add(self.limits.open_promise_ms);
            self.timers.set_expiry((uptime_ms, id.0), Timer::Overdue(id));
            self.db.volatile.create(id, ());
            Expiry::Default { uptime_ms, branch: self.secrets.branch() }
        };
        Decider::Open { vat, expiry }
    }

    /// Whether its resolver can still resolve it. It is too late as soon as its rejection is due.
    pub(crate) fn is_open(&mut self, id: PromiseId) -> bool {
        matches!(self.graph.decider(id), Some(Decider::Open { .. })) && self.due_rejection(id).is_none()
    }

    /// What a promise that was left open is about to be rejected with, by a timer or a job that has yet to run.
    pub(crate) fn due_rejection(&mut self, id: PromiseId) -> Option<Rejection> {
        let &Decider::Open { expiry, .. } = self.graph.decider(id)? else { return None };
        expiry.due_rejection(self.clock, self.secrets.branch())
    }

    /// Does nothing if the promise has settled: one that waits on itself is rejected while its call lives on.
    pub(crate) fn set_decider(&mut self, id: PromiseId, decider: Decider) {
        let forwards = matches!(decider, Decider::Peer { .. } | Decider::Follows(_));
        let Some((old, queued_calls)) = self.graph.replace_decider(id, decider) else { return };
        if forwards && queued_calls > 0 {
            self.agenda.consequences.push_back(Consequence::Forward(id));
        }
        self.dismiss(id, old);
    }

    /// Undoes whatever was kept for a promise's former decider.
    fn dismiss(&mut self, id: PromiseId, decider: Decider) {
        match decider {
            Decider::Open { expiry: Expiry::Stated(time), .. } => {
                self.timers.cancel_deadline(Deadline::Wall(time), id.0)
            }
            Decider::Open { expiry: Expiry::Span(moment), .. } => {
                self.timers.cancel_deadline(Deadline::Steady(moment), id.0)
            }
            Decider::Open { expiry: Expiry::Default { uptime_ms, .. }, .. } => {
                self.timers.cancel(Dial::Uptime, &(uptime_ms, id.0));
                self.db.volatile.remove(&id);
            }
            Decider::Peer { pair, .. } => self.mail.post(ToPairs::Decided(pair)),
            Decider::Follows(leader) => {
                self.unlisten(leader, Listener::Follower(id));
                self.graph.release(leader, By::Root);
            }
            Decider::Embargo(object) => self.graph.release(object, By::Root),
            Decider::Dormant(parcel) => {
                self.graph.open_promises += 1;
                self.graph.settled.open(id);
                self.graph.release(parcel, By::Node(id.into()));
            }
            Decider::Queued | Decider::Behind(_) | Decider::Suspended(_) => {}
        }
    }

    /// Has the promise roused if it is dormant. That waits its turn, since a pair may be in the middle of an entry.
    #[inline]
    pub(crate) fn want_outcome(&mut self, id: PromiseId) {
        if self.graph.is_dormant(id) {
            self.agenda.consequences.push_back(Consequence::Rouse(id));
        }
    }

    pub(crate) fn rouse(&mut self, id: PromiseId) {
        let Some(&Decider::Dormant(Slot::Object(parcel))) = self.graph.decider(id) else { return };
        if let Some(code) = self.breakage(parcel) {
            self.set_decider(id, Decider::Queued);
            return self.reject(id, Rejection { effect: Effect::InDoubt, ..crate::graph::broken(code) });
        }
        let Kind::Import(import) = self.graph.send(parcel).kind else { unreachable!("it is not broken") };
        let (pair, question) = (import.pair, Question::Result(id.0));
        self.set_decider(id, Decider::Peer { pair, question, entry: 0, pipelined: false });
        self.mail.post(ToPairs::Open(import, id));
    }

    /// The promise must be pending.
    pub(crate) fn listen(&mut self, id: PromiseId, listener: Listener) {
        let pending = self.graph.pending_mut(id).expect("only pending promises have listeners");
        if let Decider::Dormant(_) = pending.decider {
            self.agenda.consequences.push_back(Consequence::Rouse(id));
        }
        if pending.listener.is_none() {
            pending.listener = Some(listener);
        } else {
            pending.more_listeners += 1;
            self.db.listeners.create((id, listener), ());
        }
    }

    pub(crate) fn unlisten(&mut self, id: PromiseId, listener: Listener) {
        let Some(first) = self.graph.pending(id).map(|pending| pending.listener) else { return };
        if first == Some(listener) {
            self.graph.pending_mut(id).expect("it is pending").listener = None;
        } else if self.db.listeners.remove(&(id, listener)).is_some() {
            self.graph.pending_mut(id).expect("it is pending").more_listeners -= 1;
        }
    }

    /// Settles the promise in its turn, or makes it follow the value if that is just another promise.
    pub(crate) fn resolve(&mut self, id: PromiseId, outcome: Outcome) {
        self.carry_out_in_turn(Consequence::Settle(id, Arc::new(outcome)));
    }

    pub(crate) fn reject(&mut self, id: PromiseId, error: Rejection) {
        self.settle(id, Arc::new(Err(error)));
    }

    /// Like [`Self::reject`], for callers that may themselves be running because a promise settled.
    pub(crate) fn reject_later(&mut self, id: PromiseId, error: Rejection) {
        self.agenda.consequences.push_back(Consequence::Settle(id, Arc::new(Err(error))));
    }

    pub(crate) fn follow(&mut self, id: PromiseId, leader: PromiseId) {
        if self.graph.pending(id).is_none() {
            return;
        }
        if self.graph.last_leader(leader) == id {
            self.counters.promise_cycles += 1;
            return self
                .reject(id, Rejection::new(Code::Cycle, Effect::Ran, "the promise was resolved to itself"));
        }
        // Its calls must not overtake any that have yet to move on from a promise on the way.
        let leader = self.graph.skip_followers(leader);
        if let Some(outcome) = self.outcome_for_follower(leader) {
            return self.settle_now(id, outcome);
        }
        self.graph.hold(leader, By::Root);
        self.set_decider(id, Decider::Follows(leader));
        self.listen(leader, Listener::Follower(id));
        // One that is left open waits for nothing, and will be a suspect itself if it ever does.
        if !matches!(self.graph.decider(leader), Some(Decider::Open { .. })) {
            self.suspect_waiter(id);
        }
    }

    /// The outcome that is due to a promise whose leader has settled.
    pub(crate) fn outcome_of_leader(&mut self, id: PromiseId) -> Option<Arc<Outcome>> {
        let &Decider::Follows(leader) = self.graph.decider(id)? else { return None };
        self.outcome_for_follower(leader)
    }

    fn outcome_for_follower(&mut self, leader: PromiseId) -> Option<Arc<Outcome>> {
        self.loan_for_follower(leader)
            .or_else(|| self.graph.value(leader).map(|(_, outcome)| followed(outcome)))
    }

    /// If the step has no room to move the calls that are queued on it, it settles in a later one.
    pub(crate) fn settle(&mut self, id: PromiseId, outcome: Arc<Outcome>) {
        match self.is_step_full().then(|| self.graph.pending(id)).flatten() {
            // If its own call is still queued, only its having settled keeps that from running.
            Some(Pending { queued_calls: 1.., decider, .. }) if !matches!(decider, Decider::Behind(_)) => {
                self.put_off(Consequence::Settle(id, outcome))
            }
            _ => self.settle_now(id, outcome),
        }
    }

    pub(crate) fn settle_now(&mut self, id: PromiseId, outcome: Arc<Outcome>) {
        let Some((pending, holds)) = self.graph.settle(id, outcome.clone()) else { return };
        self.graph.open_promises -= 1;
        if let Ok(value) = &*outcome {
            self.graph.hold_all(&value.slots, By::Node(id.into()));
        }
        self.log.room.note_rows(outcome_bytes(&outcome), 0);
        let (owner, outcome) = match promise_in(&outcome) {
            Some(owner) => (owner, self.graph.value(owner).expect("only a settled promise lends").1.clone()),
            None => (id, outcome),
        };
        if holds.rooted == 0 {
            self.graph.examine_soon(id.into());
        }
        self.dismiss(id, pending.decider);
        if pending.waiter {
            self.graph.acquit_waiter(id);
        }
        if pending.queued_calls > 0 {
            self.forward_queue(id, 0..pending.queued_calls, usize::MAX);
        }

        let has_more = match pending.listener {
            Some(listener) if self.is_step_full() => {
                self.db.listeners.create((id, listener), ());
                true
            }
            first => {
                first.inspect(|listener| self.notify(*listener, (id, owner), &outcome));
                pending.more_listeners > 0 && (self.is_step_full() || self.notify_more(id))
            }
        };
        if has_more {
            self.put_off(Consequence::Tell(id));
        }
        self.log.count_written(outcome_bytes(&outcome));
        let mut key = None;
        match (pending.report.map(|report| *report), &*outcome) {
            (Some(Report::Client(its_key)), _) => key = Some(its_key),
            (Some(Report::Sender { vat, label, method }), Err(error)) => {
                self.enqueue(vat, Task::SendFailed { label, method, error: error.clone() });
            }
            (Some(Report::Returned { reply, method }), Err(error)) => {
                self.fail(reply, &method, error.clone())
            }
            (Some(Report::Batch { open }), _) => self.end_batch(id, open, pending.since_s, &outcome),
            _ => {}
        }
        if key.is_some() || self.clients.awaits(id) {
            self.mail.clients.push_back(ToClients {
                promise: id,
                key,
                since_s: pending.since_s,
                owner: Some(owner),
                outcome,
            });
        }
    }

    /// Tells a slice of a settled promise's stored listeners. Returns whether there may be more.
    pub(crate) fn notify_more(&mut self, id: PromiseId) -> bool {
        let (owner, outcome) =
            self.graph.value(id).map(|(owner, it)| (owner, it.clone())).expect("it has settled");
        let keys = self.db.listeners.keys(&(id, Listener::FIRST), self.limits.slice_rows, |key| key.0 == id);
        for (told, key) in keys.iter().enumerate() {
            if told > 0 && self.is_step_full() {
                return true;
            }
            self.db.listeners.remove(key);
            self.notify(key.1, (id, owner), &outcome);
        }
        keys.len() == self.limits.slice_rows
    }

    fn notify(&mut self, listener: Listener, (id, owner): (PromiseId, PromiseId), outcome: &Arc<Outcome>) {
        let resolve = |pair, question| ToPairs::Resolve { pair, question, owner, outcome: outcome.clone() };
        match listener {
            Listener::Call(call) => self.poke_call(call, id, outcome.is_err()),
            Listener::Follower(follower) => self.agenda.consequences.push_back(Consequence::Follow(follower)),
            Listener::Embargo(held_back) => self.review_embargo(held_back, id, outcome),
            Listener::Result(pair, number) => self.mail.post(resolve(pair, Question::Result(number))),
            Listener::Passed(pair, number) => self.mail.post(resolve(pair, Question::Passed(number))),
        }
    }

    /// Rejects a slice of the promises that earlier boots left open. Returns whether there may be more.
    pub(crate) fn reject_restarted(&mut self, before: PromiseId) -> bool {
        let ids = self.db.volatile.keys(&PromiseId(0), self.limits.slice_rows, |id| *id < before);
        for id in &ids {
            self.reject(*id, restarted());
        }
        ids.len() == self.limits.slice_rows
    }

    /// What a follower of this settled promise stores in place of its value, if anything.
    fn loan_for_follower(&mut self, leader: PromiseId) -> Option<Arc<Outcome>> {
        let (owner, outcome) = self.graph.value(leader)?;
        let is_long = matches!(&**outcome, Ok(value) if value.size_bytes() > SHORT_BYTES);
        is_long.then(|| Arc::new(Ok(Message { body: REF_BODY.into(), slots: [owner.into()].into() })))
    }

    /// Makes the promise for a peer's call, which the peer may send further calls to.
    pub(crate) fn owe_result(&mut self, pair: PairId, number: u64) -> PromiseId {
        let result = self.new_promise(Decider::Queued, None);
        self.listen(result, Listener::Result(pair, number));
        self.mail.post(ToPairs::Owe { pair, number, result });
        result
    }

    /// The promise has begun to wait for something older than itself. It stays a suspect until it settles.
    pub(super) fn suspect_waiter(&mut self, id: PromiseId) {
        self.graph.suspect_waiter(id, self.clock.uptime_ms());
        self.mail.kernel.push_back(ToKernel::Waits(id));
    }

    pub(crate) fn begin_to_reject_restarted(&mut self) {
        if !self.db.volatile.is_empty() {
            let first_of_this_boot = PromiseId(self.ids.draw());
            self.add_job(Work::Restarted(first_of_this_boot));
        }
    }
}
