//! Work on many rows of a table at once.

use std::ops::Range;

use smallvec::SmallVec;

use super::{Key, Row, Scope, Table, cache::Place};

/// So many rows are fetched into the processor's cache at a time, and are still there when they are read.
pub(crate) const EXPECTED_ROWS: usize = 32;
/// What a row of a deleted range costs in memory while a checkpoint takes it.
const DELETED_BYTES: usize = 64;

impl<K: Key, V: Row> Table<K, V> {
    /// Says that up to [`EXPECTED_ROWS`] keys are about to be read. One by one, each would wait for memory several times.
    pub fn expect(&mut self, keys: &[K]) {
        let mut lacking = SmallVec::<[_; EXPECTED_ROWS]>::new();
        self.cache.expect(keys, |key| lacking.push(key));
        lacking.retain(|key| self.cached_rows < self.rows && !self.absences.is_past_frontier(key));
        if lacking.len() < 2 {
            return;
        }
        let (mut buffer, mut ends) =
            (self.backing.key_buffer.borrow_mut(), SmallVec::<[_; EXPECTED_ROWS]>::new());
        buffer.clear();
        for key in lacking {
            buffer.push(self.tag);
            key.write(&mut buffer);
            ends.push(buffer.len());
        }
        let starts = [0].into_iter().chain(ends.iter().copied());
        let stored: SmallVec<[_; EXPECTED_ROWS]> =
            starts.zip(&ends).map(|(start, end)| &buffer[start..*end]).collect();
        self.backing.storage.borrow_mut().expect(&stored);
    }

    /// Removes the rows of a range, which are exactly those with these keys, in order, and reads none of them.
    pub fn remove_all(&mut self, range: Range<K>, keys: &[K]) {
        if self.frozen.is_some() || !self.backing.is_upgraded() {
            return keys.iter().for_each(|key| self.remove_unread(key));
        }
        let Some(first) = keys.first() else { return };
        for keys in keys.chunks(EXPECTED_ROWS) {
            let mut lacking = SmallVec::<[_; EXPECTED_ROWS]>::new();
            self.cache.expect(keys, |key| lacking.push(key));
            for key in keys.iter().filter(|_| lacking.len() < keys.len()) {
                self.cache.search(key).into_iter().for_each(|place| self.forget_row(place));
            }
        }
        self.rows -= keys.len() as u64;
        self.backing.note_change(self.tag);
        self.backing.pinned_bytes.update(|pinned| pinned + DELETED_BYTES * keys.len());
        self.tombstones.ranges.unlogged.push(first.clone()..range.end.clone());
        self.tombstones.ranges.hide(range, self.backing.epoch.get());
    }

    /// Takes a row out of memory, and leaves no tombstone.
    fn forget_row(&mut self, place: Place) {
        if let Some(index) = self.index.as_mut().filter(|_| self.cache.row(place).indexed) {
            index.remove(self.cache.key(place));
        }
        let row = self.cache.remove(place);
        if row.written == self.backing.epoch.get() {
            self.backing.pinned_bytes.update(|pinned| pinned.saturating_sub(row.weight as usize));
        }
        self.cached_rows -= 1;
    }

    /// Only the rows that no checkpoint has are sure to be found. The rest are left to [`Self::end_replay`].
    pub(super) fn replay_range(&mut self, range: Range<K>) {
        self.build_index();
        self.sort_new_rows(Scope::Family, Some(&range.start), Some(&range.end));
        let recent = Vec::from_iter(self.index.iter().flat_map(|index| index.range(range.clone())).cloned());
        for key in recent {
            self.forget_row(self.cache.search(&key).expect("indexed rows are in memory"));
        }
        let ranges = &mut self.tombstones.ranges;
        let all = ranges.replayed.take().unwrap_or(range.clone());
        ranges.replayed = Some(all.start.min(range.start.clone())..all.end.max(range.end.clone()));
        ranges.hide(range, self.backing.epoch.get());
    }

    pub(super) fn end_replay(&mut self) {
        let Some(all) = self.tombstones.ranges.replayed.take() else { return };
        let checkpointed = self.backing.checkpointed.get();
        self.tombstones.ranges.forget(checkpointed);
        self.absences.clear();
        for place in self.cache.range(0..usize::MAX) {
            if self.cache.at(place).is_some_and(|(key, row)| row.written <= checkpointed && all.contains(key))
            {
                self.forget_row(place);
            }
        }
    }
}
