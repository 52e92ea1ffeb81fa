//! The escrow vat.
//!
//! A settlement is decided once, in the crank that sends that decision to every ledger. From then on the escrow
//! never changes its mind and never throws: it repeats the decision until each ledger confirms it, and lists a leg
//! whose ledger cannot as in doubt. An escrow that is restored from a backup decides nothing that was undecided
//! there, since it may have decided otherwise in the history that was lost.

mod book;
mod terms;

use book::Record;
use terms::Sent;
pub use terms::{Doubt, Leg, LegResolution, Outcome, Settlement, Status};
use vatkeep_sdk::prelude::*;

use crate::{Decision, Hold, HoldCalls, Page, TellerCalls, check_note};

vat!(Escrow, Desk, Witness);

const DEFAULT_TIMEOUT_MS: u64 = 60_000;
const FIRST_PAUSE_MS: u64 = 10;
const LONGEST_PAUSE_MS: u64 = 500;
const OPERATOR_PATIENCE: Duration = Duration::from_secs(10);

/// The root, for the escrow's operator. Clients need only its [`Desk`].
#[object]
pub struct Escrow {
    witness: Ref<Witness>,
    settlements: Map<String, Record>,
    doubts: Map<LegId, (Doubt, Promise<Ref<Hold>>)>,
    resolutions: Map<LegId, LegResolution>,
}

/// A settlement under way. It leaves the memos behind, so they are never saved.
#[record]
struct Run {
    id: String,
    legs: Vec<Sent>,
    note: Option<Bytes>,
    incarnation: u64,
}

/// A settlement's ID, and a leg's place in it.
type LegId = (String, u32);

/// A leg's place, and the latest sending of the decision to it.
type Attempt = (u32, Promise<()>);

impl Sent {
    /// Pipelined, so it follows the reserve however late that runs.
    fn end(&self, decision: Decision, note: &Option<Bytes>) -> Promise<()> {
        match decision {
            Decision::Commit => self.hold.commit(note),
            Decision::Release => self.hold.release(note),
        }
    }

    /// Whether it is certain that the ledger made no hold.
    fn declined(&self) -> bool {
        let Some(Err(error)) = self.hold.settled() else { return false };
        error.effect() == Some(Effect::DidNotRun) || error.code() == Some(Code::Threw)
    }
}

/// Waits until the settlement can commit, or says why it cannot.
async fn reserved(
    this: Ref<Escrow>,
    run: &Run,
    when: Option<Promise>,
    patience: Duration,
) -> Result<(), String> {
    let holds: Vec<_> = run.legs.iter().map(|leg| leg.hold).collect();
    let mut answer = timeout(patience, try_join_all(&holds)).await;
    if let Some(condition) = when
        && !matches!(answer, Ok(Err(_)))
    {
        if answer.is_ok() {
            this.update(|escrow| escrow.mark_funded(&run.id));
        }
        condition.await.map_err(|error| format!("the condition failed: {error}"))?;
        answer = timeout(patience, try_join_all(&holds)).await;
    }
    match answer {
        Ok(Ok(_)) => Ok(()),
        Ok(Err((leg, error))) => Err(format!("leg {leg}: {error}")),
        Err(_) => Err("timed out".to_owned()),
    }
}

#[methods]
impl Escrow {
    pub fn create() -> Ref<Self> {
        let witness = Ref::new(Witness {});
        Ref::new(Self { witness, settlements: Map::new(), doubts: Map::new(), resolutions: Map::new() })
    }

