//! The object graph: objects, promises, the count of holds on each, and which of them the collector suspects.
//!
//! Only this type can change a node, and it tells the [`barrier`] whenever it does. A trace therefore learns of every
//! change to what it has described, and no caller has to remember to tell it.

mod barrier;
mod counts;
mod keepers;
mod loans;
mod needs;
mod settled;
mod shortcuts;
mod suspects;
mod ways;

use std::{rc::Rc, sync::Arc};

use barrier::Barrier;
use vatkeep_abi::Rejection;

use crate::state::{
    Backing, Counts, Decider, GraphTables, Group, Holds, Lent, Node, Object, ObjectId, Outcome, Pending,
    Promise, PromiseId, PromiseState, Reader, Reads, Report, Slot, promise_in,
};

pub(crate) use barrier::Watch;
pub(crate) use needs::{MAX_DEPTH, Slots};
pub(crate) use settled::SettledRuns;
pub(crate) use suspects::Quarry;
pub(crate) use ways::{Way, broken, target_rejected_as, undeliverable};

/// What kind of thing holds a reference.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub(crate) enum By {
    /// Something that is never garbage: a vat's root, a URL, a waiting call, a handoff, a peer's question.
    Root,
    /// This object or settled promise, which may be on a garbage cycle.
    Node(Slot),
    /// A peer, whose import may be on one too.
    Export,
}

impl By {
    pub fn object(id: ObjectId, is_root: bool) -> Self {
        if is_root { Self::Root } else { Self::Node(id.into()) }
    }
}

pub(crate) struct Graph {
    db: GraphTables,
    backing: Rc<Backing>,
    barrier: Barrier,
    /// For traces of waits, to which it matters only who decides a promise.
    wait_barrier: Barrier,
    keepers: keepers::Keepers,
    /// See [`shortcuts`].
    shortcuts: crate::Lookup<PromiseId, PromiseId>,
    new_suspects: suspects::NewSuspects,
    /// What this step made or let go of. A value in transit within a step holds nothing, so these are only looked at
    /// when the step ends.
    released: Vec<Slot>,
    /// What was last taken off the stored list, and so is known not to be on it.
    undeferred: Option<Slot>,
    pub settled: SettledRuns,
    /// Those that are pending, and not dormant.
    pub open_promises: u64,
}

/// Reading.
impl Graph {
    pub fn new(backing: &Rc<Backing>) -> Self {
        Self {
            db: GraphTables::new(backing),
            backing: backing.clone(),
            barrier: Barrier::default(),
            wait_barrier: Barrier::default(),
            keepers: Default::default(),
            shortcuts: Default::default(),
            new_suspects: Default::default(),
            released: Vec::new(),
            undeferred: None,
            settled: Default::default(),
            open_promises: 0,
        }
    }

    /// For logging, replaying and evicting rows.
    pub fn tables(&mut self) -> &mut dyn Group {
        &mut self.db
    }

    pub fn objects(&mut self) -> Reader<'_, ObjectId, Object> {
        self.db.objects.reader()
    }

    pub fn promises(&mut self) -> Reader<'_, PromiseId, Promise> {
        self.db.promises.reader()
    }

    /// The graph must not be used until [`Self::take_back`].
    pub fn lend_nodes(&mut self) -> (Lent<ObjectId, Object>, Lent<PromiseId, Promise>) {
        (self.db.objects.lend(), self.db.promises.lend())
    }

    pub fn take_back(&mut self, objects: Lent<ObjectId, Object>, promises: Lent<PromiseId, Promise>) {
        self.db.objects.take_back(objects);
        self.db.promises.take_back(promises);
    }

    pub fn learn(&mut self, objects: &mut Reads<ObjectId, Object>, promises: &mut Reads<PromiseId, Promise>) {
        self.db.objects.learn(objects);
        self.db.promises.learn(promises);
    }

    #[inline]
    pub fn object(&mut self, id: ObjectId) -> &Object {
        self.db.objects.get(&id).expect("what is held exists")
    }

    pub fn pending(&mut self, id: PromiseId) -> Option<&Pending> {
        match &self.db.promises.get(&id)?.state {
            PromiseState::Pending(pending) => Some(pending),
            PromiseState::Settled(_) => None,
        }
    }

    #[inline]
    pub fn is_dormant(&mut self, id: PromiseId) -> bool {
        matches!(self.decider(id), Some(Decider::Dormant(_)))
    }

    pub fn decider(&mut self, id: PromiseId) -> Option<&Decider> {
        self.pending(id).map(|pending| &pending.decider)
    }

    /// How it was settled: with an error, or with something. To read that, use [`Self::value`].
    pub fn verdict(&mut self, id: PromiseId) -> Option<Result<(), &Rejection>> {
        self.stored_outcome(id).map(|outcome| outcome.as_ref().as_ref().map(|_| ()))
    }

    /// Its outcome, and the promise that stores it: itself, or one that it [borrows](crate::graph::loans) from.
    pub fn value(&mut self, id: PromiseId) -> Option<(PromiseId, &Arc<Outcome>)> {
        let owner = promise_in(self.stored_outcome(id)?).unwrap_or(id);
        Some((owner, self.stored_outcome(owner)?))
    }

    fn stored_outcome(&mut self, id: PromiseId) -> Option<&Arc<Outcome>> {
        match &self.db.promises.get(&id)?.state {
            PromiseState::Settled(outcome) => Some(outcome),
            PromiseState::Pending(_) => None,
        }
    }

    /// Whether a root holds it, or it is a promise that stays until it settles.
    fn is_anchored(&mut self, slot: Slot) -> bool {
        self.holds(slot).is_some_and(|holds| holds.rooted > 0)
            || matches!(slot, Slot::Promise(id) if self.db.promises.get(&id).is_some_and(Promise::stays))
    }

    /// Begins to watch for changes. It ends when the watch is dropped.
    pub fn watch(&self, quarry: Quarry) -> Watch {
        match quarry {
            Quarry::Garbage => self.barrier.watch(),
            Quarry::Deadlock => self.wait_barrier.watch(),
        }
    }
}

