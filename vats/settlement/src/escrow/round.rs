//! One crank's work on some tries: each is read once, changed, and written once, and its client answered if that is due.

use vatkeep_sdk::prelude::*;

use super::{
    Courier, Escrow, Outcome, Status, Task,
    attempt::{Event, Head, Terms, Try},
    manifest::HEARD,
    replies::{Outbox, Reply},
    tries::{Home, Near},
};
use crate::wire::End;

pub(super) struct InHand {
    pub number: u64,
    pub attempt: Try,
}

/// In order of number.
pub(super) type Round = Vec<InHand>;

pub(super) fn find(round: &mut Round, number: u64) -> Option<&mut InHand> {
    round.binary_search_by_key(&number, |it| it.number).ok().map(|place| &mut round[place])
}

impl Escrow {
    pub(super) fn attempt(&self, number: u64) -> Option<Try> {
        self.tries.get(number, &mut Near::default())
    }

    /// Leaves out those that have finished.
    pub(super) fn take_up(&self, mut numbers: Vec<u64>) -> Round {
        numbers.sort();
        numbers.dedup();
        let (mut round, mut near) = (Round::with_capacity(numbers.len()), Near::default());
        numbers.into_iter().for_each(|number| _ = self.add_open(number, &mut near, &mut round));
        round
    }

    /// As `take_up`, until the crank is spent. Also returns the first number that it has left out.
    pub(super) fn take_up_slice(
        &self,
        mut numbers: Vec<u64>,
        is_declined: impl Fn(u64) -> bool,
    ) -> (Round, Option<u64>) {
        numbers.sort();
        numbers.dedup();
        let (mut round, mut near) = (Round::with_capacity(numbers.len()), Near::default());
        let mut has_begun = false;
        let rest = numbers.into_iter().find(|&number| {
            let is_full = std::mem::replace(&mut has_begun, number != HEARD) && is_spent();
            if !is_full && let Some(attempt) = self.add_open(number, &mut near, &mut round) {
                self.read_ahead(number, attempt, is_declined(number));
            }
            is_full
        });
        (round, rest)
    }

    /// Reads now what `announce` may, so that a slice counts it. That cannot stop halfway, and reads no batch again.
    #[inline]
    pub(super) fn read_ahead(&self, number: u64, attempt: &Try, is_declined: bool) {
        if (is_declined || attempt.reason().is_some()) && attempt.outcome() == Outcome::Pending {
            self.twin_of(number, attempt);
        }
    }

    pub(super) fn in_hand(&self, number: u64) -> Option<InHand> {
        let mut round = Round::with_capacity(1);
        self.add_open(number, &mut Near::default(), &mut round);
        round.pop()
    }

