//! Changing, logging and evicting the rows that a table has in memory. None of it reads the storage, so any thread can do it.

use vatkeep_wire::record;

use super::{
    Backing, Key, Row, Scope, Table,
    cache::Place,
    frozen::Frozen,
    table::{Cached, Keeper, ROW_OVERHEAD_BYTES},
    tombstones::Tombstone,
};

/// Roughly what a deleted row costs in memory, here and while a checkpoint takes it.
const TOMBSTONE_BYTES: usize = 96;
const PREFETCHED_ROWS: usize = 8;

impl<K, V, B> Table<K, V, B> {
    pub(super) fn kept_by<C>(self, backing: C) -> Table<K, V, C> {
        let Self {
            backing: _,
            tag,
            cache,
            tombstones,
            changed,
            rows,
            cached_rows,
            absences,
            index,
            unsorted,
            ordered,
            is_numbered,
            is_resident,
            passing,
            index_lease,
            gap,
            frozen,
        } = self;
        Table {
            backing,
            tag,
            cache,
            tombstones,
            changed,
            rows,
            cached_rows,
            absences,
            index,
            unsorted,
            ordered,
            is_numbered,
            is_resident,
            passing,
            index_lease,
            gap,
            frozen,
        }
    }
}

impl<K: Key, V: Row, B: Keeper> Table<K, V, B> {
    #[inline]
    pub(super) fn change(&mut self, place: Place) -> &mut V {
        if !self.cache.row(place).changed || self.frozen.is_some() {
            self.begin_change(place);
        }
        &mut self.cache.row_mut(place).value
    }

    #[inline]
    pub(super) fn create_absent(&mut self, key: K, value: V) {
        self.absences.created(&key);
        let tombstone = self.tombstones.take(&key);
        self.add(key, value, tombstone);
    }

    #[inline]
    pub(super) fn add(&mut self, key: K, value: V, tombstone: Tombstone) {
        self.rows += 1;
        self.cached_rows += 1;
        if let Some((from, upto)) = &mut self.gap
            && key >= *from
            && key < *upto
        {
            upto.clone_from(&key);
        }
        save_frozen(&mut self.frozen, &key, None);
        let row = Cached {
            born: if tombstone.stored { 0 } else { self.backing.books().epoch.get() },
            changed: true,
            unlogged: !tombstone.stored && !tombstone.unlogged,
            ..Cached::new(value)
        };
        let place = self.insert_new(key, row);
        self.leave_footprint(place);
        self.changed.push(place);
        self.backing.note_row(self.tag, 0);
    }

    /// `place` is the one that the cache last found or filled.
    #[inline]
    pub(super) fn leave_footprint(&mut self, place: Place) {
        if let Some(Backing { footprints, .. }) = self.backing.backing()
            && let Some(step) = footprints.step()
            && std::mem::replace(&mut self.cache.row_mut(place).step, step) != step
        {
            self.cache.leave_footprint(footprints);
        }
    }

    /// Caches a row that the storage may lack, so that scans will find it.
    #[inline]
    pub(super) fn insert_new(&mut self, key: K, mut row: Cached<V>) -> Place {
        if let (Some(index), None) = (&mut self.index, &self.unsorted) {
            index.insert(key.clone());
            row.indexed = true;
        }
        let place = self.cache.insert(key, row);
        if let Some(unsorted) = &mut self.unsorted {
            unsorted.note(self.cache.key(place), place, self.backing.books().epoch.get());
        }
        place
    }

    #[inline]
    pub(super) fn remove_at(&mut self, place: Place, key: &K) -> V {
        let (row, epoch) = (self.cache.row(place), self.backing.books().epoch.get());
        save_frozen(&mut self.frozen, key, Some(row));
        // A row that has come and gone since leaves nothing to hide from the reader.
        if let Some(frozen) = self.frozen.as_mut().filter(|it| matches!(it.saved.get(key), Some(None))) {
            frozen.saved.remove(key);
        }
        if row.written == epoch {
            self.backing.books().pinned_bytes.update(|pinned| pinned.saturating_sub(row.weight as usize));
        }
        if !row.unlogged {
            self.tombstones.insert(key, Tombstone { stored: row.born != epoch, unlogged: true }, epoch);
        }
        if row.indexed
            && let Some(index) = &mut self.index
        {
            index.remove(key);
        }
        self.backing.note_row(self.tag, 0);
        self.rows -= 1;
        self.cached_rows -= 1;
        self.cache.remove(place).value
    }

