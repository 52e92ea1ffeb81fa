//! The entries of a map that one crank is known to need. They are read together, changed in memory, and written together.

use vatkeep_sdk::{MapKey, Stored, prelude::*};

struct Entry<K, V> {
    key: K,
    value: Option<V>,
    is_changed: bool,
}

/// In the order of their keys. Any other entry is read and written in the map itself.
pub(super) struct Staged<K, V>(Vec<Entry<K, V>>);

impl<K, V> Default for Staged<K, V> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<K: MapKey + Ord + Copy, V: Stored + Clone> Staged<K, V> {
    /// Nothing else may use the map until [`Self::write`].
    pub fn read(map: &Map<K, V>, mut keys: Vec<K>) -> Self {
        keys.sort_unstable();
        keys.dedup();
        let values = if keys.is_empty() { Vec::new() } else { map.get_many(&keys) };
        Self(
            keys.into_iter()
                .zip(values)
                .map(|(key, value)| Entry { key, value, is_changed: false })
                .collect(),
        )
    }

    #[inline]
    pub fn write(&mut self, map: &mut Map<K, V>) {
        if !self.is_empty() {
            let entries = std::mem::take(&mut self.0);
            map.set_many(entries.iter().filter(|it| it.is_changed).map(|it| (&it.key, it.value.as_ref())));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    fn place(&self, key: &K) -> Option<usize> {
        self.0.binary_search_by(|it| it.key.cmp(key)).ok()
    }

    pub fn get(&self, map: &Map<K, V>, key: &K) -> Option<V> {
        self.place(key).map_or_else(|| map.get(key), |place| self.0[place].value.clone())
    }

    pub fn set(&mut self, map: &mut Map<K, V>, key: &K, value: Option<V>) {
        match (self.place(key), value) {
            (Some(place), value) => self.0[place] = Entry { key: *key, value, is_changed: true },
            (None, value) => map.set_many([(key, value)]),
        }
    }

    #[inline]
    pub fn update<R>(&mut self, map: &mut Map<K, V>, key: &K, change: impl FnOnce(&mut V) -> R) -> Option<R> {
        let mut fetched = None;
        let value = match self.place(key) {
            Some(place) => {
                let entry = &mut self.0[place];
                entry.is_changed |= entry.value.is_some();
                entry.value.as_mut()?
            }
            None => fetched.insert(map.get(key)?),
        };
        let result = change(value);
        fetched.inspect(|value| map.insert(key, value));
        Some(result)
    }
}
