//! Where a table keeps its rows in memory.
//!
//! Rows sit in numbered places, and the place freed last is used first. Short-lived rows therefore keep to a few
//! warm cache lines however many others are held, and the hash index, at eight bytes a row, stays small.

use std::hash::{BuildHasher, Hash};

use foldhash::fast::FixedState;
use hashbrown::HashTable;

/// Places are allocated in blocks, and the index is split, so that growing is never a long pause.
const BLOCK: usize = 64;
const SHARDS: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq, Default)]
pub(super) struct Place(u32);

pub(super) struct Cache<K, R> {
    blocks: Vec<Box<[Option<(K, R)>; BLOCK]>>,
    free: Vec<Place>,
    /// Each row's hash and place.
    index: [HashTable<(u32, Place)>; SHARDS],
    hasher: FixedState,
    /// The place found last. A step usually uses one row several times running.
    last: Place,
}

/// The index wants well-mixed bits at both ends of a 64-bit hash.
#[inline]
fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

#[inline]
fn shard_of(hash: u32) -> usize {
    (hash >> 21) as usize % SHARDS
}

impl<K: Hash + Eq, R> Cache<K, R> {
    pub fn new(hasher: FixedState) -> Self {
        Self { blocks: Vec::new(), free: Vec::new(), index: Default::default(), hasher, last: Place(0) }
    }

    pub fn len(&self) -> usize {
        self.places() - self.free.len()
    }

    pub fn places(&self) -> usize {
        self.blocks.len() * BLOCK
    }

    #[inline]
    fn hash(&self, key: &K) -> u32 {
        self.hasher.hash_one(key) as u32
    }

    #[inline]
    pub fn at(&self, Place(place): Place) -> Option<&(K, R)> {
        self.blocks.get(place as usize / BLOCK)?[place as usize % BLOCK].as_ref()
    }

    #[inline]
    pub fn at_mut(&mut self, Place(place): Place) -> Option<(&K, &mut R)> {
        let (key, row) = self.blocks.get_mut(place as usize / BLOCK)?[place as usize % BLOCK].as_mut()?;
        Some((key, row))
    }

    #[inline]
    fn holds(&self, place: Place, key: &K) -> bool {
        self.at(place).is_some_and(|(held, _)| held == key)
    }

    #[inline]
    pub fn search(&self, key: &K) -> Option<Place> {
        let hash = self.hash(key);
        let found =
            self.index[shard_of(hash)].find(widen(hash), |entry| entry.0 == hash && self.holds(entry.1, key));
        found.map(|entry| entry.1)
    }

    /// Like [`Self::search`], and quicker when asked again.
    #[inline]
    pub fn find(&mut self, key: &K) -> Option<Place> {
        if !self.holds(self.last, key) {
            self.last = self.search(key)?;
        }
        Some(self.last)
    }

    /// The key must not be held already.
    #[inline]
    pub fn insert(&mut self, key: K, row: R) -> Place {
        if self.free.is_empty() {
            self.grow();
        }
        let (place, hash) = (self.free.pop().expect("there is room"), self.hash(&key));
        self.index[shard_of(hash)].insert_unique(widen(hash), (hash, place), |entry| widen(entry.0));
        self.blocks[place.0 as usize / BLOCK][place.0 as usize % BLOCK] = Some((key, row));
        self.last = place;
        place
    }

    #[cold]
    fn grow(&mut self) {
        let first = self.places() as u32;
        self.free.extend((first..first + BLOCK as u32).rev().map(Place));
        self.blocks.push(Box::new(std::array::from_fn(|_| None)));
    }

    #[inline]
    pub fn remove(&mut self, place: Place) {
        let Some((key, _)) = self.at(place) else { return };
        let hash = self.hash(key);
        self.blocks[place.0 as usize / BLOCK][place.0 as usize % BLOCK] = None;
        let entry = self.index[shard_of(hash)].find_entry(widen(hash), |entry| entry.1 == place);
        entry.ok().expect("every row is in the index").remove();
        self.free.push(place);
    }

    /// The places numbered in `range`, taken or not.
    pub fn range(&self, range: std::ops::Range<usize>) -> impl DoubleEndedIterator<Item = Place> + use<K, R> {
        (range.start as u32..range.end.min(self.places()) as u32).map(Place)
    }

    /// Gives back the memory of free places. Every row moves.
    pub fn compact(&mut self) {
        let old = std::mem::replace(self, Self::new(self.hasher.clone()));
        for (key, row) in old.blocks.into_iter().flat_map(|block| *block).flatten() {
            self.insert(key, row);
        }
    }
}
