//! Reads every stored page from the disk, a slice at a time, so that damage is found before a call needs the page.

use super::{
    Version,
    block::Pointer,
    cache::Keep,
    cursor::Leaves,
    runs::Run,
    source::{Mode, Source},
};
use crate::Result;

/// How far a pass has got. It holds no version, so pages that are written meanwhile may wait for the next pass.
#[derive(Clone, Default)]
pub(crate) struct Progress {
    /// Pieces come first, by the places of their roots. Then comes the tree, by key.
    after_piece: u64,
    from: Option<Vec<u8>>,
}

impl Version {
    /// Checks about `most_bytes`, or one piece. Returns how many, and where to go on unless the pass is over.
    pub fn check(&self, progress: &Progress, most_bytes: u64) -> Result<(u64, Option<Progress>)> {
        let (source, mut bytes) = (Source { pages: self.pages.clone(), mode: Mode::Check }, 0);
        let pieces = self.layout.all_runs().flat_map(Run::live);
        let unchecked =
            pieces.filter(|piece| progress.from.is_none() && piece.root.offset > progress.after_piece);
        if let Some(piece) = unchecked.min_by_key(|piece| piece.root.offset) {
            check_tree(&source, piece.root, &[], u64::MAX, &mut bytes)?;
            [piece.filter, piece.extents]
                .into_iter()
                .try_for_each(|blob| check_blob(&source, blob, &mut bytes))?;
            return Ok((bytes, Some(Progress { after_piece: piece.root.offset, from: None })));
        }
        if let Some(root) = self.header.root
            && let from @ Some(_) = check_tree(
                &source,
                root,
                progress.from.as_deref().unwrap_or_default(),
                most_bytes,
                &mut bytes,
            )?
        {
            return Ok((bytes, Some(Progress { after_piece: 0, from })));
        }
        let lists =
            self.layout.all_runs().map(|run| run.list).chain([self.header.free_list, self.header.layout]);
        lists.flatten().try_for_each(|list| check_blob(&source, list, &mut bytes))?;
        Ok((bytes, None))
    }
}

fn check_blob(source: &Source, pointer: Pointer, bytes: &mut u64) -> Result<()> {
    *bytes += u64::from(pointer.bytes);
    source.pages.file.forget(pointer.offset..pointer.end());
    source.blob(pointer, Keep::Never).map(drop)
}

/// Returns the key to go on from.
fn check_tree(
    source: &Source,
    root: Pointer,
    from: &[u8],
    most_bytes: u64,
    bytes: &mut u64,
) -> Result<Option<Vec<u8>>> {
    let mut leaves = Leaves::seek(source, root, from, Keep::Never)?;
    loop {
        let leaf = &leaves.leaf;
        *bytes += leaf.bytes().len() as u64;
        let (Ok(first) | Err(first)) = leaf.search(from, None);
        for nth in
            (first..leaf.count()).filter(|&nth| leaf.row(nth).indirect && !leaf.row(nth).is_tombstone())
        {
            if *bytes >= most_bytes && leaf.row(nth).compare(from).is_gt() {
                return Ok(Some(leaf.row(nth).key()));
            }
            check_blob(source, leaf.child(nth), bytes)?;
        }
        if let Some(next) = leaves.next_parent().filter(|_| *bytes >= most_bytes) {
            return Ok(Some(next.key()));
        }
        if !leaves.advance(source)? {
            return Ok(None);
        }
    }
}
