//! The accounts that a reference may touch.

use vatkeep_sdk::prelude::*;

const MAX_RANGES: usize = 100;

/// Ranges of accounts, each `[first, last]`.
#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
#[serde(transparent)]
pub struct Accounts(pub Vec<(u64, u64)>);

impl Accounts {
    pub fn all() -> Self {
        Self::range(0, u64::MAX)
    }

    pub fn range(first: u64, last: u64) -> Self {
        Self(vec![(first, last)])
    }

    pub(crate) fn check(&self) -> Result<()> {
        ensure!(self.0.len() <= MAX_RANGES, "give at most {MAX_RANGES} ranges of accounts");
        ensure!(self.0.iter().all(|(first, last)| first <= last), "a range of accounts is [first, last]");
        Ok(())
    }

    pub(crate) fn union(self, other: Self) -> Self {
        let mut ranges = [self.0, other.0].concat();
        ranges.sort();
        ranges.dedup_by(|next, kept| {
            let touches = next.0 <= kept.1.saturating_add(1);
            kept.1 = if touches { kept.1.max(next.1) } else { kept.1 };
            touches
        });
        Self(ranges)
    }

    pub(crate) fn contains(&self, account: u64) -> bool {
        self.0.iter().any(|&(first, last)| (first..=last).contains(&account))
    }
}
