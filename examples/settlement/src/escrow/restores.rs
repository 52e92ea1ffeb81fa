//! What `connect` means for a restore, since it is the first step after any.
//!
//! A restored ledger is put right from `outcomes`, which is read after that `connect`. So a settlement that was open at
//! a `connect` must not commit later on a hold that was lost, and checks its holds first. So does one that was open when a
//! mandate broke. The escrow's kernel knows by then which have broken, so silence means that a hold stands. A settlement
//! needs every ledger's answer if its ledger's name now has another mandate, or if earlier code sent it to one with no name.

use vatkeep_sdk::prelude::*;

use super::{
    Escrow, LegId, Reason, Run, Status,
    book::Verdict,
    room::{is_backpressure, wait_for_room},
    run::Sent,
};
use crate::{Cause, HoldCalls, SLICE_ROWS, ledger::Standing};

const UNRECONCILED: Alarm = Alarm::new(
    "unreconciled",
    "The escrow was restored or moved, or may have taken a lost one's place. It refuses each teller until its ledger is connected again, and cannot \
     list the legs that a ledger has lost. Follow the steps in docs/operations.md, and then call `reconciled`.",
);

/// How long a commit waits for a ledger to say that its hold is still open.
const CHECK_PATIENCE: Duration = Duration::from_secs(1);

#[record(packed)]
#[derive(Default)]
pub(super) struct Restores {
    connections: u64,
    /// The newest settlement at the last of them, or that was taken over from earlier code.
    connected_after: u64,
    /// The history in which the operator has checked the statements.
    pub reconciled_in: u64,
    /// The history in which every settlement that waits has been woken.
    pub woken_in: u64,
    /// The first settlement since a ledger was last connected in place of one that may have been lost.
    sound_from: u64,
    /// Only version 0.5 used these two, which are kept for their places.
    is_vouched_for: bool,
    has_always_counted: bool,
}

/// Where the work that follows a connection goes on from.
#[record]
pub(super) enum Review {
    Doubts(Option<LegId>),
    Waiting(u64),
}

impl Escrow {
    /// Tells the holds of legs that are listed with no decision, which earlier code did not, and then wakes restored calls.
    pub(super) fn review_slice(&mut self, review: &Review) -> Option<Review> {
        let after = match review {
            Review::Doubts(after) => after,
            Review::Waiting(after) => return self.wake_restored(*after).map(Review::Waiting),
        };
        let slice: Vec<_> = self.doubts.iter_after(after.as_ref()).take(SLICE_ROWS).collect();
        slice
            .iter()
            .filter(|(_, (doubt, _))| doubt.decision.is_none())
            .for_each(|(_, (_, hold))| _ = hold.doubt());
        match slice.into_iter().nth(SLICE_ROWS - 1) {
            Some((last, _)) => Some(Review::Doubts(Some(last))),
            None => self.review_slice(&Review::Waiting(0)),
        }
    }

    pub(super) fn note_connection(&mut self, is_replacement: bool) {
        if is_replacement {
            self.restores.sound_from = self.counts.admitted + 1;
        }
        self.suspect_open_holds();
    }

    pub(super) fn suspect_open_holds(&mut self) {
        self.restores.connections += 1;
        self.restores.connected_after = self.counts.admitted;
    }

    /// It may have taken a lost one's place, or comes from version 0.3, which kept no note of restores.
    pub(super) fn is_heir(&self) -> bool {
        self.counts.born == 0
    }

    pub(super) fn is_unreconciled(&self) -> bool {
        self.may_have_forgotten() && self.restores.reconciled_in != incarnation()
    }

    pub(super) fn set_restore_alarm(&self) {
        if self.is_unreconciled() {
            UNRECONCILED.raise("escrow")
        } else {
            UNRECONCILED.raise_on_restore("escrow")
        }
    }

    pub(super) fn note_reconciled(&mut self) {
        self.restores.reconciled_in = incarnation();
        self.set_restore_alarm();
    }

    pub(super) fn connections(&self) -> u64 {
        self.restores.connections
    }

    /// For a call of an earlier version that has yet to be taken over.
    pub(super) fn trusts_unwatched(&self, number: u64) -> bool {
        number >= self.restores.sound_from && !self.may_have_forgotten()
    }

