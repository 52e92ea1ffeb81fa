//! A network's *charter*: the signed statements that say who its members and governors are. There is no I/O here.
//!
//! Kernels hold the statements as a set, and each works out the same [`Seat`]s from the same set, in whatever order it came.
//! No statement is ever dropped, so nothing brings back a key that one has withdrawn. journal/charter.md has the reasons.

mod charter;
mod drafts;
mod keys;
mod seats;
mod statement;
#[cfg(test)]
mod tests;

pub use charter::{Charter, Refusal, Summary, Taken};
pub use drafts::Motion;
pub use keys::{Digest, ParseKeyError, PublicKey, Signature, Signer};
pub use seats::{Seat, Standing};
pub use statement::{Author, Change, Governors, Member, Signed, Statement, Subject};
