//! A table: typed rows in memory over the checkpoint's bytes.
//!
//! The log is divided into epochs. A row written in an epoch stays in memory until a checkpoint covers that epoch,
//! so whatever is not in memory is the same in every checkpoint that the storage may show.
//! A row that is born and dies in one batch is never logged; in one epoch, it leaves no tombstone.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    hash::BuildHasher,
    ops::Deref,
    rc::Rc,
};

use foldhash::fast::FixedState;
use serde::{Serialize, de::DeserializeOwned};
use vatkeep_wire::record::{self, Change};

use super::{
    Family, Footprints, Key, Misses,
    absences::Absences,
    budget::{Budget, HEAVY_ROW_BYTES},
    cache::{Cache, Place},
    frozen::Frozen,
    tombstones::{Tombstone, Tombstones},
    unsorted::Unsorted,
};
use crate::Storage;

/// Roughly what a row costs in memory beyond its encoding.
pub(super) const ROW_OVERHEAD_BYTES: usize = 128;
/// What a change counts for in [`Backing::written_bytes`], besides any value.
pub(super) const CHANGE_BYTES: u64 = 32;

/// It can go to another thread with the part that owns it, and be read from there.
pub(crate) trait Row: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {}
impl<T: Clone + Serialize + DeserializeOwned + Send + Sync + 'static> Row for T {}

/// What changing, logging and evicting rows must know and count.
#[derive(Default)]
pub(crate) struct Books {
    /// The epoch being written, from 1.
    pub epoch: Cell<u32>,
    /// The last epoch that the storage is known to cover.
    pub checkpointed: Cell<u32>,
    /// Memory that this epoch's writes keep from being let go.
    pub pinned_bytes: Cell<usize>,
    pub rows_logged: Cell<u64>,
    pub budget: Budget,
}

/// What a table changes its rows with.
pub(crate) trait Keeper {
    fn books(&self) -> &Books;
    /// Unless the table is on another thread. The kernel's has then noted its changes already.
    fn backing(&self) -> Option<&Backing>;

    #[inline]
    fn note_row(&self, tag: u8, bytes: u64) {
        if let Some(backing) = self.backing() {
            backing.note_change(tag);
            backing.count_written(bytes);
        }
    }
}

impl Keeper for Rc<Backing> {
    #[inline]
    fn books(&self) -> &Books {
        &self.books
    }

    #[inline]
    fn backing(&self) -> Option<&Backing> {
        Some(self)
    }
}

impl Keeper for &Books {
    #[inline]
    fn books(&self) -> &Books {
        self
    }

    #[inline]
    fn backing(&self) -> Option<&Backing> {
        None
    }
}

/// What all of a kernel's tables share.
pub(crate) struct Backing {
    books: Books,
    pub storage: RefCell<Box<dyn Storage>>,
    pub hasher: FixedState,
    /// The last local ID that had been drawn by the checkpoint.
    pub last_stored_id: Cell<u64>,
    /// A bit for each tag that has changes which are not logged yet.
    pub changed: Cell<u128>,
    /// Memory read from the storage since the last eviction pass began.
    pub loaded_bytes: Cell<usize>,
    /// Roughly what has been written since the boot. A table counts each row that it will log again, at its last size.
    /// Whoever stores a new value that may be large counts that.
    pub written_bytes: Cell<u64>,
    pub look_ups: Cell<u64>,
    pub key_buffer: RefCell<Vec<u8>>,
    pub footprints: Footprints,
    pub misses: Misses,
}

impl Deref for Backing {
    type Target = Books;

    #[inline]
    fn deref(&self) -> &Books {
        &self.books
    }
}

impl Backing {
    /// Until then, nothing may be stored that the last release would misread.
    pub fn is_upgraded(&self) -> bool {
        self.storage.borrow().is_upgraded()
    }

