//! New rows of a table that is scanned one family at a time, such as one map of one object.
//!
//! Most are never scanned before a checkpoint has them, so they are only noted here. A scan then sorts those of its
//! own family, and of any that share its bin, into the table's index.

use std::collections::VecDeque;

use super::cache::Place;

const OWNER_BINS: usize = 4;
const BINS_PER_OWNER: usize = 16;

/// Which of a table's rows a scan is to reach.
#[derive(Clone, Copy)]
pub(crate) enum Scope {
    /// Those with the first key's owner and number.
    Family,
    Owner,
    Table,
}

pub(super) struct Unsorted<K> {
    /// A key's owner, and a number among that owner's families. Keys sort by these first.
    family: fn(&K) -> (u64, u32),
    /// Each row's place and the epoch that added it, oldest first. The place may have been freed or reused since.
    bins: Vec<VecDeque<(Place, u32)>>,
}

impl<K> Unsorted<K> {
    pub fn new(family: fn(&K) -> (u64, u32)) -> Self {
        Self { family, bins: vec![VecDeque::new(); OWNER_BINS * BINS_PER_OWNER] }
    }

    #[inline]
    fn bin(&self, key: &K) -> usize {
        let (owner, number) = (self.family)(key);
        let mixed = owner.wrapping_mul(0xbf58_476d_1ce4_e5b9) >> (u64::BITS - OWNER_BINS.ilog2());
        mixed as usize * BINS_PER_OWNER + number as usize % BINS_PER_OWNER
    }

    #[inline]
    pub fn note(&mut self, key: &K, place: Place, epoch: u32) {
        let bin = self.bin(key);
        self.bins[bin].push_back((place, epoch));
    }

    pub fn reaches(&self, scope: Scope, from: &K, key: &K) -> bool {
        let (from, key) = ((self.family)(from), (self.family)(key));
        match scope {
            Scope::Family => from == key,
            Scope::Owner => from.0 == key.0,
            Scope::Table => true,
        }
    }

    /// Every place that may hold a new row of this key's family.
    pub fn near(&self, key: &K) -> impl Iterator<Item = Place> {
        self.bins[self.bin(key)].iter().map(|(place, _)| *place)
    }

    /// Takes out every place that may hold a new row within the scope.
    pub fn take(&mut self, scope: Scope, from: Option<&K>) -> impl Iterator<Item = Place> + use<'_, K> {
        let count = match scope {
            Scope::Family => 1,
            Scope::Owner => BINS_PER_OWNER,
            Scope::Table => self.bins.len(),
        };
        let first = from.map_or(0, |from| self.bin(from) / count * count);
        let bins = self.bins[first..][..count].iter_mut().filter(|bin| !bin.is_empty());
        bins.flat_map(std::mem::take).map(|(place, _)| place)
    }

    /// Forgets the rows that were added in this epoch or before.
    pub fn forget(&mut self, epoch: u32) {
        for bin in &mut self.bins {
            bin.drain(..bin.partition_point(|(_, added)| *added <= epoch));
            bin.shrink_to(4 * bin.len());
        }
    }
}
