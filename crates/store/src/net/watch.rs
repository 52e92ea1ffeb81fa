//! The keys whose last change has been seen, going back through the log, and whose creation has not.
//!
//! Most keys end in a counter, and neighbours change together. So keys that differ only in their last six bits share
//! an entry, in which each is a bit, and most entries stay in the processor's cache.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use smallvec::SmallVec;

use super::Logged;
use crate::{keys::compare, pace::Pace};

/// The empty key's last byte.
const NO_BYTE: u16 = 256;
/// What a comparison costs, as so many bytes of log.
const COMPARISON_BYTES: usize = 16;

#[derive(Default)]
pub(super) struct Watch {
    groups: HashTable<Group>,
    hasher: RandomState,
}

/// One cache line.
#[repr(align(64))]
struct Group {
    /// All of the keys but their last byte.
    stem: SmallVec<[u8; 32]>,
    /// The lowest last byte that they could have.
    base: u16,
    hash: u32,
    watched: u64,
    /// Those whose last change deletes them.
    deleted: u64,
}

#[inline]
fn split(key: &[u8]) -> (&[u8], u16) {
    key.split_last().map_or((key, NO_BYTE), |(&last, stem)| (stem, last.into()))
}

/// The hash table takes its buckets from the low bits and its tags from the high ones.
#[inline]
fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl Watch {
    pub fn groups(&self) -> usize {
        self.groups.len()
    }

    /// Takes a change from before all the others, and returns whether it is the first seen of its key.
    #[inline]
    pub fn note_earlier(&mut self, &Logged { key, value, creates }: &Logged<'_>) -> bool {
        let (stem, last) = split(key);
        let (base, bit) = (last & !63, 1 << (last & 63));
        let hash = (self.hasher.hash_one(stem) as u32) ^ u32::from(base >> 6).wrapping_mul(0x9e37_79b9);
        let deleted = if value.is_none() { bit } else { 0 };
        let is_it = |group: &Group| group.base == base && compare(&group.stem, stem).is_eq();
        let Ok(mut entry) = self.groups.find_entry(widen(hash), is_it) else {
            if !creates {
                let group = Group { stem: SmallVec::from_slice(stem), base, hash, watched: bit, deleted };
                self.groups.insert_unique(widen(hash), group, |group| widen(group.hash));
            }
            return true;
        };
        let group = entry.get_mut();
        let is_first = group.watched & bit == 0;
        if creates {
            (group.watched, group.deleted) = (group.watched & !bit, group.deleted & !bit);
            if group.watched == 0 {
                entry.remove();
            }
        } else {
            (group.watched, group.deleted) = (group.watched | bit, group.deleted | deleted & !group.watched);
        }
        is_first
    }

    /// Forgets every key, and shows `deleted` those that end deleted, neighbours from the highest down. Each comes as its
    /// stem and its last byte.
    pub fn drain(&mut self, pace: &mut Pace, mut deleted: impl FnMut(&[u8], Option<u8>)) {
        let mut groups: Vec<_> = self.groups.iter().filter(|group| group.deleted != 0).collect();
        // A key that is alone in its group is likely to be random, and the net's own sort is the quicker for those.
        groups.sort_by_key(|group| group.deleted.is_power_of_two());
        let crowded = groups.partition_point(|group| !group.deleted.is_power_of_two());
        groups[..crowded].sort_unstable_by(|left, right| {
            pace.worked(COMPARISON_BYTES);
            compare(&right.stem, &left.stem).then(right.base.cmp(&left.base))
        });
        for group in groups {
            let mut bits = group.deleted;
            while let Some(bit) = bits.checked_ilog2() {
                bits ^= 1 << bit;
                deleted(&group.stem, u8::try_from(group.base + bit as u16).ok());
                pace.worked(COMPARISON_BYTES);
            }
        }
        self.groups.clear();
    }
}