    /// Answers once every ledger has applied the outcome or been listed as in doubt. A known ID is answered at once.
    pub async fn settle(this: Ref<Self>, settlement: Settlement) -> Result<Status> {
        settlement.check()?;
        let witness = match this.update(|escrow| escrow.admit(&settlement))? {
            Ok(witness) => witness,
            Err(known) => return Ok(known),
        };
        let Settlement { id, legs, timeout_ms, when, note } = settlement;
        let mut sent = Vec::with_capacity(legs.len());
        for (place, Leg { ledger, account, amount, memo }) in (0..).zip(legs) {
            let hold = ledger.reserve(&id, place, account, amount, witness.cast(), memo);
            // Nothing has left yet, so throwing takes back the other reserves and tells the client to retry.
            if let Some(Err(refusal)) = hold.settled()
                && refusal.is_backpressure()
            {
                return Err(refusal);
            }
            sent.push(Sent { ledger, account, amount, hold });
        }
        let run = Run { id, legs: sent, note, incarnation: incarnation() };
        tail!(Self::decide(this, run, when, timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS)))
    }

    async fn decide(this: Ref<Self>, run: Run, when: Option<Promise>, timeout_ms: u64) -> Result<Status> {
        let verdict = reserved(this, &run, when, Duration::from_millis(timeout_ms)).await;
        let Some(decision) = this.update(|escrow| escrow.record(&run, &verdict)) else {
            return Ok(this.update(|escrow| escrow.close(&run)));
        };
        let attempts: Vec<Attempt> = (0..)
            .zip(&run.legs)
            .filter(|(_, leg)| decision == Decision::Commit || !leg.declined())
            .map(|(place, leg)| (place, leg.end(decision, &run.note)))
            .collect();
        if !confirmed(&attempts).await {
            tail!(Self::insist(this, run, decision, attempts, FIRST_PAUSE_MS));
        }
        Ok(this.update(|escrow| escrow.close(&run)))
    }

    /// Deals with the attempts that failed without waiting for the rest, so that a ledger that is cut off freezes
    /// nobody else's money.
    async fn insist(
        this: Ref<Self>,
        run: Run,
        decision: Decision,
        attempts: Vec<Attempt>,
        pause_ms: u64,
    ) -> Result<Status> {
        sleep(Duration::from_millis(pause_ms)).await;
        let mut open = Vec::new();
        for (place, attempt) in attempts {
            let leg = &run.legs[place as usize];
            match attempt.settled() {
                None => open.push((place, attempt)),
                Some(Ok(())) => {}
                Some(Err(_)) if leg.declined() => {}
                Some(Err(error)) if error.is_backpressure() || leg.hold.settled().is_none() => {
                    open.push((place, leg.end(decision, &run.note)));
                }
                Some(Err(error)) => {
                    this.update(|escrow| escrow.doubt(&run, place, Some(decision), error.to_string()))
                }
            }
        }
        if !confirmed(&open).await {
            tail!(Self::insist(this, run, decision, open, LONGEST_PAUSE_MS.min(2 * pause_ms)));
        }
        Ok(this.update(|escrow| escrow.close(&run)))
    }

    pub fn status(&self, id: String) -> Option<Status> {
        self.settlements.get(&id).map(|record| record.status(id))
    }

    pub fn desk(&self, this: Ref<Self>) -> Ref<Desk> {
        Ref::new(Desk { escrow: this })
    }

    pub fn settlements(&self, after: Option<String>, limit: Option<usize>) -> Page<Status, String> {
        Page::of(self.settlements.iter_after(after.as_ref()), limit, |id, record| {
            Some(record.status(id.clone()))
        })
    }

    pub fn in_doubt(&self, after: Option<LegId>, limit: Option<usize>) -> Page<Doubt, LegId> {
        Page::of(self.doubts.iter_after(after.as_ref()), limit, |_, (doubt, _)| Some(doubt))
    }

    /// Closes an in-doubt leg by hand, and passes the decision to its hold if that can still be reached.
    pub async fn resolve(
        this: Ref<Self>,
        id: String,
        leg: u32,
        decision: Decision,
        note: String,
    ) -> Result<LegResolution> {
        check_note(&note)?;
        let key = (id, leg);
        let Some(attempt) = this.update(|escrow| escrow.rule(&key, decision, &note))? else {
            return Ok(this.update(|escrow| escrow.confirm_ruling(&key, false)));
        };
        let applied = matches!(timeout(OPERATOR_PATIENCE, attempt).await, Ok(Ok(())));
        Ok(this.update(|escrow| escrow.confirm_ruling(&key, applied)))
    }

    pub fn resolutions(&self, after: Option<LegId>, limit: Option<usize>) -> Page<LegResolution, LegId> {
        Page::of(self.resolutions.iter_after(after.as_ref()), limit, |_, resolution| Some(resolution))
    }
}

async fn confirmed(attempts: &[Attempt]) -> bool {
    let promises: Vec<_> = attempts.iter().map(|&(_, promise)| promise).collect();
    try_join_all(&promises).await.is_ok()
}

impl Vat for Escrow {
    fn start(args: Args) -> Result<Ref<Self>> {
        args.finish().map(|()| Self::create())
    }

    /// An undecided settlement is refunded. No call is left to hear the ledgers confirm, so each leg is sent the
    /// decision and also listed as in doubt.
    fn cancel(this: Ref<Self>, mut call: Cancelled) -> Result<Reply> {
        ensure!(matches!(call.method, "decide" | "insist"), "an operator cancelled `{}`", call.method);
        let run: Run = call.args.take("run")?;
        let why = "an operator cancelled the settlement";
        Ok(Reply::new(&this.update(|escrow| {
            let Some(decision) = escrow.record(&run, &Err(why.to_owned())) else { return escrow.close(&run) };
            for (place, leg) in (0..).zip(&run.legs).filter(|(_, leg)| !leg.declined()) {
                if !escrow.resolutions.contains(&(run.id.clone(), place)) {
                    leg.end(decision, &run.note);
                    escrow.doubt(&run, place, Some(decision), why.to_owned());
                }
            }
            escrow.close(&run)
        })))
    }
}

/// The part of an escrow that clients need.
#[object]
pub struct Desk {
    escrow: Ref<Escrow>,
}

#[methods]
impl Desk {
    /// As [`Escrow::settle`].
    pub async fn settle(this: Ref<Self>, settlement: Settlement) -> Result<Status> {
        Escrow::settle(this.read(|desk| desk.escrow), settlement).await
    }

    pub fn status(&self, id: String) -> Option<Status> {
        self.escrow.read(|escrow| escrow.status(id.clone()))
    }
}

/// It can do nothing, so it is safe to give to ledgers. They watch it to learn that this escrow has been lost.
#[object]
pub struct Witness {}

#[methods]
impl Witness {}
