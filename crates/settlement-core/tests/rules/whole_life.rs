//! Every run of one try between an escrow and honest ledgers, which all follow the rules. A ledger may have any
//! reason to object, a message may fail, and the time may be up at any step.

use vatkeep_settlement_core::{
    End, Kind,
    escrow::{Answer, Event, Outcome, Owed, Terms},
    ledger::{self, Record, Step},
};

use crate::host::*;

#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
enum Message {
    Reserve,
    Vote,
    End(End, bool),
    /// A mark, or a question about a repeat. Neither changes this try's record.
    Other,
    Answer(Option<Objection>, bool),
}

#[derive(Clone, PartialEq, Eq, Hash, Debug)]
struct World {
    row: Row,
    records: Vec<Record>,
    /// What is on its way to each ledger, or from it.
    messages: Vec<Option<Message>>,
    /// What the witness or the directory has.
    kept: Option<Option<End>>,
    is_answered: bool,
}

/// All that a ledger may find of a share.
fn cases(pays: bool) -> Vec<Facts> {
    let mut cases = vec![
        WILLING,
        Facts { is_screened: true, ..WILLING },
        Facts { is_open: false, ..WILLING },
        Facts { funds: Some(Objection::Declined(Reason(Kind::InsufficientFunds))), ..WILLING },
        Facts { funds: Some(Objection::Deferred), ..WILLING },
    ];
    let keys = [Objection::Paid(true), Objection::Declined(OTHER), Objection::Refused(OTHER)];
    match pays {
        true => cases.extend(keys.map(|objection| Facts { keys: Some(objection), ..WILLING })),
        false => cases.push(Facts { has_mandate: false, ..WILLING }),
    }
    cases
}

impl World {
    fn at_ledger(&self, part: usize, step: Step<Reason, bool>, is_vote: bool) -> Self {
        let mut world = self.clone();
        world.records[part] = step.effect.map_or(self.records[part], |it| self.records[part].after(it));
        world.messages[part] = Some(Message::Answer(step.answer.err(), is_vote));
        world
    }

    fn at_escrow(&self, layout: Layout, event: Option<Event<Layout>>, clock: Clock) -> Self {
        let (mut attempt, mut world) = (self.row.open(layout), self.clone());
        let part = if let Some(Event::Heard { part, .. }) = event { Some(part) } else { None };
        let effects = event.map(|event| attempt.apply(event)).unwrap_or_default();
        if let Some(part) = part {
            world.messages[part] = effects.ask_for_vote.then_some(Message::Vote);
        }
        let is_screening = |part: usize| world.messages[part] == Some(Message::Vote);
        if attempt.waives_votes(is_screening) {
            for part in Vec::from_iter((0..layout.0.len()).filter(|&part| is_screening(part))) {
                attempt.apply(Event::VoteWaived(part));
                world.messages[part] = None;
            }
        }
        attempt.advance(Some(&clock));
        if attempt.proven_outcome().is_some() {
            attempt.apply(Event::Listed);
        }
        if let (false, Some(answer)) = (world.is_answered, attempt.answer(false)) {
            attempt.apply(Event::Answered { is_refusal: answer == Answer::Refusal });
            world.is_answered = true;
        }
        Self { row: Row::of(attempt), ..world }
    }

    fn next_for(&self, layout: Layout, part: usize) -> Vec<Self> {
        let hear = |answer, is_vote, clock| {
            self.at_escrow(layout, Some(heard(layout, part, answer, is_vote)), clock)
        };
        let cases = cases(layout.pays(part)).into_iter();
        let Some(message) = self.messages[part] else {
            let Some(owed) = self.row.open(layout).owes(part) else { return Vec::new() };
            let mut world = self.at_escrow(layout, Some(Event::Sent(part)), IN_TIME);
            world.messages[part] = Some(match owed {
                Owed::Reserve { .. } => Message::Reserve,
                Owed::End { end, with_share } => Message::End(end, with_share),
                Owed::Mark | Owed::Recall => Message::Other,
            });
            return vec![world];
        };
        let mut next: Vec<Self> = match message {
            Message::Answer(objection, is_vote) => {
                let mut next = Vec::from([IN_TIME, UNSURE].map(|clock| hear(Ok(objection), is_vote, clock)));
                next.push(hear(Err(failure(false, true, true)), is_vote, IN_TIME));
                return next;
            }
            Message::Reserve => cases
                .map(|mut facts| self.at_ledger(part, ledger::reserve(false, &mut facts), false))
                .collect(),
            Message::Vote => [Ok(()), Err(OTHER)]
                .map(|verdict| self.at_ledger(part, ledger::screened(verdict), true))
                .into(),
            Message::End(end, with_share) => cases
                .map(|mut facts| {
                    ledger::end(self.records[part], end, with_share.then_some(&mut facts), false)
                })
                .map(|step| self.at_ledger(part, step, false))
                .collect(),
            Message::Other => vec![self.at_ledger(part, Step { effect: None, answer: Ok(()) }, false)],
        };
        let unrun = [failure(true, false, false), failure(false, true, false), failure(false, false, false)];
        next.extend(
            unrun
                .into_iter()
                .chain([shared_trap()])
                .map(|failure| hear(Err(failure), message == Message::Vote, IN_TIME)),
        );
        next
    }

