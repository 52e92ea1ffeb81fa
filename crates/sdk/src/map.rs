//! Ordered maps, for state that is too large to read and write whole.
//!
//! A map cannot be copied or stored, so it is reachable only while its object is lent out. That is always inside
//! a plain method or a step, so nothing here needs the history.

use std::{borrow::Borrow, marker::PhantomData};

use vatkeep_abi::{Handle, Key, MapId, ValueBuf};

use crate::{
    KeyBuf, KeyPart, KeyReader, MapKey, Stored, crank,
    stored::{self, Unknown},
};

/// A field of an `#[object]` whose entries are stored one by one. It is known by its field's name.
pub struct Map<K, V> {
    id: Option<MapId>,
    types: PhantomData<fn() -> (K, V)>,
}

/// An entry that was read in this crank, and whose unknown fields must outlast a write.
pub(crate) struct ReadEntry {
    map: MapId,
    key: KeyBuf,
    unknown: Box<Unknown>,
}

fn remember(map: MapId, key: Key<'_>, unknown: Option<Box<Unknown>>) {
    if let Some(unknown) = unknown {
        let entry = ReadEntry { map, key: KeyBuf::copy(key), unknown };
        crank::with(|crank| crank.read_entries.borrow_mut().push(entry));
    }
}

fn set(map: MapId, key: &KeyBuf, store: &dyn Fn(Option<&Unknown>) -> ValueBuf) {
    let value = crank::with(|crank| {
        let read = crank.read_entries.borrow();
        store(read.iter().rfind(|entry| entry.map == map && entry.key == *key).map(|entry| &*entry.unknown))
    });
    crank::host(|host| host.map_set(map, key.as_key(), Some(value.as_value())));
}

fn delete(map: MapId, key: &KeyBuf) {
    crank::with(|crank| {
        crank.read_entries.borrow_mut().retain(|entry| entry.map != map || entry.key != *key)
    });
    crank::host(|host| host.map_set(map, key.as_key(), None));
}

impl<K, V> Map<K, V> {
    /// A map for a new object. It can be used once [`crate::Ref::new`] has made that object.
    pub const fn new() -> Self {
        Self { id: None, types: PhantomData }
    }

    #[doc(hidden)]
    pub fn bind(&mut self, owner: Handle, number: u32) {
        self.id = Some(MapId { owner, number });
    }

    fn id(&self) -> MapId {
        self.id.expect("a map can be used only as a field of an object that `Ref::new` has made")
    }
}

impl<K, V> Default for Map<K, V> {
    fn default() -> Self {
        Self::new()
    }
}

impl<K: MapKey, V: Stored> Map<K, V> {
    pub fn get<Q: KeyPart + ?Sized>(&self, key: &Q) -> Option<V>
    where
        K: Borrow<Q>,
    {
        self.fetch(&KeyBuf::of(key))
    }

    fn fetch(&self, key: &KeyBuf) -> Option<V> {
        let (value, unknown) =
            crank::host(|host| Ok(host.map_get(self.id(), key.as_key())?.map(stored::load)))?;
        remember(self.id(), key.as_key(), unknown);
        Some(value)
    }

    pub fn contains<Q: KeyPart + ?Sized>(&self, key: &Q) -> bool
    where
        K: Borrow<Q>,
    {
        let key = KeyBuf::of(key);
        crank::host(|host| Ok(host.map_get(self.id(), key.as_key())?.is_some()))
    }

    pub fn insert<Q: KeyPart + ?Sized>(&mut self, key: &Q, value: &V)
    where
        K: Borrow<Q>,
    {
        set(self.id(), &KeyBuf::of(key), &|unknown| stored::store(value, unknown));
    }

    /// Changes an entry, if there is one.
    pub fn update<Q: KeyPart + ?Sized, R>(&mut self, key: &Q, change: impl FnOnce(&mut V) -> R) -> Option<R>
    where
        K: Borrow<Q>,
    {
        let key = KeyBuf::of(key);
        let mut value = self.fetch(&key)?;
        let result = change(&mut value);
        set(self.id(), &key, &|unknown| stored::store(&value, unknown));
        Some(result)
    }

    pub fn remove<Q: KeyPart + ?Sized>(&mut self, key: &Q) -> Option<V>
    where
        K: Borrow<Q>,
    {
        let key = KeyBuf::of(key);
        let value = self.fetch(&key)?;
        delete(self.id(), &key);
        Some(value)
    }

    /// Entries in key order, each read as it is reached.
    pub fn iter(&self) -> Entries<'_, K, V> {
        Entries { map: self, from: KeyBuf::copy(Key { object: None, bytes: &[] }), inclusive: true }
    }

    /// Entries from `key` on.
    pub fn iter_from(&self, key: &K) -> Entries<'_, K, V> {
        Entries { map: self, from: KeyBuf::of(key), inclusive: true }
    }

    /// Entries after a cursor; all of them for `None`.
    pub fn iter_after(&self, cursor: Option<&K>) -> Entries<'_, K, V> {
        cursor
            .map_or_else(|| self.iter(), |key| Entries { map: self, from: KeyBuf::of(key), inclusive: false })
    }
}

pub struct Entries<'a, K, V> {
    map: &'a Map<K, V>,
    from: KeyBuf,
    inclusive: bool,
}

impl<K: MapKey, V: Stored> Iterator for Entries<'_, K, V> {
    type Item = (K, V);

    fn next(&mut self) -> Option<(K, V)> {
        let map = self.map.id();
        let (key, (value, unknown)) = crank::host(|host| {
            let entry = host.map_next(map, self.from.as_key(), self.inclusive)?;
            Ok(entry.map(|entry| (KeyBuf::copy(entry.key), stored::load(entry.value))))
        })?;
        remember(map, key.as_key(), unknown);
        (self.from, self.inclusive) = (key, false);
        Some((K::read(&mut KeyReader(self.from.as_key())), value))
    }
}
