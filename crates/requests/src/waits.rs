//! Histograms of how long calls take.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

/// The buckets' upper bounds. One more bucket takes the rest.
pub const WAIT_BOUNDS_US: [u64; 21] = [
    500, 1000, 2000, 3000, 5000, 7500, 10_000, 15_000, 20_000, 30_000, 50_000, 75_000, 100_000, 200_000,
    500_000, 1_000_000, 2_000_000, 5_000_000, 10_000_000, 30_000_000, 60_000_000,
];

/// The calls to one method since the kernel booted.
#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct WaitHistogram {
    /// Empty if the target is another kernel's or a promise.
    pub vat: String,
    /// Empty, as is `vat`, for calls that ended while no caller waited, and for methods past the first 512.
    pub method: String,
    pub waits: Waits,
}

#[derive(Clone, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
pub struct Waits {
    /// Each bucket's own count.
    pub counts: [u64; WAIT_BOUNDS_US.len() + 1],
    pub sum_us: u64,
}

impl Waits {
    pub fn add(&mut self, wait_us: u64) {
        self.counts[WAIT_BOUNDS_US.partition_point(|&bound| bound < wait_us)] += 1;
        self.sum_us = self.sum_us.saturating_add(wait_us);
    }

    /// What has been added since `earlier`. If the kernel has booted again meanwhile, that is all of it.
    pub fn since(&self, earlier: &Self) -> Self {
        if self.counts.iter().zip(earlier.counts).any(|(&now, then)| now < then) {
            return self.clone();
        }
        let counts = std::array::from_fn(|bucket| self.counts[bucket] - earlier.counts[bucket]);
        Self { counts, sum_us: self.sum_us.saturating_sub(earlier.sum_us) }
    }

    /// The bound of the bucket that holds the 99th percentile, or the highest bound if it is past them all.
    pub fn p99_us(&self) -> Option<u64> {
        let mut left = (self.counts.iter().sum::<u64>() * 99).div_ceil(100);
        let bucket = (left > 0).then(|| {
            self.counts.iter().position(|&count| {
                left = left.saturating_sub(count);
                left == 0
            })
        })??;
        Some(WAIT_BOUNDS_US[bucket.min(WAIT_BOUNDS_US.len() - 1)])
    }
}

impl AddAssign<&Self> for Waits {
    fn add_assign(&mut self, other: &Self) {
        self.counts.iter_mut().zip(other.counts).for_each(|(count, more)| *count += more);
        self.sum_us = self.sum_us.saturating_add(other.sum_us);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_p99_is_that_of_the_calls_since_the_last_look() {
        let mut waits = Waits::default();
        assert_eq!(waits.p99_us(), None);
        (0..99).for_each(|_| waits.add(900));
        waits.add(40_000);
        assert_eq!(waits.p99_us(), Some(1000));

        let earlier = waits.clone();
        waits.add(u64::MAX);
        assert_eq!(waits.since(&earlier).p99_us(), Some(60_000_000));
        assert_eq!(earlier.since(&waits), earlier);
    }
}
