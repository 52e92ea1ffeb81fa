//! The table of all vats' maps. Most rows are here, so it is divided into shards, which other threads can work on.
//!
//! All the maps of an object are in one shard. Only memory is divided: the rows are stored as one table.

mod away;
mod lent;

use std::{array, mem, ops::Range, rc::Rc, sync::Arc};

use vatkeep_wire::record::{self, Change};

pub use self::away::Chore;
use self::away::{Away, Order};
pub(crate) use self::lent::{LentMaps, MapReads, Writes};
use super::{
    AnyTable, Backing, Cold, Key, MapKey, Message, ObjectId, Place, Scope, Table,
    frozen::Frozen,
    scan::{at_most, merge},
    set_bits,
};

pub(crate) const MAPS_TAG: u8 = 8;
const SHARDS: usize = 32;
/// How many places a shard that is away evicts at a time.
const EVICTED_PLACES: usize = 512;

type Shard = Table<MapKey, Message>;
/// A bit for each shard.
type Shards = u128;
const ALL: Shards = (1 << SHARDS) - 1;

#[inline]
fn shard_of(owner: ObjectId) -> usize {
    (owner.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - SHARDS.ilog2())) as usize
}

pub(crate) struct Maps {
    backing: Rc<Backing>,
    /// `None` for one that is away, or has never been used.
    home: [Option<Box<Shard>>; SHARDS],
    away: Option<Arc<[Away; SHARDS]>>,
    rows: u64,
    /// Those that were not in memory at the boot. Any shard may have them all.
    unseen_rows: u64,
    frozen: Option<Frozen<MapKey, Message>>,
    /// Other threads are at hand, so shards are logged and evicted away.
    has_help: bool,
    are_away: Shards,
    unlogged: Shards,
    /// Those with orders that no thread has been offered, and about how many rows those concern.
    unoffered: (Shards, usize),
    /// How many writes have been ordered since the last record.
    ordered_rows: usize,
    /// Those that the eviction pass has yet to finish, and the place that it has reached in each.
    unevicted: Shards,
    evicted_places: [usize; SHARDS],
}

impl Maps {
    pub fn new(backing: &Rc<Backing>) -> Self {
        Self {
            backing: backing.clone(),
            home: array::from_fn(|_| None),
            away: None,
            rows: 0,
            unseen_rows: 0,
            frozen: None,
            has_help: false,
            are_away: 0,
            unlogged: 0,
            unoffered: (0, 0),
            ordered_rows: 0,
            unevicted: 0,
            evicted_places: [0; SHARDS],
        }
    }

    #[inline]
    fn shard(&mut self, nth: usize) -> &mut Shard {
        if self.home[nth].is_none() {
            self.bring_home(nth);
        }
        self.home[nth].as_mut().expect("it is home")
    }

    fn new_shard(&self) -> Shard {
        let mut shard = Shard::new(MAPS_TAG, false, &self.backing).in_families(|key| (key.0.0, key.1));
        shard.rows = self.unseen_rows;
        shard.frozen = self.frozen.as_ref().map(|frozen| Frozen::at(frozen.cursor.clone()));
        shard
    }

    /// All that have been used.
    fn all_at_home(&mut self) -> impl Iterator<Item = &mut Box<Shard>> {
        set_bits(self.are_away).for_each(|nth| self.bring_home(nth));
        self.home.iter_mut().flatten()
    }

    pub fn set_help(&mut self, has_help: bool) {
        if mem::replace(&mut self.has_help, has_help) && !has_help {
            _ = self.all_at_home();
        }
    }
}

/// Each is the [`Table`]'s method of the same name.
impl Maps {
    pub fn len(&self) -> u64 {
        self.rows
    }

    #[inline]
    pub fn get(&mut self, key: &MapKey) -> Option<&Message> {
        self.shard(shard_of(key.0)).get(key)
    }

    #[inline]
    pub fn read(&mut self, key: &MapKey) -> Result<Option<&Message>, Cold> {
        self.shard(shard_of(key.0)).read(key)
    }

    #[inline]
    pub fn get_with_place(&mut self, key: &MapKey) -> Option<(&Message, Place)> {
        self.shard(shard_of(key.0)).get_with_place(key)
    }

    #[inline(always)]
    pub fn set(&mut self, found: Option<Place>, key: MapKey, value: Option<Message>) -> Option<Message> {
        let (nth, is_put) = (shard_of(key.0), value.is_some());
        let old = self.shard(nth).set(found, key, value);
        self.rows = self.rows + u64::from(is_put) - u64::from(old.is_some());
        self.unlogged |= 1 << nth;
        old
    }

    pub fn remove(&mut self, key: &MapKey) -> Option<Message> {
        let (_, place) = self.get_with_place(key)?;
        self.set(Some(place), key.clone(), None)
    }

    /// The keys must have one owner.
    pub fn expect(&mut self, keys: &[MapKey]) {
        keys.first().into_iter().for_each(|first| self.shard(shard_of(first.0)).expect(keys));
    }

    /// The range must be within one map.
    pub fn remove_all(&mut self, range: Range<MapKey>, keys: &[MapKey]) {
        let nth = shard_of(range.start.0);
        self.shard(nth).remove_all(range, keys);
        self.rows -= keys.len() as u64;
        self.unlogged |= 1 << nth;
    }

    /// The range must be within one map.
    pub fn scan_range(&mut self, range: Range<&MapKey>, visit: impl FnMut(&MapKey, &Message) -> bool) {
        self.shard(shard_of(range.start.0)).scan_until(Scope::Family, range.start, Some(range.end), visit);
    }

    /// The scope must be within one owner.
    pub fn scan_within(&mut self, scope: Scope, from: &MapKey, visit: impl FnMut(&MapKey, &Message) -> bool) {
        assert!(!matches!(scope, Scope::Table));
        self.shard(shard_of(from.0)).scan_within(scope, from, visit);
    }

