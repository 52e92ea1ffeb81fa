//! Settlements that a version before 0.6 began. Each is a call that has a promise of each leg's hold, and no ledger has its
//! terms. So they drain as they are, and a leg that is not confirmed is listed for an operator.

mod closer;
mod progress;
mod recall;
mod record;
mod rulings;
mod survey;
mod takeover;
mod upkeep;

pub use closer::Closer;
pub(super) use recall::Inquiry;
pub(super) use record::{EARLIER, EarlierRecord, Record};
pub(super) use rulings::{deliver, resolve};
pub(super) use survey::{Survey, send_refunds};
pub use takeover::Lookout;
pub(super) use takeover::{Run, Waiting};
use vatkeep_sdk::prelude::*;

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
