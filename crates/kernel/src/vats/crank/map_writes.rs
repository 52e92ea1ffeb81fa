//! What a running crank has written to maps, in the order of each key's first write.

use std::{collections::BTreeMap, ops::Bound};

use crate::state::{MapKey, Message};

/// Up to this many are searched in place.
const SEARCHED_WRITES: usize = 16;

pub(super) struct MapWrite {
    pub key: MapKey,
    /// `None` deletes.
    pub value: Option<Message>,
    /// Whether it replaces an entry. That is looked up once the crank has ended.
    pub is_stored: bool,
}

#[derive(Default)]
pub(super) struct MapWrites {
    pub all: Vec<MapWrite>,
    /// The places of the first so many. It is brought up to date when it is needed, which for most cranks is never.
    index: BTreeMap<MapKey, usize>,
}

impl MapWrites {
    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn clear(&mut self) {
        self.all.clear();
        self.index.clear();
    }

    fn update_index(&mut self) {
        let unindexed = self.all.iter().enumerate().skip(self.index.len());
        self.index.extend(unindexed.map(|(place, write)| (write.key.clone(), place)));
    }

    /// The key's place among [`Self::all`].
    #[inline]
    pub fn find(&mut self, key: &MapKey) -> Option<usize> {
        if self.all.len() <= SEARCHED_WRITES {
            return self.all.iter().position(|write| write.key == *key);
        }
        self.update_index();
        self.index.get(key).copied()
    }

    #[inline]
    pub fn set(&mut self, key: MapKey, value: Option<Message>) {
        match self.find(&key) {
            Some(place) => self.all[place].value = value,
            None => self.all.push(MapWrite { key, value, is_stored: false }),
        }
    }

    /// In key order.
    pub fn starting_at(&mut self, start: Bound<&MapKey>) -> impl Iterator<Item = &MapWrite> {
        self.update_index();
        self.index.range((start, Bound::Unbounded)).map(|(_, place)| &self.all[*place])
    }
}
