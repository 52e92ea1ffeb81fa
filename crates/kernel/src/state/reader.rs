//! Reading a table without the right to change it.
//!
//! A [`Reader`] fills the table's cache, so it is for work that runs alone. A step that may run beside others has only a
//! shared borrow of another owner's table, and reads past the cache.

use std::borrow::Cow;

use super::{
    Key, Table,
    table::{Row, decode, write_key},
};

/// A probe has missed the row, which may or may not exist. An errand is fetching it.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub(crate) struct Cold;

pub(crate) struct Reader<'a, K, V>(&'a mut Table<K, V>);

impl<K: Key, V: Row> Table<K, V> {
    pub fn reader(&mut self) -> Reader<'_, K, V> {
        Reader(self)
    }

    /// Whether no read of it can miss.
    #[inline]
    pub fn is_in_memory(&self) -> bool {
        self.cached_rows == self.rows
    }

    /// Like `get`, for a probe that must tell a cold row from an absent one.
    #[inline]
    pub fn read(&mut self, key: &K) -> Result<Option<&V>, Cold> {
        let before = self.backing.misses.count();
        match self.locate(key) {
            Some(place) => Ok(Some(&self.cache.row(place).value)),
            None if self.backing.misses.count() > before => Err(Cold),
            None => Ok(None),
        }
    }

    /// Like [`Self::read`], but what the cache keeps stays as it would have been.
    #[inline]
    pub fn peek(&self, key: &K) -> Result<Option<Cow<'_, V>>, Cold> {
        if let Some(place) = self.cache.search(key) {
            return Ok(Some(Cow::Borrowed(&self.cache.row(place).value)));
        }
        let mut row = None;
        self.read_stored(key, &mut |bytes| row = Some(Cow::Owned(decode(bytes))))?;
        Ok(row)
    }

    /// A probe for a row that its owner is about to be sent mail about.
    #[inline]
    pub fn need(&self, key: &K) {
        if self.cached_rows < self.rows && self.cache.search(key).is_none() {
            _ = self.read_stored(key, &mut |_| {});
        }
    }

    /// For a key that has no row in memory.
    fn read_stored(&self, key: &K, found: &mut dyn FnMut(&[u8])) -> Result<(), Cold> {
        if self.cached_rows == self.rows || self.is_known_absent(key) {
            return Ok(());
        }
        let mut buffer = self.backing.key_buffer.borrow_mut();
        write_key(&mut buffer, self.tag, key);
        if self.backing.get(&buffer, found) { Ok(()) } else { Err(Cold) }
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

    #[inline]
    pub fn read(self, key: &K) -> Result<Option<&'a V>, Cold> {
        self.0.read(key)
    }

    /// A cold row looks absent.
    pub fn peek(self, key: &K) -> Option<Cow<'a, V>> {
        self.0.peek(key).unwrap_or(None)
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
}
