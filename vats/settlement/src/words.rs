//! What is said when the rules of a try give a reason of their own, and what they are told of any other.

use std::borrow::Borrow;

use vatkeep_settlement_core::{Kind, Why};

use crate::{Cause, cause::Reason, ledger::IS_CLOSED, wire::ALREADY_HELD};

impl vatkeep_settlement_core::Reason for Reason {
    fn kind(&self) -> Kind {
        match self.code {
            Cause::InsufficientFunds => Kind::InsufficientFunds,
            Cause::OverLimit => Kind::OverLimit,
            Cause::OverAccountLimit => Kind::OverAccountLimit,
            Cause::NotAllowed => Kind::NotAllowed,
            Cause::LedgerUnavailable => Kind::Unavailable,
            Cause::IdUsed => Kind::IdUsed,
            Cause::ByOperator => Kind::Cancelled,
            Cause::RefundedBefore => Kind::RefundedBefore,
            Cause::Unknown => Kind::Unknown,
            _ => Kind::Other,
        }
    }
}

fn of_repeat(code: Cause, text: &str) -> Reason {
    Reason::new(code, format!("a ledger has met an earlier try of this ID, {text}"))
}

impl From<Why<Self>> for Reason {
    fn from(why: Why<Self>) -> Self {
        Self::of(why)
    }
}

impl Reason {
    #[cold]
    fn of(why: Why<impl Borrow<Self>>) -> Self {
        match why {
            Why::TimedOut => Self::timed_out(),
            Why::Unanswered => {
                Self::new(Cause::LedgerUnavailable, "a ledger has not agreed within the timeout")
            }
            Why::Unmeasured => Self::new(
                Cause::Busy,
                "the escrow could not measure an outage, so the timeout may have passed",
            ),
            Why::PutOff => Self::new(Cause::Busy, "a ledger has put it off"),
            Why::Cancelled => Self::new(Cause::ByOperator, "an operator cancelled the settlement"),
            Why::Paid => Self::new(Cause::IdUsed, "it has been paid"),
            Why::SaidPaid => Self::new(Cause::IdUsed, "a ledger says that it has been paid"),
            Why::RepeatRefused(reason) => of_repeat(reason.borrow().code, &reason.borrow().text),
            Why::RepeatFailed(reason) => {
                let text = &reason.borrow().text;
                of_repeat(Cause::UnderWay, &format!("and one has not said how it ended ({text})"))
            }
            Why::RepeatUnanswered => of_repeat(Cause::UnderWay, "and has not said how it ended"),
            Why::RepeatUnasked => of_repeat(Cause::UnderWay, "and another cannot be asked about it"),
            Why::Restored => Self::new(Cause::LedgerUnavailable, "the escrow or a ledger was restored"),
            Why::Forgotten => Self::new(Cause::Unknown, "it was refunded, and a restore has lost the reason"),
            Why::Closed => Self::new(Cause::LedgerUnavailable, IS_CLOSED),
            Why::AlreadyHeld => Self::new(Cause::UnderWay, ALREADY_HELD),
            Why::KeyTaken => Self::new(Cause::UnderWay, "another try has taken its ID"),
            Why::HoldLost => {
                Self::new(Cause::HoldLost, "its hold had been freed before the ledger was restored")
            }
            Why::BehindOffers(reason) => {
                let text = &reason.borrow().text;
                Self::new(Cause::Busy, format!("{text} while a waiting payment is tried"))
            }
        }
    }
}

impl vatkeep_settlement_core::Reason for Box<Reason> {
    fn kind(&self) -> Kind {
        Reason::kind(self)
    }
}

impl From<Why<Self>> for Box<Reason> {
    #[cold]
    fn from(why: Why<Self>) -> Self {
        Box::new(Reason::of(why))
    }
}
