//! The next version of the tree, written only to pages that no published version uses.
//!
//! One pass in key order copies the changed leaves and their ancestors into a packer for each level, and keeps every
//! other subtree by its pointer. Full packers spill blocks into the level above, so there is no splitting or
//! rebalancing: a packer that is nearly empty just takes in the next untouched block too.

use vatkeep_wire::record::{self, Change};

use super::{
    Version,
    ahead::Ahead,
    block::{Block, Packer, Pointer, Row},
    cache::Keep,
    runs::Layout,
    source::{Mode, Source},
    space::{Extent, Space},
};
use crate::{
    Error, Result,
    keys::{compare, shared_bytes},
    net::{Edit, Edits},
    pace::{PIECE_BYTES, Pace},
    sum::xxh3_64,
};

/// Runs and merges take this many pages at a time.
const STRETCH_PAGES: u64 = 64;
/// Values longer than this many pages are kept outside their leaves, so that their neighbours stay cheap.
const INLINE_PAGES: usize = 2;
const LEAST_STEP_SHARE: usize = 16;
/// A step that goes into the tree rewrites up to this many times its own size there.
const REWRITTEN_FACTOR: usize = 3;

pub(crate) struct Draft {
    pub(super) root: Option<Pointer>,
    pub(super) layout: Layout,
    pub(super) space: Space,
    /// `None` if its rows do not come from this store's log.
    pub first_frame: Option<u64>,
    pub digest: u64,
    pub whole_from: u64,
    /// Pages that older versions use and this one does not.
    pub(super) freed: Vec<Extent>,
    pub(super) written_bytes: u64,
    pub(super) source: Source,
    pub(super) page_bytes: usize,
    pub(super) pace: Pace,
    /// It rewrites most of the leaves that it passes, so it writes in stretches.
    pub(super) is_bulk: bool,
    /// It is a step of a longer job, which may end at any leaf.
    pub(super) step: Option<Step>,
    /// The key of the first edit that such a step has left.
    pub(super) unapplied: Option<Vec<u8>>,
    rewritten_bytes: usize,
    ahead: Ahead,
    /// It fails as on a full disk rather than write past here.
    pub most_file_bytes: u64,
    /// Space is low, so it uses any free page before it lengthens the file, and begins a merge that would free this much.
    pub wanted_bytes: Option<u64>,
    /// What is left of the stretch being filled, and of earlier ones.
    stretches: Vec<Extent>,
    /// The pages so far of the piece being written, if one is.
    piece: Option<Vec<Extent>>,
    levels: Vec<Packer>,
    /// The last key of the leaf just before the next, if this draft wrote that one. Otherwise empty.
    last_key: Vec<u8>,
    extended_to: Option<Vec<u8>>,
    block: Vec<u8>,
    /// Neighbouring pages, gathered into one write.
    gathered: Vec<u8>,
    gathered_offset: u64,
}

/// What [`Draft::extend`] has yet to write, and where it has got to.
pub(super) type Extension = (Vec<Packer>, Vec<u8>, Option<Vec<u8>>);

#[derive(Clone, Copy)]
pub(super) struct Step {
    pub bytes: usize,
    /// It has a right to its time, though the kernel may be waiting.
    pub is_owed: bool,
}

impl Draft {
    pub(super) fn new(version: &Version, space: Space, pace: Pace) -> Self {
        Self {
            root: version.header.root,
            layout: version.layout.clone(),
            space,
            digest: version.header.digest,
            whole_from: version.header.whole_from,
            first_frame: Some(version.header.first_frame()),
            freed: Vec::new(),
            written_bytes: 0,
            source: Source { pages: version.pages.clone(), mode: Mode::Bulk },
            page_bytes: version.header.page_bytes as usize,
            pace,
            is_bulk: false,
            step: None,
            unapplied: None,
            rewritten_bytes: 0,
            ahead: Ahead::default(),
            most_file_bytes: u64::MAX,
            wanted_bytes: None,
            stretches: Vec::new(),
            piece: None,
            levels: Vec::new(),
            last_key: Vec::new(),
            extended_to: None,
            block: Vec::new(),
            gathered: Vec::new(),
            gathered_offset: 0,
        }
    }

