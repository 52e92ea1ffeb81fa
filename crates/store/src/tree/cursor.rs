//! Finds a leaf of one tree, and goes on through its leaves in order.

use std::sync::Arc;

use smallvec::SmallVec;

use super::{
    block::{Block, Pointer, Row},
    cache::Keep,
    source::Source,
};
use crate::Result;

const MOST_LEAVES_AHEAD: usize = 64;

/// The way to a leaf.
#[derive(Clone)]
pub(super) struct Path {
    /// From the root down, each block and which of its children comes next.
    pub above: SmallVec<[(Arc<Block>, usize); 4]>,
    pub leaf: Pointer,
}

impl Path {
    /// To the leaf that would hold `key`, which is not read.
    #[inline]
    pub fn find(source: &Source, root: Pointer, key: &[u8], keep: Keep) -> Result<Self> {
        let mut path = Self { above: SmallVec::new(), leaf: root };
        path.descend(source, key, keep).map(|()| path)
    }

    /// `leaf` starts as any block.
    fn descend(&mut self, source: &Source, key: &[u8], keep: Keep) -> Result<()> {
        while self.above.last().is_none_or(|(block, _)| block.level() > 1) {
            let block = source.block(self.leaf, keep)?;
            match block.level() {
                0 => break,
                // Higher blocks are few, and already near.
                1 => block.fetch(),
                _ => {}
            }
            let nth = block.child_for(key);
            self.leaf = block.child(nth);
            self.above.push((block, nth));
        }
        Ok(())
    }

    /// Moves to the next leaf, if there is one. Returns whether that has another parent.
    pub fn step(&mut self, source: &Source, keep: Keep) -> Result<Option<bool>> {
        while self.above.last().is_some_and(|(block, nth)| nth + 1 == block.count()) {
            self.above.pop();
        }
        let Some((block, nth)) = self.above.last_mut() else { return Ok(None) };
        *nth += 1;
        self.leaf = block.child(*nth);
        let has_new_parent = block.level() > 1;
        self.descend(source, &[], keep).map(|()| Some(has_new_parent))
    }

    /// Where the leaf's keys start, unless it is the first.
    pub fn low(&self) -> Option<Row<'_>> {
        self.above.iter().rfind(|(_, nth)| *nth > 0).map(|(block, nth)| block.row(*nth))
    }

    pub fn fingerprints(&self) -> &[u8] {
        self.above.last().map_or(&[], |(parent, nth)| parent.fingerprints(*nth))
    }

    /// Up to `most`, from its own on, as far as its parent has them.
    pub fn leaves(&self, most: usize) -> Vec<Pointer> {
        let Some((parent, nth)) = self.above.last() else { return vec![self.leaf] };
        (*nth..parent.count()).take(most).map(|nth| parent.child(nth)).collect()
    }

    /// The leaf is the first of several that will be read.
    pub fn read_ahead(&self, source: &Source) {
        self.above.last().inspect(|(parent, nth)| source.will_read(parent, *nth));
    }
}

#[derive(Clone)]
pub(super) struct Leaves {
    pub path: Path,
    pub leaf: Arc<Block>,
    keep: Keep,
    /// The next leaves, last first, and how many were read with them. That doubles, since a reader may soon stop.
    ahead: (Vec<Arc<Block>>, usize),
}

impl Leaves {
    /// Starts at the leaf that would hold `key`.
    pub fn seek(source: &Source, root: Pointer, key: &[u8], keep: Keep) -> Result<Self> {
        let path = Path::find(source, root, key, keep)?;
        path.read_ahead(source);
        Ok(Self { leaf: source.block(path.leaf, keep)?, path, keep, ahead: (Vec::new(), 1) })
    }

    /// Returns whether there is another leaf. After an error, seek again.
    pub fn advance(&mut self, source: &Source) -> Result<bool> {
        let path = &mut self.path;
        let Some(has_new_parent) = path.step(source, self.keep)? else { return Ok(false) };
        if has_new_parent {
            path.read_ahead(source);
        }
        let (ahead, count) = &mut self.ahead;
        if ahead.is_empty() && source.reads_ahead() {
            *count = MOST_LEAVES_AHEAD.min(2 * *count);
            ahead.extend(source.blocks(&path.leaves(*count), self.keep)?.into_iter().rev());
        }
        self.leaf = ahead.pop().map_or_else(|| source.block(path.leaf, self.keep), Ok)?;
        Ok(true)
    }

    /// Where the next leaf starts, if this is the last of its parent's and there is another. Stopping there wastes
    /// nothing that was read ahead.
    pub fn next_parent(&self) -> Option<Row<'_>> {
        let place = self.path.above.iter().rposition(|(block, nth)| nth + 1 < block.count())?;
        let (block, nth) = &self.path.above[place];
        (block.level() > 1).then(|| block.row(nth + 1))
    }
}
