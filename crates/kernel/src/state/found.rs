//! A row that has been found, so that a step can read it, and then change or remove it, for one look-up.

use super::{Key, Row, Table, cache::Place};

pub(crate) struct Found<'a, K, V> {
    table: &'a mut Table<K, V>,
    place: Place,
}

impl<K: Key, V: Row> Table<K, V> {
    #[inline]
    pub fn find(&mut self, key: &K) -> Option<Found<'_, K, V>> {
        self.locate(key).map(|place| Found { table: self, place })
    }
}

impl<'a, K: Key, V: Row> Found<'a, K, V> {
    #[inline]
    pub fn get(&self) -> &V {
        &self.table.cache.row(self.place).value
    }

    /// The row, and whether the next record will have it.
    #[inline]
    pub fn with_change(&self) -> (&V, bool) {
        let row = self.table.cache.row(self.place);
        (&row.value, row.changed)
    }

    #[inline]
    pub fn change(self) -> &'a mut V {
        self.table.change(self.place)
    }

    #[inline]
    pub fn remove(self) -> V {
        let key = self.table.cache.key(self.place).clone();
        self.table.remove_at(self.place, &key)
    }
}
