//! The three ways in which a draft changes the rows: a checkpoint, a step of a merge, and a step of the migration.

use std::sync::atomic::Ordering::Relaxed;

use super::{
    Draft,
    cache::Keep,
    cursor::Leaves,
    draft::Step,
    filter::{self, KeyHash, is_worth_fingerprints},
    merged::Merged,
    runs::{Merge, Piece, Run},
    scatter::{Sorter, table_bytes, value_bytes},
    space::Extent,
};
use crate::{
    Options, Result,
    net::{Edit, Edits, Net, Table},
};

/// A tombstone weighs at least this share of a page, so that pruning soon brings on the merge that frees the space.
const TOMBSTONE_SHARE: usize = 8;
/// Of the rows that a piece's tombstones hide, up to this many are measured, and stand for the others.
const MOST_SAMPLES: usize = 128;
/// A row that goes into the tree may dirty a page, so it counts for at least this share of one towards a step.
const DRAINED_SHARE: usize = 32;

impl Draft {
    /// Applies a sorted net. Returns how many bytes went into runs, which take more of them if it `is_frugal`, and what
    /// those runs weigh.
    pub fn checkpoint(&mut self, net: &mut Net, options: &Options, is_frugal: bool) -> Result<(u64, u64)> {
        let mut weight = 0;
        self.source.pages.zones.add(net.sorted(), &mut self.pace);
        for (tag, table) in net.tables_mut() {
            let (source, root, page_bytes) = (&self.source, self.root, self.page_bytes);
            Sorter { source, root, page_bytes, scattered_pages: options.scattered_pages, is_frugal }
                .set_aside(table, self.layout.runs(tag.into()))?;
            if table.aside().first.is_some() {
                let mut run = Run::default();
                let dead_bytes = self.append(&mut run, table.aside())?;
                weight += run.weight();
                let runs = self.layout.tables.entry(tag).or_default();
                runs.runs.insert(0, run);
                runs.dead_bytes += dead_bytes;
            }
        }
        self.flush()?;
        let run_bytes = self.written_bytes;
        self.apply(net.sorted())?;
        self.begin_merges().map(|()| (run_bytes, weight))
    }

    /// Does about [`Options::merge_bytes`] of whatever is most pressing. Unless that `is_owed`, it does less if
    /// checkpoints come to wait for it.
    pub fn merge(&mut self, options: &Options, is_owed: bool) -> Result<()> {
        (self.is_bulk, self.step) = (true, Some(Step { bytes: options.merge_bytes, is_owed }));
        match self.layout.next_merge() {
            Some(merge) => self.merge_runs(merge)?,
            None => self.migrate()?,
        }
        self.begin_merges()
    }

    /// A tombstone weighs again each time that a scan passes it, so scans waste no more than the merge would cost.
    fn begin_merges(&mut self) -> Result<()> {
        let (source, root, tombstone_bytes) =
            (&self.source, self.root, (self.page_bytes / TOMBSTONE_SHARE) as u64);
        self.layout.tables.iter_mut().try_for_each(|(&tag, runs)| {
            let passed = &source.pages.passed[usize::from(tag)];
            let wasted_bytes = passed.load(Relaxed) * tombstone_bytes;
            runs.begin_merge(self.wanted_bytes, || {
                root.map_or(Ok(0), |root| Ok(table_bytes(source, root, tag)?.saturating_sub(wasted_bytes)))
            })?;
            if runs.draining > 0 {
                passed.store(0, Relaxed);
            }
            Ok(())
        })
    }

    fn weight(&self, (key, value): Edit<'_>) -> usize {
        key.len() + value.map_or(self.page_bytes / TOMBSTONE_SHARE, <[u8]>::len)
    }

    /// About how long the tree's values are at the keys that `edits` delete.
    fn mean_hidden_bytes(&self, edits: Edits<'_>) -> Result<usize> {
        let deleted = edits.filter(|(_, value)| value.is_none()).map(|(key, _)| key);
        let count = deleted.clone().count();
        let Some(root) = self.root.filter(|_| count > 0) else { return Ok(0) };
        let keys: Vec<_> = deleted.step_by(count.div_ceil(MOST_SAMPLES)).collect();
        Ok(value_bytes(&self.source, root, &keys)? / keys.len())
    }

