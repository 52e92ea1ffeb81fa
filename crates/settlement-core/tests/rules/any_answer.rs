//! Every state that a try can reach at its escrow, if its ledgers say anything at all, and its host is restored at
//! any time. No state may break an invariant of the rules, or one of the promises in `crank`.

use vatkeep_settlement_core::{
    End, Kind,
    escrow::{Answer, Event, Findings, Outcome, Owed, Terms},
    ledger::Record,
};

use crate::host::*;

const ENDS: [End; 3] = [End::Committed, End::Refunded, End::Dropped];

#[derive(Clone, PartialEq, Eq, Hash, Debug)]
struct World {
    row: Row,
    is_in_doubt: bool,
    /// The ledgers that have agreed, or whose hold a record shows.
    agreed: u8,
    /// It has been restored, and has yet to end.
    was_restored: bool,
}

fn answers() -> Vec<Answered> {
    let reasons = [Kind::Other, Kind::NotAllowed, Kind::Unavailable, Kind::IdUsed].map(Reason);
    let mut objections = vec![Objection::Lost, Objection::Deferred, Objection::Screening];
    objections.extend([true, false].map(Objection::Paid));
    objections.extend(reasons[..2].iter().copied().map(Objection::Declined));
    objections.extend(reasons.map(Objection::Refused));
    let failures = [(true, false, false), (false, true, false), (false, true, true), (false, false, false)];
    let failures = failures.into_iter().chain([(false, false, true)]);
    let failures =
        failures.map(|(is_busy, is_lost, may_have_run)| Err(failure(is_busy, is_lost, may_have_run)));
    objections
        .into_iter()
        .map(|it| Ok(Some(it)))
        .chain([Ok(None), Err(shared_trap())])
        .chain(failures)
        .collect()
}

fn in_doubt_events(attempt: &Try, is_remote: &'static [bool]) -> Vec<Event<'static, Layout>> {
    let mut events = Vec::new();
    for (part, &is_remote) in is_remote.iter().enumerate() {
        let unended = [Record::Nothing, Record::Screening, Record::Held, Record::Declined];
        for record in unended.into_iter().chain(ENDS.map(Record::Ended)) {
            events.extend([true, false].map(|is_whole| Event::Reported {
                part,
                record,
                is_whole,
                is_remote,
            }));
        }
    }
    let plain = Findings { is_remote, ..Findings::default() };
    events.extend([plain, Findings { may_be_said: true, ..plain }].map(Event::Judged));
    if attempt.has_when {
        events.push(Event::Judged(Findings { marked: is_remote.iter().position(|it| *it), ..plain }));
        events.push(Event::Judged(Findings { is_logged_funded: true, ..plain }));
        events.push(Event::Judged(Findings { logged_end: Some(End::Refunded), ..plain }));
    }
    if attempt.witnessed.is_some() {
        events.extend(ENDS.map(|end| Event::Testified(Some(end), ())));
        events.extend(attempt.has_when.then_some(Event::Testified(None, ())));
    }
    events
}

fn usual_events(attempt: &Try) -> Vec<Event<'static, Layout>> {
    let mut events = vec![Event::Cancel, Event::Drop(OTHER), Event::Disowned, Event::VoteVoided];
    events.push(Event::Explained(Reason(Kind::RefundedBefore)));
    for (place, part) in attempt.parts().iter().enumerate() {
        if let Some(owed) = attempt.owes(place) {
            events.extend([Event::Sent(place), Event::Unsent(place, failure(false, true, false))]);
            events.extend((owed == Owed::Recall).then_some(Event::RecalledElsewhere(place)));
        }
        if attempt.parts().iter().all(|it| !it.is_sent) {
            events.push(Event::FoundPaid(place, true));
        }
        if part.is_sent {
            for is_vote in [false, true] {
                events.extend(answers().into_iter().map(|it| heard(attempt.terms, place, it, is_vote)));
            }
            events.push(Event::AskAgain(place));
            events.extend(attempt.waives_votes(|it| it == place).then_some(Event::VoteWaived(place)));
        }
        events.extend([true, false].map(|had_confirmed| Event::Gone { part: place, had_confirmed }));
    }
    if attempt.has_when {
        events.extend([Event::Fulfilled(0), Event::Refund(OTHER)]);
    }
    events.extend(attempt.awaits_release().then_some(Event::Released));
    events.extend(attempt.needs_search().then_some(Event::Sought));
    if attempt.witnessed.is_some_and(|it| it.is_sought) {
        events.extend([Event::Found(attempt.end(), Some(())), Event::Found(attempt.end(), None)]);
        events.extend(attempt.has_when.then_some(Event::Found(None, Some(()))));
    }
    events
}

