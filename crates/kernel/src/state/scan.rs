//! Reading a table in key order: the checkpoint's rows merged with those that only memory has.
//!
//! Scans do not fill the cache, so a long one costs no memory.

use std::collections::BTreeMap;

use super::{
    Key, Scope,
    table::{Frozen, Row, Table, decode, write_key},
};

/// Keeping an index costs every write, and building one is a pause, so it outlasts a scan by this many eviction passes.
const INDEX_PASSES: u8 = 8;

impl<K: Key, V: Row> Table<K, V> {
    /// Shows `visit` each row from `from` on, until it returns false.
    pub fn scan(&mut self, from: &K, visit: impl FnMut(&K, &V) -> bool) {
        self.scan_within(Scope::Table, from, visit);
    }

    /// The same, up to the end of the scope.
    pub fn scan_within(&mut self, scope: Scope, from: &K, mut visit: impl FnMut(&K, &V) -> bool) {
        if self.is_empty() {
            return;
        }
        self.build_index();
        self.sort_new_rows(scope, Some(from));
        let (gap_start, start) = match self.gap.take() {
            Some((gap_start, gap_end)) if gap_start <= *from && *from <= gap_end => (gap_start, gap_end),
            _ => (from.clone(), from.clone()),
        };
        let mut first = None;
        self.merge(&start, |key, value| {
            // Rows beyond the scope may be missed, so the gap must end before them.
            let is_within = self.unsorted.as_ref().is_none_or(|unsorted| unsorted.reaches(scope, from, key));
            if is_within {
                first.get_or_insert_with(|| key.clone());
            }
            is_within && visit(key, value)
        });
        self.gap = Some((gap_start, first.unwrap_or(start)));
    }

    /// Up to `limit` keys from `from` on, for as long as `within` holds.
    pub fn keys(&mut self, from: &K, limit: usize, within: impl Fn(&K) -> bool) -> Vec<K> {
        let mut keys = Vec::new();
        self.scan(from, |key, _| {
            within(key) && {
                keys.push(key.clone());
                keys.len() < limit
            }
        });
        keys
    }

    /// Shows `visit` up to `limit` rows from `from` on. Returns the next key, if there is one.
    pub fn slice(&mut self, from: &K, limit: usize, mut visit: impl FnMut(&K, &V)) -> Option<K> {
        let (mut left, mut next) = (limit, None);
        self.scan(from, |key, value| {
            if left == 0 {
                next = Some(key.clone());
                return false;
            }
            left -= 1;
            visit(key, value);
            true
        });
        next
    }

    /// Begins to keep the table as it is now for [`Self::read_frozen`]. `first` is the least possible key.
    pub fn freeze(&mut self, first: K) {
        self.frozen = Some(Frozen { cursor: first, saved: BTreeMap::new(), weight: 0 });
    }

    /// Shows `visit` about `limit` more of the rows that the table had when it was frozen, in any order. Returns
    /// false, and thaws it, once there are no more.
    pub fn read_frozen(&mut self, limit: usize, mut visit: impl FnMut(&K, &V)) -> bool {
        let Some(Frozen { cursor, mut saved, mut weight }) = self.frozen.take() else { return false };
        let (backing, mut last) = (self.backing.clone(), None);
        let misses = backing.misses.noted.borrow().len();
        let mut next = self.slice(&cursor, limit, |key, value| {
            if !saved.contains_key(key) {
                visit(key, value);
                last = Some(key.clone());
            }
        });
        // A probe goes on from the last row that it showed, which must not be shown again.
        if backing.misses.noted.borrow().len() > misses {
            saved.extend(last.clone().map(|last| (last, None)));
            next = last.or(Some(cursor));
        }
        let later = next.as_ref().map(|next| saved.split_off(next)).unwrap_or_default();
        for (key, (value, saved_weight)) in saved.iter().filter_map(|(key, row)| Some((key, row.as_ref()?))) {
            weight -= *saved_weight as usize;
            visit(key, value);
        }
        self.frozen = next.map(|cursor| Frozen { cursor, saved: later, weight });
        self.frozen.is_some()
    }

    fn build_index(&mut self) {
        self.index_lease = INDEX_PASSES;
        if self.index.is_some() {
            return;
        }
        let checkpointed = self.backing.checkpointed.get();
        let keys = self.cache.range(0..usize::MAX).filter_map(|place| {
            let (key, row) = self.cache.at_mut(place)?;
            row.indexed = row.changed || row.written > checkpointed;
            row.indexed.then(|| key.clone())
        });
        self.index = Some(keys.collect());
    }

    pub(super) fn sort_new_rows(&mut self, scope: Scope, from: Option<&K>) {
        let (Some(unsorted), Some(index)) = (&mut self.unsorted, &mut self.index) else { return };
        let keys = unsorted.take(scope, from).filter_map(|place| {
            let (key, row) = self.cache.at_mut(place)?;
            (!std::mem::replace(&mut row.indexed, true)).then(|| key.clone())
        });
        // Building a tree from sorted keys is several times quicker than adding them to one.
        if index.is_empty() { *index = keys.collect() } else { index.extend(keys) }
    }

    fn merge(&self, start: &K, mut visit: impl FnMut(&K, &V) -> bool) {
        let cached = |key: &K| Some(&self.cache.row(self.cache.search(key)?).value);
        let indexed = |key: &K| cached(key).expect("indexed rows are live and in memory");
        let mut recent = self.index.as_ref().expect("the index was built").range(start..).peekable();
        let mut going = true;
        let mut start_bytes = self.backing.key_buffer.borrow_mut();
        write_key(&mut start_bytes, self.tag, start);
        let is_read = self.backing.scan(&start_bytes, &mut |key, value| {
            let Some((_, mut key)) = key.split_first().filter(|(tag, _)| **tag == self.tag) else {
                return false;
            };
            let key = K::read(&mut key).expect("a key that passed its checksum decodes");
            while going && let Some(earlier) = recent.next_if(|recent| **recent < key) {
                going = visit(earlier, indexed(earlier));
            }
            recent.next_if(|recent| **recent == key);
            going = going
                && match cached(&key) {
                    Some(value) => visit(&key, value),
                    None => self.tombstones.hides(&key) || visit(&key, &decode(value)),
                };
            going
        });
        while going
            && is_read
            && let Some(key) = recent.next()
        {
            going = visit(key, indexed(key));
        }
    }
}
