//! Lending a table's rows to other threads.
//!
//! The rows move out of the table and back, so nothing can change them meanwhile. A reader changes nothing either. It notes what
//! the cache would have learnt from its reads, and the table learns that afterwards.

use std::mem;

use foldhash::fast::FixedState;
use indexmap::IndexMap;

use super::{
    Backing, Cold, Key, Row, Scope, Table,
    budget::HEAVY_ROW_BYTES,
    cache::Place,
    scan::merge,
    table::{Cached, decode, write_key},
};
use crate::Storage;

pub(crate) type Lent<K, V> = Table<K, V, Terms>;

/// What a table that is lent has in place of its backing.
pub(crate) struct Terms {
    pub(super) last_stored_id: u64,
}

/// What one reader has read of a lent table.
pub(crate) struct Reads<K, V> {
    /// What the storage has said of each key: nothing, or a row and its bytes.
    stored: IndexMap<K, Option<(V, usize)>, FixedState>,
    pub stored_bytes: usize,
    /// Rows in memory that eviction would take for unused.
    unused: Vec<Place>,
    walks: Vec<Walk<K>>,
    key_buffer: Vec<u8>,
}

/// The scans of one family.
struct Walk<K> {
    from: K,
    /// Its rows that the index lacks, in order.
    new_keys: Vec<K>,
    gap: Option<(K, K)>,
}

#[derive(Clone, Copy)]
enum Whereabouts {
    Absent,
    Memory(Place),
    /// By its place among the reader's.
    Storage(usize),
}

/// A reader that walks more families than this is told that the next is cold.
const MOST_WALKS: usize = 64;

impl<K: Key, V: Row> Table<K, V> {
    /// The table must not be used until [`Self::take_back`].
    pub fn lend(&mut self) -> Lent<K, V> {
        let terms = Terms { last_stored_id: self.backing.last_stored_id.get() };
        mem::replace(self, Self::hollow(&self.backing)).kept_by(terms)
    }

    pub fn take_back(&mut self, lent: Lent<K, V>) {
        *self = lent.kept_by(self.backing.clone());
    }

    /// Nothing may have changed since the rows were lent.
    #[inline]
    pub fn learn(&mut self, reads: &mut Reads<K, V>) {
        if let Some(lesson) = reads.lesson(&self.backing, self.tag) {
            self.take_lesson(lesson);
        }
    }
}

/// What a table's cache would have learnt from some reads.
pub(super) struct Lesson<K, V> {
    used: Vec<Place>,
    walks: Vec<Walk<K>>,
    rows: Vec<(K, Cached<V>)>,
}

impl<K: Key, V: Row, B> Table<K, V, B> {
    pub(super) fn take_lesson(&mut self, Lesson { used, walks, rows }: Lesson<K, V>) {
        used.into_iter().for_each(|place| self.cache.row_mut(place).used = true);
        for Walk { from, gap, .. } in walks {
            self.sort_new_rows(Scope::Family, Some(&from), None);
            self.gap = gap;
        }
        for (key, row) in rows {
            if self.cache.search(&key).is_none() {
                self.cache.insert(key, row);
                self.cached_rows += 1;
            }
        }
    }
}

impl<K: Key, V> Reads<K, V> {
    #[inline]
    pub(super) fn lesson(&mut self, backing: &Backing, tag: u8) -> Option<Lesson<K, V>> {
        let has_rows = mem::take(&mut self.stored_bytes) > 0;
        if !has_rows && self.unused.is_empty() && self.walks.is_empty() {
            return None;
        }
        let rows = self.stored.iter_mut().take_while(|_| has_rows).filter_map(|(key, found)| {
            let (value, bytes) = found.take()?;
            if bytes >= HEAVY_ROW_BYTES {
                backing.budget.heavy_bytes.update(|heavy| heavy + bytes);
            }
            Some((key.clone(), Cached::loaded(backing, tag, key, value, bytes)))
        });
        Some(Lesson {
            rows: rows.collect(),
            used: mem::take(&mut self.unused),
            walks: mem::take(&mut self.walks),
        })
    }

    pub fn new(hasher: &FixedState) -> Self {
        let (stored_bytes, unused, walks, key_buffer) = Default::default();
        Self { stored: IndexMap::with_hasher(hasher.clone()), stored_bytes, unused, walks, key_buffer }
    }

