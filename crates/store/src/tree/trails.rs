//! Reading rows one by one in key order, in a table that has runs.
//!
//! Each such read would ask every run's filter, and then find its leaf from the root. But a backlog or a queue is read in order,
//! and the newer runs have only rows that it has passed. So once a read follows another, the newer runs are asked where their
//! next row is. Up to there, a row that is in the same leaf is the newest.

use std::sync::Arc;

use super::{
    block::{Block, Row},
    cache::Keep,
    merged::Merged,
    runs::Run,
    source::{Mode, Source},
};
use crate::keys::compare;

const MOST_TRAILS: usize = 8;

/// One table's, in one version. The one used last comes first.
#[derive(Default)]
pub(super) struct Trails(Vec<Trail>);

struct Trail {
    leaf: Arc<Block>,
    /// The row after the last that was read.
    next: usize,
    /// How many runs are newer than the leaf.
    depth: usize,
    clearing: Option<Clearing>,
}

/// Those runs have no row from the first key on and before the second, if there is a second.
pub(super) struct Clearing(Vec<u8>, Option<Vec<u8>>);

impl Clearing {
    pub fn from(key: &[u8], source: &Source, newer: &[Run]) -> Option<Self> {
        // No read waits for this, or fails for it.
        let source = Source { mode: Mode::Try, ..source.clone() };
        let next = Merged::seek(&source, newer, key, Keep::OnTrial).ok()?;
        Some(Self(key.to_vec(), next.row().map(|(key, _)| key.to_vec())))
    }

    #[inline]
    pub fn has(&self, key: &[u8]) -> bool {
        compare(&self.0, key).is_le() && self.1.as_ref().is_none_or(|until| compare(key, until).is_lt())
    }
}

impl Trail {
    #[inline]
    fn is_clear_at(&self, key: &[u8]) -> bool {
        self.clearing.as_ref().is_some_and(|clearing| clearing.has(key))
    }
}

impl Trails {
    /// The newest row for `key`, if a trail leads to it.
    #[inline]
    pub fn follow(&mut self, key: &[u8]) -> Option<Row<'_>> {
        let (place, nth) = self.0.iter().enumerate().find_map(|(place, trail)| {
            trail.is_clear_at(key).then(|| Some((place, trail.leaf.search(key, Some(trail.next)).ok()?)))?
        })?;
        self.0[..=place].rotate_right(1);
        self.0[0].next = nth + 1;
        Some(self.0[0].leaf.row(nth))
    }

    /// A search has found `key` as the `nth` row of a leaf, and in none of the `newer` runs.
    pub fn note(&mut self, source: &Source, newer: &[Run], key: &[u8], leaf: Arc<Block>, nth: usize) {
        let (trails, next, depth) = (&mut self.0, nth + 1, newer.len());
        let goes_on = |trail: &Trail| match Arc::ptr_eq(&trail.leaf, &leaf) {
            true => trail.next == nth,
            false => {
                nth == 0 && trail.next == trail.leaf.count() && trail.depth == depth && trail.is_clear_at(key)
            }
        };
        match trails.iter().position(goes_on).map(|place| trails.remove(place)) {
            Some(old) => {
                let clearing =
                    if old.is_clear_at(key) { old.clearing } else { Clearing::from(key, source, newer) };
                trails.insert(0, Trail { leaf, next, depth, clearing });
            }
            // It starts half-way down, so that random reads do not push out the rest.
            None => {
                trails.truncate(MOST_TRAILS - 1);
                trails.insert(trails.len().min(MOST_TRAILS / 2), Trail { leaf, next, depth, clearing: None });
            }
        }
    }
}
