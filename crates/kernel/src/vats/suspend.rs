//! Suspended calls: saved continuations that wait for promises or a deadline.
//!
//! A waiting call's row is not rewritten as its promises settle, and a join wakes its vat once.

use smol_str::SmolStr;
use vatkeep_abi::{Deadline, Until};

use super::VatStep;
use crate::{
    Lookup, Output,
    graph::By,
    state::{CallId, Decider, Listener, PromiseId, ReplyTo, Stage, Suspended, Task, Timer},
};

/// Joins a call's label to the method that was sent, where they differ.
const SENT_AS: &str = " from ";

/// The method that began a one-way call with this label. The SDK's labels are `Type.method`.
pub(crate) fn sent_method(label: &str) -> &str {
    label.split_once(SENT_AS).or_else(|| label.split_once('.')).map_or(label, |(_, method)| method)
}

/// The label as its vat gave it.
pub(crate) fn vats_own_label(label: &str) -> &str {
    label.split_once(SENT_AS).map_or(label, |(own, _)| own)
}

/// A tail call changes a call's label, but the sender of a one-way call knows it by its first method.
pub(crate) fn one_way_label(label: SmolStr, sent: &str) -> SmolStr {
    if sent_method(&label) == sent { label } else { [&label, SENT_AS, sent].concat().into() }
}

/// For each long join that is waiting, how many of its first promises are known to have settled. It only saves work.
#[derive(Default)]
pub(crate) struct Joins(Lookup<CallId, usize>);

impl Joins {
    /// A shorter one is looked through each time.
    const LONG: usize = 8;

    fn have_all_settled(
        &mut self,
        id: CallId,
        promises: &[PromiseId],
        is_settled: impl FnMut(&&PromiseId) -> bool,
    ) -> bool {
        let settled = if promises.len() < Self::LONG { &mut 0 } else { self.0.entry(id).or_default() };
        *settled += promises[*settled..].iter().take_while(is_settled).count();
        *settled == promises.len()
    }
}

impl VatStep<'_> {
    /// `first_new_id` is the first ID that the suspending crank drew.
    pub(crate) fn suspend(&mut self, call: Suspended, first_new_id: u64) {
        let id = CallId(self.ids.draw());
        self.hold_suspended(&call);
        self.log.count_written(call.state.size_bytes());
        call.state.leave_footprint(self.log.footprints());
        let (mut settled, mut rejected) = (0, false);
        for promise in &call.promises {
            if let Some(outcome) = self.graph.verdict(*promise) {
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
            if settled == 0 || self.graph.pending(*promise).is_some() {
                self.listen(*promise, Listener::Call(id));
            }
        }
        if let Some(deadline) = call.deadline {
            self.timers.set_deadline(deadline, id.0, Timer::Wake(id));
            if call.promises.is_empty() {
                self.timers.note_sleep(self.clock, deadline, id.0);
            }
        }
        self.db.suspended.create_new(id, call);
    }

    pub(crate) fn hold_suspended(&mut self, call: &Suspended) {
        self.graph.hold_all(&call.state.slots, By::Root);
        call.promises.iter().for_each(|promise| self.graph.hold(*promise, By::Root));
    }

    /// One of the promises that the call waits for has settled.
    pub(crate) fn poke_call(&mut self, id: CallId, settled: PromiseId, rejected: bool) {
        let Some(found) = self.db.suspended.find(&id).filter(|it| it.get().stage == Stage::Waiting) else {
            return;
        };
        let call = found.get();
        let is_settled = |id: &&PromiseId| **id == settled || self.graph.verdict(**id).is_some();
        let ends_early = matches!((call.until, rejected), (Until::First, _) | (Until::AllOrRejection, true));
        if ends_early {
            self.wake_call(id, false);
        } else if self.runner.joins.have_all_settled(id, &call.promises, is_settled) {
            let call = found.change();
            call.stage = Stage::Woken { timed_out: false };
            let Suspended { vat, deadline, .. } = *call;
            self.stop_waiting(id, &[], deadline);
            self.enqueue(vat, Task::Resume(id));
        }
    }

    pub(crate) fn wake_call(&mut self, id: CallId, timed_out: bool) {
        if let Some(call) = self.db.suspended.get_mut(&id).filter(|call| call.stage == Stage::Waiting) {
            call.stage = Stage::Woken { timed_out };
            let (vat, promises, deadline) = (call.vat, call.promises.clone(), call.deadline);
            self.stop_waiting(id, &promises, deadline);
            self.enqueue(vat, Task::Resume(id));
        }
    }

    /// `promises` are those that may still be pending.
    #[inline]
    fn stop_waiting(&mut self, id: CallId, promises: &[PromiseId], deadline: Option<Deadline>) {
        if !self.runner.joins.0.is_empty() {
            self.runner.joins.0.remove(&id);
        }
        promises.iter().for_each(|promise| self.unlisten(*promise, Listener::Call(id)));
        if let Some(deadline) = deadline {
            self.timers.cancel_deadline(deadline, id.0);
        }
    }

    /// Takes a call out, whatever its stage, and lets go of what it holds.
    pub(crate) fn take_suspended(&mut self, id: CallId) -> Option<Suspended> {
        let call = self.db.suspended.remove(&id)?;
        match call.stage {
            Stage::Waiting => self.stop_waiting(id, &call.promises, call.deadline),
            Stage::Woken { .. } => {}
            Stage::Trapped { .. } => self.vats.trapped_calls -= 1,
        }

        self.graph.release_all(&call.state.slots, By::Root);
        call.promises.iter().for_each(|promise| self.graph.release(*promise, By::Root));
        Some(call)
    }

    /// Keeps a call whose crank trapped, for an operator to retry. Its result has been rejected.
    pub(crate) fn keep_trapped(&mut self, id: CallId, call: Suspended, timed_out: bool, error: String) {
        self.outputs.push(Output::Alarm(format!(
            "call {} ({}) of vat {} trapped and is kept for a retry: {error}",
            id.0, call.label, self.vats[call.vat].row.name
        )));
        let stage = Stage::Trapped { timed_out, error: error.into() };
        self.hold_suspended(&call);
        self.vats.trapped_calls += 1;
        self.db.suspended.create(id, Suspended { reply: ReplyTo::Nobody, stage, ..call });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_join_looks_at_each_promise_about_twice_in_whatever_order_they_settle() {
        const COUNT: u64 = 1000;
        let promises: Vec<_> = (0..COUNT).map(PromiseId).collect();
        let orders: [fn(u64) -> u64; 3] = [|nth| nth, |nth| COUNT - 1 - nth, |nth| (nth + COUNT / 2) % COUNT];
        for order in orders {
            let (mut joins, mut settled, mut looks) = (Joins::default(), [false; COUNT as usize], 0);
            for nth in 0..COUNT {
                settled[order(nth) as usize] = true;
                let have_all = joins.have_all_settled(CallId(1), &promises, |promise| {
                    looks += 1;
                    settled[promise.0 as usize]
                });
                assert_eq!(have_all, nth == COUNT - 1);
            }
            assert!(looks <= 2 * COUNT, "{looks}");
        }
    }
}
