//! A second copy of the latest two groups, at the head of their segment's file, so that one sync makes both durable.
//!
//! Damage to the log's end leaves the echo, which puts its group back and says how many frames came before. Groups take the
//! two slots in turn, so a torn echo leaves the one before. If both copies are lost, only the [reach](crate::reach) shows it.

use crate::{Options, disk::SECTOR_BYTES, sum::xxh3_64_with_seed};

const HEADER_BYTES: usize = 32;
/// The label has a page to itself, so that no echo rewrites it.
const PAGE_BYTES: u64 = 4096;

/// How long each of a segment's two slots is. Its label records that.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Slots {
    pub bytes: u64,
}

impl Slots {
    pub const NONE: Self = Self { bytes: 0 };

    pub fn all_sizes() -> impl Iterator<Item = Self> {
        (0..8).map(|doublings| Self { bytes: (SECTOR_BYTES as u64) << doublings })
    }

    /// The smallest segments, on which a full disk drains, keep all their room for frames.
    pub fn for_file(file_bytes: u64, options: &Options) -> Self {
        let fits = |slots: &Self| slots.bytes <= options.first_segment_bytes / 4;
        let largest = Self::all_sizes().take_while(fits).last();
        largest.filter(|_| file_bytes >= 2 * options.first_segment_bytes).unwrap_or(Self::NONE)
    }

    pub fn place(self, slot: usize) -> u64 {
        self.bytes.min(PAGE_BYTES) + slot as u64 * self.bytes
    }

    /// What comes before the frames.
    pub fn head_bytes(self) -> u64 {
        self.place(2)
    }

    pub fn can_hold(self, group_bytes: u64) -> bool {
        HEADER_BYTES as u64 + group_bytes <= self.bytes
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

/// `seed` ties it to one segment.
pub(super) fn encode(seed: u64, offset: u64, reach: u64, frames: &[u8]) -> Vec<u8> {
    let header = [0, offset, reach, frames.len() as u64].map(u64::to_le_bytes);
    let mut slot = [header.as_flattened(), frames].concat();
    let sum = xxh3_64_with_seed(&slot[8..], seed);
    slot[..8].copy_from_slice(&sum.to_le_bytes());
    slot
}

pub(super) fn decode(seed: u64, slot: &[u8]) -> Option<Echo> {
    let [sum, offset, reach, length] =
        [0, 8, 16, 24].map(|at| u64::from_le_bytes(slot[at..at + 8].try_into().unwrap()));
    let frames = slot[HEADER_BYTES..].get(..usize::try_from(length).ok()?)?;
    (sum == xxh3_64_with_seed(&slot[8..HEADER_BYTES + frames.len()], seed)).then(|| Echo {
        offset,
        reach,
        frames: frames.to_vec(),
    })
}