    /// Adds a piece after the run's last. Returns about what its tombstones and the rows that they hide take.
    fn append(&mut self, run: &mut Run, edits: Edits<'_>) -> Result<u64> {
        let (mut hashes, mut weight, mut dead_bytes, mut last) = (Vec::new(), 0, 0, &[][..]);
        let hidden_bytes = self.mean_hidden_bytes(edits.clone())?;
        for edit @ (key, value) in edits.clone() {
            hashes.push(KeyHash::of(key));
            // Twice, so that the runs outweigh a tree of which half is dead.
            let least = if value.is_none() { 2 * hidden_bytes } else { 0 };
            dead_bytes += if value.is_none() { (2 * key.len() + hidden_bytes) as u64 } else { 0 };
            (weight, last) = (weight + self.weight(edit).max(least) as u64, key);
        }
        let first = edits.first.expect("a piece has rows").0.into();
        let [root, filter, extents] = self.write_piece(edits, &filter::build(&hashes))?;
        let piece = Piece { first, last: last.into(), root, filter, extents, weight };
        run.pieces = run.pieces.iter().cloned().chain([piece]).collect();
        run.filter_bytes += u64::from(filter.bytes);
        run.list.take().into_iter().for_each(|list| self.free(list));
        Ok(dead_bytes)
    }

    fn merge_runs(&mut self, Merge { table, sources, into_tree }: Merge) -> Result<()> {
        let mut runs = self.layout.tables.remove(&table).expect("it has a merge");
        let mut merged = Merged::seek(&self.source, &runs.runs[sources.clone()], &[], Keep::Never)?;
        let (mut edits, mut bytes) = (Table::default(), 0);
        while let Some((key, row)) = merged.row().filter(|_| !self.has_done_enough(bytes)) {
            let value = self.source.value(row)?;
            let edit = (key, value.as_deref());
            bytes += match into_tree {
                true => self.weight(edit).max(self.page_bytes / DRAINED_SHARE),
                false => key.len() + edit.1.map_or(0, <[u8]>::len),
            };
            self.pace.worked(key.len() + row.value.len());
            edits.push(edit);
            merged.advance(&self.source)?;
        }
        match into_tree {
            true => self.apply(edits.sorted())?,
            false => _ = self.append(&mut runs.runs[sources.end], edits.sorted())?,
        }

        let unapplied = self.unapplied.take();
        let next = unapplied.as_deref().or(merged.row().map(|(key, _)| key));
        for run in &mut runs.runs[sources.clone()] {
            while let Some(piece) =
                run.live().first().filter(|piece| next.is_none_or(|next| *piece.last < *next))
            {
                self.freed.extend(piece.extents.read_value::<Vec<Extent>>(&*self.source.pages.file)?);
                self.free(piece.extents);
                (run.filter_bytes, run.freed) =
                    (run.filter_bytes - u64::from(piece.filter.bytes), run.freed + 1);
            }
            run.from = next.unwrap_or_default().into();
        }
        if next.is_none() {
            *(if into_tree { &mut runs.draining } else { &mut runs.runs[sources.end].sources }) = 0;
            runs.runs.drain(sources).filter_map(|run| run.list).for_each(|list| self.free(list));
        }
        if !runs.runs.is_empty() {
            self.layout.tables.insert(table, runs);
        }
        Ok(())
    }

    /// Rewrites the next leaves that lack fingerprints, by putting one row of each again.
    fn migrate(&mut self) -> Result<()> {
        let (Some(from), Some(root)) = (self.layout.unmigrated_from.take(), self.root) else { return Ok(()) };
        let (mut leaves, mut edits, mut bytes) =
            (Leaves::seek(&self.source, root, &from, Keep::Never)?, Table::default(), 0);
        loop {
            let rows = || (0..leaves.leaf.count()).map(|nth| leaves.leaf.row(nth));
            if leaves.path.fingerprints().is_empty()
                && is_worth_fingerprints(leaves.leaf.count(), rows().map(|row| row.suffix.len()).sum())
                && let Some(row) = rows().find(|row| !row.indirect)
            {
                edits.push((&row.key(), Some(row.value)));
            }
            bytes += leaves.leaf.bytes().len();
            self.pace.worked(leaves.leaf.bytes().len());
            self.layout.unmigrated_from =
                leaves.next_parent().filter(|_| self.has_done_enough(bytes)).map(|row| row.key());
            if self.layout.unmigrated_from.is_some() || !leaves.advance(&self.source)? {
                self.apply(edits.sorted())?;
                self.layout.unmigrated_from = self.unapplied.take().or(self.layout.unmigrated_from.take());
                return Ok(());
            }
        }
    }
}
