//! A digest of the log up to each entry. It tells apart two logs whose indexes and terms are the same.
//!
//! It is a sum over the entries, so it can be worked out backwards from a checkpoint too. It begins anew at each entry
//! of [`Kind::Members`], so stores that began to count at different places agree from the next of those on.

use super::{Entry, Kind, Position};
use crate::sum::xxh3_64;

/// What one entry adds.
pub(super) fn share(position: Position, data_sum: u64) -> u64 {
    xxh3_64([position.index, position.term, data_sum].map(u64::to_le_bytes).as_flattened())
}

pub(super) fn next(before: u64, kind: Kind, share: u64) -> u64 {
    if kind == Kind::Members { share } else { before.wrapping_add(share) }
}

impl Entry {
    /// The digest of a log that ends with this entry, given that of the log before it.
    pub fn digest_after(&self, before: u64) -> u64 {
        next(before, self.kind, share(self.position, xxh3_64(&self.data)))
    }
}