/// Changing.
impl Graph {
    /// It is collected at the end of the step unless something holds it by then.
    pub fn create_object(&mut self, id: ObjectId, object: Object) {
        self.db.objects.create_new(id, object);
        self.released.push(id.into());
    }

    pub fn create_promise(&mut self, id: PromiseId, decider: Decider, report: Option<Report>, since_s: u32) {
        self.open_promises += u64::from(!matches!(decider, Decider::Dormant(_)));
        let pending = Pending {
            decider,
            since_s,
            listener: None,
            more_listeners: 0,
            queued_calls: 0,
            queued_bytes: 0,
            waiter: false,
            report: report.map(Box::new),
        };
        self.db.promises.create_new(id, Promise::new(pending));
        self.settled.open(id);
    }

    pub fn settled_runs(&mut self) -> &mut SettledRuns {
        &mut self.settled
    }

    #[inline]
    pub fn object_mut(&mut self, id: ObjectId) -> &mut Object {
        self.barrier.touch(id.into());
        counts::take_back(&mut self.db.objects, &mut self.db.counts, id).expect("what is held exists")
    }

    #[inline]
    pub fn promise_mut(&mut self, id: PromiseId) -> Option<&mut Promise> {
        self.barrier.touch(id.into());
        counts::take_back(&mut self.db.promises, &mut self.db.counts, id)
    }

    /// Returns its former decider and how many calls are queued on it, or `None` if it has settled.
    #[inline]
    pub fn replace_decider(&mut self, id: PromiseId, decider: Decider) -> Option<(Decider, u32)> {
        self.leave_chain(id);
        let pending = self.pending_mut(id)?;
        let before = (std::mem::replace(&mut pending.decider, decider), pending.queued_calls);
        self.wait_barrier.touch(id.into());
        Some(before)
    }

    /// Its call has been given this place in a stream.
    #[inline]
    pub fn number_call(&mut self, result: PromiseId, number: u64) {
        if let Some(PromiseState::Pending(Pending { decider: Decider::Peer { entry, .. }, .. })) =
            self.db.promises.get_mut(&result).map(|promise| &mut promise.state)
        {
            *entry = number;
        }
    }

    /// Returns what it was and its holds, or `None` if it had settled already.
    #[inline]
    pub fn settle(&mut self, id: PromiseId, outcome: Arc<Outcome>) -> Option<(Pending, Holds)> {
        self.leave_chain(id);
        let promise = self.unsettled_mut(id)?;
        let holds = promise.written_counts().holds;
        let PromiseState::Pending(pending) =
            std::mem::replace(&mut promise.state, PromiseState::Settled(outcome))
        else {
            unreachable!("it was pending")
        };
        self.wait_barrier.touch(id.into());
        Some((pending, holds))
    }

    /// Such a row is small, so it has its own counts.
    fn unsettled_mut(&mut self, id: PromiseId) -> Option<&mut Promise> {
        let found =
            self.db.promises.find(&id).filter(|it| matches!(it.get().state, PromiseState::Pending(_)))?;
        self.barrier.touch(id.into());
        Some(found.change())
    }

