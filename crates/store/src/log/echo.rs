//! A second copy of the latest two groups, in the slots of the [reach](super::reach).
//!
//! A count may be written only after the log's sync. An echo may be written beside its group, since it can put that back
//! whether or not it was confirmed. It also says how many frames came before. Groups take the two slots in turn, so a torn
//! echo leaves the one before.
//!
//! Up to format 4, the slots were at the head of each segment. Those are still read.

use crate::{disk::SECTOR_BYTES, sum::xxh3_64_with_seed};

pub(super) const HEADER_BYTES: usize = 32;
/// The label had a page to itself, so that no echo rewrote it.
const PAGE_BYTES: u64 = 4096;

/// How long each of an old segment's two slots is. Its label records that.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Slots {
    pub bytes: u64,
}

impl Slots {
    pub const NONE: Self = Self { bytes: 0 };

    pub fn all_sizes() -> impl Iterator<Item = Self> {
        (0..8).map(|doublings| Self { bytes: (SECTOR_BYTES as u64) << doublings })
    }

    pub fn place(self, slot: usize) -> u64 {
        self.bytes.min(PAGE_BYTES) + slot as u64 * self.bytes
    }

    /// What comes before the frames.
    pub fn head_bytes(self) -> u64 {
        self.place(2)
    }
}

pub(super) struct Echo {
    pub offset: u64,
    /// How many frames the log has, with these.
    pub reach: u64,
    pub frames: Vec<u8>,
}

impl Echo {
    /// If the segment's whole frames `stop` within this group, puts the rest of it back and returns where that ends.
    pub fn mend(&self, segment: &mut [u8], stop: usize) -> Option<usize> {
        let rest =
            self.frames.get(stop.checked_sub(self.offset as usize)?..).filter(|rest| !rest.is_empty())?;
        segment.get_mut(stop..stop + rest.len())?.copy_from_slice(rest);
        Some(stop + rest.len())
    }
}

pub(super) fn encode(seed: u64, offset: u64, reach: u64, frames: &[u8]) -> Vec<u8> {
    let header = [0, offset, reach, frames.len() as u64].map(u64::to_le_bytes);
    let mut slot = [header.as_flattened(), frames].concat();
    let sum = xxh3_64_with_seed(&slot[8..], seed);
    slot[..8].copy_from_slice(&sum.to_le_bytes());
    slot
}

pub(super) fn decode(seed: u64, slot: &[u8]) -> Option<Echo> {
    let (header, rest) = slot.split_first_chunk::<HEADER_BYTES>()?;
    let [sum, offset, reach, length] =
        [0, 8, 16, 24].map(|at| u64::from_le_bytes(header[at..at + 8].try_into().unwrap()));
    let frames = rest.get(..usize::try_from(length).ok()?)?;
    (sum == xxh3_64_with_seed(&slot[8..HEADER_BYTES + frames.len()], seed)).then(|| Echo {
        offset,
        reach,
        frames: frames.to_vec(),
    })
}
