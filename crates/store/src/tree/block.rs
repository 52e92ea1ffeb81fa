//! A block of rows in key order. Leaves are level 0. In higher blocks, each row is a child's first key and a pointer.
//!
//! A block is its level (1 byte), the length of its keys' common prefix (1), its row count (4), that prefix, where
//! each row ends (4 each), and the rows. A row is a varint (twice the length of the rest of its key, plus one if the
//! value is a pointer), the rest of its key, and its value. Blocks are parsed only after their checksum has passed.
//!
//! A pointer to a leaf may be followed by [fingerprints](super::filter). In a run, an empty pointer is a tombstone.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    ROWS_FILE,
    filter::{KeyHash, is_worth_fingerprints},
};
use crate::{
    Error, File, Result,
    disk::read_vec,
    fetch::{LINE_BYTES, fetch},
    keys::{compare, shared_bytes},
    sum::xxh3_64,
};

pub(super) const BLOCK_HEADER_BYTES: usize = 6;
const POINTER_BYTES: usize = 20;

/// The checksum lives in the pointer, so a stale or misplaced block fails it as a flipped bit does.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug, Serialize, Deserialize)]
pub(super) struct Pointer {
    pub offset: u64,
    pub bytes: u32,
    pub sum: u64,
}

impl Pointer {
    pub fn encode(self) -> [u8; POINTER_BYTES] {
        let mut encoded = [0; POINTER_BYTES];
        encoded[..8].copy_from_slice(&self.offset.to_le_bytes());
        encoded[8..12].copy_from_slice(&self.bytes.to_le_bytes());
        encoded[12..].copy_from_slice(&self.sum.to_le_bytes());
        encoded
    }

    pub fn decode(encoded: &[u8]) -> Self {
        let long = |at: usize| u64::from_le_bytes(encoded[at..at + 8].try_into().unwrap());
        Self { offset: long(0), bytes: word(encoded, 8) as u32, sum: long(12) }
    }

    pub fn end(self) -> u64 {
        self.offset + u64::from(self.bytes)
    }

    pub fn read(self, file: &dyn File) -> Result<Vec<u8>> {
        self.check(read_vec(file, ROWS_FILE, self.offset, self.bytes as usize)?)
    }

    pub fn read_value<T: DeserializeOwned>(self, file: &dyn File) -> Result<T> {
        Ok(postcard::from_bytes(&self.read(file)?).expect("it passed its checksum"))
    }

    pub fn check(self, bytes: Vec<u8>) -> Result<Vec<u8>> {
        if xxh3_64(&bytes) != self.sum {
            return Err(Error::Damaged(format!("`{ROWS_FILE}` fails a checksum at byte {}", self.offset)));
        }
        Ok(bytes)
    }
}

#[inline]
fn word(bytes: &[u8], at: usize) -> usize {
    u32::from_le_bytes(bytes[at..at + 4].try_into().unwrap()) as usize
}

#[derive(Clone, Copy)]
pub(super) struct Row<'a> {
    pub prefix: &'a [u8],
    pub suffix: &'a [u8],
    pub value: &'a [u8],
    /// `value` is a pointer: to a child, or to a value too long for a leaf.
    pub indirect: bool,
}

impl<'a> Row<'a> {
    pub fn whole(key: &'a [u8], value: &'a [u8], indirect: bool) -> Self {
        Self { prefix: &[], suffix: key, value, indirect }
    }

    #[inline]
    pub fn compare(&self, key: &[u8]) -> Ordering {
        let (start, rest) = key.split_at(self.prefix.len().min(key.len()));
        compare(self.prefix, start).then_with(|| compare(self.suffix, rest))
    }

    pub fn is_tombstone(&self) -> bool {
        self.indirect && self.value.is_empty()
    }

    pub fn key(&self) -> Vec<u8> {
        [self.prefix, self.suffix].concat()
    }

    pub fn copy_key(&self, to: &mut Vec<u8>) {
        to.clear();
        to.extend_from_slice(self.prefix);
        to.extend_from_slice(self.suffix);
    }
}

