//! Decides which of a checkpoint's changes go into the tree, and which into a new run.
//!
//! Changes that fall together, as in a queue or a map that is appended to, cost the tree little, and leave nothing
//! behind to merge. If a table has many that would each dirty a page for a row or two, those go to a run. So does any
//! change to a key that a run may have, which would otherwise be hidden by it.

use std::ops::Range;

use super::{
    block::{Block, Pointer},
    cache::Keep,
    filter::KeyHash,
    runs::{Run, candidates},
    source::Source,
    trails::Clearing,
};
use crate::{Result, net::Table};

/// Changes to a leaf that weigh less than this share of a page are scattered.
const DENSE_SHARE: usize = 4;
/// A delete weighs this share of a page, so that a queue of long rows is dense.
const DELETE_SHARE: usize = 16;
/// When space is scarce, changes are scattered unless they are this share of their leaf, and this many such leaves are
/// worth a run.
const FRUGAL_DENSE_SHARE: usize = 2;
const FRUGAL_SCATTERED_PAGES: usize = 16;
/// Once no run has had so many keys in a row, the runs are asked where their next row is.
const PROBES_PER_SEEK: usize = 256;

pub(super) struct Sorter<'a> {
    pub source: &'a Source,
    pub root: Option<Pointer>,
    pub page_bytes: usize,
    pub scattered_pages: usize,
    /// The checkpoint should take little more space than its changes do.
    pub is_frugal: bool,
}

#[derive(Default)]
struct Scattered {
    edits: Vec<Range<usize>>,
    pages: usize,
}

impl Sorter<'_> {
    /// Takes out of `table` the changes that belong in a run.
    pub fn set_aside(&self, table: &mut Table, runs: &[Run]) -> Result<()> {
        let mut scattered = Scattered::default();
        let least_pages =
            self.scattered_pages.min(if self.is_frugal { FRUGAL_SCATTERED_PAGES } else { usize::MAX });
        if let Some(root) = self.root.filter(|_| table.count() >= least_pages) {
            self.find_scattered(
                table,
                &*self.source.block(root, Keep::Always)?,
                0..table.count(),
                &mut scattered,
            )?;
        }
        if scattered.pages < least_pages {
            scattered.edits.clear();
        }
        if scattered.edits.is_empty() && runs.is_empty() {
            return Ok(());
        }
        scattered.edits.sort_by_key(|range| range.start);
        let mut ranges = scattered.edits.into_iter().peekable();
        let (mut clearing, mut probes) = (None::<Clearing>, 0);
        table.set_aside(|nth, key| {
            ranges.next_if(|range| range.end <= nth);
            if ranges.peek().is_some_and(|range| range.contains(&nth)) {
                return Ok(true);
            }
            if clearing.as_ref().is_some_and(|clearing| clearing.has(key)) {
                return Ok(false);
            }
            let is_in_a_run = !candidates(self.source, runs, key, KeyHash::of(key))?.is_empty();
            probes = if is_in_a_run { 0 } else { probes + 1 };
            if probes == PROBES_PER_SEEK {
                (clearing, probes) = (Clearing::from(key, self.source, runs), 0);
            }
            Ok(is_in_a_run)
        })
    }

    fn find_scattered(
        &self,
        table: &Table,
        block: &Block,
        mut edits: Range<usize>,
        found: &mut Scattered,
    ) -> Result<()> {
        let (mut children, mut their_edits) = (Vec::new(), Vec::new());
        while block.level() > 0 && !edits.is_empty() {
            let nth = block.child_for(table.edit(edits.start).0);
            let end = match nth + 1 < block.count() {
                true => table.partition_point(edits.clone(), |key| block.row(nth + 1).compare(key).is_gt()),
                false => edits.end,
            };
            let under = std::mem::replace(&mut edits.start, end)..end;
            if !self.is_dense(table, under.clone(), block.child(nth)) {
                found.pages += if block.level() == 1 { 1 } else { under.len() };
                found.edits.push(under);
            } else if block.level() > 1 {
                children.push(block.child(nth));
                their_edits.push(under);
            }
        }
        let children = self.source.blocks(&children, Keep::Always)?;
        children
            .iter()
            .zip(their_edits)
            .try_for_each(|(child, edits)| self.find_scattered(table, child, edits, found))
    }

    fn is_dense(&self, table: &Table, edits: Range<usize>, under: Pointer) -> bool {
        let mut weight = 0;
        let (delete_weight, dense_weight) = match self.is_frugal {
            true => (0, under.bytes as usize / FRUGAL_DENSE_SHARE),
            false => (self.page_bytes / DELETE_SHARE, self.page_bytes / DENSE_SHARE),
        };
        edits.map(|nth| table.edit(nth)).any(|(key, value)| {
            weight += value.map_or(delete_weight, |value| key.len() + value.len());
            weight >= dense_weight
        })
    }
}

/// About how much of the tree under `at` is this table's. One child in the middle stands for all there.
pub(super) fn table_bytes(source: &Source, at: Pointer, table: u8) -> Result<u64> {
    let block: &Block = &*source.block(at, Keep::Always)?;
    if block.level() == 0 {
        return Ok(at.bytes.into());
    }
    let first = block.child_for(&[table]);
    let last = table.checked_add(1).map_or(block.count() - 1, |next| block.child_for(&[next]));
    if block.level() == 1 {
        return Ok((first..=last).map(|nth| u64::from(block.child(nth).bytes)).sum());
    }
    let between = (last - first).saturating_sub(1);
    let samples = [(first, 1), (last, usize::from(last > first)), (first.midpoint(last), between)];
    let sizes = samples.into_iter().filter(|(_, times)| *times > 0);
    sizes.map(|(nth, times)| Ok(times as u64 * table_bytes(source, block.child(nth), table)?)).sum()
}

/// The total length of the tree's values at these sorted keys. Each level's blocks are asked for together.
pub(super) fn value_bytes(source: &Source, root: Pointer, keys: &[&[u8]]) -> Result<usize> {
    let (mut pointers, mut their_keys, mut bytes) = (vec![root], vec![keys], 0);
    while !pointers.is_empty() {
        let blocks = source.blocks(&std::mem::take(&mut pointers), Keep::Never)?;
        for (block, keys) in blocks.iter().zip(std::mem::take(&mut their_keys)) {
            if block.level() == 0 {
                for row in
                    keys.iter().filter_map(|key| block.search(key, None).ok()).map(|nth| block.row(nth))
                {
                    bytes += if row.indirect {
                        Pointer::decode(row.value).bytes as usize
                    } else {
                        row.value.len()
                    };
                }
                continue;
            }
            for keys in keys.chunk_by(|one, next| block.child_for(one) == block.child_for(next)) {
                pointers.push(block.child(block.child_for(keys[0])));
                their_keys.push(keys);
            }
        }
    }
    Ok(bytes)
}
