//! A settlement that waits for its `when`, perhaps for days.
//!
//! Its client's own call waits for the condition, so the kernel finds any cycle that runs through it.

use vatkeep_sdk::{
    prelude::*,
    serde::{Deserialize, Deserializer, de},
};

use super::{Escrow, Status, attempt::Event};
use crate::{Cause, cause::Reason};

/// A value that is never looked at, since a client could make it too long to read in a crank. A promise of it that
/// is fulfilled gives an error with no code.
pub(super) struct Unread;

impl<'de> Deserialize<'de> for Unread {
    fn deserialize<D: Deserializer<'de>>(_: D) -> Result<Self, D::Error> {
        Err(de::Error::custom("it is not read"))
    }
}

pub(super) fn verdict(when: Promise) -> Option<Result<()>> {
    let rejection = when.cast::<Unread>().settled()?.err().filter(|error| error.code().is_some());
    Some(rejection.map_or(Ok(()), Err))
}

pub(super) fn fingerprint(when: Promise) -> u64 {
    when.cast::<Ref>().pipeline().fingerprint()
}

/// Returns once the try has no more need of its client's call.
pub(super) async fn watch(this: Ref<Escrow>, number: u64, answer: Promise<Status>, when: Promise) {
    if verdict(when).is_none() {
        let gate = this.update(|escrow| escrow.conditions.keep(number, when));
        _ = first(&[gate.cast::<Unread>(), answer.cast()]).await;
    }
    _ = first(&[when.cast::<Unread>(), answer.cast()]).await;
    let due = this.update(|escrow| match answer.settled() {
        None => escrow.heed(this, number, when),
        // The try may have been given another `when`.
        Some(_) => {
            (escrow.conditions.of(number) == Some(when)).then(|| escrow.conditions.forget(number)).and(None)
        }
    });
    if let Some(due) = due
        && timeout_at(Moment(due.0.saturating_add(1)), answer).await.is_err()
    {
        this.update(|escrow| escrow.revise(this, number, |_| ()));
    }
}

impl Escrow {
    /// Acts on a condition that has settled. Returns when the try is due, if it still lacks a vote.
    pub(super) fn heed(&mut self, this: Ref<Self>, number: u64, when: Promise) -> Option<Moment> {
        let verdict = verdict(when);
        if verdict.is_some() && (!self.recovery.may_decide(number) || self.is_revived(number)) {
            return None;
        }
        self.conditions.forget(number);
        let verdict = verdict?;
        if verdict.as_ref().is_err_and(|error| self.is_loss(number, error)) {
            self.lose_when(number);
            return None;
        }
        let due = self.revise(this, number, |attempt| {
            attempt.apply(match verdict {
                Ok(()) => Event::Fulfilled(Moment::now().0),
                Err(error) => {
                    let reason =
                        Reason::new(Cause::ConditionFailed, format!("the condition failed: {error}"));
                    Event::Refund(reason.into())
                }
            });
            attempt.advance(Some(Moment::now()));
            attempt.deadline()
        });
        due.flatten()
    }

    pub(super) fn has_open_when(&self, number: u64) -> bool {
        let when = self.conditions.of(number).or_else(|| self.earlier.waiting.get(&number).map(|it| it.when));
        when.is_some_and(|when| verdict(when).is_none())
    }
}
