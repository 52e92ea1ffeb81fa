//! One entry on disk: a header, the entry's data, and a closing byte.
//!
//! The header's first and last bytes and the closing byte are [`EDGE`], which no flipped bit turns into zero.
//! Segments first read as zeros, so a torn frame has a zero edge or a whole sector of zeros, and a frame that fails its
//! checksum with neither was written whole and damaged later.
//!
//! That needs every sector of a whole frame to be far from zeros, whatever the data. So eight bytes in each 256 of
//! the data are stored masked, with a word that depends on the data's own checksum and so cannot be matched by it.
//! Frames of format 1 have no mask.

use super::{Entry, Kind, Position};
use crate::{
    disk::is_zero,
    sum::{xxh3_64, xxh3_64_with_seed},
};

const EDGE: u8 = 0xA5;
/// Set in the byte that holds the entry's kind.
const MASKED: u8 = 0x80;
const MASK_EVERY_BYTES: usize = 256;
pub(super) const HEADER_BYTES: usize = 47;

#[derive(Clone, Copy)]
pub(super) struct Header {
    pub kind: Kind,
    pub position: Position,
    /// Counts every frame ever written, those that a later leader replaced included.
    pub number: u64,
    /// How many frames before this one were not yet synced when it was written. All the earlier ones were.
    pub unsynced_before: u32,
    data_bytes: u32,
    pub data_sum: u64,
    mask: u64,
}

fn mask_for(data_sum: u64) -> u64 {
    xxh3_64(&data_sum.to_le_bytes())
}

/// Doing it again undoes it.
fn apply_mask(data: &mut [u8], mask: u64) {
    for stretch in data.chunks_mut(MASK_EVERY_BYTES) {
        stretch.iter_mut().zip(mask.to_le_bytes()).for_each(|(byte, mask)| *byte ^= mask);
    }
}

pub(super) fn frame_bytes(data_bytes: usize) -> usize {
    HEADER_BYTES + data_bytes + 1
}

/// `seed` ties the frame to one place in one segment.
pub(super) fn encode(buffer: &mut Vec<u8>, seed: u64, entry: &Entry, number: u64, unsynced_before: u32) {
    let (start, data_sum) = (buffer.len(), xxh3_64(&entry.data));
    buffer.extend([EDGE, entry.kind as u8 | MASKED]);
    buffer.extend(u32::try_from(entry.data.len()).expect("a record is under 4 GiB").to_le_bytes());
    buffer.extend(unsynced_before.to_le_bytes());
    for field in [number, entry.position.index, entry.position.term, data_sum] {
        buffer.extend(field.to_le_bytes());
    }
    buffer.extend((xxh3_64_with_seed(&buffer[start..], seed) as u32).to_le_bytes());
    buffer.push(EDGE);
    buffer.extend_from_slice(&entry.data);
    apply_mask(&mut buffer[start + HEADER_BYTES..], mask_for(data_sum));
    buffer.push(EDGE);
}

impl Header {
    pub fn decode(bytes: &[u8], seed: u64) -> Option<Self> {
        let header: &[u8; HEADER_BYTES] = bytes.first_chunk()?;
        let word = |at: usize| u32::from_le_bytes(header[at..at + 4].try_into().unwrap());
        let long = |at: usize| u64::from_le_bytes(header[at..at + 8].try_into().unwrap());
        if header[0] != EDGE
            || header[46] != EDGE
            || word(42) != xxh3_64_with_seed(&header[..42], seed) as u32
        {
            return None;
        }
        Some(Self {
            kind: *[Kind::Record, Kind::Members].get(usize::from(header[1] & !MASKED))?,
            data_bytes: word(2),
            unsynced_before: word(6),
            number: long(10),
            position: Position { index: long(18), term: long(26) },
            data_sum: long(34),
            mask: if header[1] & MASKED == 0 { 0 } else { mask_for(long(34)) },
        })
    }

    pub fn frame_bytes(&self) -> usize {
        frame_bytes(self.data_bytes as usize)
    }

    /// The data of the frame at the start of `bytes`, unmasked in place, if it is all there and unchanged. If not,
    /// `bytes` is left as it was.
    pub fn unmask<'a>(&self, bytes: &'a mut [u8]) -> Option<&'a [u8]> {
        let (closing, data) = bytes.get_mut(HEADER_BYTES..self.frame_bytes())?.split_last_mut()?;
        apply_mask(data, self.mask);
        if *closing == EDGE && xxh3_64(data) == self.data_sum {
            return Some(data);
        }
        apply_mask(data, self.mask);
        None
    }
}

/// Whether power loss can explain the bad frame of `length` bytes at `offset`.
pub(super) fn looks_torn(segment: &[u8], sector_bytes: usize, offset: usize, length: usize) -> bool {
    let Some(frame) = segment.get(offset..offset + length) else { return true };
    let aligned = frame.get(offset.next_multiple_of(sector_bytes) - offset..).unwrap_or_default();
    frame[0] == 0 || frame[length - 1] == 0 || aligned.chunks_exact(sector_bytes).any(is_zero)
}
