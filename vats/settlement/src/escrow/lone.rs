//! The usual flight of a lone settlement: one message to each of its ledgers, none of which objects.
//!
//! Its try says what those messages were, so it saves only their answers' promises. If anything else happens, or a second
//! passes, it becomes an ordinary [flight](super::flight).

use vatkeep_sdk::prelude::*;

use super::{
    Escrow,
    attempt::{Event, Try},
    flight::{Aloft, Flight, PATIENCE},
    manifest::Message,
    settle::Next,
};
use crate::wire::{self, Answer, End};

#[record(packed)]
#[derive(Clone, Copy)]
pub(super) struct Lone {
    pub number: u64,
    history: u64,
    pub until: Moment,
}

impl Lone {
    pub fn new(number: u64, attempt: &Try) -> Self {
        let due = attempt.deadline().map_or(u64::MAX, |due| due.0.saturating_add(1));
        Self { number, history: incarnation(), until: Moment(due).min(Moment::now() + PATIENCE) }
    }
}

impl Escrow {
    /// It has the answers that `agreed`, if every ledger has answered with no objection.
    pub(super) fn land_lone(
        &mut self,
        this: Ref<Self>,
        lone: Lone,
        answers: &[Promise<()>],
        agreed: Option<&[Option<Bytes>]>,
    ) -> Next {
        let number = lone.number;
        let is_usual =
            agreed.is_some() && self.recovery.is_current(lone.history) && self.recovery.may_decide(number);
        let mut round = Vec::with_capacity(1);
        if is_usual {
            self.add_open(number, &mut Default::default(), &mut round);
        }
        // A ledger that agrees to a refund may have more to say.
        let is_plain = |it: &&mut Try| it.reason().is_none() && it.parts().iter().all(|it| it.is_sent);
        let Some(attempt) = round.first_mut().map(|it| &mut it.attempt).filter(is_plain) else {
            return self.land_alone(this, number, &self.flight_of(lone, answers));
        };
        let now = Moment::now();
        for (part, answer) in agreed.into_iter().flatten().enumerate() {
            if attempt.end() == Some(End::Committed)
                && let Ok(Answer { times: Some(times), .. }) = wire::read_answer(Ok(answer.clone()), 1)
            {
                attempt.note_applied(part, times.of(0));
            }
            attempt.time_answer(part, now);
            // All have answered, so it does not matter which are elsewhere.
            attempt.apply(Event::Heard { part, answer: Ok(None), is_vote: false, is_remote: false });
        }
        attempt.advance(Some(now));
        let is_applied =
            attempt.end() == Some(End::Committed) && attempt.is_finished() && !attempt.id_per_payer;
        self.note_votes(&round);
        if is_applied {
            self.put_down(&mut round);
            return Next::Applied;
        }
        let (sent, _) = self.post(this, &mut round, None);
        let aloft = Aloft::of(&round, sent);
        self.go_on_alone(this, number, round, aloft, true)
    }

    #[cold]
    pub(super) fn flight_of(&self, Lone { number, history, .. }: Lone, answers: &[Promise<()>]) -> Flight {
        let (mut sent, mut timeouts) = (Vec::new(), Vec::new());
        if let Some(attempt) = self.attempt(number) {
            for (part, answer) in answers.iter().enumerate() {
                let ledger = attempt.ledger(part).to_owned();
                let (is_remote, parts) = (self.links.get(&ledger).is_remote, vec![(number, part)]);
                sent.push((Message { ledger, is_remote, is_vote: false, parts }, answer.cast()));
            }
            timeouts.extend(attempt.deadline().map(|due| (number, due)));
        }
        Flight::of_history(history, sent, timeouts, true, true)
    }
}
