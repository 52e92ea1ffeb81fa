//! The next version of the tree, written only to pages that no published version uses.
//!
//! One pass in key order copies the changed leaves and their ancestors into a packer for each level, and keeps every
//! other subtree by its pointer. Full packers spill blocks into the level above, so there is no splitting or
//! rebalancing: a packer that is nearly empty just takes in the next untouched block too.

use std::sync::Arc;

use super::{
    block::{Block, Packer, Pointer, Row},
    space::{Extent, Space},
};
use crate::{
    File, Result,
    net::{Edit, Edits},
    pace::{PIECE_BYTES, Pace},
    sum::xxh3_64,
};

/// Values longer than this many pages are kept outside their leaves, so that their neighbours stay cheap.
const INLINE_PAGES: usize = 2;

pub(crate) struct Draft {
    pub(super) root: Option<Pointer>,
    pub(super) space: Space,
    /// Pages that older versions use and this one does not.
    pub(super) freed: Vec<Extent>,
    pub(super) written_bytes: u64,
    file: Arc<dyn File>,
    page_bytes: usize,
    levels: Vec<Packer>,
    block: Vec<u8>,
    /// Neighbouring pages, gathered into one write.
    run: Vec<u8>,
    run_offset: u64,
    pace: Pace,
}

impl Draft {
    pub(super) fn new(
        file: Arc<dyn File>,
        page_bytes: u32,
        root: Option<Pointer>,
        space: Space,
        pace: Pace,
    ) -> Self {
        Self {
            root,
            space,
            freed: Vec::new(),
            written_bytes: 0,
            file,
            page_bytes: page_bytes as usize,
            levels: Vec::new(),
            block: Vec::new(),
            run: Vec::new(),
            run_offset: 0,
            pace,
        }
    }

    /// After an error the draft is of no use.
    pub fn apply(&mut self, mut edits: Edits<'_>) -> Result<()> {
        if edits.first.is_none() {
            return Ok(());
        }
        match self.root {
            Some(root) => self.rewrite(root, &mut edits, None)?,
            None => edits.try_for_each(|edit| self.push_edit(edit))?,
        }
        self.root = self.finish()?;
        self.write_run()
    }

    /// Takes the edits before `end`, the first key of the next subtree.
    fn rewrite(&mut self, pointer: Pointer, edits: &mut Edits<'_>, end: Option<Row<'_>>) -> Result<()> {
        let block = Block::read(&*self.file, pointer)?;
        self.free(pointer);
        self.pace.worked(pointer.bytes as usize);
        if block.level() == 0 {
            return self.merge_leaf(&block, edits, end);
        }
        for nth in 0..block.count() {
            let end = if nth + 1 < block.count() { Some(block.row(nth + 1)) } else { end };
            if !edits.first.is_some_and(|edit| is_before(edit, end)) && self.close_below(block.level())? {
                self.push(block.level(), block.row(nth))?;
            } else {
                self.rewrite(block.child(nth), edits, end)?;
            }
        }
        Ok(())
    }

    fn merge_leaf(&mut self, leaf: &Block, edits: &mut Edits<'_>, end: Option<Row<'_>>) -> Result<()> {
        let mut next = 0;
        while let Some(edit) = edits.first {
            let found = leaf.search(edit.0, Some(next));
            let (Ok(place) | Err(place)) = found;
            if place == leaf.count() {
                break;
            }
            (next..place).try_for_each(|nth| self.push(0, leaf.row(nth)))?;
            if found.is_ok() && leaf.row(place).indirect {
                self.free(leaf.child(place));
            }
            next = place + usize::from(found.is_ok());
            self.push_edit(edit)?;
            edits.next();
        }
        (next..leaf.count()).try_for_each(|nth| self.push(0, leaf.row(nth)))?;
        while let Some(edit) = edits.first.filter(|&edit| is_before(edit, end)) {
            self.push_edit(edit)?;
            edits.next();
        }
        Ok(())
    }

    fn push_edit(&mut self, (key, value): Edit<'_>) -> Result<()> {
        match value {
            Some(value) if value.len() > INLINE_PAGES * self.page_bytes => {
                let pointer = self.write(value)?;
                self.push(0, Row::whole(key, &pointer.encode(), true))
            }
            Some(value) => self.push(0, Row::whole(key, value, false)),
            None => Ok(()),
        }
    }

