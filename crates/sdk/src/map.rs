//! Ordered maps, for state that is too large to read and write whole.
//!
//! A map cannot be copied or stored, so it is reachable only while its object is lent out. That is always inside
//! a plain method or a step, so nothing here needs the history.

mod many;
mod shared;

use std::{borrow::Borrow, marker::PhantomData};

use vatkeep_abi::{Handle, Key, MapId, Value, ValueBuf};
use vatkeep_guest::Landing;

pub(crate) use self::shared::SharedRows;
use crate::{
    KeyBuf, KeyPart, KeyReader, MapKey, Stored,
    buffer::{Draft, Room},
    crank,
    key::with_key,
    stored,
};

/// How much of each of the root's maps an upgrade reads.
const SAMPLED_ENTRIES: usize = 16;
const SAMPLED_BYTES: usize = 16 << 10;

const UNBOUND: u64 = u64::MAX;

/// A field of an `#[object]` whose entries are stored one by one. It is known by its field's name, so a
/// crank that assigns, takes or swaps it traps.
pub struct Map<K, V> {
    /// Its owner and its number as one word, since every crank sets and checks those of each of an object's maps.
    id: u64,
    types: PhantomData<fn() -> (K, V)>,
}

#[inline(always)]
fn bound(owner: Handle, number: u32) -> u64 {
    u64::from(number) << 32 | u64::from(owner.0)
}

/// Whose a record's maps must be.
#[derive(Clone, Copy)]
pub enum Owner {
    Nobody,
    Object(Handle),
    /// Any object, or none.
    Anyone,
}

/// Only old code needs to see an entry before it replaces or removes it.
#[inline(always)]
fn seen_by_old_code(map: MapId, key: Key<'_>) -> Option<ValueBuf> {
    if !stored::is_old_code() {
        return None;
    }
    crank::host(|host| Ok(host.map_get(map, key)?.map(Value::to_buf)))
}

impl<K, V> Map<K, V> {
    /// A map for a new object. It can be used once [`crate::Ref::new`] has made that object.
    pub const fn new() -> Self {
        Self { id: UNBOUND, types: PhantomData }
    }

    #[doc(hidden)]
    #[inline(always)]
    pub fn bind(&mut self, owner: Handle, number: u32) {
        self.id = bound(owner, number);
    }

    #[doc(hidden)]
    #[inline(always)]
    pub fn assert_bound(&self, owner: Owner, number: u32, name: &'static str) {
        #[cold]
        #[inline(never)]
        fn moved(name: &str) -> ! {
            panic!("the map `{name}` was moved or replaced; move or remove its entries instead")
        }
        let is_right = match owner {
            Owner::Nobody => self.id == UNBOUND,
            Owner::Object(owner) => self.id == bound(owner, number),
            Owner::Anyone => self.id == UNBOUND || self.id().number == number,
        };
        if !is_right {
            moved(name);
        }
    }

    #[inline(always)]
    fn id(&self) -> MapId {
        assert!(
            self.id != UNBOUND,
            "a map can be used only as a field of an object that `Ref::new` has made"
        );
        MapId { owner: Handle(self.id as u32), number: (self.id >> 32) as u32 }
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
        with_key(key, |key| self.fetch(key))
    }

    #[inline(never)]
    fn fetch(&self, key: Key<'_>) -> Option<V> {
        // A default or a migration may use the host.
        entry(self.id(), key, &mut Landing::empty()).map(stored::load)
    }

    pub fn contains<Q: KeyPart + ?Sized>(&self, key: &Q) -> bool
    where
        K: Borrow<Q>,
    {
        with_key(key, |key| crank::host(|host| Ok(host.map_get(self.id(), key)?.is_some())))
    }

    /// Says that the crank will read these entries, so that those which are not in memory are fetched together. Otherwise a
    /// batch that gives up at an absent entry is run again for each that is on the disk.
    pub fn prefetch(&self, keys: impl IntoIterator<Item = impl Borrow<K>>) {
        for key in keys {
            with_key(key.borrow(), |key| crank::host(|host| host.map_prefetch(self.id(), key)));
        }
    }

