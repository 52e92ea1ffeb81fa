//! A settlement under way: its reserves, the reading of their answers, and the carrying out of the decision.

use vatkeep_sdk::prelude::*;

use super::{
    Escrow, Reason, Settlement, Status, WaitUntil,
    book::Verdict,
    known::Known,
    progress::Progress,
    room::{is_room, pause_if_refused},
};
use crate::{DEFAULT_TIMEOUT_MS, Decision, Hold, HoldCalls, Mandate, is_default, ledger::found_no_room};

/// It is saved at every wait, so it leaves behind the memos and all that the record has.
#[record(compact)]
pub(super) struct Run {
    pub id: String,
    pub legs: Vec<Sent>,
    pub note: Option<Bytes>,
    pub incarnation: u64,
    #[serde(default)]
    pub number: u64,
    /// Its client is answered at the decision.
    #[serde(default, skip_serializing_if = "is_default")]
    pub early: bool,
    /// Only calls of version 0.5 have it, and it is kept for its place.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    stale_at: Option<Time>,
    /// The last moment at which it may commit, and the first at which it may time out. It is zero while it waits for its
    /// `when`, and in a call from before version 0.6.
    #[serde(default, skip_serializing_if = "is_default")]
    pub due: Moment,
}

/// A leg whose reserve has been sent.
#[record(compact)]
#[derive(Clone, Copy)]
pub(super) struct Sent {
    pub ledger: Ref<Mandate>,
    pub hold: Promise<Ref<Hold>>,
    /// In a call of version 0.4: it will not be sent again in the form of version 0.3.
    #[serde(default, skip_serializing_if = "is_default")]
    final_form: bool,
    /// In a call of version 0.5: the call that told the hold at an unconnected ledger how many legs there are.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    count: Option<Promise<()>>,
    /// Version 0.4 may have sent it again, and made a hold that only its own call knew.
    #[serde(default, skip_serializing_if = "is_default")]
    may_be_resent: bool,
}

/// A leg's place, and the latest sending of the decision to it, or its reserve if that has yet to be answered.
pub(super) type Attempt = (u32, Promise<()>);

impl Sent {
    /// Pipelined, so it follows the reserve however late that runs.
    pub fn end(&self, decision: Decision, note: &Option<Bytes>) -> Promise<()> {
        match decision {
            Decision::Commit => self.hold.commit(note),
            Decision::Release => self.hold.release(note),
        }
    }

    /// A reserve that is behind a cut will mostly be withdrawn. A decision for each would fill the room that is kept
    /// for finishing calls, which the holds that do exist need.
    fn attempt(&self, decision: Decision, note: &Option<Bytes>) -> Promise<()> {
        if self.hold.settled().is_some() { self.end(decision, note) } else { self.hold.cast() }
    }

    fn is_unsent(&self, attempt: Promise<()>) -> bool {
        attempt == self.hold.cast()
    }

    /// Whether it is on hold, and its ledger has all that its line will need.
    pub fn is_ready(&self) -> bool {
        matches!(self.hold.settled(), Some(Ok(_)))
            && self.count.is_none_or(|count| matches!(count.settled(), Some(Ok(()))))
    }

    pub fn refusal(&self) -> Option<Error> {
        self.hold.settled()?.err()
    }

    /// Whether it is certain that the ledger made no hold.
    pub fn declined(&self) -> bool {
        !self.may_be_resent && self.refusal().is_some_and(|refusal| made_no_hold(&refusal))
    }
}

fn made_no_hold(refusal: &Error) -> bool {
    refusal.effect() == Some(Effect::DidNotRun)
        || refusal.code() == Some(Code::Threw)
        || found_no_room(refusal)
}

#[tails]
pub(super) async fn settle(this: Ref<Escrow>, settlement: Settlement, is_operator: bool) -> Result<Status> {
    let (number, legs) = match this.update(|escrow| escrow.begin(this, &settlement, is_operator))? {
        Ok(begun) => begun,
        Err(known) => return known.answer(settlement.when).await,
    };
    let Settlement { id, timeout_ms, when, note, wait_until, .. } = settlement;
    let early = wait_until == WaitUntil::Decided;
    let run =
        Run { id, legs, note, incarnation: incarnation(), number, early, stale_at: None, due: Moment(0) };
    let timeout_ms = timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS);
    match when {
        Some(when) => tail!(Escrow::await_condition(this, run, when, timeout_ms)),
        None => tail!(Escrow::decide(this, run.due_in(timeout_ms), None::<u64>)),
    }
}

/// A call that cannot leave in time is withdrawn, and one that plainly will not is refused here. Nothing has left yet,
/// so throwing takes back the settlement's other calls and tells the client to retry.
fn send<T: vatkeep_sdk::Data>(
    target: Ref,
    method: &str,
    due_ms: Option<u64>,
    args: impl vatkeep_sdk::Arguments,
) -> Result<Promise<T>> {
    let answer = match due_ms {
        Some(ms) => target.with_expiry(Duration::from_millis(ms)).call(method, args),
        None => target.call(method, args),
    };
    match answer.settled() {
        Some(Err(refusal)) if refusal.is_backpressure() => Err(refusal),
        _ => Ok(answer),
    }
}

