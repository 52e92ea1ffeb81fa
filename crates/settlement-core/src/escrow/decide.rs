//! How a try ends, and winds down if it has not committed.

use core::ops::DerefMut;

use super::{Abort, Attempt, Bar, Outcome, Part, Stage, State, Terms};
use crate::{Kind, Reason, Why};

/// A try that may be late, and has no more than this left, is left to time out. A hand-over's doubt is a round trip, so
/// it drops none.
const SOON_MS: u64 = 1000;

/// The escrow's steady clock, as read in the crank that decides. Answers may have waited for that crank
/// through an outage.
pub trait Clock {
    fn now(&self) -> u64;
    /// At most this much more has passed since a moment than the clock has counted.
    fn uncounted_since(&self, moment: u64) -> u64;
    /// It may jump either way.
    fn wall_ms(&self) -> u64;
}

impl<T: Terms, P: DerefMut<Target = [Part]>> Attempt<T, P> {
    /// Does what follows from the events so far. With no clock it decides nothing.
    pub fn advance(&mut self, clock: Option<&impl Clock>) {
        if let State::Committing { .. } = self.state {
            return;
        }
        self.checked(|attempt| {
            if let (State::Preparing, Some(clock)) = (&attempt.state, clock) {
                attempt.decide(clock);
            }
            if let State::Aborting(_) = attempt.state {
                attempt.wind_down();
            }
        });
        self.check_parts();
    }

    fn decide(&mut self, clock: &impl Clock) {
        let is_held = self.all(Stage::Held);
        match self.due {
            Some(due) if clock.now() > due => self.time_out(),
            Some(_) if self.terms.deadline_ms().is_some_and(|it| clock.wall_ms() > it) => self.time_out(),
            Some(due) if is_held && self.may_be_late(clock, due) => self.drop_or_let_time_out(clock, due),
            Some(_) if is_held => self.head.state = State::Committing { is_proven: false },
            _ if !is_held && self.parts.iter().all(Part::has_voted) => {
                self.drop_for(Why::PutOff.into());
                self.head.set_bar(Bar::Deferred);
            }
            _ => {}
        }
    }

    /// A file would repeat an item that is dropped, with a new timeout, so one that is late by the wall clock is
    /// left to time out. That clock thus picks between two ends that are both safe.
    #[cold]
    fn drop_or_let_time_out(&mut self, clock: &impl Clock, due: u64) {
        let waited_ms = clock.wall_ms().saturating_sub(self.terms.submitted_ms());
        let is_overdue_item = self.is_item && waited_ms > self.terms.timeout_ms();
        let is_due_soon = due.saturating_sub(clock.now()) <= SOON_MS;
        if !is_overdue_item && !is_due_soon {
            self.drop_for(Why::Unmeasured.into());
        }
    }

    /// Its terms are read only after an outage.
    fn may_be_late(&self, clock: &impl Clock, due: u64) -> bool {
        if clock.uncounted_since(self.begun) == 0 {
            return false;
        }
        let counted_from = due.saturating_sub(self.terms.timeout_ms());
        clock.now().saturating_add(clock.uncounted_since(counted_from)) > due
    }

    #[cold]
    fn wind_down(&mut self) {
        if self.has_when && !self.may_be_revived() {
            self.let_all_end();
        }
        let (needs_keepers, has_owner) = (self.is_unbarred_refund(), self.owner().is_some());
        for part in 0..self.parts.len() {
            self.parts[part].stage = match self.parts[part].stage {
                _ if self.parts[part].is_sent => continue,
                // Once one ledger has failed to confirm a repeat, the others have no try to be asked about.
                Stage::Recalled if !has_owner => Stage::Done,
                Stage::Asked | Stage::Absent if needs_keepers && self.keeps_refund(part) => Stage::Absent,
                Stage::Asked | Stage::Absent => Stage::Done,
                stage => stage,
            };
        }
        if self.is_over() {
            self.recall();
        }
    }

    /// Asks every ledger about the try that paid the ID, once.
    fn recall(&mut self) {
        let State::Aborting(Abort { bar: Some(Bar::Paid { is_asked, .. }), .. }) = &mut self.head.state
        else {
            return;
        };
        if core::mem::replace(is_asked, true) {
            return;
        }
        if self.all(Stage::Done) {
            self.parts.iter_mut().for_each(|part| part.stage = Stage::Recalled);
        } else {
            self.doubt_repeat(Why::RepeatUnasked);
        }
    }

    /// A deal's condition is not given twice, so it cannot be repeated.
    #[cold]
    fn time_out(&mut self) {
        match self.may_wait && !self.has_when {
            true => self.drop_for(Why::Unanswered.into()),
            false => self.refund(Why::TimedOut.into()),
        }
    }

    pub(super) fn fulfil(&mut self, now: u64) {
        if self.due.is_none() {
            self.head.due = Some(now.saturating_add(self.terms.timeout_ms()));
        }
    }

    pub(super) fn refund(&mut self, reason: T::Reason) {
        self.abort(true, reason);
    }

    pub(super) fn drop_for(&mut self, reason: T::Reason) {
        self.abort(false, reason);
    }

    /// The first end stands. A deferred try only loses its claim to a firm one.
    fn abort(&mut self, is_refund: bool, reason: T::Reason) {
        let is_deferred = self.is_deferred();
        match &mut self.head.state {
            state @ State::Preparing => {
                *state = State::Aborting(Abort { is_refund, reason, bar: None, outcome: Outcome::Pending })
            }
            State::Aborting(abort) if is_deferred => (abort.reason, abort.bar) = (reason, None),
            State::Aborting(_) | State::Committing { .. } => {}
        }
    }

    /// One that has been put off cannot be refunded any more, so it leaves that to the firm try.
    pub(super) fn cancel(&mut self) {
        let is_deferred = self.is_deferred();
        match &mut self.head.state {
            State::Aborting(abort) if is_deferred => abort.reason = Why::Cancelled.into(),
            _ => self.refund(Why::Cancelled.into()),
        }
    }

    /// Whether the firm try that takes its place is to be cancelled at once.
    pub fn was_cancelled(&self) -> bool {
        self.reason().is_some_and(|reason| reason.kind() == Kind::Cancelled)
    }

    /// A paying part that has yet to vote, while one that `is_crowded` holds room for its money.
    pub fn silent_payer(&self, is_crowded: impl Fn(usize) -> bool) -> Option<usize> {
        let at = |stage: Stage| (0..self.parts.len()).filter(move |&part| self.parts[part].stage == stage);
        let takes_room = self.end().is_none() && at(Stage::Held).any(is_crowded);
        at(Stage::Asked).find(|&part| takes_room && self.terms.pays(part))
    }
}
