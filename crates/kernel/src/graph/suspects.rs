//! Which nodes the collector has yet to decide about. No trace describes this, so the barrier is not told of it.

use std::collections::VecDeque;

use super::Graph;
use crate::{
    Lookup,
    state::{PromiseId, PromiseState, Reader, Slot},
};

const MAX_NEW_SUSPECTS: usize = 1 << 18;

/// What a trace looks for.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub(crate) enum Quarry {
    /// Nodes on a cycle that nothing reaches.
    Garbage,
    /// Promises that wait on themselves.
    Deadlock,
}

/// The suspects of garbage that no trace has been through since they last lost a hold. They are only in memory, and the
/// oldest make way if there are too many. The table has them all.
#[derive(Default)]
pub(super) struct NewSuspects {
    /// With the uptime in milliseconds since when. Only those that are also `listed` count.
    order: VecDeque<(u64, Slot)>,
    listed: Lookup<Slot, ()>,
}

impl Graph {
    /// Each suspect, and the uptime in milliseconds since when.
    pub fn suspects(&mut self, of: Quarry) -> Reader<'_, Slot, u64> {
        match of {
            Quarry::Garbage => self.db.suspects.reader(),
            Quarry::Deadlock => self.db.waiters.reader(),
        }
    }

    pub fn suspect_count(&self, of: Quarry) -> u64 {
        match of {
            Quarry::Garbage => self.db.suspects.len(),
            Quarry::Deadlock => self.db.waiters.len(),
        }
    }

    /// It has lost a hold or is new, no root holds it, and it holds something itself.
    pub fn suspect(&mut self, slot: Slot, uptime_ms: u64) {
        if self.holds(slot).is_some_and(|holds| !holds.suspect) {
            self.flag_suspect(slot, true);
            self.db.suspects.create(slot, uptime_ms);
        }
        let new = &mut self.new_suspects;
        if new.listed.insert(slot, ()).is_none() {
            if new.order.len() == MAX_NEW_SUSPECTS {
                new.order.pop_front().and_then(|(_, oldest)| new.listed.remove(&oldest));
            }
            new.order.push_back((uptime_ms, slot));
        }
    }

    pub fn is_new_suspect(&self, slot: Slot) -> bool {
        self.new_suspects.listed.contains_key(&slot)
    }

    pub fn new_suspects_since_ms(&self) -> Option<u64> {
        self.new_suspects.order.front().map(|(since_ms, _)| *since_ms)
    }

    /// Takes up to `limit` that were new by this uptime. The latest go first, so that none waits for an earlier flood.
    pub fn take_new_suspects(&mut self, by_ms: u64, limit: usize) -> Vec<Slot> {
        let NewSuspects { order, listed } = &mut self.new_suspects;
        let end = order.partition_point(|(since_ms, _)| *since_ms <= by_ms);
        let (mut start, mut taken) = (end, Vec::new());
        while start > 0 && taken.len() < limit && !listed.is_empty() {
            start -= 1;
            taken.extend(listed.remove(&order[start].1).map(|()| order[start].1));
        }
        order.drain(start..end);
        if listed.is_empty() {
            self.new_suspects = NewSuspects::default();
        }
        taken
    }

    pub fn acquit(&mut self, slot: Slot) {
        if self.holds(slot).is_some_and(|holds| holds.suspect) {
            self.flag_suspect(slot, false);
            self.unlist_suspect(slot);
        }
    }

    pub(super) fn unlist_suspect(&mut self, slot: Slot) {
        self.db.suspects.remove(&slot);
        self.new_suspects.listed.remove(&slot);
    }

    fn flag_suspect(&mut self, slot: Slot, is_suspect: bool) {
        self.change_counts_unseen(slot, |counts| counts.holds.suspect = is_suspect);
    }

    /// The promise has begun to wait for something older than itself. It stays a suspect until it settles.
    pub fn suspect_waiter(&mut self, id: PromiseId, uptime_ms: u64) {
        if self.pending(id).is_some()
            && let Some(PromiseState::Pending(pending)) =
                self.db.promises.get_mut(&id).map(|it| &mut it.state)
            && !std::mem::replace(&mut pending.waiter, true)
        {
            self.db.waiters.create(id.into(), uptime_ms);
        }
    }

    pub fn acquit_waiter(&mut self, id: PromiseId) {
        self.db.waiters.remove(&id.into());
    }
}
