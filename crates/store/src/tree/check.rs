//! Reads every stored page from the disk, a slice at a time, so that damage is found before a call needs the page.

use super::{
    Version,
    block::Pointer,
    cache::Keep,
    cursor::Leaves,
    source::{Mode, Source},
};
use crate::Result;

/// How far a pass has got. It holds no version, so pages that are written meanwhile may wait for the next pass.
#[derive(Clone, Default)]
pub(crate) struct Progress {
    from: Vec<u8>,
}

impl Version {
    /// Checks about `most_bytes`. Returns how many, and where to go on unless the pass is over.
    pub fn check(&self, progress: &Progress, most_bytes: u64) -> Result<(u64, Option<Progress>)> {
        let source = Source { pages: self.pages.clone(), mode: Mode::Check };
        let (mut bytes, mut next) = (0, None);
        if let Some(root) = self.header.root {
            next = check_tree(&source, root, &progress.from, most_bytes, &mut bytes)?;
        }
        if next.is_none() {
            self.header.free_list.iter().try_for_each(|&list| check_blob(&source, list, &mut bytes))?;
        }
        Ok((bytes, next.map(|from| Progress { from })))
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
        for nth in (first..leaf.count()).filter(|&nth| leaf.row(nth).indirect) {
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
