//! What a table remembers of its deleted rows: that the log has yet to be told, or that a checkpoint may still have them.
//!
//! Keys with neighbouring serial numbers share one group of bits. So a deleted row gives up its place at once, and
//! draining a backlog leaves a few bits for each row, where whole rows would fill the processor's caches.

use foldhash::fast::FixedState;

use super::{
    Key,
    cache::{Cache, Place},
    ranges::Ranges,
};

const GROUP_BITS: u32 = u64::BITS.ilog2();
const SEARCHED_KEYS: usize = 8;
const UNSTORED: Tombstone = Tombstone { stored: false, unlogged: true };

#[derive(Default)]
struct Group {
    /// Rows that a checkpoint may have.
    stored: u64,
    /// Rows whose deletion no record has yet.
    unlogged: u64,
    /// The epoch in which the last stored row was deleted.
    written: u32,
    changed: bool,
}

/// What is known of one deleted row.
#[derive(Clone, Copy, Default)]
pub(super) struct Tombstone {
    pub stored: bool,
    pub unlogged: bool,
}

pub(super) struct Tombstones<K> {
    /// Each is under the first key that it could hold.
    groups: Cache<K, Group>,
    changed: Vec<Place>,
    /// Rows that only the log has, and must be told of. They need a group only if one of them may live again first.
    fleeting: Vec<K>,
    pub ranges: Ranges<K>,
}

/// The key of a row's group, and the row's bit there.
#[inline]
fn group_of<K: Key>(key: &K) -> (K, u64) {
    match key.serial() {
        Some(serial) => (key.with_serial(serial >> GROUP_BITS << GROUP_BITS), 1 << (serial % 64)),
        None => (key.clone(), 1),
    }
}

impl<K: Key> Tombstones<K> {
    pub fn new(hasher: FixedState) -> Self {
        Self { groups: Cache::new(hasher, GROUP_BITS), ..Self::hollow() }
    }

    /// See [`Cache::hollow`].
    pub fn hollow() -> Self {
        Self { groups: Cache::hollow(), changed: Vec::new(), fleeting: Vec::new(), ranges: Ranges::new() }
    }

    pub fn groups(&self) -> usize {
        self.groups.len()
    }

    /// Whether the storage's row with this key, if it has one, has been deleted.
    #[inline]
    pub fn hides(&self, key: &K) -> bool {
        self.ranges.end_of(key).is_some()
            || self.groups() > 0 && {
                let (first, bit) = group_of(key);
                self.groups.search(&first).is_some_and(|place| self.groups.row(place).stored & bit != 0)
            }
    }

    #[inline]
    pub fn insert(&mut self, key: &K, tombstone: Tombstone, epoch: u32) {
        if tombstone.stored {
            self.add_to_group(key, tombstone, epoch)
        } else {
            self.fleeting.push(key.clone())
        }
    }

    fn add_to_group(&mut self, key: &K, tombstone: Tombstone, epoch: u32) {
        let (first, bit) = group_of(key);
        let place = self.groups.find(&first).unwrap_or_else(|| self.groups.insert(first, Group::default()));
        let group = self.groups.row_mut(place);
        if tombstone.stored {
            group.stored |= bit;
            group.written = epoch;
        }
        if tombstone.unlogged {
            group.unlogged |= bit;
            if !std::mem::replace(&mut group.changed, true) {
                self.changed.push(place);
            }
        }
    }

    /// Forgets a row that is about to live again.
    #[inline]
    pub fn take(&mut self, key: &K) -> Tombstone {
        let own = self.take_own(key);
        Tombstone { stored: own.stored || self.ranges.end_of(key).is_some(), ..own }
    }

    #[inline]
    fn take_own(&mut self, key: &K) -> Tombstone {
        if self.fleeting.len() > SEARCHED_KEYS {
            while let Some(key) = self.fleeting.pop() {
                self.add_to_group(&key, UNSTORED, 0);
            }
        } else if let Some(place) = self.fleeting.iter().position(|other| other == key) {
            self.fleeting.swap_remove(place);
            return UNSTORED;
        }
        if self.groups() == 0 {
            return Tombstone::default();
        }
        let (first, bit) = group_of(key);
        let Some(place) = self.groups.find(&first) else { return Tombstone::default() };
        let group = self.groups.row_mut(place);
        let tombstone = Tombstone { stored: group.stored & bit != 0, unlogged: group.unlogged & bit != 0 };
        group.stored &= !bit;
        group.unlogged &= !bit;
        tombstone
    }

    /// Shows `visit` each deletion since the last call, and whether a checkpoint may have its row.
    pub fn take_unlogged(&mut self, mut visit: impl FnMut(&K, bool)) {
        self.fleeting.drain(..).for_each(|key| visit(&key, false));
        self.fleeting.shrink_to(4096);
        for place in self.changed.drain(..) {
            let (first, group) = self.groups.at_mut(place).expect("a changed group stays");
            group.changed = false;
            while group.unlogged != 0 {
                let offset = group.unlogged.trailing_zeros();
                group.unlogged &= group.unlogged - 1;
                let stored = group.stored >> offset & 1 != 0;
                match first.serial() {
                    Some(serial) => visit(&first.with_serial(serial + u64::from(offset)), stored),
                    None => visit(first, stored),
                }
            }
            if group.stored == 0 {
                self.groups.remove(place);
            }
        }
        self.changed.shrink_to(4096);
    }

    /// Lets go of the groups in these places that a checkpoint covers. Returns how many places there are.
    pub fn evict(&mut self, range: std::ops::Range<usize>, checkpointed: u32, all: bool) -> usize {
        let (places, end) = (self.groups.places(), range.end);
        for place in self.groups.range(range).rev() {
            if self.groups.at(place).is_some_and(|(_, group)| !group.changed && group.written <= checkpointed)
            {
                self.groups.remove(place);
            }
        }
        if end >= places && self.changed.is_empty() && self.groups.is_sparse(all) {
            self.groups.compact();
        }
        places
    }
}