    /// For its listeners and its queue. A new decider goes through [`Self::replace_decider`].
    #[inline]
    pub fn pending_mut(&mut self, id: PromiseId) -> Option<&mut Pending> {
        match &mut self.unsettled_mut(id)?.state {
            PromiseState::Pending(pending) => Some(pending),
            PromiseState::Settled(_) => None,
        }
    }

    /// The object, for the stream entry that is about to name it. A reference in flight keeps its object alive, though
    /// no count has it.
    #[inline]
    pub fn send(&mut self, id: ObjectId) -> &Object {
        self.barrier.touch(id.into());
        self.object(id)
    }

    /// Nothing may hold it.
    pub fn remove_object(&mut self, id: ObjectId) -> Object {
        let (object, counts, _) = counts::remove(&mut self.db.objects, &mut self.db.counts, id);
        self.note_removal(id.into(), counts);
        object
    }

    /// Whether the next record is to have it.
    pub fn is_unlogged(&mut self, id: PromiseId) -> bool {
        self.db.promises.find(&id).is_some_and(|found| found.with_change().1)
    }

    /// Nothing may hold it. Also returns whether the next record would have had it.
    #[inline]
    pub fn remove_promise(&mut self, id: PromiseId) -> (Promise, bool) {
        let (promise, counts, was_changed) = counts::remove(&mut self.db.promises, &mut self.db.counts, id);
        self.note_removal(id.into(), counts);
        (promise, was_changed)
    }

    #[inline]
    fn note_removal(&mut self, slot: Slot, counts: Counts) {
        self.barrier.touch(slot);
        if counts.holds.suspect {
            self.unlist_suspect(slot);
        }
    }
}

/// Counting. A count that wrapped would free a live object, so counts are checked whatever the build's profile.
impl Graph {
    pub fn hold(&mut self, slot: impl Into<Slot>, by: By) {
        let slot = slot.into();
        let Counts { holds, .. } = self.change_counts(slot, |Counts { holds, exports, .. }| {
            holds.all = holds.all.strict_add(1);
            *exports += u32::from(by == By::Export);
            holds.rooted += u32::from(by == By::Root);
        });
        match by {
            By::Root if holds.suspect => self.acquit(slot),
            By::Node(holder) => self.keepers.hold(slot, holder),
            _ => {}
        }
    }

    pub fn release(&mut self, slot: impl Into<Slot>, by: By) {
        let slot = slot.into();
        let Counts { holds, .. } = self.change_counts(slot, |Counts { holds, exports, .. }| {
            holds.all = holds.all.strict_sub(1);
            *exports = exports.strict_sub(u32::from(by == By::Export));
            holds.rooted = holds.rooted.strict_sub(u32::from(by == By::Root));
        });
        if holds.rooted == 0 && self.released.last() != Some(&slot) {
            self.released.push(slot);
        }
        if let By::Node(holder) = by {
            self.keepers.release(slot, holder);
        }
    }

    pub fn hold_all(&mut self, slots: &[Slot], by: By) {
        slots.iter().for_each(|slot| self.hold(*slot, by));
    }

    pub fn release_all(&mut self, slots: &[Slot], by: By) {
        slots.iter().for_each(|slot| self.release(*slot, by));
    }

    /// Has it looked at when the step ends, as if it had lost a hold.
    pub fn examine_soon(&mut self, slot: Slot) {
        self.released.push(slot);
    }

    pub fn has_released(&self) -> bool {
        !self.released.is_empty()
    }

    /// It passes over those that are known to be alive.
    #[inline]
    pub fn next_released(&mut self) -> Option<Slot> {
        loop {
            let slot = self.released.pop()?;
            if self.keepers.is_empty() || !self.is_kept(slot) {
                return Some(slot);
            }
        }
    }

    /// Has it looked at in a later step, even after a restart.
    pub fn defer(&mut self, slot: Slot) {
        self.released.pop_if(|last| *last == slot);
        match self.undeferred.take_if(|undeferred| *undeferred == slot) {
            Some(_) => self.db.released.create(slot, ()),
            None => _ = self.db.released.put(slot, ()),
        }
    }

    pub fn is_deferred(&mut self, slot: Slot) -> bool {
        self.undeferred != Some(slot) && self.db.released.get(&slot).is_some()
    }

    pub fn deferred_count(&self) -> u64 {
        self.db.released.len()
    }

    pub fn first_deferred(&mut self, limit: usize) -> Vec<Slot> {
        self.db.released.keys(&Slot::FIRST, limit, |_| true)
    }

    /// Has something that was deferred looked at when this step ends.
    pub fn take_deferred(&mut self, slot: Slot) {
        self.db.released.remove(&slot);
        self.undeferred = Some(slot);
        self.released.push(slot);
    }
}

#[cfg(test)]
mod tests;
