//! The escrow's side.

use vatkeep_sdk::prelude::*;

use crate::{LegHold, LegHoldCalls, Party, PartyCalls};

const DEFAULT_TIMEOUT_MS: u64 = 60_000;
/// How long before what backpressure has refused is sent again.
const PAUSE: Duration = Duration::from_millis(500);

#[record]
pub struct Settlement {
    id: String,
    legs: Vec<Leg>,
    timeout_ms: Option<u64>,
    note: Option<Bytes>,
}

#[record]
struct Leg {
    ledger: Ref<Party>,
    account: u64,
    amount: i64,
    memo: Option<Bytes>,
}

#[record]
#[derive(Clone, Copy)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Pending,
    Committed,
    Refunded,
}

#[record]
pub struct Status {
    pub id: String,
    pub outcome: Outcome,
    pub applied: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
}

/// What is saved at each wait.
#[record(compact)]
pub(crate) struct Swap {
    id: String,
    ledgers: Vec<Ref<Party>>,
    holds: Vec<Promise<Ref<LegHold>>>,
    note: Option<Bytes>,
    due: Moment,
}

impl Party {
    pub(crate) fn begin(&mut self, this: Ref<Self>, settlement: &Settlement) -> Result<Swap> {
        let Settlement { id, legs, timeout_ms, note } = settlement;
        ensure!(!self.outcomes.contains(id), "the ID `{id}` has been used");
        self.outcomes.insert(id, &Outcome::Pending);
        let (patience, mut holds) =
            (Duration::from_millis(timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS)), Vec::new());
        for (place, Leg { ledger, account, amount, memo }) in (0..).zip(legs) {
            let hold = ledger.with_expiry(patience).reserve(
                (id.clone(), place, *account, *amount),
                this.cast(),
                memo,
            );
            if let Some(Err(refusal)) = hold.settled() {
                return Err(refusal);
            }
            holds.push(hold);
        }
        let ledgers = legs.iter().map(|leg| leg.ledger).collect();
        Ok(Swap { id: id.clone(), ledgers, holds, note: note.clone(), due: Moment::now() + patience })
    }
}

impl Swap {
    pub async fn decide(self, this: Ref<Party>) -> Result<Status> {
        let reason = match timeout_at(self.due, try_join_all(&self.holds)).await {
            Ok(Ok(_)) => None,
            Ok(Err((leg, error))) => Some(format!("leg {leg}: {error}")),
            Err(elapsed) => Some(elapsed.to_string()),
        };
        let commits = reason.is_none();
        let outcome = if commits { Outcome::Committed } else { Outcome::Refunded };
        this.update(|party| party.outcomes.insert(&self.id, &outcome));
        self.end_holds(commits).await?;
        for (place, ledger) in (0..).zip(&self.ledgers).filter(|_| commits) {
            while ledger.notify().receipt(&self.id, place, &self.note).is_err() {
                sleep(PAUSE).await;
            }
        }
        Ok(Status { id: self.id, outcome, applied: true, reason })
    }

    async fn end_holds(&self, commits: bool) -> Result<()> {
        let mut open = self.holds.clone();
        loop {
            let ends: Vec<_> = open.iter().map(|hold| hold.end(commits, &self.note)).collect();
            for (hold, end) in std::mem::take(&mut open).into_iter().zip(join_all(&ends).await) {
                match end {
                    Err(_) if matches!(hold.settled(), Some(Err(_))) => {}
                    Err(error) if error.is_backpressure() => open.push(hold),
                    end => end?,
                }
            }
            if open.is_empty() {
                return Ok(());
            }
            sleep(PAUSE).await;
        }
    }
}
