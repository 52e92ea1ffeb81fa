//! The checksum of everything stored: XXH3, with the widest vector instructions that the processor turns out to have.

use twox_hash::{XxHash3_64, XxHash3_128};

pub(crate) fn xxh3_64(bytes: &[u8]) -> u64 {
    XxHash3_64::oneshot(bytes)
}

pub(crate) fn xxh3_64_with_seed(bytes: &[u8], seed: u64) -> u64 {
    XxHash3_64::oneshot_with_seed(seed, bytes)
}

pub(crate) fn xxh3_128(bytes: &[u8]) -> u128 {
    XxHash3_128::oneshot(bytes)
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3 as other;

    use super::*;

    #[test]
    fn sums_agree_with_the_library_that_wrote_older_stores() {
        let mut rng = fastrand::Rng::with_seed(1);
        let noise: Vec<_> = (0..70_000).map(|_| rng.u8(..)).collect();
        for length in (0..4200).chain([32_768, 65_537]) {
            let bytes = &noise[rng.usize(..64)..][..length];
            assert_eq!(xxh3_64(bytes), other::xxh3_64(bytes));
            assert_eq!(xxh3_128(bytes), other::xxh3_128(bytes));
            for seed in [0, rng.u64(..)] {
                assert_eq!(xxh3_64_with_seed(bytes, seed), other::xxh3_64_with_seed(bytes, seed));
            }
        }
    }
}