    /// The first host function that the module imports, and that a copy's program may lack.
    pub fn unshared_import(&self, module: &[u8]) -> Option<&'static str> {
        super::imports::first_after(self.storage.borrow().format(), module)
    }

    pub fn new(storage: Box<dyn Storage>, checkpointed: u32, seed: u64) -> Rc<Self> {
        Rc::new(Self {
            books: Books {
                epoch: Cell::new(checkpointed + 1),
                checkpointed: Cell::new(checkpointed),
                ..Books::default()
            },
            storage: storage.into(),
            hasher: FixedState::with_seed(seed),
            last_stored_id: Cell::new(u64::MAX),
            changed: Cell::default(),
            loaded_bytes: Cell::default(),
            written_bytes: Cell::default(),
            look_ups: Cell::default(),
            key_buffer: RefCell::default(),
            footprints: Footprints::default(),
            misses: Misses::default(),
        })
    }

    /// Whether this local ID was drawn after the last checkpoint, so that every row under it is in memory.
    #[inline]
    pub fn is_young(&self, id: u64) -> bool {
        id > self.last_stored_id.get()
    }

    #[inline]
    pub fn note_change(&self, tag: u8) {
        assert!(!self.misses.is_probing.get(), "a probe changes nothing");
        self.changed.update(|tags| tags | 1 << tag);
        self.count_written(CHANGE_BYTES);
    }

    #[inline]
    pub fn count_written(&self, bytes: u64) {
        self.written_bytes.update(|written| written + bytes);
    }
}

pub(super) struct Cached<V> {
    pub value: V,
    /// The epoch of its last write.
    pub written: u32,
    /// The epoch in which it was created, if no checkpoint can have an earlier row with its key.
    pub born: u32,
    /// Roughly its size in memory. If it was written in this epoch, it has added that to the pinned bytes.
    pub weight: u32,
    /// The last step whose footprint has it.
    pub step: u16,
    pub changed: bool,
    /// No record has it yet.
    pub unlogged: bool,
    pub used: bool,
    /// See [`Budget::keeps`].
    pub life: u8,
    pub indexed: bool,
}

impl<V> Cached<V> {
    /// A row of so many bytes that has just been read from the storage.
    pub fn loaded<K: Key>(backing: &Backing, tag: u8, key: &K, value: V, bytes: usize) -> Self {
        let weight = bytes + ROW_OVERHEAD_BYTES;
        backing.loaded_bytes.update(|loaded| loaded + weight);
        let life = backing.budget.first_life(read_hash(&backing.hasher, tag, key));
        Self { weight: weight as u32, life, ..Self::new(value) }
    }

    pub fn new(value: V) -> Self {
        Self {
            value,
            written: 0,
            born: 0,
            weight: 0,
            step: 0,
            changed: false,
            unlogged: false,
            used: false,
            life: 0,
            indexed: false,
        }
    }
}

pub(crate) struct Table<K, V, B = Rc<Backing>> {
    pub(super) tag: u8,
    pub(super) backing: B,
    pub(super) cache: Cache<K, Cached<V>>,
    pub(super) tombstones: Tombstones<K>,
    /// Rows to log. A place may have been freed or reused since, so only a row's own flag counts.
    pub(super) changed: Vec<Place>,
    pub(super) rows: u64,
    /// When this equals `rows`, a key that is not in memory is absent.
    pub(super) cached_rows: u64,
    pub(super) absences: Absences<K>,
    /// Every live row that the storage may lack, but for those that are `unsorted`. Unless the table is `ordered`, it is
    /// built on the first scan and dropped when idle.
    pub(super) index: Option<BTreeSet<K>>,
    pub(super) unsorted: Option<Unsorted<K>>,
    pub(super) ordered: bool,
    /// Its keys' serial numbers are local IDs.
    pub(super) is_numbered: bool,
    /// All of it stays in memory.
    pub(super) is_resident: bool,
    /// The last heavy row that was read while the budget was overrun.
    pub(super) passing: Option<K>,
    /// How many more eviction passes the index outlasts, unless there is another scan.
    pub(super) index_lease: u8,
    /// A range with no live row, so that a table used as a queue does not rescan its tombstones.
    pub(super) gap: Option<(K, K)>,
    pub(super) frozen: Option<Frozen<K, V>>,
}

pub(super) fn decode<V: Row>(bytes: &[u8]) -> V {
    postcard::from_bytes(bytes).expect("a row that passed its checksum decodes")
}