    /// Adds the try to the round, unless it has finished.
    pub(super) fn add_open<'a>(&self, number: u64, near: &mut Near, round: &'a mut Round) -> Option<&'a Try> {
        let last = round.len();
        self.tries.read(number, near, round).then_some(())?;
        if number <= self.witnesses.last_of_0_6() {
            let attempt = self.with_duties(round.pop()?.attempt);
            round.push(InHand { number, attempt });
        }
        if round[last].attempt.is_finished() {
            round.truncate(last);
        }
        round.get(last).map(|it| &it.attempt)
    }

    /// For terms that have been stored.
    pub(super) fn located(&self, mut terms: Terms) -> Terms {
        for part in &mut terms.parts {
            part.is_beside = self.links.find(&part.ledger).is_some_and(|link| !link.is_remote);
        }
        terms
    }

    /// For a try that has no row yet. Its round writes that.
    pub(super) fn enter(&mut self, number: u64, mut attempt: Try) -> InHand {
        self.numbers.insert(&attempt.key(self.counts.salt), &number);
        self.open_claimed(number, &mut attempt);
        self.counts.admitted += u64::from(attempt.has_mark());
        InHand { number, attempt }
    }

    /// The same, once its ID leads to it.
    pub(super) fn open_claimed(&mut self, number: u64, attempt: &mut Try) {
        if attempt.is_inside() {
            let has_mark = attempt.has_when;
            self.require_witness(attempt, has_mark);
        }
        self.open.add(number);
        attempt.home = Home::None;
    }

    pub(super) fn advance(&self, round: &mut Round) {
        let now = Moment::now();
        for it in round {
            let moment = (it.attempt.end().is_none() && self.recovery.may_decide(it.number)).then_some(now);
            it.attempt.timing(now, |attempt| attempt.advance(moment));
        }
    }

    /// Changes a try from outside its messages, and has it carried on. It does nothing to one that has finished.
    pub(super) fn revise<R>(
        &mut self,
        this: Ref<Self>,
        number: u64,
        change: impl FnOnce(&mut Try) -> R,
    ) -> Option<R> {
        let (mut change, mut result) = (Some(change), None);
        self.revise_all(this, vec![self.in_hand(number)?], |attempt| {
            result = change.take().map(|it| it(attempt))
        });
        result
    }

    /// The same for many, which writes each of their batches once.
    pub(super) fn revise_all(&mut self, this: Ref<Self>, mut round: Round, mut change: impl FnMut(&mut Try)) {
        if round.is_empty() {
            return;
        }
        for InHand { attempt, .. } in &mut round {
            if self.lacks_witness(attempt) {
                self.require_witness(attempt, false);
            }
            attempt.timing(Moment::now(), &mut change);
        }
        self.advance(&mut round);
        self.gather(this, &round);
        self.put_down(&mut round);
    }

    /// Lists the outcomes that are new.
    pub(super) fn announce(&mut self, round: &mut Round) {
        let (mut listed, mut repeats) = (Vec::new(), Vec::new());
        for it in round {
            let InHand { number, attempt } = &mut *it;
            let Some(outcome) = attempt.proven_outcome() else { continue };
            let has_paid = attempt.end() == Some(End::Committed);
            if !has_paid
                && (self.has_twin(*number, attempt, outcome.into()) || self.repeats_forgotten(attempt))
            {
                self.retention.read_clocks(&mut self.clocks);
                self.outcomes.exported.insert(&(now(), *number), &());
            } else if has_paid || self.claim_outcome(*number, attempt, &listed) {
                listed.push(*number);
            } else {
                attempt.apply(Event::Superseded);
                continue;
            }
            attempt.apply(Event::Listed);
            if attempt.owner().is_some() && !attempt.is_witnessed() {
                repeats.push(&*it);
            }
        }
        self.log_repeats(&repeats);
        if !listed.is_empty() && self.outcomes.feed.is_another_second() {
            self.retention.read_clocks(&mut self.clocks);
        }
        self.outcomes.append(&listed);
    }

    pub(super) fn put_down(&mut self, round: &mut Round) {
        self.announce(round);
        self.recovery.note_change();
        self.begin_release(round);
        let (mut finished, mut outbox) = (Vec::new(), Outbox::default());
        for InHand { number, attempt } in &mut *round {
            let has_outcome = attempt.outcome() != Outcome::Pending;
            if let Some(answer) = (attempt.has_reply || !has_outcome).then(|| attempt.answer()).flatten() {
                attempt.apply(Event::Answered { is_refusal: answer.is_err() });
                let key = || attempt.key(self.counts.salt);
                if attempt.is_refused && self.numbers.get(&key()) == Some(*number) {
                    self.numbers.remove(&key());
                }
                self.replies.give(&mut outbox, *number, attempt, Reply::Now(answer));
            }
            if attempt.has_reply && attempt.makes_way() {
                let answer = self.try_again(*number, attempt);
                self.replies.give(&mut outbox, *number, attempt, Reply::As(answer));
                attempt.apply(Event::Answered { is_refusal: true });
            }
            if attempt.needs_search() {
                self.queue.push(self.this(), *number);
            }
            if attempt.is_finished() {
                finished.push(*number);
                if !has_outcome {
                    self.books.note_dropped(*number, attempt);
                }
                self.recovery.note_finished(*number);
                self.suspects.note_finished(*number, &attempt.id);
                if self.spared.note_finished(*number) {
                    self.outcomes.exported.insert(&(Time(0), *number), &());
                }
            }
        }
        self.replies.send(&mut outbox);
        self.tries.keep_all(round, |attempt| attempt.outcome() == Outcome::Pending && attempt.is_finished());
        self.open.remove(&finished);
    }

    /// Begins the try that takes a deferred one's place, with its ID and its condition. It is firm unless a ledger has
    /// failed to vote. Returns the promise of its answer.
    #[cold]
    fn try_again(&mut self, first: u64, deferred: &Try) -> Promise<Status> {
        self.counts.admitted += 1;
        let (this, number) = (self.this(), self.counts.admitted);
        let Head { due, is_item, is_early, may_wait, is_firm, .. } = *deferred.life;
        let is_firm = !self.suspects.pass_on(first, number) || is_firm;
        let head =
            Head { due, is_item, is_early, may_wait, is_firm, ..deferred.terms.head(deferred.begun()) };
        let fresh = Try::new(deferred.id.clone(), self.located(deferred.terms.clone()), head);
        let (when, note) = (deferred.when, deferred.note.clone());
        let mut round = vec![self.enter(number, Try { when, note, ..fresh })];
        let answer = self.replies.promise(number, &mut round[0].attempt);
        self.gather(this, &round);
        self.put_down(&mut round);
        match self.conditions.of(first) {
            _ if deferred.was_cancelled() => {
                _ = self.revise(this, number, |attempt| attempt.apply(Event::Cancel))
            }
            _ if due.is_some() => {}
            Some(when) => Courier::spawn(this, Task::Watch(number, answer, when, deferred.id.to_string())),
            None => self.lose_when(number),
        }
        answer
    }
}
