//! An escrow that drew its own name may be taking a lost one's place, until its operator says otherwise. Only its
//! ledgers can tell, and a ledger of version 0.4 does not look.
//!
//! `connect` asks. Direct legs need no `connect`, so the escrow asks beside the first that it sends to each ledger. Until one
//! of a settlement's ledgers has missed no earlier escrow, or has read that settlement, its ID may be a paid one.

use vatkeep_sdk::prelude::*;

use super::{Closer, Escrow, Run, closer::CloserCalls, run::Sent};
use crate::{Mandate, ledger::is_closed};

/// How long before a ledger that has not given its word is asked again.
const PAUSE: Duration = Duration::from_secs(60);

pub(super) const OLD_LEDGER: &str = "a ledger of version 0.4 cannot tell whether this escrow takes a lost one's place. Upgrade \
    the ledger, or call the escrow's `replace` or `never_restored`";

#[record]
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Introduction {
    /// The ledger misses no earlier escrow.
    Made,
    Due(Time),
}

impl Escrow {
    pub(super) fn is_newcomer(&self) -> bool {
        self.restores.has_always_counted && !self.restores.is_vouched_for
    }

    pub(super) fn introduce(&mut self, this: Ref<Self>, ledger: Ref<Mandate>) {
        let Some(ledger) = ledger.object() else { return };
        let number = ledger.fingerprint();
        let is_due = self
            .introductions
            .get(&number)
            .is_none_or(|it| matches!(it, Introduction::Due(at) if at <= now()));
        if is_due && Closer::of(this).notify().introduce(ledger).is_ok() {
            self.introductions.insert(&number, &Introduction::Due(now() + PAUSE));
        }
    }

    /// Whether the ID may have been paid under this escrow's name or another, for all that it knows.
    pub(super) fn may_be_paid(&self, run: &Run) -> bool {
        let vouches = |leg: &Sent| {
            let introduction = || self.introductions.get(&leg.ledger.object()?.fingerprint());
            leg.was_read() || introduction() == Some(Introduction::Made)
        };
        self.may_have_forgotten()
            || self.is_newcomer() && run.stale_at.is_some() && !run.legs.iter().any(vouches)
    }
}

impl Sent {
    /// What is no ledger has paid nothing either.
    fn was_read(&self) -> bool {
        let is_judged = |refusal: Error| {
            matches!(refusal.code(), Some(Code::Threw | Code::NoSuchMethod)) && !is_closed(&refusal)
        };
        self.hold.settled().is_some_and(|answer| answer.err().is_none_or(is_judged))
    }
}
