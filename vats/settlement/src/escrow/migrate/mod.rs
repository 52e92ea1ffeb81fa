//! What reads the rows of old releases, and finishes what those began.
//!
//! Most of it is for settlements from before version 0.6. Each is a call that has a promise of each leg's hold, and no ledger has its
//! terms. So they drain as they are, and a leg that is not confirmed is listed for an operator.

mod book;
mod closer;
pub(super) mod left_inside;
mod progress;
mod recall;
mod record;
mod rulings;
mod survey;
mod takeover;
pub(super) mod unconfirmed;
pub(super) mod unmarked;
mod upkeep;

pub use closer::Closer;
pub(super) use recall::Inquiry;
pub(super) use record::{EARLIER, EarlierRecord, Record};
pub(super) use rulings::{deliver, resolve};
pub(super) use survey::{Survey, send_refunds};
pub use takeover::Lookout;
pub(super) use takeover::{Run, Waiting};
use vatkeep_sdk::prelude::*;

use super::{Doubt, LegResolution};
use crate::Hold;

/// A settlement's ID, and a leg's place in it.
pub(super) type LegId = (String, u32);

/// Only calls of version 0.5 use it.
#[record(packed)]
#[derive(Default, PartialEq)]
pub(super) struct Restores {
    connections: u64,
    connected_after: u64,
    reconciled_in: u64,
    woken_in: u64,
    sound_from: u64,
    is_vouched_for: bool,
    has_always_counted: bool,
}

fn is_backpressure<T>(answer: &Result<T>) -> bool {
    answer.as_ref().is_err_and(Error::is_backpressure)
}

/// What only old releases have left.
#[section]
#[derive(Default)]
#[serde(transparent)]
pub(super) struct Earlier {
    /// Whether `settlements` has any.
    pub has_records_by_id: bool,
    /// Settlements that began before version 0.6.
    pub records: Map<u64, Record>,
    progress: Map<u64, u64>,
    /// Version 0.3's records, by ID.
    pub settlements: Map<String, EarlierRecord>,
    pub doubts: Map<LegId, (Doubt, Promise<Ref<Hold>>)>,
    pub resolutions: Map<LegId, LegResolution>,
    /// The call that waits for room at each ledger that has refused one, by its number.
    rooms: Map<u64, Promise<()>>,
    pub waiting: Map<u64, Waiting>,
    /// The last commit at each ledger that has been pruned: when it was submitted, and its share.
    #[map(name = "pruned_records")]
    pruned_records: Map<String, (Option<Time>, Bytes)>,
    /// One row, once the [survey] has begun, and then the names that it has found.
    #[map(name = "survey")]
    survey: Map<u8, Survey>,
    #[map(name = "former_names")]
    pub former_names: Map<String, ()>,
    /// The share of each refund that its payer's ledger has yet to be told of.
    #[map(name = "unkept_refunds")]
    unkept_refunds: Map<(String, u64), Bytes>,
    /// The [deals of version 0.6](unmarked), and whether each may be called funded yet.
    #[map(name = "unmarked")]
    pub unmarked: Map<u64, bool>,
}

impl Earlier {
    pub fn is_unused(&self) -> bool {
        !self.has_records_by_id
    }
}
