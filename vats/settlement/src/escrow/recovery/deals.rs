//! A funded deal that has lost its `when`. That is a promise, which no ledger can give back, and which breaks if its kernel
//! or the escrow's loses state. No one has refused the deal then, and it may have been approved, so it stays funded. It
//! takes the `when` of a repeat, or of the vat that it names, and only its operator can refund it meanwhile.

use vatkeep_sdk::{granted, prelude::*};
use vatkeep_settlement_core::Why;

use crate::{
    Cause,
    escrow::{
        Courier, Escrow, Outcome, Settlement, Status, Task,
        attempt::{Event, Stage},
        book::Found,
        settle::Next,
        when::{Unread, fingerprint},
    },
    id::locked_deal_name,
};

/// In place of its fingerprint.
pub(in crate::escrow) const LOST_WHEN: u64 = 0;
/// With their pauses, so many questions to a `when_from` take about a minute.
const QUIET_FAILURES: u32 = 6;

const LOST: Alarm = Alarm::new(
    "lost_when",
    "A lost disk broke this funded deal's `when`, so its money stays on hold. Have its client repeat `settle` with the `when`, \
     or bring back the vat that it names as `when_from`. To refund it, give its ID to the escrow's `cancel`.",
);

/// The grant of a settlement's `when_from`. Its method `when(id)` gives the promise again, in a list.
pub const CONDITIONS_GRANT: &str = "conditions";

impl Escrow {
    pub(in crate::escrow) fn is_revived(&self, number: u64) -> bool {
        number <= self.recovery.epoch.after && self.attempt(number).is_some_and(|it| it.any(Stage::Revived))
    }

    pub(in crate::escrow) fn go_on_funded(&mut self, number: u64) {
        let goes_on = self.attempt(number).is_some_and(|it| it.end().is_none() && !it.any(Stage::Revived));
        match self.conditions.of(number) {
            _ if !goes_on || !self.recovery.may_decide(number) => {}
            Some(_) if self.has_open_when(number) => {}
            Some(when) => _ = self.heed(self.this(), number, when),
            None => self.lose_when(number),
        }
    }

    /// Whether a `when` that was rejected so may yet be given again.
    pub(in crate::escrow) fn is_loss(&self, number: u64, error: &Error) -> bool {
        matches!(error.code(), Some(Code::PeerRestarted { state_lost: true }))
            && self.attempt(number).is_some_and(|it| {
                (it.end().is_none() || it.is_deferred())
                    && (number <= self.recovery.epoch.after || it.terms.when_from.is_some())
            })
    }

    pub(in crate::escrow) fn lose_when(&mut self, number: u64) {
        let (answer, id) = (self.answer_anew(number, LOST_WHEN), self.attempt(number).map(|it| it.id.into()));
        let vigil = Vigil { number, answer, until: Moment::now(), failures: 0, id };
        Courier::spawn(self.this(), Task::AwaitRepeat(vigil));
    }

    /// Whoever waited for the answer so far is told that the deal is pending.
    fn answer_anew(&mut self, number: u64, when: u64) -> Promise<Status> {
        let mut round = Vec::from_iter(self.in_hand(number));
        self.replies.own.remove(&number).inspect(|earlier| _ = earlier.fulfil(round[0].attempt.status()));
        round[0].attempt.when = Some(when);
        let answer = self.replies.promise(number, &mut round[0].attempt);
        self.put_down(&mut round);
        answer
    }

    /// Gives such a deal the `when` of a repeat, whose sender must be able to debit its payers. A payer is no judge of a deal that
    /// names a vat for that, so such a repeat must have come with the ID's secret, or through the root.
    pub(in crate::escrow) fn take_when(
        &mut self,
        this: Ref<Self>,
        found: &Found,
        Settlement { id, legs, when, .. }: &Settlement,
        is_operator: bool,
    ) -> Result<Option<Next>> {
        let (Found::Kept(kept), Some(when)) = (found, when) else { return Ok(None) };
        if kept.when != Some(LOST_WHEN) || !self.are_same(this, kept, legs) {
            return Ok(None);
        }
        if kept.status.outcome != Outcome::Pending {
            return Ok(Some(Next::Now(kept.status.clone())));
        }
        if !kept.status.funded {
            return Err(
                Cause::UnderWay.refusal("the escrow was restored, and has yet to hear how this deal stands")
            );
        }
        let has_keeper = self.attempt(kept.number).is_some_and(|it| it.terms.when_from.is_some());
        if has_keeper && !is_operator && locked_deal_name(id).is_none() {
            return Ok(None);
        }
        legs.iter().try_for_each(|leg| self.ledger_of(this, leg, is_operator).map(drop))?;
        Ok(Some(Next::Watch(kept.number, self.answer_anew(kept.number, fingerprint(*when)))))
    }
}

/// The call that waits until a deal has a `when` again. It is over once `answer` has settled.
#[record]
#[derive(Clone)]
pub(in crate::escrow) struct Vigil {
    pub number: u64,
    answer: Promise<Status>,
    /// Only version 0.6 read it, and it is kept for its place.
    until: Moment,
    failures: u32,
    /// So that `vatkeep why` finds the call.
    #[serde(default, rename = "id")]
    id: Option<String>,
}

impl Vigil {
    /// Returns what is left to do.
    pub async fn step(mut self, this: Ref<Escrow>) -> Option<Task> {
        let Self { number, answer, failures, .. } = self;
        let (id, keeper) = this.read(|escrow| {
            let attempt = escrow.attempt(number).filter(|_| answer.settled().is_none())?;
            if attempt.terms.when_from.is_none() || failures >= QUIET_FAILURES {
                LOST.raise(&attempt.id);
            }
            Some((attempt.id.to_string(), attempt.terms.when_from.clone()))
        })?;
        self.id = Some(id.clone());
        let mut next = None;
        if let Some(keeper) = keeper {
            let asked: Promise<(Promise,)> = granted::<Any>(&keeper, CONDITIONS_GRANT).call("when", (&id,));
            let either = [asked.cast::<Unread>(), answer.cast()];
            if timeout(Duration::from_secs(1 << QUIET_FAILURES), first(&either)).await.is_err() {
                LOST.raise(&id);
                _ = first(&either).await;
            }
            // A keeper may go on giving promises that are lost already.
            _ = timeout(Duration::from_millis(100), answer).await;
            if let (Some(Ok((when,))), None) = (asked.settled(), answer.settled()) {
                let answer = this.update(|escrow| escrow.answer_anew(number, fingerprint(when)));
                next = Some(Task::Watch(number, answer, when, id.clone()));
            } else if timeout(Duration::from_secs(1 << failures.min(5)), answer).await.is_err() {
                return Some(Task::AwaitRepeat(Self { failures: failures + 1, ..self }));
            }
        } else {
            _ = answer.await;
        }
        // Another vigil may have taken this one's place.
        if !this.read(|escrow| {
            escrow.attempt(number).is_some_and(|it| it.when == Some(LOST_WHEN) && it.end().is_none())
        }) {
            LOST.clear(&id);
        }
        next
    }
}

impl Escrow {
    pub(in crate::escrow) fn refund_unless_repeated(&mut self, this: Ref<Self>, number: u64) {
        if self.recovery.may_decide(number) {
            self.revise(this, number, |attempt| {
                if attempt.when == Some(LOST_WHEN) {
                    LOST.clear(&attempt.id);
                    attempt.apply(Event::Refund(Why::Cancelled.into()));
                }
            });
        }
    }
}
