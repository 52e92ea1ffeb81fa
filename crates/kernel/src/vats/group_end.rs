//! Objects that have asked to be woken as the batch ends, so that each can send one message for many calls.
//!
//! A request is only in memory until its batch is sealed. By then its crank has committed, or it has become a row that
//! the same record logs: a task if its vat could not run it, or a timer if its crank failed. In each form it holds its object.

use std::collections::{BTreeMap, BTreeSet};

use vatkeep_abi::Level;

use super::{Cause, Obstacle, VatPart, VatStep, Vats};
use crate::{
    Output,
    graph::By,
    state::{ObjectId, ReplyTo, Task, Timer, VatId},
    waits::Probing,
};

/// What logs and failures call such a crank.
pub(super) const METHOD: &str = "on_group_end";
const RETRY_MS: u64 = 1000;

struct Request {
    vat: VatId,
    /// Its own wake-up made it.
    is_for_next_batch: bool,
}

#[derive(Default)]
pub(crate) struct GroupEnd {
    asked: BTreeMap<ObjectId, Request>,
    /// These two only spare an object a second task or timer, so a restart may forget them.
    queued: BTreeSet<ObjectId>,
    retries_at_ms: BTreeMap<ObjectId, u64>,
}

impl VatPart {
    #[inline]
    pub fn has_wake_ups(&self) -> bool {
        !self.vats.group_end.asked.is_empty()
    }

    pub fn due_wake_ups(&self) -> Vec<(VatId, ObjectId)> {
        let due = self.vats.group_end.asked.iter().filter(|(_, request)| !request.is_for_next_batch);
        due.map(|(object, request)| (request.vat, *object)).collect()
    }

    /// The object's wake-up is over, and nothing else has run since.
    pub fn note_woken(&mut self, object: ObjectId) {
        self.vats.group_end.asked.entry(object).and_modify(|request| request.is_for_next_batch = true);
    }
}

impl VatStep<'_> {
    pub(super) fn ask_to_wake(&mut self, vat: VatId, object: ObjectId) {
        if self.vats.group_end.asked.insert(object, Request { vat, is_for_next_batch: false }).is_none() {
            self.graph.hold(object, By::Root);
        }
    }

    /// Runs a wake-up that is due, ahead of its vat's queue. One that cannot run at once joins that queue instead.
    pub(crate) fn wake_at_group_end(&mut self, object: ObjectId) {
        let Request { vat, .. } = self.vats.group_end.asked.remove(&object).expect("it is due");
        let has_run = self.policy().is_brisk(vat)
            && self.runs_here(vat, METHOD)
            && self.prefetch(|step| step.graph.need(object))
            && self.try_wake_up(vat, object).is_ok();
        if !has_run {
            // Their reads have begun, and the task will wait for them.
            self.waits.misses().noted.take();
            self.queue_wake_up(vat, object);
        }
        self.graph.release(object, By::Root);
    }

    /// The batch is about to be sealed.
    pub(crate) fn queue_wake_ups(&mut self) {
        for (object, request) in std::mem::take(&mut self.vats.group_end.asked) {
            self.queue_wake_up(request.vat, object);
            self.graph.release(object, By::Root);
        }
    }

    fn queue_wake_up(&mut self, vat: VatId, object: ObjectId) {
        if self.vats.group_end.queued.insert(object) {
            self.enqueue(vat, Task::GroupEnd(object));
        }
    }

    pub(super) fn try_queued_wake_up(&mut self, vat: VatId, object: ObjectId) -> Result<(), Obstacle> {
        self.try_wake_up(vat, object)?;
        self.vats.group_end.queued.remove(&object);
        Ok(())
    }

    /// After its first wait it is a call like any other, whose failure goes to its own vat.
    fn try_wake_up(&mut self, vat: VatId, target: ObjectId) -> Result<(), Obstacle> {
        let (code, reply) = (self.vats[vat].row.code, ReplyTo::OneWay { pair: None, vat: vat.0, label: 0 });
        if self.breakage(target).is_some() {
            return Ok(());
        }
        let Err(failure) = self.crank(vat, code, Cause::GroupEnd { target }, reply)? else { return Ok(()) };
        let retry_at_ms = self.vats.group_end.retries_at_ms.entry(target).or_default();
        if *retry_at_ms <= self.clock.uptime_ms() {
            (*retry_at_ms, _) =
                self.timers.expire_after(self.clock, self.ids, RETRY_MS, Timer::GroupEnd(vat, target));
            self.graph.hold(target, By::Root);
            let text = format!(
                "{METHOD} of object {} was rolled back, and runs again in a second: {failure}",
                target.0
            );
            self.log_line(vat, Level::Error, &text);
            self.outputs.push(Output::Alarm(format!("in vat {}, {text}", self.vats[vat].row.name)));
        }
        Ok(())
    }

    /// Its timer is due.
    pub(crate) fn retry_wake_up(&mut self, vat: VatId, object: ObjectId) {
        let retries_at_ms = &mut self.vats.group_end.retries_at_ms;
        if retries_at_ms.get(&object).is_some_and(|at_ms| *at_ms <= self.clock.uptime_ms()) {
            retries_at_ms.remove(&object);
        }
        self.ask_to_wake(vat, object);
        self.graph.release(object, By::Root);
    }
}

impl Vats {
    /// All that are only in memory.
    pub fn wake_ups(&self) -> impl Iterator<Item = (VatId, ObjectId)> {
        self.group_end.asked.iter().map(|(object, request)| (request.vat, *object))
    }
}
