//! Where a table keeps its rows in memory.
//!
//! Rows sit in numbered places, and the place freed last is used first. Short-lived rows therefore keep to a few
//! warm cache lines however many others are held. A new row with a serial number is found through a ring that those
//! numbers go round in order, and enters the large hash index only if it is still alive when a newer row needs its
//! entry there.

use std::{hash::BuildHasher, num::NonZeroU32};

use foldhash::fast::FixedState;
use hashbrown::HashTable;

use super::{Family, Footprints, Key, Print};

/// Places are allocated in blocks, and a large index is split, so that growing is never a long pause.
const BLOCK: usize = 64;
const SHARDS: usize = 16;
/// Until it has this many entries it is one table, whose address is at hand and whose control bytes share few cache lines.
const MOST_UNSPLIT: usize = if cfg!(test) { 28 } else { 7168 };
/// A table of families has this many indexes. A small family that is read at random then has one that stays in the
/// processor's cache, however many rows its neighbours add.
const FAMILY_INDEXES: usize = 16;
const SIBLINGS: u64 = 16;
/// How many of the ring's entries ahead of the newest are fetched.
const RING_LEAD: usize = 48;
/// How many places ahead eviction fetches.
const EVICTION_LEAD: u32 = 12;
/// The ring grows with the table, up to this length. Several tables draw on one counter, so each fills it thinly.
const RING_PER_PLACE: usize = 4;
const MAX_RING: usize = if cfg!(test) { 512 } else { 1 << 18 };

#[derive(Clone, Copy, PartialEq, Eq, Default)]
pub(crate) struct Place(u32);

/// A row's hash and place.
type Entry = (NonZeroU32, Place);
type Block<K, R> = Box<[Option<(K, R)>; BLOCK]>;

pub(super) struct Cache<K, R> {
    blocks: Vec<Block<K, R>>,
    free: Vec<Place>,
    index: Index,
    /// Not used for a key with a serial number, whose entry leaves the ring without its key being read.
    family: Option<fn(&K) -> Family>,
    /// Recent rows, at their serial number modulo the length, which is a power of two.
    ring: Vec<Option<Entry>>,
    /// How many of a serial number's low bits are always zero.
    serial_shift: u32,
    hasher: FixedState,
    /// The place found last. A step usually uses one row several times running.
    last: Place,
    last_entry: Print,
}

#[derive(Default)]
struct Index {
    /// It is empty once there are shards.
    whole: HashTable<Entry>,
    shards: Box<[HashTable<Entry>]>,
}

impl Index {
    #[inline]
    fn table(&self, shard: usize) -> &HashTable<Entry> {
        self.shards.get(shard).unwrap_or(&self.whole)
    }

    #[inline]
    fn table_mut(&mut self, shard: usize) -> &mut HashTable<Entry> {
        self.shards.get_mut(shard).unwrap_or(&mut self.whole)
    }
}

/// The index wants well-mixed bits at both ends of a 64-bit hash.
#[inline]
fn widen(hash: NonZeroU32) -> u64 {
    u64::from(hash.get()) << 32 | u64::from(hash.get())
}

#[inline]
fn shard_of(hash: NonZeroU32) -> usize {
    (hash.get() >> 21) as usize % SHARDS
}

impl<K: Key, R> Cache<K, R> {
    pub fn new(hasher: FixedState, serial_shift: u32) -> Self {
        Self { ring: vec![None], serial_shift, hasher, ..Self::hollow() }
    }

    /// Stands in for one that has been lent. It allocates nothing, and cannot be used.
    pub fn hollow() -> Self {
        let (blocks, free, index, family, ring, serial_shift, hasher, last, last_entry) = Default::default();
        Self { blocks, free, index, family, ring, serial_shift, hasher, last, last_entry }
    }

    /// It must be empty.
    pub fn in_families(self, family: Option<fn(&K) -> Family>) -> Self {
        Self { family, ..self }
    }

    #[cold]
    fn split_index(&mut self) {
        let indexes = if self.family.is_some() { FAMILY_INDEXES } else { 1 };
        self.index.shards = vec![HashTable::new(); indexes * SHARDS].into();
        let whole = std::mem::take(&mut self.index.whole).into_iter();
        // Each key is a miss in the processor's cache. In a loop of their own they overlap.
        let entries = Vec::from_iter(whole.map(|entry| (self.shard(self.key(entry.1), entry.0), entry)));
        entries.into_iter().for_each(|(shard, entry)| _ = self.add_to_index(shard, entry));
    }

