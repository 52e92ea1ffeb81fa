//! What a ledger hands to escrows. A [`Hold`] is only the right to end a hold: the money is in the ledger's own
//! records, so dropping the reference frees nothing.

use vatkeep_sdk::prelude::*;

use super::Ledger;
use crate::Decision;

/// An undecided hold, as the ledger keeps it.
#[record]
pub(super) struct Reserved {
    pub id: String,
    pub leg: u32,
    pub account: u64,
    pub amount: i64,
    pub since: Time,
    pub escrow: u64,
}

impl Reserved {
    pub fn show(self, hold: u64, escrow_lost: bool) -> OpenHold {
        let Self { id, leg, account, amount, since, .. } = self;
        OpenHold { hold, id, leg, account, amount, since, escrow_lost }
    }
}

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct OpenHold {
    pub hold: u64,
    pub id: String,
    pub leg: u32,
    pub account: u64,
    pub amount: i64,
    pub since: Time,
    pub escrow_lost: bool,
}

/// The record of an operator's ending a hold.
#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct HoldResolution {
    pub hold: u64,
    pub id: String,
    pub leg: u32,
    pub account: u64,
    pub amount: i64,
    pub decision: Decision,
    pub note: String,
    pub at: Time,
}

#[object]
pub struct Hold {
    ledger: Ref<Ledger>,
    number: u64,
    ended: Option<Decision>,
}

#[methods]
impl Hold {
    pub(super) fn create(ledger: Ref<Ledger>, number: u64) -> Ref<Self> {
        Ref::new(Self { ledger, number, ended: None })
    }

    /// Moves the money. It may be repeated.
    pub fn commit(&mut self, _note: Option<Bytes>) -> Result<()> {
        self.end(Decision::Commit)
    }

    /// Frees the money. It may be repeated.
    pub fn release(&mut self, _note: Option<Bytes>) -> Result<()> {
        self.end(Decision::Release)
    }

    fn end(&mut self, decision: Decision) -> Result<()> {
        match self.ended.replace(decision) {
            None => self.ledger.update(|ledger| ledger.end_hold(self.number, decision).map(drop)),
            Some(earlier) if earlier == decision => Ok(()),
            Some(earlier) => bail!("hold {} has been {}", self.number, earlier.past_tense()),
        }
    }
}

/// The part of a ledger that an escrow needs.
#[object]
pub struct Teller {
    ledger: Ref<Ledger>,
}

#[methods]
impl Teller {
    pub(super) fn create(ledger: Ref<Ledger>) -> Ref<Self> {
        Ref::new(Self { ledger })
    }

    /// As [`Ledger::reserve`].
    pub fn reserve(
        &self,
        id: String,
        leg: u32,
        account: u64,
        amount: i64,
        escrow: Ref,
        _memo: Option<Bytes>,
    ) -> Result<Ref<Hold>> {
        self.ledger
            .update(|ledger| ledger.reserve(self.ledger, id.clone(), leg, account, amount, escrow, None))
    }

    /// As [`Ledger::receipt`].
    pub fn receipt(&self, id: String, leg: u32, _note: Option<Bytes>) {
        self.ledger.update(|ledger| ledger.receipt(id.clone(), leg, None));
    }
}
