//! Many entries of a map at once.

use std::{borrow::Borrow, ops::Range};

use vatkeep_abi::{
    Key, MapId, Value,
    packed::{self, Item},
};

use super::{Map, set, shared, unset};
use crate::{KeyBuf, MapKey, Stored, crank, key::with_key, stored};

impl<K: MapKey, V: Stored> Map<K, V> {
    /// The entries at these keys, in their order. Those that are not in memory are fetched together.
    pub fn get_many(&self, keys: impl IntoIterator<Item = impl Borrow<K>>) -> Vec<Option<V>> {
        let mut asked = Keys::default();
        keys.into_iter().for_each(|key| with_key(key.borrow(), |key| asked.push(key)));
        self.fetch_many(&asked)
    }

    fn fetch_many(&self, keys: &Keys) -> Vec<Option<V>> {
        let entries = keys.entries(self.id());
        let (mut rest, mut found) = (&entries[..], Vec::with_capacity(keys.count));
        for key in keys.iter() {
            found.push(match packed::take(&mut rest) {
                _ if key.object.is_some() => self.fetch(key),
                Some(Item::Bytes(body)) => Some(stored::load(Value { body, refs: &[] })),
                Some(Item::Apart) => self.fetch(key),
                Some(Item::Absent) | None => None,
            });
        }
        found
    }

    /// Sets each entry in turn, or with `None` removes it.
    pub fn set_many(&mut self, entries: impl IntoIterator<Item = (impl Borrow<K>, Option<impl Borrow<V>>)>) {
        for (key, value) in entries {
            with_key(key.borrow(), |key| match &value {
                Some(value) => set(self.id(), key, value.borrow()),
                None => unset(self.id(), key, stored::note_removal::<V>),
            });
        }
    }

    /// Inserts each entry in turn, unless its key has one. Returns what each key had, so `None` for a claim that succeeded.
    pub fn claim_many(
        &mut self,
        claims: impl IntoIterator<Item = (impl Borrow<K>, impl Borrow<V>)>,
    ) -> Vec<Option<V>> {
        let (claims, mut keys) = (Vec::from_iter(claims), Keys::default());
        claims.iter().for_each(|(key, _)| with_key(key.borrow(), |key| keys.push(key)));
        let (mut found, mut seen) = (self.fetch_many(&keys), Seen::for_keys(keys.count));
        for ((key, (_, value)), found) in keys.iter().zip(&claims).zip(&mut found) {
            if found.is_none() && seen.may_have_had(key.bytes) {
                *found = self.fetch(key);
            }
            if found.is_none() {
                set(self.id(), key, value.borrow());
            }
        }
        found
    }

    /// Removes the first `most` entries from `from` on that come before `to`, unread. Returns how many there were.
    pub fn remove_range(&mut self, from: &K, to: &K, most: usize) -> usize {
        if stored::is_old_code() {
            return self.remove_each(from..to, most);
        }
        let (map, most) = (self.id(), most.try_into().unwrap_or(u32::MAX));
        shared::forget_all(map);
        with_key(from, |from| {
            with_key(to, |to| crank::host(|host| host.map_remove_range(map, from, to, most)))
        }) as usize
    }

    /// Old code must see each entry that it removes.
    #[cold]
    fn remove_each(&mut self, range: Range<&K>, most: usize) -> usize {
        let end = KeyBuf::of(range.end);
        assert!(end.as_key().object.is_none(), "old code cannot remove a range that ends at a reference");
        let keys = self.iter_from(range.start).map(|(key, _)| KeyBuf::of(&key)).take(most);
        let is_before =
            |key: &KeyBuf<'_>| key.as_key().object.is_none() && key.as_key().bytes < end.as_key().bytes;
        let keys = Vec::from_iter(keys.take_while(is_before));
        keys.iter().for_each(|key| unset(self.id(), key.as_key(), stored::note_removal::<V>));
        keys.len()
    }
}

#[derive(Default)]
struct Keys {
    packed: Vec<u8>,
    count: usize,
    /// Those that have an object, which the host is asked for one by one, each with its place.
    objects: Vec<(usize, vatkeep_abi::Handle)>,
}

impl Keys {
    #[inline(never)]
    fn push(&mut self, key: Key<'_>) {
        self.objects.extend(key.object.map(|object| (self.count, object)));
        self.count += 1;
        packed::push(&mut self.packed, Item::Bytes(key.bytes));
    }

    fn iter(&self) -> impl Iterator<Item = Key<'_>> {
        let (mut rest, mut objects) = (&self.packed[..], self.objects.iter().peekable());
        (0..self.count).map(move |place| {
            let Some(Item::Bytes(bytes)) = packed::take(&mut rest) else { unreachable!("it was packed") };
            Key { object: objects.next_if(|(its, _)| *its == place).map(|(_, object)| *object), bytes }
        })
    }

    /// A copy, since reading a value may use the host.
    #[inline(never)]
    fn entries(&self, map: MapId) -> Vec<u8> {
        if self.count == 0 {
            return Vec::new();
        }
        crank::host(|host| Ok(host.map_get_many(map, &self.packed)?.body.to_vec()))
    }
}

/// A bit for the hash of each key so far. A key whose bit is set is read again, so a collision costs only that.
struct Seen(Vec<u64>);

impl Seen {
    fn for_keys(count: usize) -> Self {
        Self(vec![0; count.next_power_of_two()])
    }

    #[inline(never)]
    fn may_have_had(&mut self, key: &[u8]) -> bool {
        let (words, rest) = key.as_chunks();
        let words =
            words.iter().map(|word| u64::from_le_bytes(*word)).chain(rest.iter().map(|&byte| byte.into()));
        let hash = words
            .fold(0, |hash: u64, word| (hash.rotate_left(23) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let (place, bit) = ((hash >> 32) as usize & (self.0.len() - 1), 1 << (hash >> 58));
        let word = &mut self.0[place];
        std::mem::replace(word, *word | bit) & bit != 0
    }
}
