//! Reading a table as it was at one moment, while it changes.

use std::collections::BTreeMap;

use super::{Backing, Key};

pub(super) struct Frozen<K, V> {
    /// Rows before this have been read.
    pub cursor: K,
    /// The old values of unread rows that have changed since, with their weights.
    pub saved: BTreeMap<K, Option<(V, u32)>>,
    /// The sum of those weights.
    pub weight: usize,
}

impl<K: Key, V> Frozen<K, V> {
    pub fn at(cursor: K) -> Self {
        Self { cursor, saved: BTreeMap::new(), weight: 0 }
    }

    pub fn bytes(&self) -> usize {
        // The nodes of a tree are about half full.
        self.weight + self.saved.len() * 2 * size_of::<(K, Option<(V, u32)>)>()
    }

    /// Takes in what has been saved since, of the same rows or others.
    pub fn absorb(&mut self, later: Self) {
        for (key, row) in later.saved.into_iter().filter(|(key, _)| *key >= self.cursor) {
            self.saved
                .entry(key)
                .or_insert_with(|| row.inspect(|(_, weight)| self.weight += *weight as usize));
        }
    }

    /// Shows `visit` the next rows, of which `slice` gives the present ones. Returns what is left to read.
    pub fn read(
        self,
        backing: &Backing,
        slice: impl FnOnce(&K, &mut dyn FnMut(&K, &V)) -> Option<K>,
        mut visit: impl FnMut(&K, &V),
    ) -> Option<Self> {
        let Self { cursor, mut saved, mut weight } = self;
        let (misses, mut last) = (backing.misses.count(), None);
        let mut next = slice(&cursor, &mut |key, value| {
            if !saved.contains_key(key) {
                visit(key, value);
                last = Some(key.clone());
            }
        });
        // A probe goes on from the last row that it showed, which must not be shown again.
        if backing.misses.count() > misses {
            saved.extend(last.clone().map(|last| (last, None)));
            next = last.or(Some(cursor));
        }
        let later = next.as_ref().map(|next| saved.split_off(next)).unwrap_or_default();
        for (key, (value, saved_weight)) in saved.iter().filter_map(|(key, row)| Some((key, row.as_ref()?))) {
            weight -= *saved_weight as usize;
            visit(key, value);
        }
        next.map(|cursor| Self { cursor, saved: later, weight })
    }
}
