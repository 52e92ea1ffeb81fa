//! One entry on disk: a header, the entry's data, and a closing byte.
//!
//! The header's first and last bytes and the closing byte are [`EDGE`], which no flipped bit turns into zero.
//! Segments start as zeros, so a torn frame has a zero edge or a whole sector of zeros, and a frame that fails its
//! checksum with neither was written whole and damaged later.

use super::{Entry, Kind, Position};
use crate::{
    disk::{SECTOR_BYTES, is_zero},
    sum::{xxh3_64, xxh3_64_with_seed},
};

const EDGE: u8 = 0xA5;
pub(super) const HEADER_BYTES: usize = 47;

#[derive(Clone, Copy)]
pub(super) struct Header {
    pub kind: Kind,
    pub position: Position,
    /// Counts every frame ever written, those that a later leader replaced included.
    pub number: u64,
    /// How many frames before this one were written with it. All the earlier ones had been synced.
    pub unsynced_before: u32,
    data_bytes: u32,
    data_sum: u64,
}

pub(super) fn frame_bytes(data_bytes: usize) -> usize {
    HEADER_BYTES + data_bytes + 1
}

/// `seed` ties the frame to one place in one segment.
pub(super) fn encode(buffer: &mut Vec<u8>, seed: u64, entry: &Entry, number: u64, unsynced_before: u32) {
    let start = buffer.len();
    buffer.extend([EDGE, entry.kind as u8]);
    buffer.extend(u32::try_from(entry.data.len()).expect("a record is under 4 GiB").to_le_bytes());
    buffer.extend(unsynced_before.to_le_bytes());
    for field in [number, entry.position.index, entry.position.term, xxh3_64(&entry.data)] {
        buffer.extend(field.to_le_bytes());
    }
    buffer.extend((xxh3_64_with_seed(&buffer[start..], seed) as u32).to_le_bytes());
    buffer.push(EDGE);
    buffer.extend_from_slice(&entry.data);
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
            kind: *[Kind::Record, Kind::Members].get(usize::from(header[1]))?,
            data_bytes: word(2),
            unsynced_before: word(6),
            number: long(10),
            position: Position { index: long(18), term: long(26) },
            data_sum: long(34),
        })
    }

    pub fn frame_bytes(&self) -> usize {
        frame_bytes(self.data_bytes as usize)
    }

    /// The data of the frame at the start of `bytes`, if it is all there and unchanged.
    pub fn data<'a>(&self, bytes: &'a [u8]) -> Option<&'a [u8]> {
        let (&closing, data) = bytes.get(HEADER_BYTES..self.frame_bytes())?.split_last()?;
        (closing == EDGE && xxh3_64(data) == self.data_sum).then_some(data)
    }
}

/// Whether power loss can explain the bad frame of `length` bytes at `offset`.
pub(super) fn looks_torn(segment: &[u8], offset: usize, length: usize) -> bool {
    let Some(frame) = segment.get(offset..offset + length) else { return true };
    let aligned = frame.get(offset.next_multiple_of(SECTOR_BYTES) - offset..).unwrap_or_default();
    frame[0] == 0 || frame[length - 1] == 0 || aligned.chunks_exact(SECTOR_BYTES).any(is_zero)
}
