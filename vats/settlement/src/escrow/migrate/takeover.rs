//! An earlier version's call is taken over once it has all its holds, so that its own code never commits.
//!
//! That code may commit late, or on a hold that has been lost. It may still refund, and see through what it has decided.

use vatkeep_sdk::prelude::*;

use super::{
    closer::has_room,
    is_backpressure,
    record::{EARLIER, Verdict},
};
use crate::{
    Cause, Decision, Hold, HoldCalls, Mandate,
    cause::Reason,
    escrow::{
        Escrow, Status,
        links::LONGEST_PAUSE_MS,
        when::{Unread, verdict},
    },
    is_default,
    ledger::{Earlier, Standing},
};

#[record(compact)]
pub(in crate::escrow) struct Run {
    pub id: String,
    pub(super) legs: Vec<Sent>,
    note: Option<Bytes>,
    pub incarnation: u64,
    #[serde(default)]
    pub number: u64,
    #[serde(default, skip_serializing_if = "is_default")]
    early: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    stale_at: Option<Time>,
    /// The last moment at which it may commit, once that is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    due: Option<Moment>,
}

/// A leg whose reserve has been sent.
#[record(compact)]
#[derive(Clone, Copy)]
pub(super) struct Sent {
    ledger: Ref<Mandate>,
    pub hold: Promise<Ref<Hold>>,
    /// In a call of version 0.4: it will not be sent again in the form of version 0.3.
    #[serde(default, skip_serializing_if = "is_default")]
    final_form: bool,
    /// In a call of version 0.5: the call that told the hold at an unconnected ledger how many legs there are.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    count: Option<Promise<()>>,
}

impl Sent {
    fn end(&self, decision: Decision, note: &Option<Bytes>) -> Promise<()> {
        match decision {
            Decision::Commit => self.hold.commit(note),
            Decision::Release => self.hold.release(note),
        }
    }

    /// Whether it is on hold, and its ledger has all that its line will need.
    fn is_ready(&self) -> bool {
        matches!(self.hold.settled(), Some(Ok(_)))
            && self.count.is_none_or(|count| matches!(count.settled(), Some(Ok(()))))
    }

    fn refusal(&self) -> Option<Error> {
        self.hold.settled()?.err()
    }

    /// Whether it is certain that the ledger made no hold.
    pub fn declined(&self) -> bool {
        self.refusal().is_some_and(|it| match it.code() {
            Some(Code::BadArguments) => self.final_form,
            code => it.effect() == Some(Effect::DidNotRun) || code == Some(Code::Threw),
        })
    }
}

#[record]
pub(in crate::escrow) struct Waiting {
    pub history: u64,
    pub when: Promise,
    /// Takes the reason why it cannot commit.
    waker: Resolver<String>,
}

/// Watches one leg's hold. Only the kernel ever holds it.
#[object(compact)]
pub struct Lookout {
    escrow: Ref<Escrow>,
    number: u64,
    leg: u32,
}

#[methods]
impl Lookout {
    #[on_broken]
    fn hold_lost(&mut self, _hold: Ref, error: Error) {
        if let Some(waker) =
            self.escrow.read(|escrow| escrow.earlier.waiting.get(&self.number).map(|it| it.waker))
        {
            waker.fulfil(format!("leg {}: its hold was lost: {error}", self.leg));
        }
    }
}

impl Escrow {
    pub(in crate::escrow) fn take_over_earlier(
        this: Ref<Self>,
        mut call: Cancelled,
    ) -> Result<Option<Restart>> {
        if !matches!(call.method, "await_condition" | "decide") {
            return Ok(None);
        }
        let mut run: Run = call.args.take("run")?;
        // Version 0.3 had only `decide`.
        let has_when = call.method == "await_condition" || run.number == EARLIER;
        let when: Option<Promise> = if has_when { call.args.take("when")? } else { None };
        let timeout_ms: u64 = call.args.take("timeout_ms")?;
        let adopted =
            run.legs.iter().all(Sent::is_ready).then(|| this.update(|escrow| escrow.adopt_undecided(&run)));
        let Some((number, spent_ms)) = adopted.flatten() else { return Ok(None) };
        run.number = number;
        if let Some(spent_ms) = spent_ms {
            run.due
                .get_or_insert(Moment(Moment::now().0.saturating_add(timeout_ms).saturating_sub(spent_ms)));
        }
        Ok(Some(Restart::new("await_condition", (run, when, timeout_ms))))
    }