    pub fn insert<Q: KeyPart + ?Sized>(&mut self, key: &Q, value: &V)
    where
        K: Borrow<Q>,
    {
        with_key(key, |key| set(self.id(), key, value));
    }

    /// Changes an entry, if there is one.
    pub fn update<Q: KeyPart + ?Sized, R>(&mut self, key: &Q, change: impl FnOnce(&mut V) -> R) -> Option<R>
    where
        K: Borrow<Q>,
    {
        with_key(key, |key| {
            let mut value = self.fetch(key)?;
            let result = change(&mut value);
            set(self.id(), key, &value);
            Some(result)
        })
    }

    pub fn remove<Q: KeyPart + ?Sized>(&mut self, key: &Q) -> Option<V>
    where
        K: Borrow<Q>,
    {
        with_key(key, |key| {
            let value = self.fetch(key)?;
            unset(self.id(), key, stored::note_removal::<V>);
            Some(value)
        })
    }

    /// Reads the first few entries, and traps if it cannot.
    #[doc(hidden)]
    pub fn sample(&self, name: &str) {
        sample(
            self.id(),
            name,
            |key| with_key(&K::read(&mut KeyReader(key)), |read| read == key),
            |record| _ = stored::load::<V>(record),
        );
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
    from: KeyBuf<'static>,
    inclusive: bool,
}

impl<K: MapKey, V: Stored> Iterator for Entries<'_, K, V> {
    type Item = (K, V);

    #[inline(never)]
    fn next(&mut self) -> Option<(K, V)> {
        let mut room = Room::new();
        let mut record = Draft::within(&mut room);
        advance(self.map.id(), &mut self.from, self.inclusive, &mut record)?;
        self.inclusive = false;
        Some((K::read(&mut KeyReader(self.from.as_key())), stored::load(record.as_value())))
    }
}

// Maps of every type share the rest.

#[inline(never)]
fn entry<'a>(map: MapId, key: Key<'_>, landing: &'a mut Landing) -> Option<Value<'a>> {
    crank::host(|host| landing.map_get(host, map, key))
}

#[inline(never)]
fn set(map: MapId, key: Key<'_>, value: &impl Stored) {
    stored::store(value, seen_by_old_code(map, key).as_ref().map(ValueBuf::as_value), |record| {
        crank::host(|host| host.map_set(map, key, Some(record)));
    });
    shared::forget(map, key);
}

#[inline(never)]
fn unset(map: MapId, key: Key<'_>, note_removal: fn(Value<'_>)) {
    if let Some(record) = seen_by_old_code(map, key) {
        note_removal(record.as_value());
    }
    crank::host(|host| host.map_set(map, key, None));
    shared::forget(map, key);
}

/// Moves `from` to the next entry, and copies its record.
#[inline(never)]
fn advance(map: MapId, from: &mut KeyBuf<'static>, inclusive: bool, record: &mut Draft<'_>) -> Option<()> {
    *from = crank::host(|host| {
        let entry = host.map_next(map, from.as_key(), inclusive)?;
        Ok(entry.inspect(|entry| record.extend(entry.value)).map(|entry| KeyBuf::copy(entry.key)))
    })?;
    Some(())
}

#[inline(never)]
fn sample(map: MapId, name: &str, is_key: fn(Key<'_>) -> bool, load: fn(Value<'_>)) {
    let (mut key, mut bytes) = (KeyBuf::copy(Key { object: None, bytes: &[] }), 0);
    for nth in 0..SAMPLED_ENTRIES {
        let mut record = Draft::EMPTY;
        let Some(()) = advance(map, &mut key, nth == 0, &mut record) else { return };
        assert!(is_key(key.as_key()), "a stored key of the map `{name}` is not of its key type");
        bytes += record.body.len();
        if bytes > SAMPLED_BYTES {
            return;
        }
        load(record.as_value());
    }
}
