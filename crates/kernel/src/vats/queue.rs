//! Vats and their queues.
//!
//! A vat runs its tasks in the order queued, but for [overtaking](crate::vats::overtaking). A task that is queued and run within one batch is never stored.
//!
//! A peer or client normally runs the vat that it calls, in its own turn, so its own buffers take the strain. A vat
//! that is slow or throttled is left to its own turns instead, behind a bounded queue, so that it cannot hold up the
//! other traffic on a link.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::{Index, IndexMut},
};

use vatkeep_abi::{Code, Effect, Rejection};
use vatkeep_wire::Token;

use super::{
    VatPart, VatStep,
    crank::{Rehearsals, Round, Share},
    group_end::GroupEnd,
    overtaking::Overtaking,
    sent_method,
    shedding::{Shedding, Taken},
    withheld::Withheld,
};
use crate::{
    commit::Log,
    graph::{By, Way, undeliverable},
    policy::Class,
    schedule::{Source, Usual},
    state::{Call, CallId, CodeNo, Kind, Load, Local, Meta, ObjectId, PairId, Task, VatId, VatRow, Work},
    waits::{Reason, Step},
};

/// A vat whose cranks cost more than this on average is slow.
const SLOW_NS: u64 = 2_000_000;
/// A vat may owe this much delay before it is throttled.
const DELAY_GRACE_US: u64 = 10_000;

pub(crate) struct Vat {
    pub row: VatRow,
    /// The tasks after the stored ones.
    pub(super) unstored: VecDeque<Task>,
    changed: bool,
    /// Until its operator upgrades it. See `operate::old_code`.
    pub(super) is_stopped: bool,
    pub rehearsals: Rehearsals,
    pub share: Share,
    /// The latest first.
    pub offers: Vec<super::Offer>,
    /// How many its next batch may have. It halves when one fails, which may be for its size, and then grows by one with each.
    pub batch_items: usize,
    /// It has turned calls back, so its clients' next ones wait at the door until then.
    pub shut_until_us: u64,
    /// Its next task is a batch that has had its own crank.
    pub(super) runs_items_alone: bool,
    /// The grant that was last looked up, so that a call to it need not wait for the maps.
    pub(super) last_grant: Option<(smol_str::SmolStr, ObjectId)>,
    /// What it was last upgraded from. Calls may be open on it.
    pub(super) former_code: Option<CodeNo>,
    /// What its cranks cost lately, with any delay that they earned.
    pub usual: Usual,
    /// How many tasks have left the head of its queue since the boot.
    pub tasks_taken: u64,
    shedding: Option<Shedding>,
    pub overtaking: Option<Overtaking>,
    /// The `steady_us` at which it has served the delay that it owes.
    throttled_until_us: u64,
    pub cranks: u64,
    /// What its cranks have taken since the boot.
    pub spent_ns: u64,
    pub rolled_back: u64,
}

impl Vat {
    pub fn new(row: VatRow) -> Self {
        Self {
            row,
            unstored: VecDeque::new(),
            changed: false,
            is_stopped: false,
            rehearsals: Rehearsals::default(),
            share: Share::default(),
            offers: Vec::new(),
            batch_items: vatkeep_abi::batch::MAX_ITEMS,
            shut_until_us: 0,
            runs_items_alone: false,
            former_code: None,
            last_grant: None,
            usual: Usual::default(),
            tasks_taken: 0,
            shedding: None,
            overtaking: None,
            throttled_until_us: 0,
            cranks: 0,
            spent_ns: 0,
            rolled_back: 0,
        }
    }

    pub fn queue(&self) -> Load {
        Load {
            entries: self.row.next_task - self.row.first_task + self.unstored.len() as u64,
            bytes: self.row.queued_bytes,
        }
    }

    pub fn is_slow(&self) -> bool {
        self.usual.unexplained_ns() > SLOW_NS
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped
    }

    pub fn note_crank(&mut self, cost_ns: u64, extra_calls: u64) {
        self.cranks += 1;
        self.usual.note(1, cost_ns, extra_calls);
        if let Some(overtaking) = &mut self.overtaking {
            overtaking.note_crank(cost_ns);
        }
    }

    #[inline]
    fn next_place(&self) -> u64 {
        self.overtaking.as_ref().map_or(0, Overtaking::next_place)
    }

    /// It is done with `task`.
    fn choose_next(&mut self, task: &Task, most_entries: u64) {
        if self.queue().entries == 0 {
            self.overtaking = None;
        }
        if self.overtaking.as_mut().is_some_and(|it| it.advance(matches!(task, Task::Ran), most_entries)) {
            self.rehearsals.put_back_first();
        }
    }