pub(super) struct Block {
    bytes: Vec<u8>,
    level: u8,
    count: usize,
    ends_at: usize,
}

impl Block {
    pub fn parse(bytes: Vec<u8>) -> Self {
        let ends_at = BLOCK_HEADER_BYTES + usize::from(bytes[1]);
        Self { level: bytes[0], count: word(&bytes, 2), ends_at, bytes }
    }

    /// Bytes that are not rows, in a form that the cache can hold.
    pub fn raw(bytes: Vec<u8>) -> Self {
        Self { level: 0, count: 0, ends_at: BLOCK_HEADER_BYTES, bytes }
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Draws the block's first page into the processor's cache. A search would miss ten times, one after another.
    pub fn fetch(&self) {
        fetch(self.bytes.iter().step_by(LINE_BYTES).take(4096 / LINE_BYTES));
    }

    pub fn level(&self) -> usize {
        self.level.into()
    }

    pub fn count(&self) -> usize {
        self.count
    }

    #[inline]
    fn prefix(&self) -> &[u8] {
        &self.bytes[BLOCK_HEADER_BYTES..self.ends_at]
    }

    /// The row's varint, and where its key starts.
    #[inline(always)]
    fn tag(&self, nth: usize) -> (usize, usize) {
        let start = if nth == 0 { self.ends_at + 4 * self.count } else { self.end(nth - 1) };
        match self.bytes[start] {
            tag @ ..0x80 => (tag.into(), start + 1),
            _ => self.long_tag(start),
        }
    }

    #[cold]
    fn long_tag(&self, start: usize) -> (usize, usize) {
        let (tag, rest) = postcard::take_from_bytes(&self.bytes[start..]).expect("it passed its checksum");
        (tag, self.bytes.len() - rest.len())
    }

    #[inline]
    fn end(&self, nth: usize) -> usize {
        word(&self.bytes, self.ends_at + 4 * nth)
    }

    #[inline(always)]
    pub fn row(&self, nth: usize) -> Row<'_> {
        let (tag, start) = self.tag(nth);
        let (suffix, value) = self.bytes[start..self.end(nth)].split_at(tag / 2);
        Row { prefix: self.prefix(), suffix, value, indirect: tag % 2 == 1 }
    }

    /// The row with this key, or else where it would go. It is quicker if that is `guess` or the row before.
    #[inline(always)]
    pub fn search(&self, key: &[u8], guess: Option<usize>) -> Result<usize, usize> {
        let (start, rest) = key.split_at(self.prefix().len().min(key.len()));
        let (mut low, mut high) = match compare(start, self.prefix()) {
            Ordering::Less => return Err(0),
            Ordering::Equal => (0, self.count),
            Ordering::Greater => return Err(self.count),
        };
        let mut guesses = guess.into_iter().flat_map(|guess| [guess, guess.wrapping_sub(1)]);
        while low < high {
            let nth = guesses.find(|nth| (low..high).contains(nth)).unwrap_or(low + (high - low) / 2);
            let (tag, start) = self.tag(nth);
            match compare(&self.bytes[start..][..tag / 2], rest) {
                Ordering::Less => low = nth + 1,
                Ordering::Equal => return Ok(nth),
                Ordering::Greater => high = nth,
            }
        }
        Err(low)
    }

    /// The child whose range holds `key`. The first child also takes every key before its own.
    pub fn child_for(&self, key: &[u8]) -> usize {
        self.search(key, None).unwrap_or_else(|after| after.saturating_sub(1))
    }

    pub fn child(&self, nth: usize) -> Pointer {
        Pointer::decode(self.row(nth).value)
    }

    pub fn fingerprints(&self, nth: usize) -> &[u8] {
        &self.row(nth).value[POINTER_BYTES..]
    }
}

/// Rows waiting to be packed into blocks of one level.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Packer {
    /// Each row's whole key, then its value.
    bytes: Vec<u8>,
    rows: Vec<Packed>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Packed {
    start: usize,
    key_end: usize,
    end: usize,
    indirect: bool,
}

