//! Rows that each have a *run* of consecutive numbers, under the first.
//!
//! A scan of a map costs many look-ups. So no run crosses a *block* of numbers, and each block has a word with a bit where a run
//! begins.

use std::ops::Range;

use vatkeep_sdk::prelude::*;

pub const BLOCK: u64 = u128::BITS as u64;

/// By block.
type Starts = Map<u64, u128>;

pub fn are_in_one_block(one: u64, other: u64) -> bool {
    one / BLOCK == other / BLOCK
}

/// The last run that begins in the number's block, and not after it. It may end before it.
pub fn start_of(starts: &Starts, number: u64) -> Option<u64> {
    let earlier = starts.get(&(number / BLOCK))? << (BLOCK - 1 - number % BLOCK);
    (earlier != 0).then(|| number - u64::from(earlier.leading_zeros()))
}

pub fn begin(starts: &mut Starts, first: u64) {
    let block = first / BLOCK;
    starts.insert(&block, &(starts.get(&block).unwrap_or(0) | 1 << (first % BLOCK)));
}

pub fn remove(starts: &mut Starts, first: u64) {
    let block = first / BLOCK;
    match starts.get(&block).unwrap_or(0) & !(1 << (first % BLOCK)) {
        0 => _ = starts.remove(&block),
        rest => starts.insert(&block, &rest),
    }
}

/// Reads a row's *entries*, one for each number, each of which begins with its length in two bytes.
#[derive(Clone, Copy)]
pub struct Entries {
    start: usize,
    /// The entry that was last found, and where its length is.
    nth: usize,
    at: usize,
}

impl Entries {
    pub fn from(start: usize) -> Self {
        Self { start, nth: 0, at: start }
    }

    /// It is fastest in order.
    #[inline]
    pub fn find(&mut self, row: &[u8], nth: usize) -> Option<Range<usize>> {
        if nth < self.nth {
            *self = Self::from(self.start);
        }
        loop {
            let length = usize::from(u16::from_le_bytes(*row.get(self.at..)?.first_chunk()?));
            let end = self.at + 2 + length;
            if self.nth == nth {
                return Some(self.at + 2..end);
            }
            (self.nth, self.at) = (self.nth + 1, end);
        }
    }
}

/// Adds an entry to a row.
#[inline(always)]
pub fn put_entry(row: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    row.extend_from_slice(&[0; 2]);
    let start = row.len();
    write(row);
    let length = u16::try_from(row.len() - start).expect("a long entry is kept apart");
    row[start - 2..start].copy_from_slice(&length.to_le_bytes());
}
