//! What a running crank has written to maps, in the order of each key's first write.

use std::{
    collections::BTreeMap,
    ops::{Bound, Range},
};

use foldhash::fast::FixedState;
use hashbrown::HashTable;

use crate::{
    graph::Slots,
    state::{Key, MapKey, Message, ObjectId, Place, Slot},
};

/// Up to this many are searched in place.
const SEARCHED_WRITES: usize = 8;
const BINS: usize = 16;
const MOST_GAPS: usize = 8;

pub(super) struct MapWrite {
    pub key: MapKey,
    /// `None` deletes.
    pub value: Option<Message>,
    /// The entry that it replaces. That is looked up once the crank has ended.
    pub stored: Option<Place>,
    /// Whether it or that entry may have any.
    pub has_references: bool,
}

/// What a write does to the graph. Each of the two values is `None` if there is no entry, or else its references.
pub(super) struct EntryHolds {
    pub owner: ObjectId,
    pub key: Option<Slot>,
    pub old: Option<Slots>,
    pub new: Option<Slots>,
}

/// Stored entries with no references that are removed together, before any write is made.
pub(super) struct Cleared {
    pub range: Range<MapKey>,
    /// All that the range has.
    pub keys: Vec<MapKey>,
    pub bytes: u64,
}

#[derive(Default)]
pub(super) struct MapWrites {
    /// In order, and apart.
    pub cleared: Vec<Cleared>,
    pub all: Vec<MapWrite>,
    pub hasher: FixedState,
    /// The hash and place of each, once there are many.
    index: HashTable<(u64, usize)>,
    /// A walk sorts only the writes to its own map, and to any whose number falls in the same bin.
    sorted: BTreeMap<MapKey, usize>,
    /// For each bin, how many writes have been looked at for that.
    sifted: [u32; BINS],
    /// Ranges in which the crank has left no entry, so that it need not seek through its removals again.
    gaps: Vec<Range<MapKey>>,
}

impl MapWrites {
    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn clear(&mut self) {
        self.all.clear();
        self.index.clear();
        if !self.sorted.is_empty() {
            self.sorted.clear();
        }
        self.sifted = [0; BINS];
        self.gaps.clear();
        self.cleared.clear();
    }

    #[inline]
    fn hash(&self, key: &MapKey) -> u64 {
        // A key's own hash leaves out which of its siblings it is.
        key.hash_by(&self.hasher) ^ u64::from(key.sibling()).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }

    /// The key's place or, if there is an index, its hash.
    #[inline]
    fn search(&self, key: &MapKey) -> Result<usize, Option<u64>> {
        if self.index.is_empty() {
            return self.all.iter().position(|write| write.key.1 == key.1 && write.key == *key).ok_or(None);
        }
        let hash = self.hash(key);
        let found = self.index.find(hash, |&(its, place)| its == hash && self.all[place].key == *key);
        found.map(|&(_, place)| place).ok_or(Some(hash))
    }

    /// The key's place among [`Self::all`].
    #[inline]
    pub fn find(&self, key: &MapKey) -> Option<usize> {
        self.search(key).ok()
    }

    #[inline(always)]
    pub fn set(&mut self, key: MapKey, value: Option<Message>) {
        for gap in self.gaps.iter_mut().filter(|gap| value.is_some() && gap.contains(&key)) {
            gap.end.clone_from(&key);
        }
        match self.search(&key) {
            Ok(place) => self.all[place].value = value,
            Err(hash) => {
                self.all.push(MapWrite { key, value, stored: None, has_references: true });
                if self.all.len() > SEARCHED_WRITES {
                    self.add_to_index(hash);
                }
            }
        }
    }

    /// Whether the entry has been removed with its range. A write to its key comes later.
    #[inline]
    pub fn is_cleared(&self, key: &MapKey) -> bool {
        !self.cleared.is_empty() && self.next_cleared(key).is_some_and(|next| next.range.start <= *key)
    }

    /// The first that ends after `key`.
    pub fn next_cleared(&self, key: &MapKey) -> Option<&Cleared> {
        self.cleared.get(self.cleared.partition_point(|it| it.range.end <= *key))
    }

    pub fn add_cleared(&mut self, cleared: Cleared) {
        self.cleared.insert(self.cleared.partition_point(|it| it.range.end <= cleared.range.start), cleared);
    }

    /// Where the gap that has `key` ends.
    pub fn past_gap(&self, key: &MapKey) -> Option<&MapKey> {
        self.gaps.iter().filter(|gap| gap.contains(key)).map(|gap| &gap.end).max()
    }

    pub fn note_gap(&mut self, gap: Range<MapKey>) {
        match self.gaps.iter_mut().find(|old| old.start <= gap.start && gap.start <= old.end) {
            Some(old) if gap.end > old.end => old.end = gap.end,
            Some(_) => {}
            None => {
                self.gaps.truncate(MOST_GAPS - 1);
                self.gaps.insert(0, gap);
            }
        }
    }

    /// With no hash of the last write, the index is new.
    fn add_to_index(&mut self, hash: Option<u64>) {
        for place in self.index.len()..self.all.len() {
            let hash = hash.unwrap_or_else(|| self.hash(&self.all[place].key));
            self.index.insert_unique(hash, (hash, place), |&(hash, _)| hash);
        }
    }

    /// The writes to the map of `from`, in key order.
    pub fn starting_at(&mut self, from: &MapKey, inclusive: bool) -> impl Iterator<Item = &MapWrite> {
        let bin = |key: &MapKey| key.1 as usize % BINS;
        let sifted = std::mem::replace(&mut self.sifted[bin(from)], self.all.len() as u32) as usize;
        let unsorted =
            self.all.iter().enumerate().skip(sifted).filter(|(_, write)| bin(&write.key) == bin(from));
        self.sorted.extend(unsorted.map(|(place, write)| (write.key.clone(), place)));
        let start = if inclusive { Bound::Included(from) } else { Bound::Excluded(from) };
        let writes = self.sorted.range((start, Bound::Unbounded)).map(|(_, place)| &self.all[*place]);
        writes.take_while(|write| (write.key.0, write.key.1) == (from.0, from.1))
    }
}
