//! A table that is lent out for reading. Reading fills caches, so a shared borrow would not do.

use std::borrow::Cow;

use super::{
    Key, Table,
    table::{Row, decode, write_key},
};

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

impl<'a, K: Key, V: Row> Reader<'a, K, V> {
    /// The row, if it is in memory.
    pub fn cached(self, key: &K) -> Option<&'a V> {
        Some(&self.0.cache.row(self.0.cache.search(key)?).value)
    }

    /// Like `get`, but what the cache keeps stays as it would have been.
    pub fn peek(self, key: &K) -> Option<Cow<'a, V>> {
        let table = &*self.0;
        if let Some(place) = table.cache.search(key) {
            return Some(Cow::Borrowed(&table.cache.row(place).value));
        }
        let mut row = None;
        if !table.is_known_absent(key) {
            let mut buffer = table.backing.key_buffer.borrow_mut();
            write_key(&mut buffer, table.tag, key);
            table.backing.get(&buffer, &mut |bytes| row = Some(decode(bytes)));
        }
        row.map(Cow::Owned)
    }
}
