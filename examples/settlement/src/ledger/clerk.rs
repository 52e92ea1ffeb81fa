//! The ledger's side of matched instructions: a client gives it one leg, which it holds and offers to an escrow.
//!
//! The hold ends only on the escrow's word. If that can no longer come, it stays, and is listed as in doubt.

use vatkeep_sdk::prelude::*;

use super::{Ledger, Request};
use crate::{
    Accounts, DEFAULT_TIMEOUT_MS, Decision, Outcome,
    escrow::{MAX_LEGS, Matcher},
};

/// The terms of a whole settlement, which every party gives alike, and which of its legs is this party's.
#[record]
#[derive(Clone, Debug)]
#[serde(deny_unknown_fields)]
pub struct Instruction {
    pub id: String,
    pub legs: Vec<NamedLeg>,
    pub leg: u32,
    /// Counted from the first leg's arrival at the escrow.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timeout_ms: Option<u64>,
}

#[record]
#[derive(Clone, Debug)]
#[serde(deny_unknown_fields)]
pub struct NamedLeg {
    /// What the escrow calls it.
    pub ledger: String,
    pub account: u64,
    pub amount: i64,
}

/// What a ledger has durably done with an instruction.
#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Instructed {
    pub id: String,
    pub outcome: Outcome,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
}

impl Instruction {
    pub(crate) fn own_leg(&self) -> Result<&NamedLeg> {
        crate::check_id(&self.id)?;
        ensure!((2..=MAX_LEGS).contains(&self.legs.len()), "a settlement has 2 to {MAX_LEGS} legs");
        self.legs.get(self.leg as usize).ok_or_else(|| format!("there is no leg {}", self.leg).into())
    }

    pub(crate) fn timeout_ms(&self) -> u64 {
        self.timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS)
    }
}

/// A client's right to instruct one ledger, in settlements that one escrow matches.
#[object(compact)]
pub struct Clerk {
    pub(super) ledger: Ref<Ledger>,
    pub(super) mandate: String,
    pub(super) matcher: Ref<Matcher>,
    pub(super) escrow: String,
    pub(super) debit: Accounts,
}

/// A leg that is on hold, and has been offered.
#[record(compact)]
struct Offered {
    id: String,
    ledger: Ref<Ledger>,
    hold: u64,
    decision: Promise<()>,
    incarnation: u64,
}

#[methods]
impl Clerk {
    /// Answers once this ledger has applied the outcome.
    pub async fn instruct(this: Ref<Self>, instruction: Instruction) -> Result<Instructed> {
        let offered = offer(this, &instruction)?;
        tail!(Self::apply(this, offered))
    }

    async fn apply(this: Ref<Self>, offered: Offered) -> Result<Instructed> {
        let Offered { id, ledger, hold, decision, incarnation: then } = offered;
        let refusal = decision.await.err();
        if let Some(error) = &refusal {
            let is_overdue = error.code() == Some(Code::Overdue);
            let not_counted = error.code() == Some(Code::Threw) || error.effect() == Some(Effect::DidNotRun);
            ensure!(then == incarnation() && (is_overdue || not_counted), "hold {hold} is in doubt: {error}");
            if is_overdue && this.is_own() {
                _ = this.read(|clerk| clerk.matcher).notify().call::<()>("lapse", (&id,));
            }
        }
        let decision = if refusal.is_none() { Decision::Commit } else { Decision::Release };
        ledger.update(|ledger| -> Result<()> {
            if ledger.end_hold(hold, decision) { Ok(()) } else { ledger.resolved(hold, decision).map(drop) }
        })?;
        let outcome = if refusal.is_none() { Outcome::Committed } else { Outcome::Refunded };
        Ok(Instructed { id, outcome, reason: refusal.map(|error| error.to_string()) })
    }
}

fn offer(this: Ref<Clerk>, instruction: &Instruction) -> Result<Offered> {
    let &NamedLeg { account, amount, .. } = instruction.own_leg()?;
    let Instruction { id, leg, .. } = instruction;
    this.read(|Clerk { ledger, mandate, matcher, escrow, debit }| {
        ensure!(amount >= 0 || debit.contains(account), "this clerk may not debit account {account}");
        let (hold, currency) = ledger.update(|books| -> Result<_> {
            let currency = books.currency.clone();
            let request = Request {
                id,
                leg: *leg,
                account,
                amount,
                witness: matcher.cast(),
                escrow: Some(escrow),
                currency: currency.as_deref(),
                timeout_ms: Some(instruction.timeout_ms()),
                mandate: Some(mandate),
            };
            Ok((books.open_hold(*ledger, request)?, currency))
        })?;
        let expiring = matcher.with_expiry(Duration::from_millis(instruction.timeout_ms()));
        let decision: Promise<()> = expiring.call("offer", (instruction, currency));
        // Nothing has left, so throwing takes back the hold.
        decision.settled().transpose()?;
        Ok(Offered { id: id.clone(), ledger: *ledger, hold, decision, incarnation: incarnation() })
    })
}
