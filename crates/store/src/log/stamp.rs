//! Lets a segment's file be used again without being zeroed.
//!
//! Each sector ends in a stamp: the segment's serial and a check of that. A sector with a good stamp of another
//! serial is left over, and reads as zeros. Any other is taken as it is, so that damage still looks like damage.
//! Offsets everywhere else in the log leave the stamps out.

use crate::{disk::SECTOR_BYTES, sum::xxh3_64_with_seed};

const STAMP_BYTES: usize = 8;
pub(super) const PAYLOAD_BYTES: usize = SECTOR_BYTES - STAMP_BYTES;

/// It is never zeros.
fn stamp(serial: u32) -> [u8; STAMP_BYTES] {
    (xxh3_64_with_seed(&serial.to_le_bytes(), 1) << 32 | 1 << 63 | u64::from(serial)).to_le_bytes()
}

/// Where the byte at `offset` is in the file.
pub(super) fn place(offset: u64) -> u64 {
    offset + offset / PAYLOAD_BYTES as u64 * STAMP_BYTES as u64
}

/// Spreads out `bytes`, which go at `offset`, and fills their last sector with zeros.
pub(super) fn add(bytes: &mut Vec<u8>, offset: u64, serial: u64) {
    let (skipped, stamp) = (offset as usize % PAYLOAD_BYTES, stamp(serial as u32));
    let sectors = (skipped + bytes.len()).div_ceil(PAYLOAD_BYTES);
    bytes.resize(sectors * SECTOR_BYTES - skipped, 0);
    for sector in (0..sectors).rev() {
        let start = (sector * PAYLOAD_BYTES).saturating_sub(skipped);
        let (end, shift) = ((sector + 1) * PAYLOAD_BYTES - skipped, sector * STAMP_BYTES);
        bytes.copy_within(start..end, start + shift);
        bytes[end + shift..][..STAMP_BYTES].copy_from_slice(&stamp);
    }
}

/// Undoes [`add`], for `bytes` that run from `offset` to the end of a sector.
pub(super) fn remove(bytes: &mut Vec<u8>, offset: u64, serial: u64) {
    let (ours, mut from, mut to) = (stamp(serial as u32), 0, 0);
    let mut length = PAYLOAD_BYTES - offset as usize % PAYLOAD_BYTES;
    while let Some(&found) = bytes.get(from + length..).and_then(|rest| rest.first_chunk()) {
        match found != ours && found == stamp(u64::from_le_bytes(found) as u32) {
            true => bytes[to..to + length].fill(0),
            false => bytes.copy_within(from..from + length, to),
        }
        (from, to, length) = (from + length + STAMP_BYTES, to + length, PAYLOAD_BYTES);
    }
    bytes.truncate(to);
}
