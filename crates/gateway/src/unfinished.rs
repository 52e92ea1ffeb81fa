//! Bounds the memory of requests that are partly read, up to the size from which they count as [uploads](crate::uploads).
//!
//! None waits for this, so clients that stall delay no one. Past the limit, the one that has been still for longest is ended.

use std::collections::BTreeMap;

use crate::uploads::PART_BYTES;

/// Any connection may have this much.
const FREE_BYTES: usize = 8 << 10;
/// Its buffer doubles as it grows, and the HTTP server has read ahead.
const COST_PER_BYTE: usize = 3;

pub(crate) fn cost(bytes: usize) -> usize {
    if bytes > FREE_BYTES { COST_PER_BYTE * bytes.min(PART_BYTES) } else { 0 }
}

pub(crate) struct Unfinished<T> {
    /// Each with its cost, by when it last grew.
    all: BTreeMap<u64, (usize, T)>,
    cost: usize,
    limit: usize,
}

impl<T> Unfinished<T> {
    /// There is always room for one.
    pub fn new(limit: usize) -> Self {
        Self { all: BTreeMap::new(), cost: 0, limit: limit.max(cost(usize::MAX)) }
    }

    pub fn insert(&mut self, at: u64, cost: usize, holder: T) {
        self.cost += cost;
        self.all.insert(at, (cost, holder));
    }

    pub fn remove(&mut self, at: u64) -> Option<T> {
        let (cost, holder) = self.all.remove(&at)?;
        self.cost -= cost;
        Some(holder)
    }

    pub fn take_excess(&mut self) -> Option<T> {
        let stalest = *self.all.keys().next().filter(|_| self.cost > self.limit)?;
        self.remove(stalest)
    }
}
