//! A funded deal that has lost its `when`. That is a promise, which no ledger can give back, and which breaks if its kernel
//! or the escrow's loses state. No one has refused the deal then, so it stays funded for a day. Meanwhile it takes the `when`
//! of a repeat, or of the vat that it names.

use vatkeep_sdk::{granted, prelude::*};

use crate::{
    Cause,
    cause::Reason,
    escrow::{
        Courier, Escrow, Outcome, Settlement, Status, Task,
        book::Found,
        settle::Next,
        when::{Unread, fingerprint},
    },
    wire::End,
};

/// In place of its fingerprint.
pub(super) const LOST_WHEN: u64 = 0;
const PATIENCE: Duration = Duration::from_secs(24 * 3600);

/// The grant of a settlement's `when_from`. Its method `when(id)` gives the promise again, in a list.
pub const CONDITIONS_GRANT: &str = "conditions";

impl Escrow {
    pub(super) fn go_on_funded(&mut self, number: u64) {
        match self.conditions.get(&number) {
            Some(_) if self.has_open_when(number) => {}
            Some(when) => _ = self.heed(self.this(), number, when),
            None => self.lose_when(number),
        }
    }

    /// Whether a `when` that was rejected so may yet be given again.
    pub(in crate::escrow) fn is_loss(&self, number: u64, error: &Error) -> bool {
        matches!(error.code(), Some(Code::PeerRestarted { state_lost: true }))
            && self.attempt(number).is_some_and(|it| {
                (it.end.is_none() || it.is_deferred())
                    && (number <= self.epoch.after || it.terms.when_from.is_some())
            })
    }

    pub(in crate::escrow) fn lose_when(&mut self, number: u64) {
        let (answer, until) = (self.answer_anew(number, LOST_WHEN), Moment::now() + PATIENCE);
        Courier::spawn(self.this(), Task::AwaitRepeat(Vigil { number, answer, until, failures: 0 }));
    }

    /// Whoever waited for the answer so far is told that the deal is pending.
    fn answer_anew(&mut self, number: u64, when: u64) -> Promise<Status> {
        let mut round = Vec::from_iter(self.in_hand(number));
        self.replies.remove(&number).inspect(|earlier| _ = earlier.fulfil(round[0].attempt.status()));
        round[0].attempt.when = Some(when);
        let answer = self.promise_answer(number, &mut round[0].attempt);
        self.put_down(&mut round);
        answer
    }

    /// Gives such a deal the `when` of a repeat, whose sender must be able to debit its payers.
    pub(in crate::escrow) fn take_when(
        &mut self,
        this: Ref<Self>,
        found: &Found,
        Settlement { legs, when, .. }: &Settlement,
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
    until: Moment,
    failures: u32,
}

impl Vigil {
    /// Returns what is left to do.
    pub async fn step(self, this: Ref<Escrow>) -> Option<Task> {
        let Self { number, answer, mut until, failures } = self;
        let asked: Option<(String, Promise<(Promise,)>)> = this.read(|escrow| {
            let attempt = escrow.attempt(number)?;
            let (keeper, id) =
                (granted::<Any>(attempt.terms.when_from.as_ref()?, CONDITIONS_GRANT), attempt.id.to_string());
            Some((id.clone(), keeper.call("when", (id,))))
        });
        if let Some((id, asked)) = asked {
            _ = timeout_at(until, first(&[asked.cast::<Unread>(), answer.cast()])).await;
            // A keeper may go on giving promises that are lost already.
            _ = timeout(Duration::from_millis(100), answer).await;
            if let (Some(Ok((when,))), None) = (asked.settled(), answer.settled()) {
                let answer = this.update(|escrow| escrow.answer_anew(number, fingerprint(when)));
                return Some(Task::Watch(number, answer, when, id));
            }
            until = until.min(Moment::now() + Duration::from_secs(1 << failures.min(8)));
        }
        timeout_at(until, answer).await.err()?;
        if until < self.until {
            return Some(Task::AwaitRepeat(Self { failures: failures + 1, ..self }));
        }
        if answer.settled().is_none() {
            this.update(|escrow| escrow.refund_unless_repeated(this, number));
        }
        None
    }
}

impl Escrow {
    pub(in crate::escrow) fn refund_unless_repeated(&mut self, this: Ref<Self>, number: u64) {
        if self.may_decide(number) {
            self.revise(this, number, |attempt| {
                if attempt.when == Some(LOST_WHEN) {
                    let why = "the escrow was restored, and no repeat gave it the deal's `when` again";
                    attempt.abort(End::Refunded, Reason::new(Cause::ConditionFailed, why));
                }
            });
        }
    }
}
