//! What a ledger hands to an escrow of 0.5. A [`Hold`] is only the right to end a hold: the money is in the ledger's own
//! records, so dropping the reference frees nothing.

use vatkeep_sdk::prelude::*;

use super::{Earlier, UNNAMED, once::LegName};
use crate::{
    Cause, Decision,
    cause::Reason,
    id::{Id, check_id},
    is_default,
    ledger::{Change, EscrowNo, Ledger, OpenHold, keys::Key, recovery::IS_CLOSED},
    wire::{Move, Objection},
};

/// The arguments of a reserve, and the mandate through which it came.
#[derive(Clone, Copy)]
pub(in crate::ledger) struct Request<'a> {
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

/// A refusal after which an escrow of 0.5 leaves the ID unused.
pub(in crate::ledger) fn for_now(refusal: String) -> Error {
    Error::new(refusal).with_data(&"closed")
}

/// One after which it says "refunded".
fn never(reason: Reason) -> Error {
    Error::new(reason.text).with_data(&Earlier::Never)
}

/// Escrows before version 0.5 sent no count of legs, and that one sent none to a ledger that a leg named directly.
fn too_old() -> Error {
    let advice = "a reserve must give its escrow's name, and `legs` unless that has connected the ledger; upgrade the escrow";
    for_now(advice.to_owned())
}

impl Ledger {
    pub(in crate::ledger) fn hold(&mut self, this: Ref<Self>, request: Request<'_>) -> Result<Ref<Hold>> {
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
        let terms =
            mandate.map(|name| self.terms_in_force(name, None)).transpose().map_err(|it| self.decline(it))?;
        let scope = mandate.zip(terms.as_ref());
        let needs_key = amount < 0 && !self.has_key(leg_name, account);
        if needs_key {
            scope
                .map_or(Ok(()), |(name, terms)| terms.check_debit(name, account))
                .map_err(|it| self.decline(it))?;
            self.check_key(&id, account, Some(escrow), timeout_ms.is_none()).map_err(|objection| {
                match objection {
                    Objection::Declined(reason) => never(reason),
                    _ => Error::new(format!("account {account} has paid `{id}`, or may have"))
                        .with_data(&Earlier::Other),
                }
            })?;
        }
        if self.screens(&[Move { leg, account, amount }]) {
            return Err(for_now(format!("account {account} is screened; upgrade the escrow")));
        }
        let sums = mandate.map(|name| self.sums(name)).unwrap_or_default();
        let sums =
            self.set_aside(&[Move { leg, account, amount }], scope, sums, true).map_err(|objection| {
                match objection {
                    Objection::Declined(reason) if amount < 0 && reason.code != Cause::NoAccount => {
                        never(reason.bare())
                    }
                    Objection::Declined(reason) => self.decline(reason.bare()),
                    Objection::Refused(reason) => for_now(reason.bare().text),
                    _ => unreachable!("it is firm"),
                }
            })?;
        mandate.inspect(|name| self.positions.insert(*name, &sums));
        self.counts.reserved += 1;
        let number = self.counts.reserved;
        self.mark_new(leg_name, number, has_sole_mark);
        if needs_key {
            self.take_key(&id, account, Key::Hold(escrow, number), timeout_ms.is_none());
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

    /// For a refusal that does not show that the ID is unpaid. An escrow of 0.5 refunds on any one ledger's word, which is
    /// wrong once an ID may have been paid through an escrow that shares it.
    fn decline(&self, reason: Reason) -> Error {
        if self.connected > 0 { for_now(reason.text) } else { never(reason) }
    }

    fn decline_while_closed(&self, request: Request<'_>) -> Result<Ref<Hold>> {
        let Request { id, leg, account, amount, witness, escrow, .. } = request;
        if let Some(escrow) = escrow.and_then(|name| self.escrow_numbers.get(name)) {
            let (name, witness) = (LegName { escrow, id: &Id::of(id), leg }, self.escrows.get(&witness));
            self.check_new(name, (account, amount), witness.map(|caller| caller.number))?;
        }
        Err(for_now(IS_CLOSED.to_owned()))
    }

    /// Whether another leg of the same settlement has taken the account's key.
    fn has_key(&self, LegName { escrow, id, .. }: LegName<'_>, account: u64) -> bool {
        let Some(Key::Hold(_, first)) = self.key_of(id, account) else { return false };
        self.holds.get(&first).is_some_and(|first| first.escrow == escrow && first.id == *id)
    }

    /// Whether the escrow has connected it with version 0.5.
    fn is_connected_to(&self, escrow: EscrowNo) -> bool {
        self.aliases
            .iter_after(Some(&(escrow, String::new())))
            .next()
            .is_some_and(|((its, _), ())| its == escrow)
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

    pub(in crate::ledger) fn show_hold(&self, hold: u64, open: Reserved) -> OpenHold {
        let Reserved { id, leg, account, amount, since, witness, escrow, legs, is_orphan, .. } = open;
        let (escrow, escrow_lost) =
            (self.escrow_name(escrow), is_orphan || self.lost_escrows.contains(&witness));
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
        let Some(hold) = self.holds.remove(&number) else { return false };
        let Reserved { account, amount, leg, legs, .. } = hold;
        let balance = self.end_funds(account, amount, decision);
        if let Some(mandate) = &hold.mandate {
            self.positions.update(mandate, |sums| sums.end(amount, decision));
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