impl<K: Key, V: Row> Table<K, V> {
    pub fn new(tag: u8, ordered: bool, backing: &Rc<Backing>) -> Self {
        let (cache, tombstones) =
            (Cache::new(backing.hasher.clone(), 0), Tombstones::new(backing.hasher.clone()));
        Self { tag, cache, tombstones, index: ordered.then(BTreeSet::new), ordered, ..Self::hollow(backing) }
    }

    /// See [`Cache::hollow`].
    pub(super) fn hollow(backing: &Rc<Backing>) -> Self {
        Self {
            tag: 0,
            backing: backing.clone(),
            cache: Cache::hollow(),
            tombstones: Tombstones::hollow(),
            changed: Vec::new(),
            rows: 0,
            cached_rows: 0,
            absences: Absences::new(&backing.hasher),
            index: None,
            unsorted: None,
            ordered: false,
            is_numbered: false,
            is_resident: false,
            passing: None,
            index_lease: 0,
            gap: None,
            frozen: None,
        }
    }

    /// For a table that is mostly scanned one family at a time. See [`Unsorted`].
    pub fn in_families(self, family: fn(&K) -> Family) -> Self {
        let (index, unsorted) = (Some(BTreeSet::new()), Some(Unsorted::new(family)));
        let table = self.appended(family);
        Self { index, unsorted, ordered: true, cache: table.cache.in_families(Some(family)), ..table }
    }

    /// For a table whose families may be added to in key order. See [`Absences`].
    pub fn appended(mut self, family: fn(&K) -> Family) -> Self {
        self.absences.family = Some(family);
        self
    }

    /// For a table whose keys end in a local ID. The storage has no row for an ID that was drawn after its checkpoint.
    pub fn numbered(self) -> Self {
        Self { is_numbered: true, ..self }
    }

    /// Reads all of a small table, so that no step ever has to.
    pub fn keep_resident(&mut self, first: &K) {
        self.is_resident = true;
        self.keys(first, usize::MAX, |_| true).iter().for_each(|key| _ = self.locate(key));
    }

    pub fn len(&self) -> u64 {
        self.rows
    }

    pub fn is_empty(&self) -> bool {
        self.rows == 0
    }

    #[inline]
    pub fn get(&mut self, key: &K) -> Option<&V> {
        let place = self.locate(key)?;
        Some(&self.cache.row(place).value)
    }

