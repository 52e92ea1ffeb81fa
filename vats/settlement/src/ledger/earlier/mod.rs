//! What versions before 0.6 stored, and the protocol of their escrows, in which a hold is an object and each leg has a mark.
//! No such hold is made any more, but those that are stored still end.

mod hold;
mod once;
mod upkeep;

pub(super) use hold::{Caller, Reserved, too_old};
pub use hold::{Hold, HoldCalls, HoldResolution, Standing};
use once::UNNAMED;
pub use once::{Earlier, Recalled, Trace};
pub(super) use once::{Mark, MarkKey, Marks, STILL_READING};
pub(super) use upkeep::LedgerV1;
