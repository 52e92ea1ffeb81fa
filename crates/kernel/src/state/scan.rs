//! Reading a table in key order: the checkpoint's rows merged with those that only memory has.
//!
//! Scans do not fill the cache, so a long one costs no memory.

use std::collections::BTreeMap;

use super::{
    Key, Scope,
    cache::Cache,
    table::{Cached, Frozen, Row, Table, decode, write_key},
    tombstones::Tombstones,
};

/// Keeping an index costs every write, and building one is a pause, so it outlasts a scan by this many eviction passes.
const INDEX_PASSES: u8 = 8;

impl<K: Key, V: Row> Table<K, V> {
    /// Shows `visit` each row from `from` on, until it returns false.
    pub fn scan(&mut self, from: &K, visit: impl FnMut(&K, &V) -> bool) {
        self.scan_within(Scope::Table, from, visit);
    }

    /// The same, up to the end of the scope.
    pub fn scan_within(&mut self, scope: Scope, from: &K, visit: impl FnMut(&K, &V) -> bool) {
        if self.is_empty() {
            return;
        }
        self.build_index();
        self.sort_new_rows(scope, Some(from));
        let Self { tag, backing, cache, tombstones, index, unsorted, gap, .. } = self;
        let index = index.as_ref().expect("the index was built");
        Memory { tag: *tag, cache, tombstones }.scan(
            (from, gap),
            |key| unsorted.as_ref().is_none_or(|unsorted| unsorted.reaches(scope, from, key)),
            |start| index.range(start..),
            |start, visit| {
                let mut bytes = backing.key_buffer.borrow_mut();
                write_key(&mut bytes, *tag, start);
                backing.scan(&bytes, visit)
            },
            visit,
        );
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
}

/// What a table has in memory.
pub(super) struct Memory<'a, K, V> {
    pub tag: u8,
    pub cache: &'a Cache<K, Cached<V>>,
    pub tombstones: &'a Tombstones<K>,
}

impl<'a, K: Key, V: Row> Memory<'a, K, V> {
    /// Merges the `recent` keys, which the storage may lack, with the `stored` rows. It passes over `gap`, and leaves there the
    /// one that it has found. Returns false if the storage missed.
    pub fn scan<I: Iterator<Item = &'a K>>(
        &self,
        (from, gap): (&K, &mut Option<(K, K)>),
        is_within: impl Fn(&K) -> bool,
        recent: impl FnOnce(&K) -> I,
        stored: impl FnOnce(&K, &mut dyn FnMut(&[u8], &[u8]) -> bool) -> bool,
        mut visit: impl FnMut(&K, &V) -> bool,
    ) -> bool {
        let (gap_start, start) = match gap.take() {
            Some((gap_start, gap_end)) if gap_start <= *from && *from <= gap_end => (gap_start, gap_end),
            _ => (from.clone(), from.clone()),
        };
        let (mut first, mut going, mut recent) = (None, true, recent(&start).peekable());
        // Rows beyond the scope may be missed, so the gap must end before them.
        let mut visit = |key: &K, value: &V| {
            is_within(key) && {
                first.get_or_insert_with(|| key.clone());
                visit(key, value)
            }
        };
        let cached = |key: &K| Some(&self.cache.row(self.cache.search(key)?).value);
        let indexed = |key: &K| cached(key).expect("indexed rows are live and in memory");
        let is_read = stored(&start, &mut |key, value| {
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
        *gap = Some((gap_start, first.unwrap_or(start)));
        is_read
    }
}
