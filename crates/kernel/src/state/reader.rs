//! A table that is lent out for reading. Reading fills caches, so a shared borrow would not do.

use super::{Key, Table, table::Row};

pub(crate) struct Reader<'a, K, V>(&'a mut Table<K, V>);

impl<K: Key, V: Row> Table<K, V> {
    pub fn reader(&mut self) -> Reader<'_, K, V> {
        Reader(self)
    }
}

/// Each is the [`Table`]'s method of the same name.
impl<'a, K: Key, V: Row> Reader<'a, K, V> {
    pub fn len(self) -> u64 {
        self.0.len()
    }

    #[inline]
    pub fn get(self, key: &K) -> Option<&'a V> {
        self.0.get(key)
    }

    pub fn scan(self, from: &K, visit: impl FnMut(&K, &V) -> bool) {
        self.0.scan(from, visit);
    }

    pub fn slice(self, from: &K, limit: usize, visit: impl FnMut(&K, &V)) -> Option<K> {
        self.0.slice(from, limit, visit)
    }

    pub fn freeze(self, first: K) {
        self.0.freeze(first);
    }

    pub fn read_frozen(self, limit: usize, visit: impl FnMut(&K, &V)) -> bool {
        self.0.read_frozen(limit, visit)
    }
}