    #[inline(always)]
    fn push(&mut self, level: usize, row: Row<'_>) -> Result<()> {
        if level >= self.levels.len() {
            self.levels.resize_with(level + 1, Packer::default);
        }
        self.levels[level].push(row);
        if self.levels[level].has_plenty(self.page_bytes) {
            self.spill_most(level)?;
        }
        Ok(())
    }

    #[cold]
    fn spill_most(&mut self, level: usize) -> Result<()> {
        while self.levels[level].count() > 8 && self.pending_bytes(level) > 2 * self.page_bytes {
            self.spill(level)?;
        }
        Ok(())
    }

    fn pending_bytes(&self, level: usize) -> usize {
        let packer = &self.levels[level];
        if packer.count() == 0 { 0 } else { packer.block_bytes(packer.count()) }
    }

    /// Empties the packers under `level`, unless one of them would make a nearly empty block.
    fn close_below(&mut self, level: usize) -> Result<bool> {
        for lower in 0..level {
            if lower < self.levels.len() && self.levels[lower].count() > 0 {
                if self.pending_bytes(lower) < self.page_bytes / 4 {
                    return Ok(false);
                }
                self.close(lower)?;
            }
        }
        Ok(true)
    }

    fn close(&mut self, level: usize) -> Result<()> {
        while self.levels[level].count() > 0 {
            self.spill(level)?;
        }
        Ok(())
    }

    fn spill(&mut self, level: usize) -> Result<()> {
        let packer = &mut self.levels[level];
        let (first_key, mut block) = (packer.key(0).to_vec(), std::mem::take(&mut self.block));
        packer.cut(level, packer.next_count(self.page_bytes), &mut block);
        let pointer = self.write(&block)?;
        self.block = block;
        self.push(level + 1, Row::whole(&first_key, &pointer.encode(), true))
    }

    /// Closes each level in turn, until one pointer is all that is left.
    fn finish(&mut self) -> Result<Option<Pointer>> {
        let mut level = 0;
        while level < self.levels.len() {
            if level > 0
                && self.levels[level + 1..].iter().all(|above| above.count() == 0)
                && let Some(root) = self.levels[level].only_pointer()
            {
                self.levels.clear();
                return Ok(Some(root));
            }
            self.close(level)?;
            level += 1;
        }
        Ok(None)
    }

    pub(super) fn extent(&self, pointer: Pointer) -> Extent {
        extent(pointer, self.page_bytes as u64)
    }

    fn free(&mut self, pointer: Pointer) {
        self.freed.push(self.extent(pointer));
    }

    pub(super) fn write(&mut self, bytes: &[u8]) -> Result<Pointer> {
        let pages = bytes.len().div_ceil(self.page_bytes);
        let offset = self.space.take(pages as u64) * self.page_bytes as u64;
        if offset != self.run_offset + self.run.len() as u64 || self.run.len() >= PIECE_BYTES {
            self.write_run()?;
            self.run_offset = offset;
        }
        // Whole pages, so that the operating system never reads one in order to change part of it.
        let padded = self.run.len() + pages * self.page_bytes;
        self.run.extend_from_slice(bytes);
        self.run.resize(padded, 0);
        Ok(Pointer {
            offset,
            bytes: u32::try_from(bytes.len()).expect("a row is under 4 GiB"),
            sum: xxh3_64(bytes),
        })
    }

    pub(super) fn write_run(&mut self) -> Result<()> {
        for piece in self.run.chunks(PIECE_BYTES) {
            self.pace.write(&*self.file, self.run_offset, piece)?;
            self.run_offset += piece.len() as u64;
            self.written_bytes += piece.len() as u64;
        }
        self.run.clear();
        Ok(())
    }
}

fn is_before(edit: Edit<'_>, end: Option<Row<'_>>) -> bool {
    end.is_none_or(|end| end.compare(edit.0).is_gt())
}

pub(super) fn extent(pointer: Pointer, page_bytes: u64) -> Extent {
    (pointer.offset / page_bytes, u64::from(pointer.bytes).div_ceil(page_bytes))
}