    #[inline]
    fn shard(&self, key: &K, hash: NonZeroU32) -> usize {
        let family = self.family.filter(|_| key.serial().is_none());
        let index = family.map_or(0, |family| family(key).1 as usize % FAMILY_INDEXES);
        index * SHARDS + shard_of(hash)
    }

    pub fn len(&self) -> usize {
        self.places() - self.free.len()
    }

    pub fn places(&self) -> usize {
        self.blocks.len() * BLOCK
    }

    #[inline]
    fn hash(&self, key: &K) -> NonZeroU32 {
        // Neighbouring keys are used together, so they share a place in the index, which goes by the hash's low bits.
        // It tells them apart by the high ones.
        let (hash, sibling) = match key.serial() {
            Some(serial) => {
                let sibling = (serial >> self.serial_shift) % SIBLINGS;
                (
                    self.hasher.hash_one(key.with_serial(serial - (sibling << self.serial_shift))),
                    sibling as u32,
                )
            }
            None => (key.hash_by(&self.hasher), key.sibling().into()),
        };
        let hash = hash as u32 ^ sibling << (u32::BITS - SIBLINGS.ilog2());
        NonZeroU32::new(hash).unwrap_or(NonZeroU32::MIN)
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

    /// The place must be taken.
    #[inline]
    pub fn row(&self, place: Place) -> &R {
        &self.at(place).expect("the place is taken").1
    }

    #[inline]
    pub fn key(&self, place: Place) -> &K {
        &self.at(place).expect("the place is taken").0
    }

    #[inline]
    pub fn row_mut(&mut self, place: Place) -> &mut R {
        self.at_mut(place).expect("the place is taken").1
    }

    #[inline]
    pub fn holds(&self, place: Place, key: &K) -> bool {
        self.at(place).is_some_and(|(held, _)| held == key)
    }

    #[inline]
    pub fn search(&self, key: &K) -> Option<Place> {
        self.entry(key).map(|entry| entry.1)
    }

    #[inline]
    fn entry(&self, key: &K) -> Option<&Entry> {
        let recent = self.ring_slot(key).and_then(|slot| self.ring[slot].as_ref());
        recent.filter(|entry| self.holds(entry.1, key)).or_else(|| {
            let hash = self.hash(key);
            // An older row is likely to be cold, and its other lines need not wait for the one with its key.
            self.index.table(self.shard(key, hash)).find(widen(hash), |entry| {
                entry.0 == hash && {
                    self.prefetch(entry.1);
                    self.holds(entry.1, key)
                }
            })
        })
    }

    /// Has the processor begin to fetch the rows with these keys, and shows `lacking` keys that surely have none. The
    /// hashes come first, so that the loop which misses is short.
    pub fn expect<'a>(&self, keys: &'a [K], mut lacking: impl FnMut(&'a K)) {
        let search = |key| (self.hash(key), key);
        let searches = keys.iter().filter(|key| key.serial().is_none()).map(search);
        let searches: smallvec::SmallVec<[_; super::EXPECTED_ROWS]> =
            searches.map(|(hash, key)| (self.index.table(self.shard(key, hash)), hash, key)).collect();
        for (table, hash, key) in searches {
            match table.find(widen(hash), |entry| entry.0 == hash) {
                Some(entry) => self.prefetch(entry.1),
                None => lacking(key),
            }
        }
    }

    /// Has the processor begin to fetch a place that will be needed soon.
    #[inline]
    pub fn prefetch(&self, Place(place): Place) {
        if let Some(block) = self.blocks.get(place as usize / BLOCK) {
            Print::of(&block[place as usize % BLOCK]).fetch();
        }
    }

    /// For the row that was last found or inserted, and the entry that leads to it.
    #[inline]
    pub fn leave_footprint(&self, footprints: &Footprints) {
        footprints.leave(self.last_entry);
        footprints.leave(Print::of(&self.blocks[self.last.0 as usize / BLOCK][self.last.0 as usize % BLOCK]));
    }

    #[inline]
    fn ring_slot(&self, key: &K) -> Option<usize> {
        Some((key.serial()? >> self.serial_shift) as usize & (self.ring.len() - 1))
    }

    fn add_to_index(&mut self, shard: usize, entry: Entry) -> &Entry {
        self.index.table_mut(shard).insert_unique(widen(entry.0), entry, |entry| widen(entry.0)).into_mut()
    }

    /// The row that was last found or inserted, if it has this key.
    #[inline]
    pub fn last(&self, key: &K) -> Option<(Place, &R)> {
        self.at(self.last).filter(|(held, _)| held == key).map(|(_, row)| (self.last, row))
    }

    /// Like [`Self::search`], and quicker when asked again.
    #[inline]
    pub fn find(&mut self, key: &K) -> Option<Place> {
        if !self.holds(self.last, key) {
            (self.last, self.last_entry) = self.entry(key).map(|entry| (entry.1, Print::of(entry)))?;
        }
        Some(self.last)
    }

    /// The key must not be held already.
    #[inline]
    pub fn insert(&mut self, key: K, row: R) -> Place {
        if self.free.is_empty() {
            self.grow();
        }
        if self.index.whole.len() >= MOST_UNSPLIT {
            self.split_index();
        }
        let (place, hash) = (self.free.pop().expect("there is room"), self.hash(&key));
        let entry = (hash, place);
        let print = match self.ring_slot(&key) {
            Some(slot) => {
                if let Some(older) = self.ring[slot].replace(entry) {
                    self.add_to_index(shard_of(older.0), older);
                }
                Print::of(&self.ring[(slot + RING_LEAD) & (self.ring.len() - 1)]).fetch();
                Print::of(&self.ring[slot])
            }
            None => Print::of(self.add_to_index(self.shard(&key, hash), entry)),
        };
        self.last_entry = print;
        if let Some(next) = self.free.last() {
            self.prefetch(*next);
        }
        self.blocks[place.0 as usize / BLOCK][place.0 as usize % BLOCK] = Some((key, row));
        self.last = place;
        place
    }

    #[cold]
    fn grow(&mut self) {
        let first = self.places() as u32;
        self.free.extend((first..first + BLOCK as u32).rev().map(Place));
        self.blocks.push(Box::new(std::array::from_fn(|_| None)));
        let length = (self.places() * RING_PER_PLACE).next_power_of_two().min(MAX_RING);
        if length > self.ring.len() {
            for entry in std::mem::replace(&mut self.ring, vec![None; length]).into_iter().flatten() {
                self.add_to_index(shard_of(entry.0), entry);
            }
        }
    }

    /// The place must be taken.
    #[inline]
    pub fn remove(&mut self, place: Place) -> R {
        let (row, entry) = self.vacate(place);
        entry.into_iter().for_each(|entry| self.unindex(entry));
        row
    }

    /// Removes the rows in `range` that `goes` picks. It goes backwards, so that the freed places are taken again in the
    /// order of their addresses.
    pub fn remove_where(&mut self, range: std::ops::Range<usize>, mut goes: impl FnMut(&K, &mut R) -> bool) {
        let mut entries = Vec::with_capacity(range.len().min(self.places()));
        for place in self.range(range).rev() {
            self.prefetch(Place(place.0.saturating_sub(EVICTION_LEAD)));
            if self.at_mut(place).is_some_and(|(key, row)| goes(key, row)) {
                entries.extend(self.vacate(place).1);
            }
        }
        // Each is a miss or two in the processor's cache. In so short a loop they overlap.
        entries.into_iter().for_each(|entry| self.unindex(entry));
    }

    /// Returns the row, and its shard and entry if the index has that.
    #[inline]
    fn vacate(&mut self, place: Place) -> (R, Option<(usize, Entry)>) {
        let (key, _) = self.at(place).expect("the place is taken");
        let slot = self.ring_slot(key);
        let (key, row) = self.blocks[place.0 as usize / BLOCK][place.0 as usize % BLOCK]
            .take()
            .expect("the place is taken");
        self.free.push(place);
        let is_recent = slot.and_then(|slot| self.ring[slot].take_if(|entry| entry.1 == place)).is_some();
        let hash = (!is_recent).then(|| self.hash(&key));
        (row, hash.map(|hash| (self.shard(&key, hash), (hash, place))))
    }

    #[inline]
    fn unindex(&mut self, (shard, (hash, place)): (usize, Entry)) {
        let entry = self.index.table_mut(shard).find_entry(widen(hash), |entry| entry.1 == place);
        entry.ok().expect("every row is in the ring or the index").remove();
    }

    /// The places numbered in `range`, taken or not.
    pub fn range(&self, range: std::ops::Range<usize>) -> impl DoubleEndedIterator<Item = Place> + use<K, R> {
        (range.start as u32..range.end.min(self.places()) as u32).map(Place)
    }

    /// Whether nearly all places are free, or if `eager`, half.
    pub fn is_sparse(&self, eager: bool) -> bool {
        self.len() * if eager { 2 } else { 64 } < self.places() && self.places() > 256
    }

    /// Gives back the memory of free places. Every row moves.
    pub fn compact(&mut self) {
        let empty = Self::new(self.hasher.clone(), self.serial_shift).in_families(self.family);
        let old = std::mem::replace(self, empty);
        for (key, row) in old.blocks.into_iter().flat_map(|block| *block).flatten() {
            self.insert(key, row);
        }
    }
}
