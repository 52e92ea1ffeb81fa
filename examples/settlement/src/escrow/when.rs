//! A settlement that waits for its `when`, perhaps for days. It is funded only while its holds stand, so it is also
//! woken when one of them breaks, and after the escrow has been restored.

use vatkeep_sdk::{
    prelude::*,
    serde::{Deserialize, Deserializer, de},
};

use super::{Closer, Escrow, Reason, Run, Status, closer::CloserCalls};
use crate::{Cause, SLICE_ROWS};

/// Each wake writes every leg again, so past this many answers another call waits for them all.
const MOST_WAKES: usize = 8;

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

#[record]
pub(super) struct Waiting {
    history: u64,
    when: Promise,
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
        if let Some(waker) = self.escrow.read(|escrow| escrow.waiting.get(&self.number).map(|it| it.waker)) {
            waker.fulfil(format!("leg {}: its hold was lost: {error}", self.leg));
        }
    }
}

impl Escrow {
    /// Whether a settlement's holds were made in this history. A call that version 0.4 began has left no note.
    pub(super) fn trusts_holds(&self, number: u64) -> bool {
        self.waiting
            .get(&number)
            .map_or_else(|| self.trusts_unwatched(number), |it| it.history == incarnation())
    }

    pub(super) fn has_open_when(&self, number: u64) -> bool {
        self.waiting.get(&number).is_some_and(|waiting| verdict(waiting.when).is_none())
    }

    /// Wakes the calls that began in another history, among a slice of those that wait. Returns where to go on from.
    pub(super) fn wake_restored(&mut self, after: u64) -> Option<u64> {
        if self.restores.woken_in == incarnation() {
            return None;
        }
        let slice: Vec<_> = self.waiting.iter_after(Some(&after)).take(SLICE_ROWS).collect();
        for (_, waiting) in slice.iter().filter(|(_, waiting)| waiting.history != incarnation()) {
            waiting.waker.fulfil("the escrow was restored".to_owned());
        }
        if slice.len() < SLICE_ROWS {
            self.restores.woken_in = incarnation();
        }
        slice.get(SLICE_ROWS - 1).map(|(number, _)| *number)
    }
}

#[tails]
impl Run {
    /// Wakes for the answers too, so that a leg that is declined frees the others however long the condition takes.
    pub async fn await_condition(self, this: Ref<Escrow>, when: Promise, timeout_ms: u64) -> Result<Status> {
        if self.incarnation != incarnation() {
            return self.resume(this, when, timeout_ms).await;
        }
        let (mut open, mut holds) = (vec![when.cast::<Unread>()], Vec::new());
        for leg in &self.legs {
            match leg.hold.settled() {
                None => open.push(leg.hold.cast()),
                Some(Ok(hold)) => holds.push(hold),
                Some(Err(_)) => tail!(Escrow::decide(this, self.due_in(timeout_ms), None::<u64>)),
            }
        }
        match verdict(when) {
            Some(Ok(())) => tail!(Escrow::decide(this, self.due_in(timeout_ms), None::<u64>)),
            Some(Err(error)) => {
                return self
                    .refund(
                        this,
                        Reason::new(Cause::ConditionFailed, format!("the condition failed: {error}")),
                    )
                    .await;
            }
            None => {}
        }
        if open.len() > MOST_WAKES {
            let all = Closer::of(this).await_holds(self.holds());
            if all.settled().is_none() {
                open = vec![when.cast(), all.cast()];
            }
        }
        // With a deadline, it would count as a way out of any cycle that runs through `when`.
        let (woken, waker) = Promise::<String>::open_until(Time::NEVER);
        this.update(|escrow| {
            escrow.waiting.insert(&self.number, &Waiting { history: self.incarnation, when, waker });
            if open.len() == 1 {
                escrow.mark_funded(&self);
                // A hold that has broken already is reported at once.
                for (leg, hold) in (0..).zip(&holds) {
                    hold.watch(Ref::new(Lookout { escrow: this, number: self.number, leg }));
                }
            }
        });
        open.push(woken.cast());
        _ = first(&open).await;
        this.update(|escrow| _ = escrow.waiting.remove(&self.number));
        if let Some(Ok(reason)) = woken.settled()
            && self.incarnation == incarnation()
        {
            return self.refund(this, Reason::new(Cause::HoldLost, reason)).await;
        }
        tail!(Escrow::await_condition(this, self, when, timeout_ms))
    }
}
