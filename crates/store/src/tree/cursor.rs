//! Goes through one tree's leaves in order.

use std::sync::Arc;

use smallvec::SmallVec;

use super::{
    block::{Block, Pointer, Row},
    cache::Keep,
    source::Source,
};
use crate::Result;

#[derive(Clone)]
pub(super) struct Leaves {
    /// From the root down, each block and which of its children is being read.
    path: SmallVec<[(Arc<Block>, usize); 4]>,
    pub leaf: Arc<Block>,
    keep: Keep,
}

impl Leaves {
    /// Starts at the leaf that would hold `key`.
    pub fn seek(source: &Source, root: Pointer, key: &[u8], keep: Keep) -> Result<Self> {
        let mut leaves = Self { path: SmallVec::new(), leaf: source.block(root, keep)?, keep };
        leaves.descend(source, key)?;
        Ok(leaves)
    }

    fn descend(&mut self, source: &Source, key: &[u8]) -> Result<()> {
        while self.leaf.level() > 0 {
            let nth = self.leaf.child_for(key);
            if self.leaf.level() == 1 {
                source.will_read(&self.leaf, nth);
            }
            let child = source.block(self.leaf.child(nth), self.keep)?;
            self.path.push((std::mem::replace(&mut self.leaf, child), nth));
        }
        Ok(())
    }

    /// Returns whether there is another leaf. After an error, seek again.
    pub fn advance(&mut self, source: &Source) -> Result<bool> {
        while self.path.last().is_some_and(|(block, nth)| nth + 1 == block.count()) {
            self.path.pop();
        }
        let Some((block, nth)) = self.path.last_mut() else { return Ok(false) };
        *nth += 1;
        self.leaf = source.block(block.child(*nth), self.keep)?;
        self.descend(source, &[]).map(|()| true)
    }

    /// Where the next leaf starts, if this is the last of its parent's and there is another. Stopping there wastes
    /// nothing that was read ahead.
    pub fn next_parent(&self) -> Option<Row<'_>> {
        let place = self.path.iter().rposition(|(block, nth)| nth + 1 < block.count())?;
        let (block, nth) = &self.path[place];
        (block.level() > 1).then(|| block.row(nth + 1))
    }
}