    /// Makes the settlements up to this one check their holds, as a `connect` does.
    pub(super) fn suspect_holds_through(&mut self, number: u64) {
        self.restores.connected_after = self.restores.connected_after.max(number);
    }

    pub(super) fn must_check(&self, run: &Run, checked: Option<u64>) -> bool {
        run.number <= self.restores.connected_after && checked != Some(self.connections())
    }
}

#[tails]
impl Run {
    /// For a settlement that waited for its `when` in another history, as after a move of the store. If it was funded,
    /// only the `when` could have decided it, and that decision went to every hold. So it carries on unless one has
    /// ended, on the word of a ledger that did not go back with the escrow. That one's hold shows that the incarnation was
    /// kept, so no peer has seen a decision, and one that is cut off need not answer.
    pub async fn resume(mut self, this: Ref<Escrow>, when: Promise, timeout_ms: u64) -> Result<Status> {
        if this.read(|escrow| escrow.kept(self.number, &self.id).status().funded) {
            let history = incarnation();
            let answers: Vec<_> = self.legs.iter().map(|leg| leg.hold.standing()).collect();
            _ = timeout(CHECK_PATIENCE, join_all(&answers)).await;
            let vouches = |standing: &Standing| standing.history.is_some_and(|other| other != history);
            let heard = || answers.iter().filter_map(|answer| answer.settled()).collect::<Result<Vec<_>>>();
            if heard().is_ok_and(|standings| !standings.iter().any(vouches)) {
                _ = try_join_all(&answers).await;
            }
            if let Some(leg) = self.first_refused(&answers) {
                wait_for_room(this, leg.ledger, leg.hold.pipeline().cast()).await;
                tail!(Escrow::await_condition(this, self, when, timeout_ms));
            }
            let standings = heard().unwrap_or_default();
            if standings.iter().all(|standing| standing.open) && standings.iter().any(vouches) {
                self.incarnation = history;
                tail!(Escrow::await_condition(this, self, when, timeout_ms));
            }
        }
        self.refund(this, Reason::new(Cause::HoldLost, "the escrow was restored")).await
    }

    /// A leg whose question backpressure has refused, which says nothing of its hold.
    fn first_refused(&self, answers: &[Promise<Standing>]) -> Option<Sent> {
        let is_refused = |answer: &Promise<Standing>| answer.settled().is_some_and(|it| is_backpressure(&it));
        answers.iter().position(is_refused).map(|place| self.legs[place])
    }

    /// For a settlement that has all its holds, but cannot simply commit.
    pub async fn check_holds(self, this: Ref<Escrow>) -> Result<Status> {
        if self.incarnation != incarnation() {
            return self.conclude(this, Verdict::Commit, &[]).await;
        }
        if Moment::now() > self.due {
            return self.refund(this, Reason::timed_out()).await;
        }
        let checked = this.read(Escrow::connections);
        let answers: Vec<_> = self.legs.iter().map(|leg| leg.hold.standing()).collect();
        let needs_all = this.read(|escrow| {
            let record = escrow.kept(self.number, &self.id);
            record.has_unconnected_ledger() || escrow.has_former_ledger(self.number, &record)
        });
        let until = if needs_all { self.due } else { self.due.min(Moment::now() + CHECK_PATIENCE) };
        let is_unanswered = timeout_at(until, join_all(&answers)).await.is_err();
        for (leg, answer) in answers.iter().enumerate() {
            let loss = match answer.settled() {
                Some(Ok(Standing { open: false, .. })) => {
                    "its ledger's operator has ended its hold".to_owned()
                }
                Some(Err(error)) if is_broken(&error) => format!("its hold was lost: {error}"),
                _ => continue,
            };
            return self.refund(this, Reason::new(Cause::HoldLost, format!("leg {leg}: {loss}"))).await;
        }
        if is_unanswered && until == self.due {
            return self.refund(this, Reason::timed_out()).await;
        }
        if let Some(leg) = self.first_refused(&answers).filter(|_| needs_all) {
            return self.decide_once_there_is_room(this, leg).await;
        }
        tail!(Escrow::decide(this, self, Some(checked)))
    }
}

/// A ledger of version 0.4 has no `standing`, and shows that the hold is there by saying so.
fn is_broken(error: &Error) -> bool {
    !error.is_backpressure() && error.code() != Some(Code::NoSuchMethod)
}
