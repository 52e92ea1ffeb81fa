//! Divides a version's keys into ranges of about the same size, without reading their leaves.

use super::{
    Version,
    block::Pointer,
    cache::Keep,
    cursor::Path,
    source::{Mode, Source},
};
use crate::{Result, Share, keys::table};

/// The tree and each run are marked at every so many leaves, and a range passes this many marks in all.
const LEAVES_PER_MARK: usize = 8;
const MARKS: usize = 32;

impl Version {
    /// About how much of the tree comes before this key. Runs are left out.
    pub fn share_before(&self, key: &[u8]) -> Result<Share> {
        let Some(root) = self.header.root else { return Ok(Share::default()) };
        let path =
            Path::find(&Source { pages: self.pages.clone(), mode: Mode::Bulk }, root, key, Keep::Never)?;
        let steps = path.above.iter().rev();
        Ok(Share::of(steps.fold(0.0, |within, (block, nth)| (*nth as f64 + within) / block.count() as f64)))
    }

    /// Where the range that starts at `from` ends. `None` if the rest is shorter than that.
    pub fn end_of_range(&self, from: &[u8]) -> Result<Option<Vec<u8>>> {
        let source = Source { pages: self.pages.clone(), mode: Mode::Bulk };
        let mut ends = marks(&source, self.header.root, from)?;
        for run in self.layout.runs(table(from)) {
            let from = from.max(&run.from);
            let pieces = &run.pieces[run.pieces.partition_point(|piece| *piece.last < *from)..];
            ends.extend(marks(&source, pieces.iter().map(|piece| piece.root), from)?);
        }
        ends.sort_unstable();
        let later_runs = self
            .layout
            .tables
            .iter()
            .find(|(tag, it)| usize::from(**tag) > table(from) && !it.runs.is_empty());
        Ok(ends.into_iter().nth(MARKS - 1).into_iter().chain(later_runs.map(|(&tag, _)| vec![tag])).min())
    }
}

/// The first that follow `from`, in trees that follow each other.
fn marks(source: &Source, roots: impl IntoIterator<Item = Pointer>, from: &[u8]) -> Result<Vec<Vec<u8>>> {
    let (mut marks, mut leaves) = (Vec::new(), 0);
    for root in roots {
        let mut path = Path::find(source, root, from, Keep::Never)?;
        while path.step(source, Keep::Never)?.is_some() {
            leaves += 1;
            marks.extend(path.low().filter(|_| leaves % LEAVES_PER_MARK == 0).map(|low| low.key()));
            if marks.len() == MARKS {
                return Ok(marks);
            }
        }
    }
    Ok(marks)
}