    /// Writes a tree of its own, with a tombstone for each delete. Returns its root, its filter and the list of their
    /// pages.
    pub(super) fn write_piece(&mut self, mut edits: Edits<'_>, filter: &[u8]) -> Result<[Pointer; 3]> {
        self.piece = Some(Vec::new());
        edits.try_for_each(|edit| self.push_edit(edit))?;
        let (root, filter) = (self.finish()?.expect("a piece has rows"), self.write(filter)?);
        let extents = self.piece.take().expect("it was begun above");
        Ok([root, filter, self.write_value(&extents)?])
    }

    /// Gives back the pages that were taken and not filled.
    pub(super) fn end_stretches(&mut self) {
        self.is_bulk = false;
        self.space.give(self.stretches.drain(..));
    }

    /// Whether a step that has got through so many bytes should end. An awaited one does a little, or on a slow disk
    /// no job would ever finish.
    pub(super) fn has_done_enough(&self, bytes: usize) -> bool {
        self.step.is_some_and(|step| {
            bytes >= step.bytes
                || (bytes > step.bytes / LEAST_STEP_SHARE && !step.is_owed && self.pace.is_awaited())
        })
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
        (self.root, self.ahead) = (self.finish()?, Ahead::default());
        self.flush()
    }

    /// Adds a record's rows to a draft that began empty. They must be in order, and follow all that it has.
    pub fn extend(&mut self, rows: &[u8]) -> Result<()> {
        let mut last = None;
        for change in record::changes(rows) {
            match change {
                Ok(Change::Put { key, value })
                    if last.or(self.extended_to.as_deref()).is_none_or(|last| compare(last, key).is_lt()) =>
                {
                    last = Some(key);
                    self.push_edit((key, Some(value)))?;
                }
                _ => return Err(Error::Damaged("the rows that it was given are malformed".into())),
            }
        }
        self.extended_to = last.map(Into::into).or(self.extended_to.take());
        self.flush()
    }

    /// The least key that [`Draft::extend`] would take.
    pub fn next_key(&self) -> Vec<u8> {
        self.extended_to.as_ref().map(|last| [last, &[0][..]].concat()).unwrap_or_default()
    }

    pub(super) fn extension(&self) -> Extension {
        (self.levels.clone(), self.last_key.clone(), self.extended_to.clone())
    }

    pub(super) fn go_on_from(&mut self, extension: Extension) {
        (self.levels, self.last_key, self.extended_to) = extension;
    }

    /// After the last [`Draft::extend`].
    pub fn end_extension(&mut self) -> Result<()> {
        self.finish().map(|root| self.root = root)
    }

