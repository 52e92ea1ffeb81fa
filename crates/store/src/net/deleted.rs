//! The ranges of one table that later records delete.

use crate::keys::compare;

/// In order, and apart. Most tables have none, and those that are pruned have a few, which grow.
#[derive(Default)]
pub(super) struct Deleted(Vec<(Vec<u8>, Vec<u8>)>);

impl Deleted {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, from: &[u8], to: &[u8]) {
        let met = self.0.partition_point(|(_, end)| **end < *from)
            ..self.0.partition_point(|(start, _)| **start <= *to);
        let (first, last) = (self.0[met.clone()].first(), self.0[met.clone()].last());
        let joined =
            (first.map_or(from, |it| from.min(&it.0)).into(), last.map_or(to, |it| to.max(&it.1)).into());
        self.0.splice(met, [joined]);
    }

    #[inline]
    pub fn has(&self, key: &[u8]) -> bool {
        self.0.last().is_some_and(|(_, end)| compare(key, end).is_lt()) && {
            let next = self.0.partition_point(|(_, end)| compare(end, key).is_le());
            compare(&self.0[next].0, key).is_le()
        }
    }

    pub fn take(&mut self) -> Vec<(Vec<u8>, Vec<u8>)> {
        std::mem::take(&mut self.0)
    }
}