/// A row's end and, for all but long keys, its varint.
const ROW_OVERHEAD_BYTES: usize = 5;
/// With fewer, long keys would make the tree tall without limit.
const LEAST_ROWS: usize = 4;

impl Packer {
    #[inline]
    pub fn push(&mut self, row: Row<'_>) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(row.prefix);
        self.bytes.extend_from_slice(row.suffix);
        let key_end = self.bytes.len();
        self.bytes.extend_from_slice(row.value);
        self.rows.push(Packed { start, key_end, end: self.bytes.len(), indirect: row.indirect });
    }

    pub fn count(&self) -> usize {
        self.rows.len()
    }

    pub fn only_pointer(&self) -> Option<Pointer> {
        let [row] = &self.rows[..] else { return None };
        Some(Pointer::decode(&self.bytes[row.key_end..row.end]))
    }

    pub fn key(&self, nth: usize) -> &[u8] {
        &self.bytes[self.rows[nth].start..self.rows[nth].key_end]
    }

    fn prefix_bytes(&self, count: usize) -> usize {
        shared_bytes(self.key(0), self.key(count - 1)).min(255)
    }

    /// The size of a block of the first `count` rows, if no key is long.
    pub fn block_bytes(&self, count: usize) -> usize {
        let shared = (count - 1) * self.prefix_bytes(count);
        BLOCK_HEADER_BYTES + self.rows[count - 1].end + count * ROW_OVERHEAD_BYTES - shared
    }

    /// Whether there is enough to pack a full block and still leave a good one. It is cheap, and errs on the late side.
    #[inline]
    pub fn has_plenty(&self, page_bytes: usize) -> bool {
        self.bytes.len() > 8 * page_bytes && self.rows.len() > 2 * LEAST_ROWS
    }

    /// How many rows the next block should take. The last two blocks share their rows evenly.
    pub fn next_count(&self, page_bytes: usize) -> usize {
        let (all, least) = (self.rows.len(), LEAST_ROWS.min(self.rows.len()));
        let room = self.block_bytes(least).next_multiple_of(page_bytes);
        let (mut fits, mut too_many) = (least, all + 1);
        while too_many - fits > 1 {
            let middle = (fits + too_many) / 2;
            *(if self.block_bytes(middle) <= room { &mut fits } else { &mut too_many }) = middle;
        }
        if fits < all && all < 2 * fits { all.div_ceil(2) } else { fits }
    }

    /// Adds those of a leaf of the first `count` rows, if it should have any.
    pub fn add_fingerprints(&self, count: usize, to: &mut Vec<u8>) {
        let key_bytes: usize = self.rows[..count].iter().map(|row| row.key_end - row.start).sum();
        if is_worth_fingerprints(count, key_bytes - count * self.prefix_bytes(count)) {
            to.extend((0..count).flat_map(|nth| KeyHash::of(self.key(nth)).fingerprint()));
        }
    }

    /// Moves the first `count` rows into `block`.
    pub fn pack(&mut self, level: usize, count: usize, block: &mut Vec<u8>) {
        let prefix = self.prefix_bytes(count);
        block.clear();
        block.extend([level as u8, prefix as u8]);
        block.extend((count as u32).to_le_bytes());
        block.extend_from_slice(&self.key(0)[..prefix]);
        let ends_at = block.len();
        block.resize(ends_at + 4 * count, 0);
        for (nth, row) in self.rows[..count].iter().enumerate() {
            match 2 * (row.key_end - row.start - prefix) + usize::from(row.indirect) {
                tag @ ..0x80 => block.push(tag as u8),
                tag => vatkeep_wire::record::append(block, &tag),
            }
            block.extend_from_slice(&self.bytes[row.start + prefix..row.end]);
            let end = block.len() as u32;
            block[ends_at + 4 * nth..][..4].copy_from_slice(&end.to_le_bytes());
        }
        let used = self.rows[count - 1].end;
        self.bytes.drain(..used);
        self.rows.drain(..count);
        for row in &mut self.rows {
            (row.start, row.key_end, row.end) = (row.start - used, row.key_end - used, row.end - used);
        }
    }
}
