//! A vat at its worst: calls that walk a large table until they are stopped.

use vatkeep_sdk::prelude::*;

const VALUE_BYTES: usize = 100;

#[object]
#[derive(Default)]
pub struct Hog {
    table: Map<u64, Bytes>,
    surveys: u64,
}

#[methods]
impl Hog {
    pub fn fill(&mut self, first: u64, count: u64) {
        (first..first + count).for_each(|key| self.table.insert(&key, &Bytes::from([1; VALUE_BYTES])));
    }

    /// Writes all over a table in memory, so that nearly every step misses the processor's caches.
    pub fn walk_memory(&self, bytes: usize) -> u64 {
        let (mut table, mut place) = (Vec::<u64>::with_capacity(bytes / 8), 1_u64);
        let cells = table.spare_capacity_mut();
        loop {
            place = place.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            std::hint::black_box(cells[(place >> 33) as usize % cells.len()].write(place));
        }
    }

    pub fn walk_map(&self) -> u64 {
        loop {
            std::hint::black_box(self.table.iter().count());
        }
    }

    /// A long call that ends. Returns how many of these there have been, and the sum of that many keys.
    pub fn survey(&mut self, entries: usize) -> (u64, u64) {
        self.surveys += 1;
        // A walk sees a write, though the host may have read ahead.
        let last = self.table.iter().nth(99).map(|(key, _)| key);
        if let Some(value) = self.table.remove(&100) {
            assert_eq!(self.table.iter_after(last.as_ref()).next().map(|(key, _)| key), Some(101));
            self.table.insert(&100, &value);
        }
        (self.surveys, self.table.iter().take(entries).map(|(key, _)| key).sum())
    }
}
