//! What a ledger hands to escrows. A [`Hold`] is only the right to end a hold: the money is in the ledger's own
//! records, so dropping the reference frees nothing.

use vatkeep_sdk::prelude::*;

use super::{Change, Claim, EscrowNo, Ledger, LegName, Terms, UNNAMED, closure, once::decline};
use crate::{
    Cause, Decision,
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

/// How a hold ends.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum End {
    Commit,
    /// It is released, and its key is used up.
    Refund,
    /// It is released, and so is its key.
    Withdrawal,
}

impl From<Decision> for End {
    fn from(decision: Decision) -> Self {
        if decision == Decision::Commit { Self::Commit } else { Self::Refund }
    }
}

impl End {
    fn decision(self) -> Decision {
        if self == Self::Commit { Decision::Commit } else { Decision::Release }
    }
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
        self.end(End::Commit)
    }

    /// Frees the money, and uses up the paying account's ID. It may be repeated.
    pub fn release(&mut self, _note: Option<Bytes>) -> Result<()> {
        self.end(End::Refund).map(|()| self.ended = Some(Decision::Release))
    }

    /// Frees the money and the ID, so that the settlement can be tried again. It may be repeated.
    pub fn withdraw(&mut self) -> Result<()> {
        self.end(End::Withdrawal).map(|()| self.ended = Some(Decision::Release))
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

    fn end(&self, end: End) -> Result<()> {
        let decision = end.decision();
        let ended = match self.ended {
            Some(earlier) => earlier,
            None => self.ledger.update(|ledger| -> Result<_> {
                let is_done =
                    ledger.end_hold(self.number, end) || ledger.resolved(self.number, decision)?.is_some();
                Ok(if is_done { decision } else { Decision::Commit })
            })?,
        };
        ensure!(ended == decision, "hold {} has been {}", self.number, ended.past_tense());
        Ok(())
    }
}

/// Escrows before version 0.5 sent no count of legs, and that one sent none to a ledger that a leg named directly.
fn too_old() -> Error {
    let advice = "a reserve must give its escrow's name, and `legs` unless that has connected the ledger; upgrade the escrow";
    closure::for_now(advice.to_owned())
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
        let name = name.ok_or_else(too_old)?;
        if !self.is_open() {
            return self.decline_while_closed(request);
        }
        self.check_statement_is_read()?;
        let caller = self.escrows.get(&witness);
        let known = caller.as_ref().map(|caller| caller.number);
        let met =
            caller.filter(|caller| caller.name.as_deref() == Some(name)).map(|it| (it.number, it.escrow));
        let escrow = match met {
            Some((_, escrow)) => escrow,
            None => self.meet_escrow(name)?,
        };
        if legs.is_none() && !self.is_connected_to(escrow) {
            return Err(too_old());
        }
        let id = Id::of(id);
        let leg_name = LegName { escrow, id: &id, leg };
        let has_sole_mark = !self.check_new(leg_name, (account, amount), known)?;
        let payer = (amount < 0).then_some(account);
        let terms = mandate.map(|mandate| self.terms_for(mandate, payer)).transpose()?;
        let claim = payer.map(|account| self.claim(leg_name, account)).transpose()?;
        if let Err(refusal) = self.set_aside(account, amount, mandate.zip(terms)) {
            let Some(Claim::Free) = claim else { return Err(refusal) };
            self.note_refunded(&id, account);
            // An error would take that back.
            return Ok(Promise::<Ref<Hold>>::rejected(refusal).pipeline());
        }
        self.counts.reserved += 1;
        let number = self.counts.reserved;
        self.mark_new(leg_name, number, has_sole_mark);
        if let Some(claim) = claim {
            self.take_key(claim, leg_name, account, number);
        }
        let witness = match met {
            Some((witness, _)) => witness,
            None => self.meet_caller(this, witness, known, name, escrow),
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
        if let Some(escrow) = escrow.and_then(|name| self.escrow_numbers.get(name)) {
            let (name, witness) = (LegName { escrow, id: &Id::of(id), leg }, self.escrows.get(&witness));
            self.check_new(name, (account, amount), witness.map(|caller| caller.number))?;
        }
        Err(closure::refusal())
    }

    /// Changes nothing if it fails.
    fn set_aside(&mut self, account: u64, amount: i64, mandate: Option<(&str, Terms)>) -> Result<()> {
        let position = match mandate {
            Some((name, terms)) => Some((name, self.sums_with(name, terms, account, amount)?)),
            None => None,
        };
        let mut funds =
            self.account(account).map_err(|error| decline(Cause::NoAccount, error.to_string()))?;
        funds.reserve(account, amount)?;
        if let Some((name, sums)) = position {
            self.positions.insert(name, &sums);
        }
        self.accounts.insert(&account, &funds);
        Ok(())
    }

    /// A witness is numbered after its first hold.
    fn meet_caller(
        &mut self,
        this: Ref<Self>,
        witness: Ref,
        known: Option<u64>,
        name: &str,
        escrow: EscrowNo,
    ) -> u64 {
        if known.is_none() {
            witness.watch(this);
        }
        let number = known.unwrap_or(self.counts.reserved);
        self.escrows.insert(&witness, &Caller { number, name: Some(name.to_owned()), escrow });
        number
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
    pub(super) fn end_hold(&mut self, number: u64, end: End) -> bool {
        let Some(hold) = self.holds.remove(&number) else { return false };
        let Reserved { account, amount, leg, legs, .. } = hold;
        let decision = end.decision();
        let balance = self.accounts.update(&account, |funds| funds.end(amount, decision));
        let balance = balance.expect("accounts are never closed");
        if let Some(mandate) = &hold.mandate {
            self.positions.update(mandate, |sums| sums.end(amount, decision));
        }
        let entry = (decision == Decision::Commit).then_some(self.feed.last() + 1);
        self.end_mark(number, &hold, entry);
        if entry.is_none() && amount < 0 {
            self.leave_key(number, &hold, end == End::Refund);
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
