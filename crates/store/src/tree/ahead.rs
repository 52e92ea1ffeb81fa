//! The blocks that a draft is about to rewrite, read a level at a time so that the disk can take them together.
//!
//! One by one, a thousand scattered changes would wait for a cold disk two thousand times, and the kernel for them.

use std::sync::Arc;

use foldhash::HashMap;

use super::{
    block::{Block, Pointer},
    cache::Keep,
    source::Source,
};
use crate::{Result, net::Edits};

/// Of each level.
const MOST_BLOCKS: usize = 256;

#[derive(Default)]
pub(super) struct Ahead(HashMap<Pointer, Arc<Block>>);

/// A block, the edits from its first on, and the first key of the block after it.
type Wanted<'a> = (Pointer, Edits<'a>, Option<Vec<u8>>);

impl Ahead {
    /// The block at `pointer`, which is where the first of `edits` goes.
    pub fn block(
        &mut self,
        source: &Source,
        root: Pointer,
        pointer: Pointer,
        edits: &Edits<'_>,
    ) -> Result<Arc<Block>> {
        if !self.0.contains_key(&pointer) {
            self.read(source, root, edits)?;
        }
        Ok(self.0[&pointer].clone())
    }

    fn read(&mut self, source: &Source, root: Pointer, edits: &Edits<'_>) -> Result<()> {
        let (mut earlier, mut level) = (std::mem::take(&mut self.0), vec![(root, edits.clone(), None)]);
        while !level.is_empty() {
            let pointers = || level.iter().map(|(pointer, ..)| *pointer);
            self.0.extend(pointers().filter_map(|pointer| earlier.remove_entry(&pointer)));
            let lacking: Vec<_> = pointers().filter(|pointer| !self.0.contains_key(pointer)).collect();
            self.0.extend(lacking.iter().copied().zip(source.blocks(&lacking, Keep::Never)?));
            let below = level.into_iter().flat_map(|wanted| edited_children(&self.0[&wanted.0], wanted));
            level = below.take(MOST_BLOCKS).collect();
        }
        Ok(())
    }
}

fn edited_children<'a>(block: &Block, (_, mut edits, end): Wanted<'a>) -> impl Iterator<Item = Wanted<'a>> {
    std::iter::from_fn(move || {
        let is_before = |key: &[u8], end: &Option<Vec<u8>>| end.as_deref().is_none_or(|end| key < end);
        let (key, _) = edits.first.filter(|(key, _)| block.level() > 0 && is_before(key, &end))?;
        let (nth, its_edits) = (block.child_for(key), edits.clone());
        let its_end = if nth + 1 < block.count() { Some(block.row(nth + 1).key()) } else { end.clone() };
        edits.skip_keys(|key| is_before(key, &its_end));
        Some((block.child(nth), its_edits, its_end))
    })
}
