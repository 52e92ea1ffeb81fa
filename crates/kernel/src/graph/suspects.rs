//! Which nodes the collector has yet to decide about. No trace describes this, so the barrier is not told of it.

use super::Graph;
use crate::state::{Holds, PromiseId, PromiseState, Reader, Slot};

/// What a trace looks for.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub(crate) enum Quarry {
    /// Nodes on a cycle that nothing reaches.
    Garbage,
    /// Promises that wait on themselves.
    Deadlock,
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
        self.flag_suspect(slot, true);
        self.db.suspects.create(slot, uptime_ms);
    }

    pub fn acquit(&mut self, slot: Slot) {
        if self.holds(slot).is_some_and(|holds| holds.suspect) {
            self.flag_suspect(slot, false);
            self.db.suspects.remove(&slot);
        }
    }

    fn holds(&mut self, slot: Slot) -> Option<Holds> {
        match slot {
            Slot::Object(id) => self.db.objects.get(&id).map(|object| object.holds),
            Slot::Promise(id) => self.db.promises.get(&id).map(|promise| promise.holds),
        }
    }

    fn flag_suspect(&mut self, slot: Slot, is_suspect: bool) {
        let holds = match slot {
            Slot::Object(id) => self.db.objects.get_mut(&id).map(|object| &mut object.holds),
            Slot::Promise(id) => self.db.promises.get_mut(&id).map(|promise| &mut promise.holds),
        };
        holds.expect("a suspect exists").suspect = is_suspect;
    }

    /// The promise has begun to wait for something older than itself. It stays a suspect until it settles.
    pub fn suspect_waiter(&mut self, id: PromiseId, uptime_ms: u64) {
        if let Some(PromiseState::Pending(pending)) = self.db.promises.get_mut(&id).map(|it| &mut it.state)
            && !std::mem::replace(&mut pending.waiter, true)
        {
            self.db.waiters.create(id.into(), uptime_ms);
        }
    }

    pub fn acquit_waiter(&mut self, id: PromiseId) {
        self.db.waiters.remove(&id.into());
    }
}
