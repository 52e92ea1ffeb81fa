//! Where listings have found only settled promises, so that the next one passes over them at once.
//!
//! A kernel may keep millions of settled promises, and a monitor asks for the oldest open one every few seconds.

use std::collections::BTreeMap;

use crate::state::PromiseId;

/// Runs of IDs with no open promise: from each key up to, but without, its value. No two touch.
#[derive(Default)]
pub(crate) struct SettledRuns(BTreeMap<u64, u64>);

impl SettledRuns {
    /// The first ID from `from` on that may be an open promise's.
    pub fn skip(&self, from: u64) -> u64 {
        self.0.range(..=from).next_back().map_or(from, |(_, end)| from.max(*end))
    }

    pub fn note(&mut self, mut from: u64, mut end: u64) {
        while let Some((&start, &stop)) = self.0.range(..=end).next_back().filter(|(_, stop)| **stop >= from)
        {
            self.0.remove(&start);
            (from, end) = (from.min(start), end.max(stop));
        }
        self.0.insert(from, end);
    }

    /// A crank that runs aside draws its promises' IDs long before it makes them.
    #[inline]
    pub fn open(&mut self, id: PromiseId) {
        if !self.0.is_empty()
            && let Some((_, end)) = self.0.range_mut(..=id.0).next_back()
        {
            *end = id.0.min(*end);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_join_and_never_hide_a_promise_that_is_made_inside_one() {
        let mut runs = SettledRuns::default();
        [(10, 20), (30, 40), (50, 60), (20, 35)].into_iter().for_each(|(from, end)| runs.note(from, end));
        assert_eq!([9, 10, 25, 40, 55].map(|from| runs.skip(from)), [9, 40, 40, 40, 60]);

        runs.open(PromiseId(15));
        runs.open(PromiseId(50));
        assert_eq!([10, 15, 50].map(|from| runs.skip(from)), [15, 15, 50]);
    }
}