    /// A task has left the queue.
    fn note_task(&mut self, task: &Task, now_us: u64, log: &Log, before_bytes: u64) {
        self.tasks_taken += 1;
        let (entries, is_slow) = (self.queue().entries, self.is_slow());
        match &mut self.shedding {
            _ if entries == 0 => self.shedding = None,
            Some(shedding) => {
                let calls = if let Task::Call { call, .. } = task { call.items.max(1) } else { 1 };
                let bytes = log.written_bytes().saturating_sub(before_bytes + task.size_bytes());
                let stalled_at_us = log.stalled_at_us().filter(|_| !is_slow);
                shedding.note_task(
                    Taken { at_us: now_us, written_bytes: bytes / u64::from(calls), stalled_at_us },
                    entries,
                )
            }
            // Most queues come and go within a batch.
            None if self.row.first_task == self.row.next_task => {}
            None => self.shedding = Some(Shedding::new(now_us, entries)),
        }
    }

    /// Whether a call that joins its queue is likely to wait long.
    pub(super) fn keeps_calls_waiting(&self) -> bool {
        self.is_slow() || self.shedding.as_ref().is_some_and(Shedding::is_delayed)
    }

    /// Whether its queue will be brief, at the speed that it has moved, if it has lasted long enough to tell.
    pub fn has_brief_queue(&self) -> Option<bool> {
        self.shedding.as_ref()?.is_brief(self.queue().entries)
    }

    /// Whether its next task has waited for most of the time in which promises must settle.
    pub fn is_swamped(&self) -> bool {
        self.shedding.as_ref().is_some_and(Shedding::is_swamped)
    }

    pub fn is_throttled(&self, now_us: u64) -> bool {
        self.throttled_until_us > now_us + DELAY_GRACE_US && !self.row.terminated
    }
}

#[derive(Default)]
pub(crate) struct Vats {
    pub all: Vec<Vat>,
    /// Those that have not been terminated.
    pub by_name: BTreeMap<String, VatId>,
    changed: Vec<VatId>,

    /// The vat that was last given a task.
    pub last_queued: Option<VatId>,

    /// The vat at which each peer's latest calls may be [overtaken](crate::vats::overtaking).
    pub loose_at: BTreeMap<PairId, VatId>,
    pub trapped_calls: u64,
    /// The [extra calls](crate::schedule::extra_calls) of all cranks and tickets since the boot, and of the cranks that began a call.
    pub extra_calls_charged: u64,
    pub extra_calls_answered: u64,
    pub round: Round,
    pub(super) withheld: Withheld,
    pub(super) group_end: GroupEnd,
    /// A call that has woken waits for room in the store.
    pub withholds_for_store: bool,
}

impl Index<VatId> for Vats {
    type Output = Vat;
    fn index(&self, id: VatId) -> &Vat {
        &self.all[id.0 as usize]
    }
}

impl IndexMut<VatId> for Vats {
    fn index_mut(&mut self, id: VatId) -> &mut Vat {
        &mut self.all[id.0 as usize]
    }
}

impl Task {
    fn size_bytes(&self) -> u64 {
        if let Self::Call { call, .. } = self { call.args.size_bytes() } else { 0 }
    }

    /// Shows `visit` everything that the task holds.
    pub(crate) fn each_slot(&self, mut visit: impl FnMut(crate::state::Slot)) {
        match self {
            Self::Call { target, call } => {
                visit((*target).into());
                call.args.slots.iter().copied().for_each(visit);
            }
            Self::Broken { watcher, target, .. } => {
                [watcher, target].into_iter().for_each(|id| visit((*id).into()))
            }
            Self::GroupEnd(object) => visit((*object).into()),
            Self::Resume(_) | Self::Offer(_) | Self::SendFailed { .. } | Self::Ran => {}
        }
    }
}