    /// Notes that a row is about to change.
    fn begin_change(&mut self, place: Place) {
        let (key, row) = self.cache.at_mut(place).expect("the place was just found");
        save_frozen(&mut self.frozen, key, Some(row));
        if !std::mem::replace(&mut row.changed, true) {
            self.changed.push(place);
            self.backing.note_row(self.tag, u64::from(row.weight).saturating_sub(ROW_OVERHEAD_BYTES as u64));
        }
    }

    pub(super) fn log_rows(&mut self, record: &mut record::Writer) {
        let (epoch, mut pinned) = (self.backing.books().epoch.get(), self.backing.books().pinned_bytes.get());
        let tagged = |key: &K, out: &mut Vec<u8>| {
            out.push(self.tag);
            key.write(out);
        };
        for range in self.tombstones.ranges.unlogged.drain(..) {
            let [mut from, mut to] = [Vec::new(), Vec::new()];
            tagged(&range.start, &mut from);
            tagged(&range.end, &mut to);
            record.push(record::Change::DeleteRange { from: &from, to: &to });
            self.backing.books().rows_logged.update(|count| count + 1);
        }
        // A long batch's first rows have left the processor's cache again.
        self.changed.iter().take(PREFETCHED_ROWS).for_each(|place| self.cache.prefetch(*place));
        for (nth, &place) in self.changed.iter().enumerate() {
            if let Some(ahead) = self.changed.get(nth + PREFETCHED_ROWS) {
                self.cache.prefetch(*ahead);
            }
            let Some((key, row)) = self.cache.at_mut(place).filter(|(_, row)| row.changed) else { continue };
            let bytes = record.put(row.unlogged, |out| tagged(key, out), &row.value);
            self.backing.books().rows_logged.update(|count| count + 1);
            if row.written == epoch {
                pinned = pinned.saturating_sub(row.weight as usize);
            }
            (row.changed, row.unlogged, row.written) = (false, false, epoch);
            row.weight = (bytes + ROW_OVERHEAD_BYTES) as u32;
            pinned += row.weight as usize;
        }
        self.tombstones.take_unlogged(|key, stored| {
            record.delete(|out| tagged(key, out));
            self.backing.books().rows_logged.update(|count| count + 1);
            pinned += if stored { TOMBSTONE_BYTES } else { 0 };
        });
        self.changed.clear();
        self.changed.shrink_to(4096);
        self.backing.books().pinned_bytes.set(pinned);
    }

    pub(super) fn evict_rows(&mut self, from: usize, count: usize, all: bool) -> usize {
        if from == 0 && all {
            self.absences.clear();
        }
        if from == 0 && !self.ordered {
            self.index_lease = self.index_lease.saturating_sub(1);
            self.index.take_if(|_| self.index_lease == 0);
        }
        let (checkpointed, places) = (self.backing.books().checkpointed.get(), self.cache.places());
        if let (0, Some(unsorted)) = (from, &mut self.unsorted) {
            unsorted.forget(checkpointed);
        }
        self.absences.before_eviction(checkpointed);
        self.tombstones.ranges.forget(checkpointed);
        self.cache.remove_where(from..from + count, |key, row| {
            if row.changed || row.written > checkpointed {
                return false;
            }
            if std::mem::take(&mut row.indexed)
                && let Some(index) = &mut self.index
            {
                index.remove(key);
            }
            let (used, bytes) = (std::mem::take(&mut row.used), ROW_OVERHEAD_BYTES.max(row.weight as usize));
            let goes =
                !self.is_resident && (all || !self.backing.books().budget.keeps(used, &mut row.life, bytes));
            if goes {
                self.absences.evicted(key);
                self.cached_rows -= 1;
            }
            goes
        });
        if from + count >= places && self.changed.is_empty() && self.cache.is_sparse(all) {
            self.sort_new_rows(Scope::Table, None, None);
            self.cache.compact();
        }
        places.max(self.tombstones.evict(from..from + count, checkpointed, all))
    }
}

/// Keeps what a row was before its first change, if a reader of the frozen table has yet to reach it.
#[inline]
fn save_frozen<K: Key, V: Row>(frozen: &mut Option<Frozen<K, V>>, key: &K, row: Option<&Cached<V>>) {
    if let Some(frozen) = frozen
        && *key >= frozen.cursor
    {
        frozen.saved.entry(key.clone()).or_insert_with(|| {
            frozen.weight += row.map_or(0, |row| row.weight as usize);
            row.map(|row| (row.value.clone(), row.weight))
        });
    }
}