    pub fn freeze(&mut self, first: MapKey) {
        self.all_at_home().for_each(|shard| shard.freeze(first.clone()));
        self.frozen = Some(Frozen::at(first));
    }

    pub fn read_frozen(&mut self, limit: usize, visit: impl FnMut(&MapKey, &Message)) -> bool {
        let Some(mut frozen) = self.frozen.take() else { return false };
        self.all_at_home().filter_map(|shard| shard.frozen.take()).for_each(|later| frozen.absorb(later));
        self.frozen = frozen.read(&self.backing.clone(), |from, visit| self.slice(from, limit, visit), visit);
        let Some(Frozen { cursor, .. }) = &self.frozen else { return false };
        self.home.iter_mut().flatten().for_each(|shard| shard.freeze(cursor.clone()));
        true
    }

    fn slice(&mut self, from: &MapKey, limit: usize, visit: impl FnMut(&MapKey, &Message)) -> Option<MapKey> {
        if self.rows == 0 {
            return None;
        }
        self.all_at_home().for_each(|shard| shard.sort_new_rows(Scope::Table, None, None));
        let (unused, mut next) = (self.new_shard(), None);
        let recent = |start: &MapKey| {
            let indexes = self.home.iter().flatten().filter_map(|shard| shard.index.as_ref());
            let mut all = Vec::from_iter(indexes.map(|index| index.range(start..).peekable()));
            std::iter::from_fn(move || {
                let firsts = all.iter_mut().filter_map(|keys| Some((*keys.peek()?, keys)));
                firsts.min_by_key(|(first, _)| *first)?.1.next()
            })
        };
        merge(
            |key: &MapKey| self.home[shard_of(key.0)].as_deref().unwrap_or(&unused),
            (from, &mut None),
            |_| true,
            recent,
            |start, visit| self.backing.scan_from(MAPS_TAG, start, visit),
            at_most(limit, &mut next, visit),
        );
        next
    }
}

impl AnyTable for Maps {
    fn rows(&self) -> u64 {
        self.rows
    }

    fn set_rows(&mut self, rows: u64) {
        self.all_at_home().for_each(|shard| shard.end_replay());
        let unseen_rows = rows - self.all_at_home().map(|shard| shard.cached_rows).sum::<u64>();
        self.all_at_home().for_each(|shard| shard.rows = shard.cached_rows + unseen_rows);
        (self.rows, self.unseen_rows) = (rows, unseen_rows);
    }

    fn log(&mut self, record: &mut record::Writer) {
        let unlogged = mem::take(&mut self.unlogged);
        set_bits(unlogged & !self.are_away).for_each(|nth| self.shard(nth).log(record));
        if unlogged & self.are_away != 0 {
            self.collect(unlogged & self.are_away, |abroad| record.append(&mut abroad.record));
        }
    }

    fn replay(&mut self, change: Change<'_>) -> Option<()> {
        self.shard(shard_of(ObjectId::read(&mut change.key().get(1..)?)?)).replay(change)
    }

    /// It keeps its own place in the pass, and says only whether there is more.
    fn evict(&mut self, from: usize, count: usize, all: bool) -> usize {
        if from == 0 {
            (self.unevicted, self.evicted_places) = (ALL, [0; SHARDS]);
        }
        if self.has_help && !all {
            self.evict_away();
        } else {
            let mut left = count;
            while let Some(nth) = set_bits(self.unevicted).next().filter(|_| left > 0) {
                let from = self.evicted_places[nth];
                let is_used = self.home[nth].is_some() || self.are_away >> nth & 1 == 1;
                let places = if is_used { self.shard(nth).evict(from, left, all) } else { 0 };
                self.evicted_places[nth] += left;
                self.unevicted &= !(Shards::from(from + left >= places) << nth);
                left = left.saturating_sub(places.saturating_sub(from));
            }
        }
        if self.unevicted == 0 { 0 } else { usize::MAX }
    }

    fn frozen_bytes(&self) -> usize {
        let at_home: usize = self.home.iter().flatten().map(|shard| shard.frozen_bytes()).sum();
        at_home + self.frozen.as_ref().map_or(0, Frozen::bytes)
    }

    fn thaw(&mut self) {
        self.all_at_home().for_each(|shard| shard.thaw());
        self.frozen = None;
    }

    fn cached_bytes(&mut self) -> usize {
        self.all_at_home().map(|shard| shard.cached_bytes()).sum()
    }
}

impl Maps {
    /// Has other threads begin to encode the rows for the next record. None may change until it has been written.
    pub fn begin_to_log(&mut self) {
        let rows = mem::take(&mut self.ordered_rows);
        set_bits(self.unlogged & self.are_away).for_each(|nth| self.order(nth, Order::Log, 0));
        self.unoffered.1 += rows;
    }

    /// Waits for the last slice of each shard, and orders the next.
    fn evict_away(&mut self) {
        self.collect(self.unevicted & self.are_away, |_| {});
        let (is_tight, bytes) = self.backing.budget.allowance();
        for nth in set_bits(self.unevicted) {
            let places = self.evicted_places[nth]..self.evicted_places[nth] + EVICTED_PLACES;
            self.evicted_places[nth] = places.end;
            let allowance = (is_tight, bytes / self.unevicted.count_ones() as usize);
            let order = Order::Evict { places, checkpointed: self.backing.checkpointed.get(), allowance };
            // Most of its places are free, or stay.
            self.order(nth, order, EVICTED_PLACES / 8);
        }
    }

    /// Whether the eviction pass has left its next slice to other threads.
    pub fn is_evicting_away(&self) -> bool {
        self.has_help && self.unevicted != 0
    }
}