impl VatStep<'_> {
    pub(crate) fn load(&mut self, meta: &Meta) {
        (self.graph.open_promises, self.vats.trapped_calls) = (meta.open_promises, meta.trapped_calls);
        self.db.vats.keep_resident(&VatId(0));
        self.db.alarm_kinds.keep_resident(&VatId(0));
        self.db.codes.slice(&CodeNo(0), usize::MAX, |_, code| self.runner.codes.push((*code, false)));
        self.db.vats.slice(&VatId(0), usize::MAX, |id, row| {
            if !row.terminated {
                self.vats.by_name.insert(row.name.clone(), *id);
            }
            if row.first_task < row.next_task {
                self.waits.wake(Source::Vat(*id));
            }
            self.vats.all.push(Vat::new(row.clone()));
        });
    }

    /// A vat whose row is about to change.
    pub(crate) fn vat_mut(&mut self, id: VatId) -> &mut Vat {
        if !std::mem::replace(&mut self.vats[id].changed, true) {
            self.vats.changed.push(id);
        }
        self.log.note_change();
        &mut self.vats[id]
    }

    pub(crate) fn enqueue(&mut self, id: VatId, task: Task) {
        task.each_slot(|slot| self.graph.hold(slot, By::Root));
        self.log.count_written(task.size_bytes());
        let vat = self.vat_mut(id);
        if let Some(overtaking) = &mut vat.overtaking {
            overtaking.note_queued();
        }
        vat.row.queued_bytes += task.size_bytes();
        vat.unstored.push_back(task);
        self.vats.last_queued = Some(id);
        self.waits.wake(Source::Vat(id));
    }

    /// The task with this many to run before it, if no more overtake.
    #[inline]
    pub(crate) fn queued_task(&mut self, id: VatId, turn: u64) -> Option<&Task> {
        let next = self.vats[id].next_place();
        let place = if turn == 0 { next } else { turn - u64::from(turn <= next) };
        let Vat { row, unstored, .. } = &self.vats[id];
        match (row.first_task + place).checked_sub(row.next_task) {
            Some(nth) => unstored.get(nth as usize),
            None => self.db.tasks.get(&(id, row.first_task + place)),
        }
    }

    pub(crate) fn run_next_task(&mut self, id: VatId) -> Step {
        let vat = &self.vats[id];
        if vat.queue().entries == 0 {
            return Step::Idle;
        }
        let parked = self.waits.parked(id);
        if vat.is_throttled(self.clock.now.steady_us) {
            return Step::Blocked(
                parked.unwrap_or(Reason::Throttle { until_us: vat.throttled_until_us - DELAY_GRACE_US }),
            );
        }
        if let Some(reason) = parked.or_else(|| (!self.may_start_task(id)).then_some(Reason::Rows)) {
            return if reason == Reason::Rows && self.rehearse_next(id) {
                Step::Done
            } else {
                Step::Blocked(reason)
            };
        }
        let ran = match self.vats[id].next_place() {
            0 => self.run_first_task(id),
            place => self.run_later_task(id, place),
        };
        if let Some(task) = ran {
            let most_entries = self.limits.vat_queue_entries;
            self.vat_mut(id).choose_next(&task, most_entries);
            task.each_slot(|slot| self.graph.release(slot, By::Root));
            self.note_progress(id);
        }
        Step::Done
    }

    /// Returns the task, unless it was put off.
    fn run_later_task(&mut self, id: VatId, place: u64) -> Option<Task> {
        let task = self.queued_task(id, 0).cloned().expect("a vat's queue has no gaps");
        if let Err(obstacle) = self.try_task(id, &task) {
            self.park_at(id, &task, obstacle);
            return None;
        }
        let Vat { row, unstored, .. } = &mut self.vats[id];
        row.queued_bytes -= task.size_bytes();
        match (row.first_task + place).checked_sub(row.next_task) {
            Some(nth) => unstored[nth as usize] = Task::Ran,
            None => _ = self.db.tasks.put((id, row.first_task + place), Task::Ran),
        }
        Some(task)
    }

    /// Returns the task, unless it was put off.
    #[inline]
    fn run_first_task(&mut self, id: VatId) -> Option<Task> {
        // Only memory changes until the task has run, so one that is put off leaves nothing to log.
        let (vat, before_bytes) = (&mut self.vats[id], self.log.written_bytes());
        let stored = (vat.row.first_task < vat.row.next_task).then_some((id, vat.row.first_task));
        let task = stored.map_or_else(|| vat.unstored.pop_front(), |key| self.db.tasks.get(&key).cloned());
        let task = task.expect("a vat's queue has no gaps");
        vat.row.first_task += u64::from(stored.is_some());
        vat.row.queued_bytes -= task.size_bytes();
        match &task {
            Task::Call { call, .. } if vat.is_swamped() && !vat.row.terminated => {
                self.shed(id, call, undeliverable(Code::QueueFull));
                self.vats[id].note_task(&task, self.clock.now.steady_us, self.log, before_bytes);
            }
            _ if let Err(obstacle) = self.try_task(id, &task) => {
                self.park_at(id, &task, obstacle);
                let vat = &mut self.vats[id];
                vat.row.queued_bytes += task.size_bytes();
                if stored.is_some() {
                    vat.row.first_task -= 1
                } else {
                    vat.unstored.push_front(task)
                }
                return None;
            }
            _ => self.vats[id].note_task(&task, self.clock.now.steady_us, self.log, before_bytes),
        }
        stored.and_then(|key| self.db.tasks.remove(&key));
        Some(task)
    }

    /// Takes in a call from a peer or client, and runs it at once if nothing is ahead of it.
    pub(crate) fn admit(&mut self, way: Way, call: Call) {
        match way {
            Way::Vat(id, target) if self.policy().runs_at_once(way) => {
                self.run_task(id, Task::Call { target, call });
            }
            _ => match self.policy().admit_along(
                Class::Outside.unless_flush(&call),
                way,
                call.args.size_bytes(),
            ) {
                Ok(_) => self.send_along(way, call),
                Err(code) => self.fail(call.reply, &call.method, undeliverable(code)),
            },
        }
    }

    /// Makes a vat that burns fuel or floods a queue sit out some time.
    pub(crate) fn throttle(&mut self, id: VatId, delay_us: u64) {
        let vat = &mut self.vats[id];
        vat.throttled_until_us = vat.throttled_until_us.max(self.clock.now.steady_us) + delay_us;
    }

    /// From now on the vat's objects are broken and its tasks are rejected. A job clears the rest away.
    pub(crate) fn terminate(&mut self, id: VatId) {
        let row = &mut self.vat_mut(id).row;
        row.terminated = true;
        let (name, root) = (row.name.clone(), row.root);
        self.vats.by_name.remove(&name);
        self.graph.release(root, By::Root);
        self.unpark_changed(id);
        self.unload_unused_code();
        self.waits.wake(Source::Vat(id));
        self.add_job(Work::Terminate { vat: id, objects: false, from: 0 });
    }

    /// Clears one slice of a terminated vat's alarms, then of its suspended calls, and then of its objects.
    pub(crate) fn sweep_terminated(&mut self, vat: VatId, objects: bool, from: u64) -> Option<Work> {
        if self.clear_alarms_of(vat) {
            return Some(Work::Terminate { vat, objects, from });
        }
        let (mut found, limit) = (Vec::new(), self.limits.slice_rows);
        if objects {
            let next = self.graph.objects().slice(&ObjectId(from), limit, |id, object| {
                if matches!(object.kind, Kind::Local(Local { vat: owner, .. }) | Kind::Resolver { vat: owner, .. } if owner == vat) {
                    found.push(id.0);
                }
            });
            found.into_iter().for_each(|id| self.break_object(ObjectId(id), Code::VatTerminated));
            return next.map(|next| Work::Terminate { vat, objects, from: next.0 });
        }
        let next = self
            .db
            .suspended
            .slice(&CallId(from), limit, |id, call| found.extend((call.vat == vat).then_some(id.0)));
        found.into_iter().for_each(|id| self.end_terminated_call(CallId(id)));
        if next.is_none() {
            self.seek_unused_code();
        }
        Some(Work::Terminate { vat, objects: next.is_none(), from: next.map_or(0, |next| next.0) })
    }

    pub(crate) fn end_terminated_call(&mut self, id: CallId) {
        if let Some(call) = self.take_suspended(id) {
            let error =
                Rejection::new(Code::VatTerminated, Effect::Ran, "the vat was terminated during the call");
            self.fail(call.reply, sent_method(&call.label), error);
        }
    }

    /// It has no code yet.
    pub(crate) fn add_vat(&mut self, name: &str) -> VatId {
        let vat = VatId(self.vats.all.len() as u32);
        let (code, root, url) = (CodeNo(0), ObjectId(0), Token::default());
        let row = VatRow {
            name: name.to_owned(),
            code,
            root,
            url,
            terminated: false,
            first_task: 0,
            next_task: 0,
            queued_bytes: 0,
        };
        self.vats.all.push(Vat::new(row));
        self.vats.by_name.insert(name.to_owned(), vat);
        vat
    }

    /// Its first crank has failed.
    pub(crate) fn remove_last_vat(&mut self) {
        self.vats.all.pop().map(|vat| self.vats.by_name.remove(&vat.row.name));
    }
}

impl VatPart {
    /// Gives rows to what is only in memory.
    pub fn save(&mut self) {
        for id in self.vats.changed.drain(..) {
            let vat = &mut self.vats.all[id.0 as usize];
            vat.changed = false;
            for task in vat.unstored.drain(..) {
                self.db.tasks.create((id, vat.row.next_task), task);
                vat.row.next_task += 1;
            }
            vat.unstored.shrink_to(64);
            if self.db.vats.get(&id) != Some(&vat.row) {
                self.db.vats.put(id, vat.row.clone());
            }
        }
    }
}
