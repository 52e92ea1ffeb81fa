//! Why a settlement was refunded or refused, in a form that a program can act on. The names and their order are stored, and never change.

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
    /// A ledger failed in another way, as by a trap.
    Declined,
    /// A ledger had no room for the reserve.
    Busy,
    TimedOut,
    ConditionFailed,
    HoldLost,
    ByOperator,
    /// A ledger takes nothing until it has recovered, or been connected or upgraded.
    LedgerUnavailable,
    /// Another try of the ID has yet to end, or a ledger cannot say how it did.
    UnderWay,
    /// A ledger has the ID as another settlement's, or as one that can no longer be compared.
    IdUsed,
    /// The ID is dated before one that has been forgotten.
    TooOld,
    Frozen,
    AccountClosed,
    /// The account may not pay so much at once, or in a day.
    OverAccountLimit,
    /// A ledger's hook has not accepted it.
    Screened,
    /// A restore has lost the reason.
    #[serde(rename = "unknown")]
    Unknown,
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
    /// Each but `Unknown`, by its stored number.
    pub(crate) fn known() -> impl Iterator<Item = Self> {
        (0..Self::Unknown as u8).map(|number| crate::packing::unpack(&[number]))
    }

    /// Whether a settlement that was refused for this should be sent again later.
    pub(crate) fn is_passing(self) -> bool {
        !matches!(self, Self::NoAccount | Self::NotAllowed | Self::IdUsed | Self::TooOld)
    }

    pub(crate) fn refusal(self, message: impl Into<String>) -> Error {
        Error::new(message.into()).with_data(&Refusal { code: self, repeat: self.is_passing() })
    }
}

/// Why a try cannot commit.
#[record]
#[derive(Clone, PartialEq, Debug)]
pub struct Reason {
    pub code: Cause,
    pub text: String,
}

impl Reason {
    /// A ledger chooses the text, and a page of them must fit in a message.
    #[cold]
    pub fn new(code: Cause, text: impl Into<String>) -> Self {
        const MOST_BYTES: usize = 256;
        let mut text: String = text.into();
        text.truncate(text.floor_char_boundary(MOST_BYTES));
        Self { code, text }
    }

    #[cold]
    pub(crate) fn at(self, leg: u32) -> Self {
        Self::new(self.code, format!("leg {leg}: {}", self.text))
    }

    pub(crate) fn timed_out() -> Self {
        Self::new(Cause::TimedOut, "timed out")
    }
}

impl From<Reason> for Error {
    fn from(Reason { code, text }: Reason) -> Self {
        code.refusal(text)
    }
}