    /// The row will be logged whether or not the caller changes it.
    #[inline]
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.locate(key).map(|place| self.change(place))
    }

    /// Adds a row that the caller knows to be absent, without reading the storage.
    #[inline]
    pub fn create(&mut self, key: K, value: V) {
        assert!(self.cache.search(&key).is_none(), "a created row was absent");
        self.create_absent(key, value);
    }

    /// Adds a row whose key has never been used, which saves looking for its tombstone.
    #[inline]
    pub fn create_new(&mut self, key: K, value: V) {
        debug_assert!(self.cache.search(&key).is_none() && !self.tombstones.hides(&key));
        self.add(key, value, Tombstone::default());
    }

    /// Returns the row that it replaces.
    pub fn put(&mut self, key: K, value: V) -> Option<V> {
        if let Some(old) = self.get_mut(&key) {
            return Some(std::mem::replace(old, value));
        }
        self.create_absent(key, value);
        None
    }

    /// The row, and where [`Self::set`] will probably find it.
    #[inline]
    pub fn get_with_place(&mut self, key: &K) -> Option<(&V, Place)> {
        self.locate(key).map(|place| (&self.cache.row(place).value, place))
    }

    /// Puts or removes a row, and returns the old one. The caller has `found` it or knows that there is none, which saves a search.
    #[inline(always)]
    pub fn set(&mut self, found: Option<Place>, key: K, value: Option<V>) -> Option<V> {
        let place = found
            .and_then(|place| if self.cache.holds(place, &key) { Some(place) } else { self.locate(&key) });
        match (place, value) {
            (Some(place), Some(value)) => Some(std::mem::replace(self.change(place), value)),
            (Some(place), None) => Some(self.remove_at(place, &key)),
            (None, Some(value)) => {
                self.create_absent(key, value);
                None
            }
            (None, None) => None,
        }
    }

    #[inline]
    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.locate(key).map(|place| self.remove_at(place, key))
    }

    /// Removes a row that the caller knows to be there, without reading the storage.
    pub fn remove_unread(&mut self, key: &K) {
        if self.frozen.is_some() || self.cache.search(key).is_some() {
            return drop(self.remove(key));
        }
        assert!(self.cached_rows < self.rows && !self.tombstones.hides(key), "a removed row was there");
        self.tombstones.insert(key, Tombstone { stored: true, unlogged: true }, self.backing.epoch.get());
        self.backing.note_change(self.tag);
        self.rows -= 1;
    }

    /// Brings a row into memory, if there is one. Most look-ups are of the last row again, or in an empty table.
    #[inline(always)]
    pub(super) fn locate(&mut self, key: &K) -> Option<Place> {
        self.backing.look_ups.update(|count| count + 1);
        let step = self.backing.footprints.step();
        match self.cache.last(key) {
            Some((place, row)) if row.used && step.is_none_or(|step| step == row.step) => Some(place),
            None if self.rows == 0 => None,
            _ => self.look_up(key),
        }
    }

    #[inline(never)]
    fn look_up(&mut self, key: &K) -> Option<Place> {
        match self.cache.find(key) {
            Some(place) => {
                self.cache.row_mut(place).used = true;
                self.leave_footprint(place);
                Some(place)
            }
            None if self.cached_rows == self.rows => None,
            None if self.is_resident => self.load(key),
            None => self.load_within_budget(key),
        }
    }

    /// One step may read any number of heavy rows. Once those overrun the budget, each takes the place of the last.
    #[inline(never)]
    fn load_within_budget(&mut self, key: &K) -> Option<Place> {
        let is_overrun = self.backing.budget.is_overrun();
        // A row that the step has seen must not look absent later, and trying the step again would bring it no nearer.
        let was_probing = self.backing.misses.is_probing.get();
        self.backing.misses.is_probing.set(was_probing && !is_overrun);
        let place = self.load(key);
        self.backing.misses.is_probing.set(was_probing);
        let weight = self.cache.row(place?).weight as usize;
        if weight >= HEAVY_ROW_BYTES {
            self.backing.budget.heavy_bytes.update(|heavy| heavy + weight);
            if is_overrun && let Some(last) = self.passing.replace(key.clone()).filter(|last| last != key) {
                self.shed(&last);
            }
        }
        place
    }

    /// Lets go of a row, if it is still as it was read from the storage.
    fn shed(&mut self, key: &K) {
        let Some(place) = self.cache.search(key) else { return };
        let row = self.cache.row(place);
        if !row.changed && row.written == 0 && !row.indexed {
            self.cache.remove(place);
            self.absences.evicted(key);
            self.cached_rows -= 1;
        }
    }

    /// For a key that has no row in memory.
    #[inline]
    pub(super) fn is_known_absent(&self, key: &K) -> bool {
        let is_new = self.is_numbered && key.serial().is_some_and(|id| self.backing.is_young(id));
        is_new || self.absences.covers(key) || self.tombstones.hides(key)
    }

    #[inline(never)]
    fn load(&mut self, key: &K) -> Option<Place> {
        if self.is_known_absent(key) {
            return None;
        }
        let (backing, cache, mut place) = (&*self.backing, &mut self.cache, None);
        let mut buffer = backing.key_buffer.borrow_mut();
        write_key(&mut buffer, self.tag, key);
        let is_read = backing.get(&buffer, &mut |bytes| {
            place = Some(
                cache
                    .insert(key.clone(), Cached::loaded(backing, buffer[0], key, decode(bytes), bytes.len())),
            );
        });
        match place {
            Some(_) => self.cached_rows += 1,
            None if is_read => self.absences.note(key, &buffer, backing),
            None => {}
        }
        drop(buffer);
        place.inspect(|place| self.leave_footprint(*place))
    }
}