/// One event, as a host takes it.
fn crank(before: &World, layout: Layout, event: Event<Layout>, clock: Clock) -> World {
    let (mut attempt, mut world) = (before.row.open(layout), before.clone());
    match event {
        Event::Heard { part, answer: Ok(None), .. } | Event::Reported { part, record: Record::Held, .. } => {
            world.agreed |= 1 << part
        }
        Event::Doubted { .. } | Event::Rebuilt => (world.is_in_doubt, world.was_restored) = (true, true),
        Event::Judged(_) => world.is_in_doubt = false,
        _ => {}
    }
    let is_failure = matches!(event, Event::Heard { answer: Err(_), .. } | Event::Unsent(..));
    attempt.apply(event);
    let end = attempt.end();
    if is_failure && before.row.head.end().is_none() {
        assert!(matches!(end, None | Some(End::Dropped)), "a failed message is no verdict");
    }
    attempt.advance(Some(&clock).filter(|_| !world.is_in_doubt));
    if end.is_none() && attempt.end() == Some(End::Committed) {
        assert!(clock == IN_TIME && attempt.due.is_some(), "it commits in time, and after its condition");
        assert!(world.agreed.count_ones() as usize == layout.0.len(), "it commits with every hold");
    }
    if before.row.head.end().is_none() && !world.was_restored {
        assert!(end != Some(End::Committed), "only a record can make an event commit it");
    }
    if let Some(outcome) = attempt.proven_outcome() {
        let mut payers = (0..layout.0.len()).filter(|&part| layout.pays(part));
        let is_freed = payers.all(|part| attempt.owes(part).is_none() && !attempt.parts()[part].is_sent);
        assert!(outcome != Outcome::Refunded || is_freed, "a refund needs every payer");
        assert!(attempt.unwitnessed().is_none(), "an outcome needs its witness");
        attempt.apply(Event::Listed);
    }
    if attempt.answer(false) == Some(Answer::Refusal) {
        assert!(attempt.end() != Some(End::Committed), "a commit is never said to have moved nothing");
        if attempt.answer(true).is_some() {
            attempt.apply(Event::Answered { is_refusal: true });
        }
    }
    for owed in (0..layout.0.len()).filter_map(|part| attempt.owes(part)) {
        match owed {
            Owed::End { end, .. } => assert_eq!(Some(end), attempt.end()),
            _ => assert!(attempt.end() != Some(End::Committed) && !attempt.is_finished()),
        }
    }
    if attempt.end().is_some() {
        (world.agreed, world.was_restored) = (0, false);
    }
    World { row: Row::of(attempt), ..world }
}

fn visit(layout: Layout, has_when: bool) {
    let is_remote = &*Vec::from_iter((0..layout.0.len()).map(|part| layout.is_remote(part))).leak();
    let first =
        World { row: Row::of(begin(layout, has_when)), is_in_doubt: false, agreed: 0, was_restored: false };
    let states = search(first.clone(), |world| {
        let attempt = world.row.open(layout);
        if attempt.is_finished() {
            return Vec::new();
        }
        let events = || match world.is_in_doubt {
            true => in_doubt_events(&attempt, is_remote),
            false => usual_events(&attempt),
        };
        let mut next = vec![crank(world, layout, Event::Doubted { needs_witness: false }, IN_TIME)];
        next.extend((*world == first).then(|| crank(world, layout, Event::Rebuilt, IN_TIME)));
        let clocks = if attempt.end().is_none() { &[IN_TIME, LATE, UNSURE][..] } else { &[IN_TIME] };
        for &clock in clocks {
            next.extend(events().into_iter().map(|event| crank(world, layout, event, clock)));
        }
        next
    });
    for outcome in [Outcome::Committed, Outcome::Refunded] {
        assert!(states.iter().any(|(world, _)| world.row.head.outcome() == outcome));
    }
    println!("{layout:?}, has_when {has_when}: {} states", states.len());
}

#[test]
fn nothing_that_is_said_breaks_a_payment() {
    ["p", "P", "pr", "Pr", "pR", "PR", "pp"].into_iter().for_each(|layout| visit(Layout(layout), false));
}

#[test]
fn nothing_that_is_said_breaks_a_deal() {
    ["p", "P", "pr", "Pr", "pR", "PR"].into_iter().for_each(|layout| visit(Layout(layout), true));
}
