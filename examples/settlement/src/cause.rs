//! Why a settlement was refunded or refused, in a form that a program can act on. The names are stored, and never change.

use vatkeep_sdk::prelude::*;

#[record]
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    InsufficientFunds,
    NoAccount,
    /// The amount is too large for the account.
    Overflow,
    OverLimit,
    /// The mandate is revoked, or the account is outside it or the teller.
    NotAllowed,
    /// The paying account's ledger knows that another try was refunded.
    RefundedBefore,
    /// A ledger failed in another way, or is of version 0.5 and gave no code.
    Declined,
    /// A ledger had no room for the reserve.
    Busy,
    TimedOut,
    ConditionFailed,
    HoldLost,
    ByOperator,
    /// A ledger takes nothing until an operator has connected, reopened or upgraded it.
    LedgerUnavailable,
    /// Another try of the ID has yet to end, or a ledger cannot say how it did.
    UnderWay,
    /// A ledger has the ID as another settlement's, or as one that can no longer be compared.
    IdUsed,
}

/// The data of an error after which nothing is held, and the escrow does not know the ID.
#[record]
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub struct Refusal {
    pub code: Cause,
    /// Whether the same settlement should be sent again later.
    pub repeat: bool,
}

impl Cause {
    pub(crate) fn refusal(self, message: impl Into<String>) -> Error {
        let repeat = !matches!(self, Self::NotAllowed | Self::IdUsed);
        Error::new(message.into()).with_data(&Refusal { code: self, repeat })
    }
}
