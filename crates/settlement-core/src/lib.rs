//! The life of a *try*, which is one escrow's attempt at a settlement: at that [`escrow`], and at each
//! [`ledger`]. The shipped vats run these rules, and so does the model that checks their recovery.
//!
//! The rules read no clock, store nothing and allocate nothing. Their *host* keeps a try in any form, gives
//! it events, and carries out the effects. So a try may have a row of its own or share one with a batch.
//!
//! A broken invariant is the host's fault or ours, and panics. Nothing that a peer says can break one.

#![no_std]

pub mod escrow;
pub mod ledger;
mod reason;

pub use reason::{Kind, Reason, Why};
use serde::{Deserialize, Serialize};

/// A try ends once, and in the same way at every ledger. The variants' order is stored.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug, Serialize, Deserialize)]
pub enum End {
    Committed,
    /// Its holds are freed, and its keys used up.
    Refunded,
    /// Its holds and its keys are freed.
    Dropped,
}

/// A ledger's answer, unless it agrees. `O` names a try that has paid. The variants' order is on the wire.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug, Serialize, Deserialize)]
pub enum Objection<R, O> {
    /// The try can never commit. Its keys here are used up.
    Declined(R),
    /// The ledger has done nothing, and does not say that the ID is unpaid.
    Refused(R),
    /// The same, since an account has paid the ID.
    Paid(O),
    /// The ledger has no hold to commit, or has ended the try otherwise.
    Lost,
    /// The ledger has done nothing, since it would hold so much only for a firm reserve.
    Deferred,
    /// The ledger holds the share, and gives its vote when it is asked for that.
    Screening,
}
