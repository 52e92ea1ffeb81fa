//! Reading a table in key order: the checkpoint's rows merged with those that only memory has.
//!
//! Scans do not fill the cache, so a long one costs no memory.

use super::{
    Backing, Key, Scope,
    frozen::Frozen,
    table::{Row, Table, decode, write_key},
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
        self.scan_until(scope, from, None, visit);
    }

    /// One that stops before a family's new rows leaves them unsorted.
    pub(super) fn scan_until(
        &mut self,
        scope: Scope,
        from: &K,
        until: Option<&K>,
        visit: impl FnMut(&K, &V) -> bool,
    ) {
        if self.is_empty() {
            return;
        }
        self.build_index();
        self.sort_new_rows(scope, Some(from), until);
        let mut gap = self.gap.take();
        merge(
            |_| &*self,
            (from, &mut gap),
            |key| {
                until.is_none_or(|until| key < until)
                    && self.unsorted.as_ref().is_none_or(|unsorted| unsorted.reaches(scope, from, key))
            },
            |start| self.index.as_ref().expect("the index was built").range(start..),
            |start, visit| self.backing.scan_from(self.tag, start, visit),
            visit,
        );
        self.gap = gap;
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
    pub fn slice(&mut self, from: &K, limit: usize, visit: impl FnMut(&K, &V)) -> Option<K> {
        let mut next = None;
        self.scan(from, at_most(limit, &mut next, visit));
        next
    }

    /// Begins to keep the table as it is now for [`Self::read_frozen`]. `first` is the least possible key.
    pub fn freeze(&mut self, first: K) {
        self.frozen = Some(Frozen::at(first));
    }

    /// Shows `visit` about `limit` more of the rows that the table had when it was frozen, in any order. Returns
    /// false, and thaws it, once there are no more.
    pub fn read_frozen(&mut self, limit: usize, visit: impl FnMut(&K, &V)) -> bool {
        let Some(frozen) = self.frozen.take() else { return false };
        self.frozen = frozen.read(&self.backing.clone(), |from, visit| self.slice(from, limit, visit), visit);
        self.frozen.is_some()
    }

    pub(super) fn build_index(&mut self) {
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
}

impl<K: Key, V: Row, B> Table<K, V, B> {
    pub(super) fn sort_new_rows(&mut self, scope: Scope, from: Option<&K>, until: Option<&K>) {
        let (Some(unsorted), Some(index)) = (&mut self.unsorted, &mut self.index) else { return };
        let keys = unsorted.take(scope, from, until).filter_map(|place| {
            let (key, row) = self.cache.at_mut(place)?;
            (!std::mem::replace(&mut row.indexed, true)).then(|| key.clone())
        });
        // Building a tree from sorted keys is several times quicker than adding them to one.
        if index.is_empty() { *index = keys.collect() } else { index.extend(keys) }
    }
}

impl Backing {
    pub(super) fn scan_from(
        &self,
        tag: u8,
        from: &impl Key,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> bool {
        let mut bytes = self.key_buffer.borrow_mut();
        write_key(&mut bytes, tag, from);
        self.scan(&bytes, visit)
    }
}

/// For a scan that shows `visit` up to `left` rows, and notes the `next` key.
pub(super) fn at_most<K: Key, V>(
    mut left: usize,
    next: &mut Option<K>,
    mut visit: impl FnMut(&K, &V),
) -> impl FnMut(&K, &V) -> bool {
    move |key, value| {
        if left == 0 {
            *next = Some(key.clone());
            return false;
        }
        left -= 1;
        visit(key, value);
        true
    }
}

/// Merges the `recent` keys, which the storage may lack, with the `stored` rows. It passes over `gap`, and leaves there the
/// one that it has found. Returns false if the storage missed.
pub(super) fn merge<'a, K: Key, V: Row, B: 'a, I: Iterator<Item = &'a K>>(
    table_of: impl Fn(&K) -> &'a Table<K, V, B>,
    (from, gap): (&K, &mut Option<(K, K)>),
    is_within: impl Fn(&K) -> bool,
    recent: impl FnOnce(&K) -> I,
    stored: impl FnOnce(&K, &mut dyn FnMut(&[u8], &[u8]) -> bool) -> bool,
    mut visit: impl FnMut(&K, &V) -> bool,
) -> bool {
    let (gap_start, start) = match gap {
        Some((gap_start, gap_end)) if *gap_start <= *from && *from <= *gap_end => {
            (gap_start.clone(), gap_end.clone())
        }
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
    let own_tag = table_of(from).tag;
    let cached = |key: &K| {
        let cache = &table_of(key).cache;
        Some(&cache.row(cache.search(key)?).value)
    };
    let indexed = |key: &K| cached(key).expect("indexed rows are live and in memory");
    let is_read = stored(table_of(from).tombstones.ranges.past(&start), &mut |key, value| {
        let Some((_, mut key)) = key.split_first().filter(|(tag, _)| **tag == own_tag) else {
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
                None => table_of(&key).tombstones.hides(&key) || visit(&key, &decode(value)),
            };
        going
    });
    while going
        && is_read
        && let Some(key) = recent.next()
    {
        going = visit(key, indexed(key));
    }
    // Each further step of a walk finds an empty one, and must not lose the gap that the walk began with.
    *gap = Some((gap_start, first.unwrap_or(start))).filter(|(start, end)| start < end).or(gap.take());
    is_read
}
