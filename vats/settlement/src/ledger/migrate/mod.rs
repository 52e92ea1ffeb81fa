//! What reads the rows of old releases.
//!
//! In the protocol of escrows before version 0.6, a hold is an object and each leg has a mark. No such hold is made any more, but
//! those that are stored still end.

mod book;
mod hold;
mod once;
mod put_back;
mod upkeep;

pub(super) use hold::{Caller, Reserved, too_old};
pub use hold::{Hold, HoldCalls, HoldResolution, Standing};
use once::UNNAMED;
pub use once::{Earlier, Recalled, Trace};
pub(super) use once::{Mark, MarkKey, Marks, STILL_READING};
pub(super) use put_back::PutBack;
pub(super) use upkeep::LedgerV1;
use vatkeep_sdk::prelude::*;

use super::EscrowNo;

/// What only old releases have left.
#[section]
#[derive(Default)]
#[serde(transparent)]
pub(super) struct EarlierRows {
    has_unnamed: bool,
    /// Those of escrows before version 0.6.
    pub holds: Map<u64, Reserved>,
    /// One row: it may lack settlements of escrows before version 0.6 that were submitted from then on. Version 0.6 kept none.
    #[map(name = "earlier_since")]
    pub since: Map<u8, Time>,
    marks: Map<MarkKey, Marks>,
    unnamed_marks: Map<(MarkKey, Mark), ()>,
    /// The account and amount of each pruned entry whose leg names no escrow.
    unnamed_terms: Map<u64, (u64, i64)>,
    /// Version 0.3's marks of adjusted legs, until they have been replaced.
    adjustments: Map<(String, u32), u64>,
    /// Witnesses are known by a number, since a lost one's reference may work again after a restore.
    pub escrows: Map<Ref, Caller>,
    pub lost_escrows: Map<u64, Time>,
    /// What each escrow of version 0.5 has connected it as.
    #[map(name = "aliases")]
    pub aliases: Map<(EscrowNo, String), ()>,
}

impl EarlierRows {
    pub fn has_none_unnamed(&self) -> bool {
        !self.has_unnamed
    }
}
