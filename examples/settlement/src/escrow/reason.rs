//! Why a try cannot commit.

use vatkeep_sdk::prelude::*;

use crate::{
    Cause, Refusal,
    ledger::{Earlier, is_closed},
};

#[record]
#[derive(Clone, PartialEq)]
pub(super) struct Reason {
    pub code: Cause,
    pub text: String,
}

impl Reason {
    pub fn new(code: Cause, text: impl Into<String>) -> Self {
        Self { code, text: text.into() }
    }

    /// For a refund at a settlement's deadline, and for no other.
    pub fn timed_out() -> Self {
        Self::new(Cause::TimedOut, "timed out")
    }

    /// For a leg's route or a call to its ledger that has failed.
    pub fn of_leg(place: usize, error: &Error) -> Self {
        let code = match (error.data(), error.code()) {
            (Some(Earlier::Declined(code)), _) => code,
            (_, Some(Code::Revoked)) => Cause::NotAllowed,
            (_, Some(Code::PeerRestarted { .. } | Code::PeerRetired)) => Cause::LedgerUnavailable,
            _ if error.is_backpressure() => Cause::Busy,
            _ if is_closed(error) => Cause::LedgerUnavailable,
            _ => error.data().map_or(Cause::Declined, |refusal: Refusal| refusal.code),
        };
        let is_old = error.code() == Some(Code::BadArguments);
        let advice = if is_old { "; its ledger is older than 0.5, and must be upgraded" } else { "" };
        Self::new(code, format!("leg {place}: {error}{advice}"))
    }

    pub fn into_refusal(self) -> Error {
        self.code.refusal(self.text)
    }
}
