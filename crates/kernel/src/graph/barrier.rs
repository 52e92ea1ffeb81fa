//! The collector's barrier: which of the nodes that a trace has met have changed since.
//!
//! A trace must hear of two things: a change to a node's row, which includes every hold and release, and a reference
//! that leaves in a stream entry. It need not hear of arrivals, look-ups or cranks. All that one of those can leave
//! behind is a changed row or an entry, and a trace is told of that.
//!
//! All traces share one table, so a change costs one look-up however many peers are tracing, and none if no one is.

use std::{cell::RefCell, collections::hash_map::Entry, rc::Rc};

use crate::{Lookup, state::Slot};

#[derive(Default)]
struct Watched {
    watches: u32,
    /// It stops at its maximum, which every watch takes for a change.
    changes: u32,
}

#[derive(Clone, Default)]
pub(super) struct Barrier(Rc<RefCell<Lookup<Slot, Watched>>>);

impl Barrier {
    #[inline]
    pub fn touch(&self, slot: Slot) {
        if let Some(watched) = self.0.borrow_mut().get_mut(&slot) {
            watched.changes = watched.changes.saturating_add(1);
        }
    }

    pub fn watch(&self) -> Watch {
        Watch { barrier: self.clone(), seen: Lookup::default() }
    }
}

/// The nodes that one trace has met.
pub(crate) struct Watch {
    barrier: Barrier,
    /// How many changes each had had by then.
    seen: Lookup<Slot, u32>,
}

impl Watch {
    pub fn len(&self) -> usize {
        self.seen.len()
    }

    pub fn has(&self, slot: Slot) -> bool {
        self.seen.contains_key(&slot)
    }

    pub fn add(&mut self, slot: Slot) {
        if let Entry::Vacant(unseen) = self.seen.entry(slot) {
            let mut all = self.barrier.0.borrow_mut();
            let watched = all.entry(slot).or_default();
            watched.watches += 1;
            unseen.insert(watched.changes);
        }
    }

    /// Whether one that was added has changed since.
    pub fn has_changed(&self, slot: Slot) -> bool {
        let then = self.seen[&slot];
        then == u32::MAX || self.barrier.0.borrow()[&slot].changes != then
    }

    /// All that have, in order.
    pub fn changed(&self) -> Vec<Slot> {
        let mut changed: Vec<_> = self.seen.keys().copied().filter(|slot| self.has_changed(*slot)).collect();
        changed.sort_unstable();
        changed
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        let mut all = self.barrier.0.borrow_mut();
        for slot in self.seen.keys() {
            let Entry::Occupied(mut watched) = all.entry(*slot) else { unreachable!("it is watched") };
            watched.get_mut().watches -= 1;
            if watched.get().watches == 0 {
                watched.remove();
            }
        }
        if all.len() < all.capacity() / 8 {
            all.shrink_to_fit();
        }
    }
}
