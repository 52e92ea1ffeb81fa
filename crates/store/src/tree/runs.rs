//! Sorted runs: the changes that were too scattered to write into the tree, and which of them are being merged.
//!
//! Each table has its own runs, newest first. A key's row is the one in the newest run that has it, or else the
//! tree's. A run is a list of pieces in key order, and a piece is a small tree that never changes, with a filter.
//!
//! A merge moves one stretch of keys at a time from some neighbouring runs to the run just older than them, or from
//! the oldest runs to the tree. So every version between two steps is whole, and a merge needs little spare space.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{
    block::Pointer,
    cache::Keep,
    filter::{KeyHash, PASSES_ALL, has_all},
    source::Source,
};
use crate::{File, Result, keys::compare};

/// So many runs of one generation are merged into one of the next.
const FAN_IN: usize = 6;
/// Runs are overdue once they weigh this many times the live rows of the tree.
const OVERDUE_FACTOR: u64 = 2;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Layout {
    pub tables: BTreeMap<u8, Runs>,
    /// Format 1's leaves have no fingerprints. Those before this key have been given them.
    pub unmigrated_from: Option<Vec<u8>>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Runs {
    pub runs: Vec<Run>,
    /// How many of the oldest are being merged into the tree.
    pub draining: usize,
    /// What the table's live rows weighed in the tree when no merge was last under way, or when the store was opened.
    #[serde(skip)]
    live_bytes: Option<u64>,
    /// They came to weigh far more than that, and a merge has been due ever since.
    #[serde(skip)]
    is_overdue: bool,
    /// About what the tombstones would free that have come since the store was opened, and are not being merged.
    #[serde(skip)]
    pub dead_bytes: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Run {
    /// Where `pieces` is stored. `None` if they have changed since.
    pub list: Option<Pointer>,
    #[serde(skip)]
    pub pieces: Arc<[Piece]>,
    /// A merge has taken the rows before this key, and freed so many of the first pieces.
    pub from: Vec<u8>,
    pub freed: usize,
    pub generation: u8,
    /// How many of the runs just newer are being merged into it.
    pub sources: usize,
    pub filter_bytes: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Piece {
    pub first: Box<[u8]>,
    pub last: Box<[u8]>,
    pub root: Pointer,
    pub filter: Pointer,
    /// The list of all its other pages.
    pub extents: Pointer,
    /// Its rows' bytes, and a guess at those that its tombstones will free.
    pub weight: u64,
}

/// A merge that is under way.
pub(super) struct Merge {
    pub table: u8,
    pub sources: Range<usize>,
    /// Or else into the run after them.
    pub into_tree: bool,
}

impl Layout {
    pub fn read(file: &dyn File, pointer: Pointer) -> Result<Self> {
        let mut layout: Self = pointer.read_value(file)?;
        for run in layout.tables.values_mut().flat_map(|table| &mut table.runs) {
            run.pieces = run.list.expect("it was written").read_value::<Vec<_>>(file)?.into();
        }
        Ok(layout)
    }

    #[inline]
    pub fn runs(&self, table: usize) -> &[Run] {
        self.tables.get(&(table as u8)).map_or(&[], |table| &table.runs)
    }

    pub fn all_runs(&self) -> impl Iterator<Item = &Run> {
        self.tables.values().flat_map(|table| &table.runs)
    }

    pub fn has_work(&self) -> bool {
        self.next_merge().is_some() || self.unmigrated_from.is_some()
    }

    /// The shortest goes first, so that new runs do not pile up behind a long one.
    pub fn next_merge(&self) -> Option<Merge> {
        let merges = self.tables.iter().filter_map(|(&table, Runs { runs, draining, .. })| {
            Some(match runs.iter().position(|run| run.sources > 0) {
                Some(at) => (
                    runs[at].generation,
                    Merge { table, sources: at - runs[at].sources..at, into_tree: false },
                ),
                None if *draining == 0 => return None,
                None => {
                    (u8::MAX, Merge { table, sources: runs.len() - draining..runs.len(), into_tree: true })
                }
            })
        });
        merges.min_by_key(|(generation, _)| *generation).map(|(_, merge)| merge)
    }

    pub fn most_dead_bytes(&self) -> u64 {
        self.tables.values().map(|table| table.dead_bytes).max().unwrap_or(0)
    }

    pub fn is_overdue(&self) -> bool {
        self.tables.values().any(|table| table.is_overdue)
    }

    /// How far merges into other runs have fallen behind, in runs.
    pub fn arrears(&self) -> usize {
        if self.next_merge().is_none_or(|merge| merge.into_tree) {
            return 0;
        }
        let mut counts = BTreeMap::<_, usize>::new();
        for (table, Runs { runs, draining, .. }) in &self.tables {
            runs[..runs.len() - draining]
                .iter()
                .for_each(|run| *counts.entry((table, run.generation)).or_default() += 1);
        }
        counts.values().map(|count| count.saturating_sub(2 * FAN_IN)).sum()
    }
}

impl Runs {
    /// Runs go into the tree once they weigh as much as the table does there. So the tree is rewritten once for each
    /// doubling, and dead rows take at most about half of the space. They go sooner if that frees `wanted_bytes`.
    pub fn begin_merge(
        &mut self,
        wanted_bytes: Option<u64>,
        tree_bytes: impl FnOnce() -> Result<u64>,
    ) -> Result<()> {
        let idle = match self.runs.iter().position(|run| run.sources > 0) {
            Some(at) => at - self.runs[at].sources,
            None => self.runs.len() - self.draining,
        };
        let is_idle = idle == self.runs.len();
        let tree_bytes = (is_idle || self.live_bytes.is_none()).then(tree_bytes).transpose()?;
        self.live_bytes = tree_bytes.map(|bytes| bytes.saturating_sub(self.dead_bytes)).or(self.live_bytes);
        let weight = self.runs.iter().map(Run::weight).sum::<u64>();
        let frees_enough = |share: u64| wanted_bytes.is_some_and(|bytes| self.dead_bytes / share > bytes);
        self.is_overdue |= Some(weight / OVERDUE_FACTOR) > self.live_bytes || frees_enough(OVERDUE_FACTOR);
        if is_idle && (Some(weight) >= tree_bytes || frees_enough(1)) {
            (self.draining, self.dead_bytes) = (idle, 0);
            return Ok(());
        }
        self.is_overdue &= !is_idle;
        let mut end = 0;
        let full =
            self.runs[..idle].chunk_by(|newer, older| newer.generation == older.generation).find(|runs| {
                end += runs.len();
                runs.len() >= FAN_IN
            });
        if let Some(runs) = full {
            let merged = Run { generation: runs[0].generation + 1, sources: runs.len(), ..Run::default() };
            self.runs.insert(end, merged);
        }
        Ok(())
    }
}

impl Run {
    pub fn live(&self) -> &[Piece] {
        &self.pieces[self.freed..]
    }

    pub fn weight(&self) -> u64 {
        self.live().iter().map(|piece| piece.weight).sum()
    }

    #[inline]
    fn piece_for(&self, key: &[u8]) -> Option<&Piece> {
        let pieces = self.live();
        let piece = pieces.get(pieces.partition_point(|piece| compare(&piece.last, key).is_lt()))?;
        (compare(&piece.first, key).is_le() && compare(&self.from, key).is_le()).then_some(piece)
    }
}

/// The pieces that may have `key`, newest first.
///
/// Only the newest runs' filters are used if all would crowd the cache. The others have their leaves' fingerprints.
pub(super) fn candidates<'a>(
    source: &Source,
    runs: &'a [Run],
    key: &[u8],
    hash: KeyHash,
) -> Result<SmallVec<[&'a Piece; 4]>> {
    let (mut room, bits) = (source.pages.cache_bytes as u64 / 4, hash.bits());
    let cache = source.pages.cache.lock();
    let mut buckets = SmallVec::<[_; 32]>::new();
    for run in runs {
        room = room.saturating_sub(run.filter_bytes);
        let Some(piece) = run.piece_for(key) else { continue };
        let filter = || cache.get(piece.filter).map(|filter| hash.bucket(filter.bytes()));
        buckets.push((piece, if room == 0 { Some(&PASSES_ALL) } else { filter() }));
    }
    // Each bucket is a miss in the processor's cache. In so short a loop they overlap.
    let mut passed = SmallVec::<[_; 4]>::new();
    for (piece, bucket) in buckets {
        if bucket.is_none_or(|bucket| has_all(bucket, &bits)) {
            passed.push((piece, bucket.is_some()));
        }
    }
    drop(cache);
    let mut pieces = SmallVec::new();
    for (piece, is_tested) in passed {
        if is_tested || has_all(hash.bucket(source.blob(piece.filter, Keep::Always)?.bytes()), &bits) {
            pieces.push(piece);
        }
    }
    Ok(pieces)
}
