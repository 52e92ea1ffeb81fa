//! Ranges of a table whose stored rows have all been deleted. A row that is made there afterwards is in memory, and stays
//! there for at least as long as its range does.

use std::{collections::BTreeMap, ops::Range};

pub(super) struct Ranges<K> {
    /// By their starts: where each ends, and the epoch that deleted it. None overlaps another.
    hidden: BTreeMap<K, (K, u32)>,
    /// No range is of an earlier epoch.
    oldest: u32,
    pub unlogged: Vec<Range<K>>,
    /// It spans all those that have been replayed, until the replay ends.
    pub replayed: Option<Range<K>>,
}

impl<K: Ord + Clone> Ranges<K> {
    pub fn new() -> Self {
        Self { hidden: BTreeMap::new(), oldest: u32::MAX, unlogged: Vec::new(), replayed: None }
    }

    /// Where the range that has `key` ends.
    #[inline]
    pub fn end_of(&self, key: &K) -> Option<&K> {
        self.hidden.last_key_value().filter(|(_, (end, _))| key < end)?;
        self.hidden.range(..=key).next_back().map(|(_, (end, _))| end).filter(|end| key < end)
    }

    /// The first key from `key` on that no range has.
    pub fn past<'a>(&'a self, key: &'a K) -> &'a K {
        std::iter::successors(Some(key), |key| self.end_of(key)).last().unwrap_or(key)
    }

    /// It replaces those parts of older ones that it covers. It is never joined to one, which would then outlast its rows.
    pub fn hide(&mut self, Range { start, end }: Range<K>, epoch: u32) {
        let beyond =
            self.hidden.range(..&end).next_back().map(|(_, last)| last.clone()).filter(|last| last.0 > end);
        self.hidden.extract_if(start.clone()..end.clone(), |_, _| true).for_each(drop);
        if let Some((_, (before, _))) =
            self.hidden.range_mut(..&start).next_back().filter(|(_, it)| it.0 > start)
        {
            before.clone_from(&start);
        }
        self.hidden.extend(beyond.map(|beyond| (end.clone(), beyond)));
        self.hidden.insert(start, (end, epoch));
        self.oldest = self.oldest.min(epoch);
    }

    /// Call it before any row of these epochs is evicted.
    #[inline]
    pub fn forget(&mut self, checkpointed: u32) {
        if self.oldest <= checkpointed {
            self.hidden.retain(|_, (_, epoch)| *epoch > checkpointed);
            self.oldest = checkpointed + 1;
        }
    }
}
