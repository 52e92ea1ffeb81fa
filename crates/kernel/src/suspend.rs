//! Suspended calls: saved continuations that wait for promises or a deadline.
//!
//! A waiting call's row is not rewritten as its promises settle, and a join wakes its vat once.

use vatkeep_abi::Until;

use crate::{
    Kernel,
    graph::By,
    state::{CallId, Decider, Listener, PromiseId, ReplyTo, Stage, Suspended, Task, Timer},
};

impl Kernel {
    /// `first_new_id` is the first ID that the suspending crank drew.
    pub(crate) fn suspend(&mut self, call: Suspended, first_new_id: u64) {
        let id = CallId(self.next_id());
        self.hold_suspended(&call);
        self.log.count_written(call.state.size_bytes());
        call.state.leave_footprint(self.log.footprints());
        let (mut settled, mut rejected) = (0, false);
        for promise in &call.promises {
            if let Some(outcome) = self.graph.outcome(*promise) {
                settled += 1;
                rejected |= outcome.is_err();
            }
        }
        let ready = match call.until {
            _ if call.promises.is_empty() => call.deadline.is_none(),
            Until::All => settled == call.promises.len(),
            Until::AllOrRejection => settled == call.promises.len() || rejected,
            Until::First => settled > 0,
        };
        if let ReplyTo::Promise(result) = call.reply {
            self.set_decider(result, Decider::Suspended(id));
            // Waiting only for one's own new calls makes a tree. Any cycle has an edge to something older.
            let waits_for_older = call.promises.iter().any(|promise| promise.0 < first_new_id);
            if !ready && waits_for_older && call.deadline.is_none() {
                self.suspect_waiter(result);
            }
        }
        let vat = call.vat;
        if ready {
            self.db.suspended.create(id, Suspended { stage: Stage::Woken { timed_out: false }, ..call });
            return self.enqueue(vat, Task::Resume(id));
        }
        for promise in &call.promises {
            if self.graph.pending(*promise).is_some() {
                self.listen(*promise, Listener::Call(id));
            }
        }
        if let Some(deadline) = call.deadline {
            self.set_deadline(deadline, id.0, Timer::Wake(id));
        }
        self.db.suspended.create_new(id, call);
    }

    pub(crate) fn hold_suspended(&mut self, call: &Suspended) {
        self.graph.hold_all(&call.state.slots, By::Root);
        call.promises.iter().for_each(|promise| self.graph.hold(*promise, By::Root));
    }

    /// One of the promises that the call waits for has settled.
    pub(crate) fn poke_call(&mut self, id: CallId, rejected: bool) {
        let Some(call) = self.db.suspended.get(&id) else { return };
        let mut is_settled = |id: &PromiseId| self.graph.outcome(*id).is_some();
        // Promises mostly settle in order or in reverse, so one of the ends is usually the one still pending.
        let mut all_settled =
            || call.promises.first().into_iter().chain(call.promises.iter().rev()).all(&mut is_settled);
        let ready = match call.until {
            Until::First => true,
            Until::AllOrRejection => rejected || all_settled(),
            Until::All => all_settled(),
        };
        if ready {
            self.wake_call(id, false);
        }
    }

    pub(crate) fn wake_call(&mut self, id: CallId, timed_out: bool) {
        if let Some(call) = self.db.suspended.get_mut(&id).filter(|call| call.stage == Stage::Waiting) {
            call.stage = Stage::Woken { timed_out };
            let vat = call.vat;
            self.stop_waiting(id);
            self.enqueue(vat, Task::Resume(id));
        }
    }

    fn stop_waiting(&mut self, id: CallId) {
        let call = self.db.suspended.get(&id).expect("the caller found it");
        let (promises, deadline) = (call.promises.clone(), call.deadline);
        for promise in promises {
            self.unlisten(promise, Listener::Call(id));
        }
        if let Some(deadline) = deadline {
            self.cancel_deadline(deadline, id.0);
        }
    }

    /// Takes a call out, whatever its stage, and lets go of what it holds.
    pub(crate) fn take_suspended(&mut self, id: CallId) -> Option<Suspended> {
        match self.db.suspended.get(&id)?.stage {
            Stage::Waiting => self.stop_waiting(id),
            Stage::Woken { .. } => {}
            Stage::Trapped { .. } => self.meta.trapped_calls -= 1,
        }
        let call = self.db.suspended.remove(&id)?;
        self.graph.release_all(&call.state.slots, By::Root);
        call.promises.iter().for_each(|promise| self.graph.release(*promise, By::Root));
        Some(call)
    }

    /// Keeps a call whose crank trapped, for an operator to retry. Its result has been rejected.
    pub(crate) fn keep_trapped(&mut self, id: CallId, call: Suspended, timed_out: bool, error: String) {
        self.alarm(format!(
            "call {} ({}) of vat {} trapped and is kept for a retry: {error}",
            id.0, call.label, self.vats[call.vat].row.name
        ));
        let stage = Stage::Trapped { timed_out, error: error.into() };
        self.hold_suspended(&call);
        self.meta.trapped_calls += 1;
        self.db.suspended.create(id, Suspended { reply: ReplyTo::Nobody, stage, ..call });
    }
}
