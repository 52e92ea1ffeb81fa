//! Where the storage is known to have no row, so that a table need not ask it.
//!
//! What is known here is that any live row with such a key is in memory. Only eviction can make that false.
//!
//! Single keys are remembered because a probe is followed by a read, and that usually by a write. Ranges are remembered
//! because programs and peers number what they add: each new key would otherwise be sought in every run and in the tree.

use foldhash::fast::FixedState;

use super::{Backing, Family, Key};
use crate::{ErrandKind, Lookup};

const MAX_KEYS: usize = 3500;
const MAX_FAMILIES: usize = 3500;
/// So many absent keys in ascending order show that a family is being appended to. Each time that the storage is
/// asked for a range, it takes twice as many, since keys may ascend by chance or among stored ones.
const ASCENT: (u32, u32) = (8, 4096);

/// What is known of one family.
struct Frontier<K> {
    /// The last key that was absent, and how many have ascended to it.
    last: K,
    ascent: u32,
    needed: u32,
    /// The storage has nothing after the first key and before the second, if there is a second.
    vacancy: Option<(K, Option<K>)>,
}

impl<K: Key> Frontier<K> {
    #[inline]
    fn covers(&self, key: &K) -> bool {
        self.vacancy
            .as_ref()
            .is_some_and(|(low, high)| key > low && high.as_ref().is_none_or(|high| key < high))
    }
}

pub(super) struct Absences<K> {
    keys: Lookup<K, ()>,
    /// The epoch in which the oldest of `keys` was absent. A row that has one of them was written no earlier.
    keys_since: u32,
    pub family: Option<fn(&K) -> Family>,
    frontiers: Lookup<Family, Frontier<K>>,
}

impl<K: Key> Absences<K> {
    pub fn new(hasher: &FixedState) -> Self {
        let (keys, frontiers) = (Lookup::with_hasher(hasher.clone()), Lookup::with_hasher(hasher.clone()));
        Self { keys, keys_since: 0, family: None, frontiers }
    }

    #[inline]
    pub fn covers(&self, key: &K) -> bool {
        self.is_past_frontier(key) || self.keys.contains_key(key)
    }

    #[inline]
    pub fn is_past_frontier(&self, key: &K) -> bool {
        let frontier = self.family.and_then(|family| self.frontiers.get(&family(key)));
        frontier.is_some_and(|frontier| frontier.covers(key))
    }

    /// The storage lacks `key`, which it knows as `stored_key`.
    pub fn note(&mut self, key: &K, stored_key: &[u8], backing: &Backing) {
        if self.keys.is_empty() || self.keys.len() == MAX_KEYS {
            self.keys.clear();
            self.keys_since = backing.epoch.get();
        }
        self.keys.insert(key.clone(), ());

        let Some(family) = self.family.map(|family| family(key)) else { return };
        if self.frontiers.len() == MAX_FAMILIES {
            self.frontiers.retain(|_, frontier| frontier.vacancy.is_some());
            if self.frontiers.len() > MAX_FAMILIES / 2 {
                self.frontiers.clear();
            }
        }
        let new = || Frontier { last: key.clone(), ascent: 0, needed: ASCENT.0, vacancy: None };
        let frontier = self.frontiers.entry(family).or_insert_with(new);
        frontier.ascent = if *key > frontier.last { frontier.ascent + 1 } else { 1 };
        frontier.last.clone_from(key);
        if frontier.ascent < frontier.needed {
            return;
        }
        (frontier.ascent, frontier.needed) = (0, ASCENT.1.min(2 * frontier.needed));
        match backing.storage.borrow_mut().try_vacant_until(stored_key) {
            Ok(end) => {
                let end = end.strip_prefix(&stored_key[..1]);
                let end =
                    end.map(|mut end| K::read(&mut end).expect("a key that passed its checksum decodes"));
                frontier.vacancy = Some((key.clone(), end));
            }
            // No step needs it, so none waits.
            Err(work) => {
                backing.misses.start(
                    backing.errand_id((stored_key[0], family)),
                    ErrandKind::BackgroundRead,
                    work,
                );
                backing.misses.noted.borrow_mut().pop();
            }
        }
    }

    /// Its row now answers for the key. Most absent keys end so, and forgetting them keeps the rest in a few cache lines.
    #[inline]
    pub fn created(&mut self, key: &K) {
        if !self.keys.is_empty() {
            self.keys.remove(key);
        }
    }

    /// Rows that were written in this epoch or before are about to be evicted.
    pub fn before_eviction(&mut self, checkpointed: u32) {
        if self.keys_since <= checkpointed {
            self.keys.clear();
        }
    }

    #[inline]
    pub fn evicted(&mut self, key: &K) {
        if let Some(frontier) = self.family.and_then(|family| self.frontiers.get_mut(&family(key)))
            && frontier.covers(key)
            && let Some((low, _)) = &mut frontier.vacancy
        {
            low.clone_from(key);
        }
    }

    /// Gives back its memory.
    pub fn clear(&mut self) {
        *self = Self { family: self.family, ..Self::new(self.keys.hasher()) };
    }
}