    /// Returns its number, and how much of its timeout has passed, unless a `when` begins that.
    fn adopt_undecided(&mut self, run: &Run) -> Option<(u64, Option<u64>)> {
        let (mut number, record) = self.find_record(&run.id)?;
        if number != run.number || record.closed || record.decision().is_some() {
            return None;
        }
        if number == EARLIER {
            self.earlier.settlements.remove(&run.id);
            number = self.number_anew(&self.key(&run.id));
            self.save(number, &record, false);
        }
        // The call that would have removed it is replaced.
        self.earlier.waiting.remove(&number);
        Some((number, record.at.filter(|_| record.when.is_none()).map(|at| now().0.saturating_sub(at.0))))
    }

    /// An undecided settlement is refunded, or dropped if its ID may have been paid. No call is left to hear the ledgers
    /// confirm, so each leg is sent the decision and also listed as in doubt.
    pub(in crate::escrow) fn cancel_earlier(this: Ref<Self>, mut call: Cancelled) -> Result<Reply> {
        match call.method {
            "await_room" => return Err(has_room()),
            "await_condition" | "decide" | "inquire" | "repeat" | "insist" | "close" => {}
            other => bail!("an operator cancelled `{other}`"),
        }
        let run: Run = call.args.take("run")?;
        let why = "an operator cancelled the settlement";
        Ok(Reply::new(&this.update(|escrow| {
            escrow.earlier.waiting.remove(&run.number);
            let record = escrow.kept(run.number, &run.id);
            let is_unpaid =
                run.legs.iter().zip(record.postings()).all(|(leg, posting)| match leg.hold.settled() {
                    Some(Err(refusal)) => {
                        refusal.data().map_or(posting.amount >= 0, |it: Earlier| it == Earlier::Never)
                    }
                    answer => answer.is_some() || posting.amount >= 0,
                });
            let verdict =
                if is_unpaid { Verdict::Refund(Reason::new(Cause::ByOperator, why)) } else { Verdict::Drop };
            let Some(decision) = escrow.record(&run, &verdict) else { return escrow.close(&run) };
            let mut doubts = Vec::new();
            for (place, leg) in (0..).zip(&run.legs).filter(|(_, leg)| !leg.declined()) {
                if escrow
                    .earlier
                    .resolutions
                    .get(&(run.id.clone(), place))
                    .is_none_or(|it| Some(it.at) < record.at)
                {
                    leg.end(decision, &run.note);
                    doubts.push((place, why.to_owned()));
                }
            }
            escrow.doubt(&run, Some(decision), &doubts);
            escrow.close(&run)
        })))
    }
}

#[tails]
impl Run {
    /// Waits for the `when`, or until a hold breaks. Returns why it cannot commit.
    async fn wait_for(&self, this: Ref<Escrow>, when: Promise) -> Option<Reason> {
        let mut loss = None;
        if verdict(when).is_none() {
            // With a deadline, it would count as a way out of any cycle that runs through `when`.
            let (woken, waker) = Promise::<String>::open_until(Time::NEVER);
            this.update(|escrow| {
                escrow
                    .earlier
                    .waiting
                    .insert(&self.number, &Waiting { history: self.incarnation, when, waker });
                escrow.change(self.number, &self.id, |record| record.funded = true);
                // A hold that has broken already is reported at once.
                for (leg, hold) in (0..).zip(self.legs.iter().filter_map(|leg| leg.hold.settled()?.ok())) {
                    hold.watch(Ref::new(Lookout { escrow: this, number: self.number, leg }));
                }
            });
            _ = first(&[when.cast::<Unread>(), woken.cast()]).await;
            this.update(|escrow| _ = escrow.earlier.waiting.remove(&self.number));
            loss = woken.settled().and_then(Result::ok);
        }
        match (loss, verdict(when)) {
            (None, Some(Ok(()))) => None,
            (None, Some(Err(error))) => {
                Some(Reason::new(Cause::ConditionFailed, format!("the condition failed: {error}")))
            }
            (loss, _) => Some(Reason::new(Cause::HoldLost, loss.unwrap_or_default())),
        }
    }