impl Escrow {
    /// Sends a new settlement's reserves and returns its number, or says what is known of its ID.
    fn begin(
        &mut self,
        this: Ref<Self>,
        settlement: &Settlement,
        is_operator: bool,
    ) -> Result<Result<(u64, Vec<Sent>), Known>> {
        let Settlement { id, legs, timeout_ms, when, .. } = settlement;
        let key = self.key(id);
        if let Some(found) = self.find_by(id, &key) {
            return self.recognise(this, settlement, found).map(Err);
        }
        settlement.check()?;
        let routes = self.route(this, legs, is_operator)?;
        let number = self.admit(settlement, &key, &routes);
        let due_ms = when.is_none().then(|| timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS));
        let mut sent = Vec::with_capacity(legs.len());
        for (place, (leg, route)) in (0u32..).zip(legs.iter().zip(&routes)) {
            let (witness, name, currency) = (self.witness, &self.name, &route.currency);
            let (account, amount, memo) = (leg.account, leg.amount, &leg.memo);
            let (ledger, count) = (route.ledger.cast(), legs.len());
            let args = (id, place, account, amount, witness, memo, name, currency, due_ms, count);
            let hold = send(ledger, "reserve", due_ms, args)?;
            sent.push(Sent {
                ledger: route.ledger,
                hold,
                final_form: false,
                count: None,
                may_be_resent: false,
            });
        }
        Ok(Ok((number, sent)))
    }
}

#[tails]
impl Run {
    pub fn holds(&self) -> Vec<Promise<Ref<Hold>>> {
        self.legs.iter().map(|leg| leg.hold).collect()
    }

    /// For the arguments of another call. Returns whether any leg may have been sent again since they were saved.
    pub fn suspect_resending(&mut self) -> bool {
        for leg in self.legs.iter_mut().filter(|leg| !leg.final_form) {
            leg.may_be_resent = leg.refusal().is_some_and(|it| it.code() == Some(Code::BadArguments));
        }
        self.legs.iter().any(|leg| leg.may_be_resent)
    }

    /// Whether version 0.5 began it, at ledgers that it had not connected.
    pub fn is_unconnected(&self) -> bool {
        self.stale_at.is_some()
    }

    /// Starts its timeout.
    pub fn due_in(self, timeout_ms: u64) -> Self {
        Self { due: Moment::now() + Duration::from_millis(timeout_ms), ..self }
    }

    /// `checked` is what [`Escrow::connections`] gave before its holds were last found whole.
    pub async fn decide(self, this: Ref<Escrow>, checked: Option<u64>) -> Result<Status> {
        let reason = match timeout_at(self.due, try_join_all(&self.holds())).await {
            Ok(Ok(_)) => return self.commit(this, checked).await,
            Ok(Err((leg, error))) if error.code() != Some(Code::Overdue) || Moment::now() < self.due => {
                Reason::of_leg(leg, &error)
            }
            _ => Reason::timed_out(),
        };
        self.refund(this, reason).await
    }

    /// For a call to this leg's hold that backpressure has refused.
    pub async fn decide_once_there_is_room(self, this: Ref<Escrow>, leg: Sent) -> Result<Status> {
        let room = this.update(|escrow| escrow.room(this, leg.ledger, leg.hold.pipeline().cast()));
        pause_if_refused(&[room]).await;
        _ = timeout_at(self.due, room).await;
        if Moment::now() >= self.due {
            return self.refund(this, Reason::timed_out()).await;
        }
        tail!(Escrow::decide(this, self, None::<u64>))
    }

    /// The only way to a commit. The clock is read in the crank that decides, since the ledgers' answers may have waited
    /// in the vat's queue, through an outage too.
    async fn commit(self, this: Ref<Escrow>, checked: Option<u64>) -> Result<Status> {
        let sent = this.update(|escrow| {
            let is_current = self.incarnation == incarnation() && Moment::now() <= self.due;
            (is_current && !escrow.must_check(&self, checked)).then(|| {
                escrow.commit(self.number);
                self.legs.iter().map(|leg| leg.end(Decision::Commit, &self.note)).collect::<Vec<_>>()
            })
        });
        let Some(commits) = sent else { return self.check_holds(this).await };
        if self.early && self.hand_over(this, Decision::Commit, &(0..).zip(commits.clone()).collect()).await {
            return Ok(Status::committed(self.id, false));
        }
        self.confirm_commits(this, commits).await
    }

    pub async fn confirm_commits(self, this: Ref<Escrow>, commits: Vec<Promise<()>>) -> Result<Status> {
        if try_join_all(&commits).await.is_err() {
            let attempts: Vec<Attempt> = (0..).zip(commits).collect();
            tail!(Escrow::insist(this, self, Decision::Commit, attempts));
        }
        this.update(|escrow| escrow.advance(self.number, Progress::Closed));
        Ok(Status::committed(self.id, true))
    }

