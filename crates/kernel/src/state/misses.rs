//! Reading the storage without waiting for it.
//!
//! While the kernel is only *probing*, a read that the storage would have to wait for is a *miss*: it gives nothing, and
//! starts an errand that fetches it. Nothing may be changed while probing, since a missed row looks absent.

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
    hash::{BuildHasher, Hash},
};

use vatkeep_abi::SlowWork;

use super::Backing;
use crate::{Errand, ErrandId, ErrandKind, Lookup};

#[derive(Default)]
pub(crate) struct Misses {
    pub is_probing: Cell<bool>,
    /// No call is waiting for what is being probed.
    pub is_background: Cell<bool>,
    /// The errands that probes have started or joined, until someone waits for them or forgets them.
    pub noted: RefCell<Vec<ErrandId>>,
    pub running: RefCell<Lookup<ErrandId, ()>>,
    /// Those that the kernel's owner has yet to take.
    pub unsent: RefCell<VecDeque<Errand>>,
}

impl Misses {
    /// Notes the errand, if it is running already.
    pub fn join(&self, id: ErrandId) -> bool {
        let is_running = self.running.borrow().contains_key(&id);
        self.noted.borrow_mut().extend(is_running.then_some(id));
        is_running
    }

    pub fn start(&self, id: ErrandId, kind: ErrandKind, work: SlowWork) {
        if self.running.borrow_mut().insert(id, ()).is_none() {
            self.unsent.borrow_mut().push_back(Errand { id, kind, work });
        }
        self.noted.borrow_mut().push(id);
    }

    fn fetch(&self, id: ErrandId, work: SlowWork) {
        self.start(
            id,
            if self.is_background.get() { ErrandKind::BackgroundRead } else { ErrandKind::Read },
            work,
        );
    }

    #[inline]
    pub fn any(&self) -> bool {
        !self.noted.borrow().is_empty()
    }

    #[inline]
    pub fn count(&self) -> usize {
        self.noted.borrow().len()
    }
}

impl Backing {
    /// Two errands that share an ID cost a try, and no more.
    pub fn errand_id(&self, of: impl Hash) -> ErrandId {
        ErrandId(self.hasher.hash_one(of))
    }

    /// Returns false on a miss.
    pub fn get(&self, key: &[u8], found: &mut dyn FnMut(&[u8])) -> bool {
        let mut storage = self.storage.borrow_mut();
        if !self.misses.is_probing.get() {
            storage.get(key, found);
            return true;
        }
        let id = self.errand_id(key);
        !self.misses.join(id) && storage.try_get(key, found).map(|work| self.misses.fetch(id, work)).is_none()
    }

    /// Returns false on a miss, which may come after some rows.
    pub(super) fn scan(&self, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> bool {
        let (mut storage, mut rows) = (self.storage.borrow_mut(), 0_u64);
        if !self.misses.is_probing.get() {
            storage.scan(from, visit);
            return true;
        }
        let missed = storage.try_scan(from, &mut |key, value| {
            rows += 1;
            visit(key, value)
        });
        missed.map(|work| self.misses.fetch(self.errand_id((from, rows)), work)).is_none()
    }
}
