//! The free pages of `rows`. Low pages are used first, so the file can shrink from its end.

use serde::{Deserialize, Serialize};

const SPARSE_SHARE: u64 = 8;

/// A run of pages: the first, and how many.
pub(super) type Extent = (u64, u64);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Space {
    /// In order, and apart. `take` may leave some empty.
    free: Vec<Extent>,
    /// No page from here on is used.
    end: u64,
    /// For each power of two, where the search for an extent of about that size got to.
    #[serde(skip)]
    searched: [usize; 32],
    #[serde(skip)]
    is_sparse: bool,
}

impl Space {
    pub fn new(first_page: u64) -> Self {
        Self { free: Vec::new(), end: first_page, searched: [0; 32], is_sparse: false }
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    /// The free pages before the end that lie together in lots of `pages`.
    pub fn free_in_lots_of(&self, pages: u64) -> u64 {
        self.free.iter().map(|(_, count)| count - count % pages).sum()
    }

    /// The free pages beyond the share at which [`Space::take_stretch`] begins to use any that it finds.
    pub fn free_while_sparse(&self) -> u64 {
        self.free_in_lots_of(1).saturating_sub(self.end / SPARSE_SHARE)
    }

    pub fn take(&mut self, pages: u64) -> u64 {
        self.take_free(pages, pages).unwrap_or_else(|| self.extend(pages)).0
    }

    /// Takes `wanted` pages in a row, so that they can be written and read together. It makes do with `least` rather
    /// than lengthen a file of which an eighth is free, or on a disk that `is_full`.
    pub fn take_stretch(&mut self, least: u64, wanted: u64, is_full: bool) -> Extent {
        (self.take_free(wanted, wanted))
            .or_else(|| (self.is_sparse || is_full).then(|| self.take_free(least, wanted))?)
            .unwrap_or_else(|| self.extend(wanted))
    }

    fn take_free(&mut self, least: u64, most: u64) -> Option<Extent> {
        let searched = &mut self.searched[least.ilog2() as usize];
        while let Some((first, count)) = self.free.get_mut(*searched) {
            if *count >= least {
                let pages = most.min(*count);
                (*first, *count) = (*first + pages, *count - pages);
                return Some((*first - pages, pages));
            }
            *searched += 1;
        }
        None
    }

    fn extend(&mut self, pages: u64) -> Extent {
        self.end += pages;
        (self.end - pages, pages)
    }

    /// Takes one known extent, which lies in a free one or past the end.
    pub fn take_exactly(&mut self, (first, count): Extent) {
        let (start, end) =
            match self.free.iter().position(|&(start, length)| (start..start + length).contains(&first)) {
                Some(place) => {
                    let (start, length) = self.free.remove(place);
                    (start, start + length)
                }
                None => (std::mem::replace(&mut self.end, first + count), first + count),
            };
        self.give([(start, first - start), (first + count, end - first - count)]);
    }

    pub fn give(&mut self, extents: impl IntoIterator<Item = Extent>) {
        self.free.extend(extents);
        self.free.retain(|&(_, count)| count > 0);
        self.free.sort();
        self.free.dedup_by(|next, kept| {
            assert!(kept.0 + kept.1 <= next.0, "page {} was freed twice", next.0);
            let adjoins = kept.0 + kept.1 == next.0;
            kept.1 += if adjoins { next.1 } else { 0 };
            adjoins
        });
        if let Some((first, _)) = self.free.pop_if(|&mut (first, count)| first + count == self.end) {
            self.end = first;
        }
        self.searched = [0; 32];
        self.is_sparse = self.free_while_sparse() > 0;
    }

    /// Splits `extents` into the parts that are free here, and those that are not.
    pub fn split(&self, extents: &[Extent]) -> (Vec<Extent>, Vec<Extent>) {
        let (mut free, mut used) = (Vec::new(), Vec::new());
        for &(mut first, count) in extents {
            let end = first + count;
            while first < end {
                let place = self.free.partition_point(|&(start, length)| start + length <= first);
                let (start, length) =
                    self.free.get(place).copied().unwrap_or((self.end, u64::MAX - self.end));
                let (parts, until) =
                    if start <= first { (&mut free, start + length) } else { (&mut used, start) };
                parts.push((first, until.min(end) - first));
                first = until.min(end);
            }
        }
        (free, used)
    }

    /// Every used extent from `first_page` on.
    pub fn used(&self, mut first_page: u64) -> Vec<Extent> {
        let gaps = self.free.iter().copied().chain([(self.end, 0)]);
        gaps.map(|(first, count)| {
            let start = std::mem::replace(&mut first_page, first + count);
            (start, first - start)
        })
        .collect()
    }
}
