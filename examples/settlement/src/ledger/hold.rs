//! What a ledger hands to escrows. A [`Hold`] is only the right to end a hold: the money is in the ledger's own
//! records, so dropping the reference frees nothing.

use vatkeep_sdk::prelude::*;

use super::{Change, EscrowNo, Ledger, LegName, UNNAMED, closure};
use crate::{
    Decision,
    id::{Id, check_id},
    is_default,
};

/// The arguments of a reserve, and the mandate through which it came.
#[derive(Clone, Copy)]
pub(super) struct Request<'a> {
    pub id: &'a str,
    pub leg: u32,
    pub account: u64,
    pub amount: i64,
    pub witness: Ref,
    pub escrow: Option<&'a str>,
    pub currency: Option<&'a str>,
    pub timeout_ms: Option<u64>,
    pub legs: Option<u32>,
    pub mandate: Option<&'a str>,
}

/// What the ledger knows of a witness.
#[record(version = 2, from = u64, compact)]
pub(super) struct Caller {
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
pub(super) struct Reserved {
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

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct OpenHold {
    pub hold: u64,
    pub id: String,
    pub leg: u32,
    pub account: u64,
    pub amount: i64,
    pub since: Time,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub escrow: Option<String>,
    pub escrow_lost: bool,
    /// How many legs its settlement has, if its escrow said.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub legs: Option<u32>,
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

    /// Frees the money. It may be repeated.
    pub fn release(&mut self, _note: Option<Bytes>) -> Result<()> {
        self.end(Decision::Release).map(|()| self.ended = Some(Decision::Release))
    }

    /// Says how many legs its settlement has, if the reserve did not.
    pub fn count(&self, legs: u32) {
        self.ledger
            .update(|ledger| ledger.holds.update(&self.number, |hold| _ = hold.legs.get_or_insert(legs)));
    }

    /// The escrow cannot tell how this is to end. A closed ledger then lists it, since it may be in the way of a lost
    /// leg, and no witness breaks if the two were restored together.
    pub fn doubt(&self) {
        self.ledger.update(|ledger| {
            if !ledger.is_open() {
                ledger.holds.update(&self.number, |hold| hold.is_orphan = true);
            }
        });
    }

    pub fn standing(&self) -> Standing {
        self.ledger.read(|ledger| Standing {
            open: ledger.holds.contains(&self.number),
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

impl Ledger {
    pub(super) fn hold(&mut self, this: Ref<Self>, request: Request<'_>) -> Result<Ref<Hold>> {
        let Request { id, leg, account, amount, witness, escrow: name, currency, timeout_ms, legs, mandate } =
            request;
        check_id(id)?;
        if currency != self.currency.as_deref() {
            let [own, other] = [self.currency.as_deref(), currency].map(|it| it.unwrap_or("no currency"));
            bail!("the ledger is in {own}, and the leg in {other}");
        }
        if !self.is_open() {
            return self.decline_while_closed(request);
        }
        let caller = self.escrows.get(&witness);
        let known = caller.as_ref().map(|caller| caller.number);
        let met = caller.filter(|caller| caller.name.as_deref() == name).map(|it| (it.number, it.escrow));
        let escrow = match met {
            Some((_, escrow)) => escrow,
            None => name.map_or(Ok(UNNAMED), |name| self.meet_stranger(name))?,
        };
        if escrow > UNNAMED + 1
            && let Some(later) = self.put_off(this, escrow, request)
        {
            return later.settled().unwrap_or(Ok(later.pipeline()));
        }
        self.counts.reserved += 1;
        let number = self.counts.reserved;
        let id = Id::of(id);
        let has_sole_mark =
            self.mark_new(LegName { escrow, id: &id, leg }, (account, amount), number, known)?;
        self.set_aside(account, amount, mandate).map_err(|refusal| self.decline_new(refusal))?;
        let witness = match met {
            Some((witness, _)) => witness,
            None => self.meet_caller(this, witness, known, name, escrow)?,
        };
        let (group, mandate) = (timeout_ms.map(|ms| self.expect_end(number, ms)), mandate.map(str::to_owned));
        let hold = Reserved {
            id,
            leg,
            account,
            amount,
            since: now(),
            witness,
            escrow,
            has_sole_mark,
            group,
            mandate,
            legs,
            is_orphan: false,
        };
        self.holds.insert(&number, &hold);
        Ok(Ref::new(Hold { ledger: this, number, ended: None }))
    }

    fn decline_while_closed(&self, request: Request<'_>) -> Result<Ref<Hold>> {
        let Request { id, leg, account, amount, witness, escrow, .. } = request;
        let escrow = escrow.and_then(|name| self.escrow_numbers.get(name)).unwrap_or(UNNAMED);
        let (name, witness) = (LegName { escrow, id: &Id::of(id), leg }, self.escrows.get(&witness));
        self.check_new(name, (account, amount), witness.map(|caller| caller.number))?;
        Err(closure::refusal())
    }

    fn set_aside(&mut self, account: u64, amount: i64, mandate: Option<&str>) -> Result<()> {
        if let Some(mandate) = mandate {
            self.reserve_within(mandate, account, amount)?;
        }
        let mut funds = self.account(account)?;
        funds.reserve(account, amount)?;
        self.accounts.insert(&account, &funds);
        Ok(())
    }

    /// A witness is numbered after its first hold.
    fn meet_caller(
        &mut self,
        this: Ref<Self>,
        witness: Ref,
        known: Option<u64>,
        name: Option<&str>,
        escrow: EscrowNo,
    ) -> Result<u64> {
        if known.is_none() {
            // It may be a restored escrow's, whose repeats can be told only once the old statement has been read.
            if self.unmarked > 0 {
                self.check_marked()?;
            }
            witness.watch(this);
        }
        let number = known.unwrap_or(self.counts.reserved);
        self.escrows.insert(&witness, &Caller { number, name: name.map(str::to_owned), escrow });
        Ok(number)
    }

    pub(super) fn show_hold(&self, hold: u64, open: Reserved) -> OpenHold {
        let Reserved { id, leg, account, amount, since, witness, escrow, legs, is_orphan, .. } = open;
        let (escrow, escrow_lost) =
            (self.escrow_name(escrow), is_orphan || self.lost_escrows.contains(&witness));
        OpenHold { hold, id: id.into(), leg, account, amount, since, escrow, escrow_lost, legs }
    }

    /// How the operator ended a hold, which must be in this way.
    pub(super) fn resolved(&self, number: u64, decision: Decision) -> Result<Option<HoldResolution>> {
        match self.resolutions.get(&number) {
            Some(earlier) if earlier.decision != decision => {
                bail!("the operator has {} hold {number}", earlier.decision.past_tense())
            }
            earlier => Ok(earlier),
        }
    }

    /// Returns whether it was open.
    pub(super) fn end_hold(&mut self, number: u64, decision: Decision) -> bool {
        let Some(hold) = self.holds.remove(&number) else { return false };
        let Reserved { account, amount, leg, legs, .. } = hold;
        let balance = self.accounts.update(&account, |funds| funds.end(amount, decision));
        let balance = balance.expect("accounts are never closed");
        if let Some(mandate) = &hold.mandate {
            self.positions.update(mandate, |sums| sums.end(amount, decision));
        }
        let entry = (decision == Decision::Commit).then_some(self.feed.last() + 1);
        self.end_mark(number, &hold, entry);
        self.clear_alarm(number, &hold);
        if entry.is_some() {
            let (id, leg, escrow) = (Some(hold.id), Some(leg), hold.escrow);
            self.enter(Change { account, amount, balance, id, leg, escrow, legs, ..Change::default() });
        }
        self.counts.ended += 1;
        true
    }
}