/// Neighbouring serial numbers differ only in the low six bits, so the budget notes their reads in one word. A walk
/// would otherwise miss the processor's cache at every row.
#[inline]
fn read_hash<K: Key>(hasher: &FixedState, tag: u8, key: &K) -> u64 {
    match key.serial() {
        Some(serial) => hasher.hash_one((tag, key.with_serial(serial / 64 * 64))) ^ (serial % 64),
        None => hasher.hash_one((tag, key)),
    }
}

#[inline]
pub(super) fn write_key<K: Key>(buffer: &mut Vec<u8>, tag: u8, key: &K) {
    buffer.clear();
    buffer.push(tag);
    key.write(buffer);
}

/// What the commit path needs of every table, whatever its types.
pub(crate) trait AnyTable {
    fn rows(&self) -> u64;
    /// Once the log has been replayed.
    fn set_rows(&mut self, rows: u64);
    /// Logs the rows changed since the last call.
    fn log(&mut self, record: &mut record::Writer);
    /// Applies a logged change, whose key starts with this table's tag. Returns `None` if it is malformed.
    fn replay(&mut self, change: Change<'_>) -> Option<()>;
    /// Looks at `count` places from `from` on, and lets go of their checkpointed rows: those that the budget does not
    /// keep, or with `all`, every one. Returns how many places there are.
    fn evict(&mut self, from: usize, count: usize, all: bool) -> usize;
    /// Roughly the memory that keeping it frozen takes.
    fn frozen_bytes(&self) -> usize;
    fn thaw(&mut self);
    /// Roughly the memory of its cached rows. It looks at every one.
    fn cached_bytes(&mut self) -> usize;
}

impl<K: Key, V: Row> AnyTable for Table<K, V> {
    fn rows(&self) -> u64 {
        self.rows
    }

    fn set_rows(&mut self, rows: u64) {
        self.end_replay();
        self.rows = rows;
    }

    fn frozen_bytes(&self) -> usize {
        self.frozen.as_ref().map_or(0, Frozen::bytes)
    }

    fn cached_bytes(&mut self) -> usize {
        let rows = self.cache.range(0..usize::MAX).filter_map(|place| self.cache.at(place));
        rows.map(|(_, row)| row.weight as usize).sum()
    }

    fn thaw(&mut self) {
        self.frozen = None;
    }

    fn replay(&mut self, change: Change<'_>) -> Option<()> {
        let (key, value, weight) = match change {
            Change::Put { key, value } | Change::Create { key, value } => {
                (key, Some(postcard::from_bytes(value).ok()?), value.len() + ROW_OVERHEAD_BYTES)
            }
            Change::Delete { key } => (key, None, 0),
            Change::DeleteRange { from, to } => {
                let [from, to] = [from, to].map(|key| K::read(&mut key.get(1..)?));
                return Some(from?..to?)
                    .filter(|range| !range.is_empty())
                    .map(|range| self.replay_range(range));
            }
        };
        let key = K::read(&mut key.get(1..)?)?;
        let epoch = self.backing.epoch.get();
        let old = self.cache.search(&key).map(|place| self.cache.remove(place));
        let unpinned = old.as_ref().filter(|old| old.written == epoch).map_or(0, |old| old.weight as usize);
        self.backing.pinned_bytes.update(|pinned| pinned.saturating_sub(unpinned) + weight);
        let born = old.map(|old| old.born);
        self.index.as_mut().map(|index| index.remove(&key));
        self.cached_rows = self.cached_rows + u64::from(value.is_some()) - u64::from(born.is_some());
        let Some(value) = value else {
            if born != Some(epoch) {
                self.tombstones.insert(&key, Tombstone { stored: true, unlogged: false }, epoch);
            }
            return Some(());
        };
        let is_new = !self.tombstones.take(&key).stored && matches!(change, Change::Create { .. });
        let born = born.unwrap_or(if is_new { epoch } else { 0 });
        self.insert_new(key, Cached { born, written: epoch, weight: weight as u32, ..Cached::new(value) });
        Some(())
    }

    fn log(&mut self, record: &mut record::Writer) {
        self.log_rows(record);
    }

    fn evict(&mut self, from: usize, count: usize, all: bool) -> usize {
        self.evict_rows(from, count, all)
    }
}
