//! What a ledger hands to escrows. A [`Hold`] is only the right to end a hold: the money is in the ledger's own
//! records, so dropping the reference frees nothing.

use vatkeep_sdk::prelude::*;

use super::{Change, Ledger, once::LegName};
use crate::{DEFAULT_TIMEOUT_MS, Decision, check_id};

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
    pub mandate: Option<&'a str>,
}

/// An undecided hold, as the ledger keeps it.
#[record]
pub(super) struct Reserved {
    pub id: String,
    pub leg: u32,
    pub account: u64,
    pub amount: i64,
    pub since: Time,
    /// The number of its witness.
    pub escrow: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub escrow_name: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mandate: Option<String>,
    /// The first of the holds with which it shares an alarm.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group: Option<u64>,
}

impl Reserved {
    pub fn name(&self) -> LegName<'_> {
        LegName { escrow: self.escrow_name.as_deref(), id: &self.id, leg: self.leg }
    }

    pub fn show(self, hold: u64, escrow_lost: bool) -> OpenHold {
        let Self { id, leg, account, amount, since, escrow_name: escrow, .. } = self;
        OpenHold { hold, id, leg, account, amount, since, escrow, escrow_lost }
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

impl Ledger {
    pub(super) fn hold(&mut self, this: Ref<Self>, request: Request<'_>) -> Result<Ref<Hold>> {
        let Request { id, leg, account, amount, witness, escrow, currency, timeout_ms, mandate } = request;
        check_id(id)?;
        if currency != self.currency.as_deref() {
            let [own, other] = [self.currency.as_deref(), currency].map(|it| it.unwrap_or("no currency"));
            bail!("the ledger is in {own}, and the leg in {other}");
        }
        self.reserved += 1;
        let number = self.reserved;
        let known_witness = self.escrows.get(&witness);
        self.mark_new(LegName { escrow, id, leg }, (account, amount), number, known_witness)?;
        self.set_aside(account, amount, mandate).map_err(|refusal| self.decline_new(refusal))?;
        let witness = match known_witness {
            Some(known) => known,
            None => self.meet_witness(this, witness)?,
        };
        escrow.map_or(Ok(()), |escrow| self.meet_escrow(escrow))?;
        let (id, escrow_name, mandate) =
            (id.to_owned(), escrow.map(str::to_owned), mandate.map(str::to_owned));
        // An escrow that gives its name and no timeout waits for a condition. One of version 0.3 gives neither.
        let timeout_ms = timeout_ms.or(escrow.is_none().then_some(DEFAULT_TIMEOUT_MS));
        let group = timeout_ms.map(|ms| self.expect_end(number, ms));
        let hold =
            Reserved { id, leg, account, amount, since: now(), escrow: witness, escrow_name, mandate, group };
        self.holds.insert(&number, &hold);
        Ok(Ref::new(Hold { ledger: this, number, ended: None }))
    }

    fn set_aside(&mut self, account: u64, amount: i64, mandate: Option<&str>) -> Result<()> {
        if let Some(mandate) = mandate {
            ensure!(
                self.open_in == incarnation(),
                "the ledger was restored, and its operator has not called `reopen`"
            );
            let allowed = self.mandates.update(mandate, |grant| grant.reserve(mandate, account, amount));
            allowed.unwrap_or_else(|| bail!("there is no mandate `{mandate}`"))?;
        }
        let mut funds = self.account(account)?;
        funds.reserve(account, amount)?;
        self.accounts.insert(&account, &funds);
        Ok(())
    }

    /// Numbers it after its first hold.
    fn meet_witness(&mut self, this: Ref<Self>, witness: Ref) -> Result<u64> {
        // It may be a restored escrow's, whose repeats can be told only once the old statement has been read.
        if self.wary && self.unmarked > 0 {
            self.check_marked()?;
        }
        self.escrows.insert(&witness, &self.reserved);
        witness.watch(this);
        Ok(self.reserved)
    }

    /// Returns the hold, or `None` if the operator had already ended it in the same way.
    pub(super) fn end_hold(&mut self, number: u64, decision: Decision) -> Result<Option<Reserved>> {
        let Some(hold) = self.holds.remove(&number) else {
            let Some(earlier) = self.resolutions.get(&number) else { bail!("hold {number} is not open") };
            ensure!(
                earlier.decision == decision,
                "the operator has {} hold {number}",
                earlier.decision.past_tense()
            );
            return Ok(None);
        };
        let Reserved { account, amount, leg, .. } = hold;
        let balance = self.accounts.update(&account, |funds| funds.end(amount, decision));
        let balance = balance.expect("accounts are never closed");
        if let Some(mandate) = &hold.mandate {
            self.mandates.update(mandate, |grant| grant.end(amount, decision));
        }
        let entry = (decision == Decision::Commit).then(|| {
            let (id, leg, escrow) = (Some(hold.id.clone()), Some(leg), hold.escrow_name.clone());
            self.enter(Change { account, amount, balance, id, leg, escrow, ..Change::default() })
        });
        self.mark(hold.name(), Some(-number.cast_signed()), entry.map(u64::cast_signed));
        self.clear_alarm(number, &hold);
        self.ended += 1;
        Ok(Some(hold))
    }
}
