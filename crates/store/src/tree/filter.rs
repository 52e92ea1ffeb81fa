//! Two ways to prove a key absent without reading its leaf. Each takes 16 bits a key, and both are stored formats.
//!
//! A pointer to a leaf may be followed by a fingerprint of each of the leaf's keys. A piece of a run also has a
//! split-block Bloom filter, which answers from one cache line, and errs for about one key in 800.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::sum::xxh3_64;

const BUCKET_BYTES: usize = 32;
const KEYS_PER_BUCKET: usize = 16;

type Bucket = [u8; BUCKET_BYTES];
/// A bucket as little-endian words.
type Bits = [u64; BUCKET_BYTES / 8];

pub(super) const PASSES_ALL: Bucket = [u8::MAX; _];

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

    #[inline]
    fn bucket_place(self, buckets: usize) -> usize {
        (((self.0 >> 32) * buckets as u64) >> 32) as usize
    }

    /// The part of a filter that answers for the key.
    #[inline]
    pub fn bucket(self, filter: &[u8]) -> &Bucket {
        let buckets = filter.as_chunks().0;
        &buckets[self.bucket_place(buckets.len())]
    }

    /// The key's bits in its bucket: one in each four bytes.
    #[inline]
    pub fn bits(self) -> Bits {
        let choices = self.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 24;
        let bit = |nth: usize| 1u64 << ((choices >> (5 * nth)) & 31);
        std::array::from_fn(|word| bit(2 * word) | bit(2 * word + 1) << 32)
    }
}

#[inline]
pub(super) fn has_all(bucket: &Bucket, bits: &Bits) -> bool {
    let words = bucket.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word));
    words.zip(bits).fold(0, |lacking, (has, needs)| lacking | (needs & !has)) == 0
}

pub(super) fn build(hashes: &[KeyHash]) -> Vec<u8> {
    let filter = GrowingFilter::of(hashes);
    filter.0.iter().flat_map(|bucket| &bucket.0).flat_map(|word| word.load(Relaxed).to_le_bytes()).collect()
}

/// The same kind of filter, in memory. One thread adds to it while others read. It errs more as it fills: for one key
/// in 30 once its keys have doubled.
pub(super) struct GrowingFilter(Box<[SharedBucket]>);

#[derive(Default)]
#[repr(align(32))]
struct SharedBucket([AtomicU64; BUCKET_BYTES / 8]);

impl GrowingFilter {
    pub fn of(hashes: &[KeyHash]) -> Self {
        let buckets = hashes.len().div_ceil(KEYS_PER_BUCKET).max(1);
        let filter = Self((0..buckets).map(|_| SharedBucket::default()).collect());
        filter.add(hashes);
        filter
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.0)
    }

    /// Each word of the key's bucket, and the key's bits there.
    #[inline]
    fn words(&self, hash: KeyHash) -> impl Iterator<Item = (&AtomicU64, u64)> {
        self.0[hash.bucket_place(self.0.len())].0.iter().zip(hash.bits())
    }

    pub fn add(&self, hashes: &[KeyHash]) {
        for hash in hashes {
            self.words(*hash).for_each(|(word, bits)| word.store(word.load(Relaxed) | bits, Relaxed));
        }
    }

    /// The first word that [`Self::may_have`] reads.
    #[inline]
    pub fn word_of(&self, hash: KeyHash) -> &AtomicU64 {
        &self.0[hash.bucket_place(self.0.len())].0[0]
    }

    #[inline]
    pub fn may_have(&self, hash: KeyHash) -> bool {
        self.words(hash).fold(0, |lacking, (word, bits)| lacking | (bits & !word.load(Relaxed))) == 0
    }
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
    fn a_stored_filter_has_one_bit_of_a_key_in_each_four_bytes_of_its_bucket() {
        let hash = KeyHash::of(b"key");
        let choices = hash.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 24;
        let bucket = (0..8).flat_map(|nth| (1u32 << ((choices >> (5 * nth)) & 31)).to_le_bytes());
        assert_eq!(build(&[hash]), Vec::from_iter(bucket));
    }

    #[test]
    fn a_filter_holds_its_keys_and_few_others() {
        let keys: Vec<_> = (0..200_000u32).map(u32::to_be_bytes).collect();
        let (held, others) = keys.split_at(100_000);
        let filter = build(&Vec::from_iter(held.iter().map(|key| KeyHash::of(key))));
        let passes = |hash: &KeyHash| has_all(hash.bucket(&filter), &hash.bits());
        let passed = |keys: &[[u8; 4]]| keys.iter().map(|key| KeyHash::of(key)).filter(passes).count();
        assert_eq!(passed(held), held.len());
        assert!(passed(others) < 200, "{} false positives", passed(others));
    }
}