    /// The table has been lent anew. This is left to the reader's thread, which has more time than the kernel's.
    pub fn begin(&mut self) {
        self.stored.clear();
    }
}

impl<K: Key, V: Row> Lent<K, V> {
    #[inline]
    pub fn read_for<'a>(
        &'a self,
        key: &K,
        reads: &'a mut Reads<K, V>,
        storage: &mut dyn Storage,
    ) -> Result<Option<&'a V>, Cold> {
        Ok(match self.seek(key, reads, storage)? {
            Whereabouts::Absent => None,
            Whereabouts::Memory(place) => Some(&self.cache.row(place).value),
            Whereabouts::Storage(nth) => reads.stored[nth].as_ref().map(|(value, _)| value),
        })
    }

    /// It starts no errand for a cold row.
    fn seek(&self, key: &K, reads: &mut Reads<K, V>, storage: &mut dyn Storage) -> Result<Whereabouts, Cold> {
        if let Some(place) = self.cache.search(key) {
            reads.unused.extend((!self.cache.row(place).used).then_some(place));
            return Ok(Whereabouts::Memory(place));
        }
        if self.cached_rows == self.rows
            || self.is_numbered && key.serial().is_some_and(|id| id > self.backing.last_stored_id)
            || self.absences.covers(key)
            || self.tombstones.hides(key)
        {
            return Ok(Whereabouts::Absent);
        }
        let nth = match reads.stored.get_index_of(key) {
            Some(nth) => nth,
            None => {
                let mut found = None;
                write_key(&mut reads.key_buffer, self.tag, key);
                let mut keep = |bytes: &[u8]| {
                    reads.stored_bytes += reads.key_buffer.len() + bytes.len();
                    found = Some((decode(bytes), bytes.len()));
                };
                if storage.try_get(&reads.key_buffer, &mut keep).is_some() {
                    return Err(Cold);
                }
                reads.stored.insert_full(key.clone(), found).0
            }
        };
        Ok(if reads.stored[nth].is_some() { Whereabouts::Storage(nth) } else { Whereabouts::Absent })
    }

    /// Shows `visit` each key of a family from `from` on, until it returns false.
    pub fn walk(
        &self,
        from: &K,
        Reads { walks, key_buffer, .. }: &mut Reads<K, V>,
        storage: &mut dyn Storage,
        mut visit: impl FnMut(&K) -> bool,
    ) -> Result<(), Cold> {
        let (unsorted, index) =
            self.unsorted.as_ref().zip(self.index.as_ref()).expect("the table has families");
        let is_within = |key: &K| unsorted.reaches(Scope::Family, from, key);
        let Walk { new_keys, gap, .. } = match walks.iter().position(|walk| is_within(&walk.from)) {
            Some(nth) => &mut walks[nth],
            None if walks.len() == MOST_WALKS => return Err(Cold),
            None => {
                let near = unsorted.near(from).filter_map(|place| self.cache.at(place));
                let new = near.filter(|(key, row)| !row.indexed && is_within(key));
                let mut new_keys = Vec::from_iter(new.map(|(key, _)| key.clone()));
                new_keys.sort_unstable();
                new_keys.dedup();
                walks.push_mut(Walk { from: from.clone(), new_keys, gap: self.gap.clone() })
            }
        };
        let is_read = merge(
            |_| self,
            (from, gap),
            is_within,
            |start| {
                merged(index.range(start..), new_keys[new_keys.partition_point(|key| key < start)..].iter())
            },
            |start, visit| {
                write_key(key_buffer, self.tag, start);
                storage.try_scan(key_buffer, visit).is_none()
            },
            |key, _| visit(key),
        );
        if is_read { Ok(()) } else { Err(Cold) }
    }
}

fn merged<T: Ord>(one: impl Iterator<Item = T>, other: impl Iterator<Item = T>) -> impl Iterator<Item = T> {
    let (mut one, mut other) = (one.peekable(), other.peekable());
    std::iter::from_fn(move || {
        one.next_if(|next| other.peek().is_none_or(|its| next < its)).or_else(|| other.next())
    })
}