    /// Asks every hold whether it stands. Returns whether a ledger that was not restored with the escrow says so.
    async fn check_holds(&self, due: Moment) -> Option<Result<bool, Reason>> {
        let answers: Vec<_> = self.legs.iter().map(|leg| leg.hold.standing()).collect();
        let Ok(answers) = timeout_at(due, join_all(&answers)).await else {
            return Some(Err(Reason::timed_out()));
        };
        if Moment::now() > due {
            return Some(Err(Reason::timed_out()));
        }
        if answers.iter().any(is_backpressure) {
            sleep(Duration::from_millis(LONGEST_PAUSE_MS)).await;
            return None;
        }
        let (own, mut is_vouched_for) = (incarnation(), false);
        for (leg, answer) in (0..).zip(answers) {
            match answer {
                Ok(Standing { open: true, history }) => {
                    is_vouched_for |= history.is_some_and(|its| its != own)
                }
                // A ledger of version 0.4 shows that the hold is there by saying that it has no such method.
                Err(error) if error.code() == Some(Code::NoSuchMethod) => {}
                _ => return Some(Err(Reason::new(Cause::HoldLost, "its hold was lost or ended").at(leg))),
            }
        }
        Some(Ok(is_vouched_for))
    }

    /// For a settlement that has all its holds. It commits only on every ledger's word that they still stand.
    pub(in crate::escrow) async fn finish(
        mut self,
        this: Ref<Escrow>,
        when: Option<Promise>,
        timeout_ms: u64,
    ) -> Result<Status> {
        let timeout = Duration::from_millis(timeout_ms);
        // A decision in a history that was lost went to every hold, so one that stands shows that there was none.
        if self.incarnation != incarnation() {
            let history = incarnation();
            match self.check_holds(Moment::now() + timeout).await {
                Some(Ok(true)) => self.incarnation = history,
                Some(_) => return self.conclude(this, Verdict::Drop).await,
                None => {}
            }
            tail!(Escrow::await_condition(this, self, when, timeout_ms));
        }
        let objection = if let Some(when) = when { self.wait_for(this, when).await } else { None };
        if self.incarnation != incarnation() {
            tail!(Escrow::await_condition(this, self, when, timeout_ms));
        }
        if let Some(reason) = objection {
            return self.conclude(this, Verdict::Refund(reason)).await;
        }
        let due = *self.due.get_or_insert(Moment::now() + timeout);
        match self.check_holds(due).await {
            Some(checked) => {
                self.conclude(this, checked.map_or_else(Verdict::Refund, |_| Verdict::Commit)).await
            }
            None => tail!(Escrow::await_condition(this, self, when, timeout_ms)),
        }
    }

    async fn conclude(self, this: Ref<Escrow>, verdict: Verdict) -> Result<Status> {
        let Some(decision) = this.update(|escrow| escrow.record(&self, &verdict)) else {
            return Ok(this.update(|escrow| escrow.close(&self)));
        };
        let all = Vec::from_iter(0..self.legs.len() as u32);
        tail!(Escrow::insist(this, self, decision, all))
    }

    /// Sends the decision to these legs, and again to each that backpressure refuses.
    pub(in crate::escrow) async fn insist(
        self,
        this: Ref<Escrow>,
        decision: Decision,
        legs: Vec<u32>,
    ) -> Result<Status> {
        let sent: Vec<_> =
            legs.iter().map(|&leg| self.legs[leg as usize].end(decision, &self.note)).collect();
        let failed =
            legs.into_iter().zip(join_all(&sent).await).filter_map(|(leg, end)| Some((leg, end.err()?)));
        let (refused, lost): (Vec<_>, Vec<_>) = failed.partition(|(_, error)| error.is_backpressure());
        let doubts: Vec<_> = lost.into_iter().map(|(leg, error)| (leg, error.to_string())).collect();
        this.update(|escrow| escrow.doubt(&self, Some(decision), &doubts));
        if refused.is_empty() {
            return Ok(this.update(|escrow| escrow.close(&self)));
        }
        sleep(Duration::from_millis(LONGEST_PAUSE_MS)).await;
        tail!(Escrow::insist(this, self, decision, Vec::from_iter(refused.into_iter().map(|(leg, _)| leg))))
    }
}
