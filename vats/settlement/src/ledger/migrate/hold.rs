//! What a ledger handed to an escrow of 0.5. A [`Hold`] is only the right to end a hold: the money is in the ledger's own
//! records, so dropping the reference frees nothing.

use vatkeep_sdk::prelude::*;

use super::{UNNAMED, once::LegName};
use crate::{
    Decision,
    id::Id,
    is_default,
    ledger::{Change, EscrowNo, Ledger, OpenHold, keys::Key},
};

/// What the ledger knows of a witness.
#[record(version = 2, from = u64, compact)]
pub(in crate::ledger) struct Caller {
    pub number: u64,
    /// The name that came with it last, and that name's number.
    name: Option<String>,
    pub escrow: EscrowNo,
}

impl From<u64> for Caller {
    fn from(number: u64) -> Self {
        Self { number, name: None, escrow: UNNAMED }
    }
}

/// An undecided hold, as the ledger keeps it.
#[record(compact)]
pub(in crate::ledger) struct Reserved {
    pub id: Id,
    pub leg: u32,
    pub account: u64,
    pub amount: i64,
    pub since: Time,
    #[serde(rename = "escrow")]
    pub witness: u64,
    #[serde(default, rename = "escrow_name")]
    pub escrow: EscrowNo,
    /// No other mark shares its mark's row.
    #[serde(default)]
    pub has_sole_mark: bool,
    /// The first of the holds with which it shares an alarm.
    #[serde(default)]
    pub group: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mandate: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub legs: Option<u32>,
    /// Its escrow has said that it will not end it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_orphan: bool,
}

impl Reserved {
    pub fn name(&self) -> LegName<'_> {
        LegName { escrow: self.escrow, id: &self.id, leg: self.leg }
    }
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

#[record]
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub struct Standing {
    /// The hold can still be ended either way.
    pub open: bool,
    /// The mark of its kernel's history, unless its ledger has been restored and not reopened.
    pub history: Option<u64>,
}

#[object(compact)]
pub struct Hold {
    ledger: Ref<Ledger>,
    number: u64,
    /// A commit is not noted: a hold that is no longer open, and that neither this nor an operator ended, was committed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    ended: Option<Decision>,
}

#[methods]
impl Hold {
    /// Moves the money. It may be repeated.
    pub fn commit(&self, _note: Option<Bytes>) -> Result<()> {
        self.end(Decision::Commit)
    }

    /// Frees the money and the ID, since such an escrow also releases a try that may be repeated. It may be repeated.
    pub fn release(&mut self, _note: Option<Bytes>) -> Result<()> {
        self.end(Decision::Release).map(|()| self.ended = Some(Decision::Release))
    }

    /// Says how many legs its settlement has, if the reserve did not.
    pub fn count(&self, legs: u32) {
        self.ledger.update(|ledger| {
            ledger.earlier.holds.update(&self.number, |hold| _ = hold.legs.get_or_insert(legs))
        });
    }

    /// The escrow cannot tell how this is to end. A closed ledger then lists it, since it may be in the way of a lost
    /// leg, and no witness breaks if the two were restored together.
    pub fn doubt(&self) {
        self.ledger.update(|ledger| {
            if !ledger.is_open() {
                ledger.earlier.holds.update(&self.number, |hold| hold.is_orphan = true);
            }
        });
    }

    pub fn standing(&self) -> Standing {
        self.ledger.read(|ledger| Standing {
            open: ledger.earlier.holds.contains(&self.number),
            history: ledger.is_open().then_some(ledger.counts.open_in),
        })
    }

    fn end(&self, decision: Decision) -> Result<()> {
        let ended = match self.ended {
            Some(earlier) => earlier,
            None => self.ledger.update(|ledger| -> Result<_> {
                let is_done = ledger.end_hold(self.number, decision)
                    || ledger.resolved(self.number, decision)?.is_some();
                Ok(if is_done { decision } else { Decision::Commit })
            })?,
        };
        ensure!(ended == decision, "hold {} has been {}", self.number, ended.past_tense());
        Ok(())
    }
}

/// What an escrow of 0.5 gets for a greeting or a reserve. By its data, that leaves the ID unused.
pub(in crate::ledger) fn too_old() -> Error {
    Error::new("this ledger serves no escrow from before version 0.6; upgrade the escrow")
        .with_data(&"closed")
}

impl Ledger {
    pub(in crate::ledger) fn show_hold(&self, hold: u64, open: Reserved) -> OpenHold {
        let Reserved { id, leg, account, amount, since, witness, escrow, legs, is_orphan, .. } = open;
        let (escrow, escrow_lost) =
            (self.escrow_names.name(escrow), is_orphan || self.earlier.lost_escrows.contains(&witness));
        OpenHold { hold, id: id.into(), leg, account, amount, since, escrow, escrow_lost, legs }
    }

    /// How the operator ended a hold, which must be in this way.
    pub(in crate::ledger) fn resolved(
        &self,
        number: u64,
        decision: Decision,
    ) -> Result<Option<HoldResolution>> {
        match self.resolutions.get(&number) {
            Some(earlier) if earlier.decision != decision => {
                bail!("the operator has {} hold {number}", earlier.decision.past_tense())
            }
            earlier => Ok(earlier),
        }
    }

    /// Returns whether it was open.
    pub(in crate::ledger) fn end_hold(&mut self, number: u64, decision: Decision) -> bool {
        let Some(hold) = self.earlier.holds.remove(&number) else { return false };
        let Reserved { account, amount, leg, legs, .. } = hold;
        let balance = self.end_funds(account, amount, decision);
        if let Some(mandate) = &hold.mandate {
            self.mandates.positions.update(mandate, |sums| sums.end(amount, decision));
        }
        let entry = (decision == Decision::Commit).then_some(self.feed.last() + 1);
        self.end_mark(number, &hold, entry);
        if entry.is_none() && self.key_of(&hold.id, account) == Some(Key::Hold(hold.escrow, number)) {
            self.free_key(&hold.id, account);
        }
        self.clear_alarm(number, &hold);
        if entry.is_some() {
            let (id, leg, escrow) = (Some(hold.id), Some(leg), hold.escrow);
            self.enter(Change { account, amount, balance, id, leg, escrow, legs, ..Change::default() });
        }
        self.counts.ended += 1;
        true
    }
}