    fn next(&self, layout: Layout) -> Vec<Self> {
        let attempt = self.row.open(layout);
        self.check(layout, &attempt);
        let mut next = Vec::from_iter((0..layout.0.len()).flat_map(|part| self.next_for(layout, part)));
        if attempt.end().is_none() {
            next.push(self.at_escrow(layout, None, LATE));
            next.push(self.at_escrow(layout, Some(Event::Cancel), IN_TIME));
            next.push(self.at_escrow(layout, Some(Event::Fulfilled(0)), IN_TIME));
        }
        let logged = Self { kept: Some(attempt.end()), ..self.clone() };
        if attempt.awaits_release() {
            next.push(logged.at_escrow(layout, Some(Event::Released), IN_TIME));
        }
        if attempt.needs_search() {
            let sought = logged.at_escrow(layout, Some(Event::Sought), IN_TIME);
            next.push(sought.at_escrow(layout, Some(Event::Found(attempt.end(), Some(()))), IN_TIME));
        }
        next
    }

    fn check(&self, layout: Layout, attempt: &Try) {
        let parts = || 0..layout.0.len();
        let has = |part: usize, end: End| self.records[part] == Record::Ended(end);
        let is_committed = parts().any(|part| has(part, End::Committed));
        let is_elsewhere =
            |end: End| self.kept == Some(Some(end)) || parts().any(|it| layout.is_remote(it) && has(it, end));
        if is_committed {
            assert!(parts().all(|part| has(part, End::Committed) || self.records[part] == Record::Held));
            assert!(is_elsewhere(End::Committed), "a leg beside the escrow commits last");
        }
        let is_refunded = |part: usize| has(part, End::Refunded) || self.records[part] == Record::Declined;
        match attempt.outcome() {
            Outcome::Committed if attempt.owner().is_some() => assert!(!is_committed && self.holds_nothing()),
            Outcome::Committed => assert!(is_elsewhere(End::Committed)),
            Outcome::Refunded => {
                assert!(parts().filter(|&part| layout.pays(part)).all(is_refunded), "each key is used up");
                let is_kept = parts().any(|part| layout.is_remote(part) && is_refunded(part));
                assert!(is_kept || is_elsewhere(End::Refunded), "another kernel has the refund");
            }
            Outcome::Pending => {}
        }
        assert!(!(attempt.is_refused && is_committed), "an error means that nothing moved");
        assert!(!attempt.is_funded() || parts().all(|part| self.records[part] == Record::Held));
        assert!(!attempt.is_finished() || self.holds_nothing() && self.is_answered);
    }

    fn holds_nothing(&self) -> bool {
        !self.records.iter().any(|record| record.is_held())
    }
}

fn visit(first: Try) {
    let (layout, has_when) = (first.terms, first.has_when);
    let count = layout.0.len();
    let (row, records, messages) = (Row::of(first), vec![Record::Nothing; count], vec![None; count]);
    let states =
        search(World { row, records, messages, kept: None, is_answered: false }, |it| it.next(layout));
    // No money stays frozen: from each state, some run finishes the try.
    let mut can_finish = Vec::from_iter(states.iter().map(|(world, _)| world.row.open(layout).is_finished()));
    let mut has_grown = true;
    while std::mem::take(&mut has_grown) {
        for (place, (_, next)) in states.iter().enumerate().rev() {
            if !can_finish[place] && next.iter().any(|&it| can_finish[it]) {
                (can_finish[place], has_grown) = (true, true);
            }
        }
    }
    let stuck = can_finish.iter().position(|it| !it).map(|place| &states[place].0);
    assert!(stuck.is_none(), "{layout:?}: {stuck:?}");
    assert!(
        states.iter().any(|(world, _)| world.records.iter().all(|it| *it == Record::Ended(End::Committed)))
    );
    println!("{layout:?}, has_when {has_when}: {} states", states.len());
}

const LAYOUTS: [&str; 8] = ["p", "P", "pr", "Pr", "pR", "PR", "pp", "pRr"];

#[test]
fn a_payment_is_atomic_and_can_always_finish() {
    LAYOUTS.into_iter().for_each(|layout| visit(begin(Layout(layout), false)));
}

#[test]
fn a_payment_that_may_wait_is_atomic_and_can_always_finish() {
    LAYOUTS.into_iter().for_each(|layout| visit(begin_waiting(Layout(layout))));
}

#[test]
fn a_deal_is_atomic_and_can_always_finish() {
    LAYOUTS.into_iter().for_each(|layout| visit(begin(Layout(layout), true)));
}