    /// Takes the edits before `end`, the first key of the next subtree.
    fn rewrite(&mut self, pointer: Pointer, edits: &mut Edits<'_>, end: Option<Row<'_>>) -> Result<()> {
        let block = match self.root.filter(|_| edits.first.is_some_and(|edit| is_before(edit, end))) {
            Some(root) => self.ahead.block(&self.source, root, pointer, edits)?,
            None => self.source.block(pointer, Keep::Never)?,
        };
        self.free(pointer);
        self.pace.worked(pointer.bytes as usize);
        self.rewritten_bytes += pointer.bytes as usize;
        if block.level() == 0 {
            self.merge_leaf(&block, edits, end)?;
            if let Some((key, _)) =
                edits.first.filter(|_| self.has_done_enough(self.rewritten_bytes / REWRITTEN_FACTOR))
            {
                (self.unapplied, *edits) = (Some(key.into()), Edits::none());
            }
            return Ok(());
        }
        for nth in 0..block.count() {
            let end = if nth + 1 < block.count() { Some(block.row(nth + 1)) } else { end };
            if !edits.first.is_some_and(|edit| is_before(edit, end)) && self.close_below(block.level())? {
                self.push(block.level(), block.row(nth))?;
                self.last_key.clear();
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
            None if self.piece.is_some() => self.push(0, Row::whole(key, &[], true)),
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
        let (count, mut block) = (packer.next_count(self.page_bytes), std::mem::take(&mut self.block));
        let (mut first_key, mut fingerprints) = (packer.key(0).to_vec(), Vec::new());
        if level == 0 {
            // The parent needs only enough of the key to tell this leaf from the last.
            if !self.last_key.is_empty() {
                first_key.truncate(shared_bytes(&self.last_key, &first_key) + 1);
            }
            packer.key(count - 1).clone_into(&mut self.last_key);
            packer.add_fingerprints(count, &mut fingerprints);
        }
        packer.pack(level, count, &mut block);
        let pointer = self.write(&block)?;
        block.clear();
        block.extend(pointer.encode().into_iter().chain(fingerprints));
        self.push(level + 1, Row::whole(&first_key, &block, true))?;
        self.block = block;
        Ok(())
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
                self.last_key.clear();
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

    pub(super) fn free(&mut self, pointer: Pointer) {
        self.freed.push(self.extent(pointer));
    }

    fn take(&mut self, pages: u64) -> u64 {
        if !self.is_bulk && self.piece.is_none() {
            return self.space.take(pages);
        }
        if self.stretches.last().is_none_or(|(_, left)| *left < pages) {
            self.stretches.push(self.space.take_stretch(
                pages,
                pages.max(STRETCH_PAGES),
                self.wanted_bytes.is_some(),
            ));
        }
        let (next, left) = self.stretches.last_mut().expect("there is one with room");
        let first = std::mem::replace(next, *next + pages);
        *left -= pages;
        if let Some(extents) = &mut self.piece {
            match extents.last_mut() {
                Some((start, count)) if *start + *count == first => *count += pages,
                _ => extents.push((first, pages)),
            }
        }
        first
    }

    pub(super) fn write_value(&mut self, value: &(impl serde::Serialize + ?Sized)) -> Result<Pointer> {
        self.write(&postcard::to_stdvec(value).expect("our types all have a postcard encoding"))
    }

    pub(super) fn write(&mut self, bytes: &[u8]) -> Result<Pointer> {
        let pages = bytes.len().div_ceil(self.page_bytes);
        let offset = self.take(pages as u64) * self.page_bytes as u64;
        if offset != self.gathered_offset + self.gathered.len() as u64 || self.gathered.len() >= PIECE_BYTES {
            self.flush()?;
            self.gathered_offset = offset;
        }
        // Whole pages, so that the operating system never reads one in order to change part of it.
        let padded = self.gathered.len() + pages * self.page_bytes;
        self.gathered.extend_from_slice(bytes);
        self.gathered.resize(padded, 0);
        Ok(Pointer {
            offset,
            bytes: u32::try_from(bytes.len()).expect("a row is under 4 GiB"),
            sum: xxh3_64(bytes),
        })
    }

    pub(super) fn flush(&mut self) -> Result<()> {
        if self.gathered_offset + self.gathered.len() as u64 > self.most_file_bytes {
            return Err(std::io::Error::from(std::io::ErrorKind::StorageFull).into());
        }
        for piece in self.gathered.chunks(PIECE_BYTES) {
            self.pace.write(&*self.source.pages.file, self.gathered_offset, piece)?;
            self.gathered_offset += piece.len() as u64;
            self.written_bytes += piece.len() as u64;
        }
        self.gathered.clear();
        Ok(())
    }
}

fn is_before(edit: Edit<'_>, end: Option<Row<'_>>) -> bool {
    end.is_none_or(|end| end.compare(edit.0).is_gt())
}

pub(super) fn extent(pointer: Pointer, page_bytes: u64) -> Extent {
    (pointer.offset / page_bytes, u64::from(pointer.bytes).div_ceil(page_bytes))
}
