//! A funded deal whose escrow was restored. Its `when` is a promise, which no ledger can give back. So one that began after
//! the backup stays funded for a day, and takes the `when` of a repeat.

use vatkeep_sdk::prelude::*;

use crate::{
    Cause,
    cause::Reason,
    escrow::{Courier, Escrow, Outcome, Settlement, Status, Task, book::Found, settle::Next},
    wire::End,
};

/// In place of its fingerprint.
pub(super) const LOST_WHEN: u64 = 0;
const PATIENCE: Duration = Duration::from_secs(24 * 3600);

impl Escrow {
    pub(super) fn go_on_funded(&mut self, number: u64) {
        match self.conditions.get(&number) {
            Some(_) if self.has_open_when(number) => {}
            Some(when) => _ = self.heed(self.this(), number, when),
            None => {
                let answer = self.answer_anew(number, LOST_WHEN);
                Courier::spawn(self.this(), Task::AwaitRepeat(number, answer, Moment::now() + PATIENCE));
            }
        }
    }

    fn answer_anew(&mut self, number: u64, when: u64) -> Promise<Status> {
        let mut round = Vec::from_iter(self.in_hand(number));
        self.replies
            .remove(&number)
            .inspect(|earlier| _ = earlier.reject("a repeat has taken this call's place"));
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
        Ok(Some(Next::Watch(
            kept.number,
            self.answer_anew(kept.number, crate::escrow::when::fingerprint(*when)),
        )))
    }
}

pub(in crate::escrow) async fn await_repeat(
    this: Ref<Escrow>,
    number: u64,
    answer: Promise<Status>,
    until: Moment,
) {
    _ = timeout_at(until, answer).await;
    this.update(|escrow| escrow.refund_unless_repeated(this, number));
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
