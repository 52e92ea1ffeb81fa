//! Which facts are durable, and the undoing of those that turn out not to be.
//!
//! A fact enters the model as its crank runs, and goes in its kernel's journal. A crank that aborts, a crash and a
//! restored disk each cut that journal back. Facts that had been durable are then lost, not undone: others may
//! have seen them.

use std::collections::BTreeMap;

use super::{Oracle, model::*};

/// An observer that knows of facts before they are durable, for what may have happened inside any kernel.
pub const ALL_SEEING: Option<usize> = Some(usize::MAX);

#[derive(Debug)]
pub enum Fact {
    Sent(Id),
    Delivered(Id),
    Declined(Id),
    Opened,
    /// In place of one that has been undone.
    Void,
    Decided(Id),
    Seen(Id, Seen),
    Revoked(Id),
    Waiting(u32),
    Trapped(u32),
    Resumed(u32),
    Wrote(Cell, Option<u32>),
    Ordered(Lane, Option<Id>),
    Caused(Vat, super::causes::Source, Option<Id>),
}

#[derive(Default)]
pub struct Journal {
    facts: Vec<Fact>,
    /// How many facts there were when each log position was the last.
    seals: Vec<(u64, usize)>,
    durable_facts: usize,
    durable_position: u64,
    /// For each vat that was doomed before a rollback, how many facts the oldest such disk had.
    revived: BTreeMap<Vat, usize>,
}

impl Journal {
    fn facts_up_to(&self, position: u64) -> usize {
        let seals = self.seals.partition_point(|&(sealed, _)| sealed <= position);
        seals.checked_sub(1).map_or(0, |last| self.seals[last].1)
    }
}

impl Oracle {
    pub(super) fn note(&mut self, kernel: usize, fact: Fact) -> Stamp {
        let facts = &mut self.kernels[kernel].journal.facts;
        facts.push(fact);
        Stamp { kernel, index: facts.len() - 1 }
    }

    /// Whether a vat in the kernel `observer`, or with `None` a client, may know of this fact yet.
    pub(super) fn is_visible(&self, stamp: Stamp, observer: Option<usize>) -> bool {
        observer == ALL_SEEING
            || observer == Some(stamp.kernel)
            || stamp.index < self.kernels[stamp.kernel].journal.durable_facts
    }

    /// Whether the call ran after a rollback that may have undone the end of its vat.
    pub(super) fn ran_in_revived_vat(&self, Delivered { stamp, object, .. }: Delivered) -> bool {
        let revived = &self.kernels[stamp.kernel].journal.revived;
        revived.get(&self.object(object).vat).is_some_and(|kept| stamp.index >= *kept)
    }

    /// The point to give [`Oracle::abort`] if the crank that is starting does not commit.
    pub fn savepoint(&self, kernel: usize) -> usize {
        self.kernels[kernel].journal.facts.len()
    }

    pub(super) fn facts_since(&self, kernel: usize, savepoint: usize) -> &[Fact] {
        &self.kernels[kernel].journal.facts[savepoint..]
    }

    pub fn abort(&mut self, kernel: usize, savepoint: usize) {
        while self.kernels[kernel].journal.facts.len() > savepoint {
            let journal = &mut self.kernels[kernel].journal;
            let fact = journal.facts.pop().expect("the journal is longer than the savepoint");
            let lost = journal.facts.len() < journal.durable_facts;
            self.undo(fact, lost);
        }
    }

    /// A crank that ran ahead has committed. Its calls come after all that have been sent so far.
    pub fn send_now(&mut self, kernel: usize, savepoints: std::ops::Range<usize>) {
        for index in savepoints {
            if let Fact::Sent(id) = self.kernels[kernel].journal.facts[index] {
                self.call_mut(id).turn = self.next_turn();
            }
        }
    }

    /// Undoes cranks that ran ahead and were dropped. Other vats' have run since.
    pub fn strike_out(&mut self, kernel: usize, savepoints: std::ops::Range<usize>) {
        for index in savepoints.rev() {
            let fact = std::mem::replace(&mut self.kernels[kernel].journal.facts[index], Fact::Void);
            self.undo(fact, false);
        }
    }

    /// Everything that the kernel has done so far is in its log, which ends at `position`.
    pub fn sealed(&mut self, kernel: usize, position: u64) {
        let journal = &mut self.kernels[kernel].journal;
        journal.seals.pop_if(|(sealed, _)| *sealed == position);
        journal.seals.push((position, journal.facts.len()));
        if position <= journal.durable_position {
            journal.durable_facts = journal.facts.len();
        }
    }

    pub fn synced(&mut self, kernel: usize, position: u64) {
        let journal = &mut self.kernels[kernel].journal;
        journal.durable_position = journal.durable_position.max(position);
        journal.durable_facts = journal.facts_up_to(journal.durable_position);
    }

    /// The kernel is starting from a log that ends at `position`. Unless `may_be_old`, that must be all of it.
    pub fn recovered(&mut self, kernel: usize, position: u64, may_be_old: bool) {
        let journal = &self.kernels[kernel].journal;
        let (kept, synced) = (journal.facts_up_to(position), journal.durable_position);
        if position < synced {
            assert!(may_be_old, "durability: k{kernel} synced {synced} records but recovered {position}");
            self.lose_state(kernel);
            self.born_before_rollback = self.things.len();
            for vat in self.doomed.iter().filter(|vat| vat.kernel == kernel) {
                let oldest = self.kernels[kernel].journal.revived.entry(*vat).or_insert(kept);
                *oldest = kept.min(*oldest);
            }
        }
        self.abort(kernel, kept);
        self.kernels[kernel].boots += 1;
        self.kernels[kernel].facts_at_boot = kept;
        let journal = &mut self.kernels[kernel].journal;
        journal.seals.retain(|&(sealed, _)| sealed <= position);
        (journal.durable_position, journal.durable_facts) = (position, kept);
    }

    fn undo(&mut self, fact: Fact, lost: bool) {
        match fact {
            Fact::Sent(id) => self.call_mut(id).sent = if lost { Sent::Maybe } else { Sent::Undone },
            Fact::Delivered(id) => {
                let call = self.call_mut(id);
                call.ran_in_lost_history |= call.delivery.take().is_some_and(|was| was.committed && lost);
            }
            Fact::Declined(id) => self.call_mut(id).declined = lost.then_some(Declined::InLostHistory),
            Fact::Opened | Fact::Void => {}
            Fact::Decided(id) => {
                let promise = self.promise_mut(id);
                let decision = promise.decision.take().filter(|_| lost);
                promise.lost_decisions.extend(decision.map(|(_, decision)| decision));
            }
            Fact::Seen(id, undone) => self.promise_mut(id).seen.retain_mut(|(seen, count)| {
                *count -= u32::from(*seen == undone);
                *count > 0
            }),
            Fact::Revoked(id) => self.object_mut(id).revoked = false,
            Fact::Waiting(wait) => self.waits[wait as usize].state = WaitState::Undone,
            Fact::Trapped(wait) => self.waits[wait as usize].is_kept = false,
            Fact::Resumed(wait) => self.waits[wait as usize].state = WaitState::Waiting,
            Fact::Wrote(cell, Some(version)) => drop(self.cells.insert(cell, version)),
            Fact::Wrote(cell, None) => drop(self.cells.remove(&cell)),
            Fact::Ordered(lane, Some(last)) => drop(self.lanes.insert(lane, last)),
            Fact::Caused(vat, source, was) => self.undo_cause(vat, source, was),
            Fact::Ordered(lane, None) => drop(self.lanes.remove(&lane)),
        }
    }
}
