//! A settlement under way: sending its reserves, and reading their answers.

use vatkeep_sdk::prelude::*;

use super::{
    Escrow, Settlement, Status,
    book::{Admission, Verdict},
};
use crate::{DEFAULT_TIMEOUT_MS, Decision, Hold, HoldCalls, Mandate, is_default, ledger::Earlier};

/// It leaves the memos behind, so they are never saved.
#[record]
pub(super) struct Run {
    pub id: String,
    pub legs: Vec<Sent>,
    pub note: Option<Bytes>,
    pub incarnation: u64,
    #[serde(default)]
    pub number: u64,
}

/// A leg whose reserve has been sent.
#[record]
#[derive(Clone, Copy)]
pub(super) struct Sent {
    pub ledger: Ref<Mandate>,
    pub account: u64,
    pub amount: i64,
    pub hold: Promise<Ref<Hold>>,
    /// It cannot be sent again in the form of version 0.3, because it has been, or because that has no currency.
    #[serde(default, skip_serializing_if = "is_default")]
    pub final_form: bool,
}

impl Sent {
    /// Pipelined, so it follows the reserve however late that runs.
    pub fn end(&self, decision: Decision, note: &Option<Bytes>) -> Promise<()> {
        match decision {
            Decision::Commit => self.hold.commit(note),
            Decision::Release => self.hold.release(note),
        }
    }

    fn refusal(&self) -> Option<Error> {
        self.hold.settled()?.err()
    }

    /// Whether it is certain that the ledger made no hold.
    pub fn declined(&self) -> bool {
        self.refusal()
            .is_some_and(|it| it.effect() == Some(Effect::DidNotRun) || it.code() == Some(Code::Threw))
    }

    /// The ledger's word that it has had this very leg from this escrow before.
    pub fn met_before(&self) -> Option<(Earlier, Error)> {
        let refusal = self.refusal()?;
        Some((refusal.data()?, refusal))
    }
}

/// What becomes of a call to `settle` in its first crank.
pub(super) enum Begun {
    Run(Run, Option<Promise>, u64),
    Known(Status),
}

pub(super) fn begin(this: Ref<Escrow>, settlement: Settlement, direct: bool) -> Result<Begun> {
    settlement.check()?;
    let (number, routes, witness, name) =
        match this.update(|escrow| escrow.admit(this, &settlement, direct))? {
            Admission::New { number, routes, witness, name } => (number, routes, witness, name),
            Admission::Known(status) => return Ok(Begun::Known(status)),
        };
    let Settlement { id, legs, timeout_ms, when, note } = settlement;
    let timeout_ms = timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS);
    let due_ms = when.is_none().then_some(timeout_ms);
    let mut sent = Vec::with_capacity(legs.len());
    for (place, (leg, route)) in (0..).zip(legs.iter().zip(&routes)) {
        let args = (&id, place, leg.account, leg.amount, witness, &leg.memo, &name, &route.currency, due_ms);
        // A reserve that cannot leave in time is withdrawn, and one that plainly will not is refused here.
        let hold = match due_ms {
            Some(ms) => route.ledger.with_expiry(Duration::from_millis(ms)).call("reserve", args),
            None => route.ledger.call("reserve", args),
        };
        // Nothing has left yet, so throwing takes back the other reserves and tells the client to retry.
        if let Some(Err(refusal)) = hold.settled()
            && refusal.is_backpressure()
        {
            return Err(refusal);
        }
        sent.push(route.sent(leg, hold));
    }
    Ok(Begun::Run(Run { id, legs: sent, note, incarnation: incarnation(), number }, when, timeout_ms))
}

impl Run {
    fn holds(&self) -> Vec<Promise<Ref<Hold>>> {
        self.legs.iter().map(|leg| leg.hold).collect()
    }

    /// Waits until the settlement can commit, or says why it cannot.
    pub async fn reserved(
        &self,
        this: Ref<Escrow>,
        when: Option<Promise>,
        patience: Duration,
    ) -> Result<(), String> {
        let holds = self.holds();
        let mut answer = timeout(patience, try_join_all(&holds)).await;
        if let Some(condition) = when
            && !matches!(answer, Ok(Err(_)))
        {
            if answer.is_ok() {
                this.update(|escrow| escrow.mark_funded(self));
            }
            condition.await.map_err(|error| format!("the condition failed: {error}"))?;
            answer = timeout(patience, try_join_all(&holds)).await;
        }
        match answer {
            Ok(Ok(_)) => Ok(()),
            Ok(Err((leg, error))) if error.code() != Some(Code::Overdue) => {
                Err(format!("leg {leg}: {error}"))
            }
            _ => Err("timed out".to_owned()),
        }
    }

    /// A ledger of version 0.3 refuses the last three arguments. Returns whether any leg was sent without them.
    pub fn ask_old_ledgers_again(&mut self, this: Ref<Escrow>) -> bool {
        let mut asked = false;
        for (place, leg) in (0u32..).zip(&mut self.legs) {
            if !leg.final_form && leg.refusal().is_some_and(|it| it.code() == Some(Code::BadArguments)) {
                let witness = this.read(|escrow| escrow.witness);
                leg.hold = leg.ledger.call("reserve", (&self.id, place, leg.account, leg.amount, witness));
                (leg.final_form, asked) = (true, true);
            }
        }
        asked
    }

    pub fn is_a_repeat(&self, this: Ref<Escrow>) -> bool {
        self.legs.iter().any(|leg| leg.met_before().is_some()) && this.read(Escrow::may_have_forgotten)
    }

    /// It committed in the history that was lost if every ledger says so. Anything less is for an operator, since
    /// the other legs may not be the ones that it had then.
    pub async fn judge_repeat(&self, patience: Duration) -> Verdict {
        _ = timeout(patience, join_all(&self.holds())).await;
        let answers: Vec<_> = self.legs.iter().map(Sent::met_before).collect();
        if answers.iter().all(|answer| matches!(answer, Some((Earlier::Applied(_), _)))) {
            return Verdict::Commit;
        }
        let (_, said) = answers.into_iter().flatten().next().expect("it is a repeat");
        Verdict::Unknown(format!("the escrow was restored from before this settlement, and {said}"))
    }
}
