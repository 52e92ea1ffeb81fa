//! Two ways to prove a key absent without reading its leaf. Each takes 16 bits a key, and both are stored formats.
//!
//! A pointer to a leaf may be followed by a fingerprint of each of the leaf's keys. A piece of a run also has a
//! split-block Bloom filter, which answers from one cache line, and errs for about one key in 800.

use crate::sum::xxh3_64;

const BUCKET_BYTES: usize = 32;
const KEYS_PER_BUCKET: usize = 16;

#[derive(Clone, Copy)]
pub(super) struct KeyHash(u64);

impl KeyHash {
    #[inline]
    pub fn of(key: &[u8]) -> Self {
        Self(xxh3_64(key))
    }

    pub fn fingerprint(self) -> [u8; 2] {
        (self.0 as u16).to_le_bytes()
    }

    /// A leaf with no fingerprints may hold anything.
    #[inline]
    pub fn may_be_among(self, fingerprints: &[u8]) -> bool {
        let ours = self.fingerprint();
        fingerprints.as_chunks().0.iter().fold(fingerprints.is_empty(), |any, theirs| any | (*theirs == ours))
    }

    /// One bit in each four bytes of one bucket, as a byte's place and a mask.
    #[inline]
    fn bits(self, filter_bytes: usize) -> impl Iterator<Item = (usize, u8)> {
        let bucket = (((self.0 >> 32) * (filter_bytes / BUCKET_BYTES) as u64) >> 32) as usize;
        let choices = self.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 24;
        (0..8).map(move |word| {
            let bit = (choices >> (5 * word)) as usize & 31;
            (bucket * BUCKET_BYTES + 4 * word + bit / 8, 1 << (bit % 8))
        })
    }

    #[inline]
    pub fn may_be_in(self, filter: &[u8]) -> bool {
        self.bits(filter.len()).fold(true, |all, (place, mask)| all & (filter[place] & mask != 0))
    }
}

pub(super) fn build<'a>(count: usize, keys: impl Iterator<Item = &'a [u8]>) -> Vec<u8> {
    let mut filter = vec![0; count.div_ceil(KEYS_PER_BUCKET) * BUCKET_BYTES];
    for key in keys {
        KeyHash::of(key).bits(filter.len()).for_each(|(place, mask)| filter[place] |= mask);
    }
    filter
}

/// Keys that differ only in their last few bytes are counters. They come in order, so their leaves are at hand, and
/// fingerprints would only make the tree taller.
pub(super) fn is_worth_fingerprints(count: usize, unshared_key_bytes: usize) -> bool {
    unshared_key_bytes > 4 * count
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_filter_holds_its_keys_and_few_others() {
        let keys: Vec<_> = (0..200_000u32).map(u32::to_be_bytes).collect();
        let (held, others) = keys.split_at(100_000);
        let filter = build(held.len(), held.iter().map(|key| &key[..]));
        let passed =
            |keys: &[[u8; 4]]| keys.iter().filter(|key| KeyHash::of(*key).may_be_in(&filter)).count();
        assert_eq!(passed(held), held.len());
        assert!(passed(others) < 200, "{} false positives", passed(others));
    }
}
