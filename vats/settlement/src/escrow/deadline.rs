//! A settlement's deadline, as its packed terms end in it. Terms with none end in a flag, so the last byte tells them apart.

use serde::{Deserialize, Deserializer, Serialize};
use vatkeep_sdk::Time;

/// No flag has this value.
const MARK: u8 = 2;

#[derive(Clone, Copy, PartialEq, Debug, Serialize, Deserialize)]
pub(super) struct Deadline([u8; 8], u8);

impl Deadline {
    pub fn at(time: Time) -> Self {
        Self(time.0.to_le_bytes(), MARK)
    }

    /// Terms that have none end before it.
    pub fn read<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Self>, D::Error> {
        Ok(Option::deserialize(from).unwrap_or(None))
    }

    #[inline(always)]
    pub fn ending(packed_terms: &[u8]) -> Option<u64> {
        packed_terms.strip_suffix(&[MARK])?.last_chunk().copied().map(u64::from_le_bytes)
    }
}
