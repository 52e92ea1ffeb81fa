//! Answering a trace's questions in the background.
//!
//! A question is only noted as it arrives, so it holds up none of its peer's calls. The open ones are then worked on in
//! turn, a few rows at a time. A short one therefore never waits for long ones, however many peers ask. One that is
//! taking long is answered with what there is so far, so that its tracer does not give up and waste the work.

use std::collections::BTreeMap;

use vatkeep_wire::trace::{Fact, MAX_SEEDS, Seed, Trace};

use super::{
    CollectorStep, Quarry,
    explore::{SESSION_US, Session},
    relay::Asker,
    tracer::ANSWER_US,
};
use crate::{schedule::Source, state::PairId, waits::Probing};

/// How many batches' nodes all peers' traces together may explore in one kernel, whole ones apart.
const BATCHES_IN_ALL: usize = 8;
/// How many facts one answer holds for each row of a job's slice, besides those about its seeds.
const FACTS_PER_ROW: usize = 8;
/// The same for a trace of waits, which has less time for round trips.
const WAITS_PER_ROW: usize = 32;

pub(super) enum Question {
    Explore(Slice),
    Confirm,
}

/// An answer that is being gathered.
pub(super) struct Slice {
    due_us: u64,
    pub facts: Vec<Fact>,
    /// How many rows have been explored for it. Seeds do not count, since a tracer can send them again.
    pub rows: usize,
}

impl CollectorStep<'_> {
    /// Once the room is used up, only those that have had their share of it go without.
    fn has_room_to_explore(&self, pair: PairId) -> bool {
        let mut loads = BTreeMap::from([(pair, 0)]);
        for session in &self.cycles.sessions {
            session.tracer.as_ref().inspect(|asker| *loads.entry(asker.pair).or_default() += session.load());
        }
        let room = BATCHES_IN_ALL * self.limits.trace_nodes;
        loads.values().sum::<usize>() < room || loads[&pair] < room / loads.len()
    }

    pub(super) fn ask_to_explore(&mut self, tracer: Option<&Asker>, id: u64, seeds: Vec<Seed>) {
        let room = tracer.is_none_or(|asker| self.has_room_to_explore(asker.pair));
        let session = self.take_session(tracer, id).filter(|_| room && seeds.len() <= MAX_SEEDS);
        // A tracer that does not wait for its answers gets them unfinished.
        let Some(mut session) = session.and_then(|session| self.answer_now(session)) else {
            return self.send_answer(tracer, Trace::Lost { id });
        };
        session.add_seeds(seeds, self.limits.trace_nodes);
        let due_us = self.clock.now.steady_us + ANSWER_US / 4;
        session.question = Some(Question::Explore(Slice { due_us, facts: Vec::new(), rows: 0 }));
        self.cycles.sessions.push(session);
    }

    /// The second pass. It ends our part of the trace.
    pub(super) fn ask_to_confirm(&mut self, tracer: &Asker, id: u64) {
        match self.take_session(Some(tracer), id).filter(|session| session.question.is_none()) {
            Some(session) => self.cycles.sessions.push(session.asked(Question::Confirm)),
            None => self.send_answer(Some(tracer), Trace::Lost { id }),
        }
    }

    /// Takes a step with the question that has waited longest for one. Returns false if there is none.
    pub(super) fn advance_answer(&mut self) -> bool {
        let sessions = &mut self.cycles.sessions;
        let Some(place) = sessions.iter().position(|session| session.question.is_some()) else {
            return false;
        };
        let mut session = sessions.remove(place);
        let is_ready = if let Some(Question::Explore(mut slice)) =
            session.question.take_if(|it| matches!(it, Question::Explore(_)))
        {
            self.explore(&mut session, &mut slice);
            let per_row = if session.quarry == Quarry::Deadlock { WAITS_PER_ROW } else { FACTS_PER_ROW };
            let is_full = slice.rows >= per_row * self.limits.slice_rows;
            let is_due = slice.due_us <= self.clock.now.steady_us;
            session.question = Some(Question::Explore(slice));
            is_full || is_due || !session.has_more()
        } else {
            self.is_at_hand(Source::Cycles, |step| _ = step.changes(&session))
        };
        let session = if is_ready { self.answer_now(session) } else { Some(session) };
        self.cycles.sessions.extend(session);
        true
    }

    /// Answers any open question with what there is. Returns the session, unless that has ended it.
    fn answer_now(&mut self, mut session: Session) -> Option<Session> {
        let answer = match session.question.take() {
            None => return Some(session),
            Some(Question::Confirm) => self.changes(&session),
            Some(Question::Explore(slice)) if self.stays_within_reach(&mut session, &slice) => {
                Trace::Found { id: session.id, facts: slice.facts, more: session.has_more() }
            }
            Some(Question::Explore(_)) => Trace::Lost { id: session.id },
        };
        let goes_on = matches!(answer, Trace::Found { .. });
        self.send_answer(session.tracer.as_ref(), answer);
        session.expires_us = self.clock.now.steady_us + SESSION_US;
        goes_on.then_some(session)
    }

    fn send_answer(&mut self, tracer: Option<&Asker>, answer: Trace) {
        match tracer {
            Some(asker) if self.peers[asker.pair].has_ended() => {}
            Some(asker) => self.send_trace(asker.pair, asker.beyond.clone(), Vec::new(), answer),
            None => self.hear_answer(&[], answer),
        }
    }
}