    /// Decides, and sends the decision in the same crank, to each leg that is not among those `sent` it already.
    pub async fn conclude(
        self,
        this: Ref<Escrow>,
        verdict: Verdict,
        sent: &[Option<Promise<()>>],
    ) -> Result<Status> {
        let decided = this.update(|escrow| {
            let decision = escrow.record(&self, &verdict)?;
            let held =
                (0..).zip(&self.legs).filter(|(_, leg)| decision == Decision::Commit || !leg.declined());
            let attempt = |(place, leg): (u32, &Sent)| {
                let earlier = sent.get(place as usize).copied().flatten();
                (place, earlier.unwrap_or_else(|| leg.attempt(decision, &self.note)))
            };
            let attempts: Vec<Attempt> = held.map(attempt).collect();
            Some((decision == Decision::Commit, attempts))
        });
        let Some((commits, attempts)) = decided else { return Ok(this.update(|escrow| escrow.close(&self))) };
        let decision = if commits { Decision::Commit } else { Decision::Release };
        if self.early && !commits && !attempts.is_empty() {
            let status = this.read(|escrow| escrow.kept(self.number, &self.id).status());
            if self.hand_over(this, decision, &attempts).await {
                return Ok(status);
            }
        }
        self.confirm(this, decision, attempts).await
    }

    pub async fn confirm(
        self,
        this: Ref<Escrow>,
        decision: Decision,
        attempts: Vec<Attempt>,
    ) -> Result<Status> {
        let promises: Vec<_> = attempts.iter().map(|&(_, promise)| promise).collect();
        let is_sent = attempts.iter().all(|&(place, attempt)| !self.legs[place as usize].is_unsent(attempt));
        // After a cut many reserves have been withdrawn, so those end at once.
        let is_done = |&(place, attempt): &Attempt| match self.legs[place as usize].refusal() {
            Some(_) => {
                self.legs[place as usize].declined() && self.legs[place as usize].met_before().is_none()
            }
            None => matches!(attempt.settled(), Some(Ok(()))),
        };
        let is_confirmed = if is_sent {
            try_join_all(&promises).await.is_ok()
        } else {
            _ = first(&self.last_to_each_ledger(&attempts)).await;
            false
        };
        if is_confirmed || attempts.iter().all(is_done) {
            return Ok(this.update(|escrow| escrow.close(&self)));
        }
        tail!(Escrow::insist(this, self, decision, attempts))
    }

    /// A ledger answers in order, so waiting for these wakes a large settlement once for each ledger, not each leg.
    pub fn last_to_each_ledger(&self, attempts: &[Attempt]) -> Vec<Promise<()>> {
        let (mut ledgers, mut last) = (Vec::new(), Vec::new());
        for &(place, attempt) in attempts.iter().rev() {
            let ledger = self.legs[place as usize].ledger;
            if !ledgers.contains(&ledger) {
                ledgers.push(ledger);
                last.push(attempt);
            }
        }
        last
    }

    /// Deals with the attempts that failed without waiting for the rest, so that a ledger that is cut off freezes
    /// nobody else's money.
    pub async fn insist(
        self,
        this: Ref<Escrow>,
        decision: Decision,
        attempts: Vec<Attempt>,
    ) -> Result<Status> {
        let (mut open, mut doubts, mut refused) = (Vec::new(), Vec::new(), Vec::new());
        for (place, attempt) in attempts {
            let leg = &self.legs[place as usize];
            match attempt.settled() {
                Some(_) if leg.is_unsent(attempt) && leg.refusal().is_none() => {
                    open.push((place, leg.end(decision, &self.note)));
                }
                None => open.push((place, attempt)),
                Some(Ok(())) => {}
                Some(Err(_)) if leg.declined() => {
                    doubts.extend(leg.met_before().map(|said| (place, said.to_string())));
                }
                Some(Err(error)) if is_room(&error) || leg.hold.settled().is_none() => {
                    open.push((place, leg.attempt(decision, &self.note)));
                }
                Some(Err(error)) if error.is_backpressure() => refused.push((place, *leg)),
                Some(Err(error)) => doubts.push((place, error.to_string())),
            }
        }
        if !doubts.is_empty() {
            this.update(|escrow| escrow.doubt(&self, Some(decision), &doubts));
        }
        if !refused.is_empty() {
            let rooms: Vec<_> = this.update(|escrow| {
                refused
                    .iter()
                    .map(|(_, leg)| escrow.room(this, leg.ledger, leg.hold.pipeline().cast()))
                    .collect()
            });
            pause_if_refused(&rooms).await;
            open.extend(refused.iter().map(|(place, _)| *place).zip(rooms));
        }
        self.confirm(this, decision, open).await
    }
}
