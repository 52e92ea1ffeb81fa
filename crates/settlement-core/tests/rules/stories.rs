//! What the searches cannot see: which of several safe things the escrow does, and what that costs.

use vatkeep_settlement_core::{
    End,
    escrow::{Answer, Attempt, Event, Findings, Head, Outcome, Owed, Part, Site, Terms},
    ledger::Record,
};

use crate::host::*;

fn exchange(attempt: &mut Try, part: usize, objection: Option<Objection>, clock: Clock) {
    attempt.apply(Event::Sent(part));
    attempt.apply(heard(attempt.terms, part, Ok(objection), false));
    attempt.advance(Some(&clock));
}

#[test]
fn the_last_vote_commits_up_to_the_last_millisecond_that_is_sure() {
    let end_at = |now, uncounted| {
        let mut attempt = begin(Layout("p"), false);
        exchange(&mut attempt, 0, None, Clock { now, uncounted });
        attempt.end().unwrap()
    };
    assert_eq!(end_at(TIMEOUT_MS, 0), End::Committed);
    assert_eq!(end_at(TIMEOUT_MS + 1, 0), End::Refunded);
    assert_eq!(end_at(TIMEOUT_MS - 10, 10), End::Committed);
    assert_eq!(end_at(TIMEOUT_MS - 1001, 1002), End::Dropped);
}

#[test]
fn a_try_whose_timeout_is_within_a_short_doubt_neither_commits_nor_ends_before_that() {
    for (left_ms, uncounted) in [(0, 1), (10, 11), (1000, 1001)] {
        let mut attempt = begin(Layout("p"), false);
        exchange(&mut attempt, 0, None, Clock { now: TIMEOUT_MS - left_ms, uncounted });
        attempt.advance(Some(&Clock { now: TIMEOUT_MS, uncounted }));
        assert_eq!(attempt.end(), None);
        attempt.advance(Some(&Clock { now: TIMEOUT_MS + 1, uncounted }));
        assert_eq!(attempt.end(), Some(End::Refunded));
    }
}

#[test]
fn after_an_outage_an_item_is_dropped_unless_the_wall_clock_says_that_it_is_late() {
    let end_after = |uncounted| {
        let head = Head { is_item: true, ..Head::new(0, TIMEOUT_MS, false) };
        let mut item = Attempt::begin(Layout("p"), head, vec![Part::default()]);
        exchange(&mut item, 0, None, Clock { now: 0, uncounted });
        item.end()
    };
    assert_eq!(end_after(2 * TIMEOUT_MS), Some(End::Dropped));
    assert_eq!(end_after(4 * TIMEOUT_MS), None);
}

#[test]
fn a_late_try_that_may_wait_is_dropped_and_answered_without_its_payee() {
    let mut attempt = begin_waiting(Layout("pr"));
    attempt.apply(Event::Sent(1));
    exchange(&mut attempt, 0, None, LATE);
    assert_eq!((attempt.end(), attempt.answer(false)), (Some(End::Dropped), None));
    exchange(&mut attempt, 0, None, LATE);
    assert_eq!(attempt.answer(false), Some(Answer::Refusal));
}

#[test]
fn a_repeat_is_committed_once_every_ledger_has_confirmed_its_legs() {
    let mut repeat = begin(Layout("pr"), false);
    exchange(&mut repeat, 0, Some(Objection::Paid(true)), IN_TIME);
    exchange(&mut repeat, 0, None, IN_TIME);
    assert_eq!((repeat.owes(1), repeat.proven_outcome()), (Some(Owed::Recall), None));
    exchange(&mut repeat, 1, None, IN_TIME);
    assert_eq!(repeat.proven_outcome(), Some(Outcome::Committed));
}

#[test]
fn no_ledger_is_asked_about_a_repeat_once_another_cannot_say() {
    let mut repeat = begin(Layout("pr"), false);
    exchange(&mut repeat, 0, Some(Objection::Paid(true)), IN_TIME);
    assert_eq!(repeat.owes(1), Some(Owed::Recall));
    exchange(&mut repeat, 0, Some(Objection::Refused(OTHER)), IN_TIME);
    assert!(!repeat.owes_anything() && repeat.is_finished() && repeat.proven_outcome().is_none());
}

#[test]
fn a_try_that_is_put_off_makes_way_once_its_payer_is_free_and_passes_on_a_cancel() {
    let mut attempt = begin(Layout("pr"), false);
    exchange(&mut attempt, 1, Some(Objection::Deferred), IN_TIME);
    exchange(&mut attempt, 0, None, IN_TIME);
    attempt.apply(Event::Cancel);
    assert!(attempt.is_deferred() && !attempt.makes_way());
    exchange(&mut attempt, 0, None, IN_TIME);
    assert!(attempt.makes_way() && attempt.was_cancelled() && attempt.answer(true).is_none());
}

#[test]
fn a_deal_beside_its_escrow_is_funded_and_freed_only_once_another_kernel_knows() {
    let mut deal = begin(Layout("Pr"), true);
    (0..2).for_each(|part| exchange(&mut deal, part, None, IN_TIME));
    assert_eq!((deal.is_funded(), deal.owes(1)), (false, Some(Owed::Mark)));
    exchange(&mut deal, 1, None, IN_TIME);
    assert!(deal.is_funded());

    deal.apply(Event::Cancel);
    deal.advance(Some(&IN_TIME));
    assert!(deal.owes(0).is_none() && deal.awaits_release());
    exchange(&mut deal, 1, None, IN_TIME);
    assert_eq!(deal.owes(0), Some(Owed::End { end: End::Refunded, with_share: false }));
}

#[test]
fn after_a_restore_a_payer_that_is_not_whole_must_confirm_a_deals_hold() {
    for is_whole in [true, false] {
        let mut deal = begin(Layout("pr"), true);
        deal.apply(Event::Rebuilt);
        for part in 0..2 {
            deal.apply(Event::Reported { part, record: Record::Held, is_whole, is_remote: true });
        }
        deal.apply(Event::Judged(Findings { is_remote: &[true; 2], ..Findings::default() }));
        assert_eq!(deal.is_funded(), is_whole);
        assert_eq!([0, 1].map(|part| deal.owes(part).is_some()), [!is_whole, false]);
    }
}

/// Terms that are still packed.
struct Packed;

impl Terms for Packed {
    type Reason = Reason;
    type Owner = bool;
    type Witness = ();

    fn pays(&self, _: usize) -> bool {
        panic!("unpacked")
    }

    fn timeout_ms(&self) -> u64 {
        panic!("unpacked")
    }

    fn submitted_ms(&self) -> u64 {
        panic!("unpacked")
    }

    fn site(&self, _: usize) -> Site {
        panic!("unpacked")
    }

    fn is_sound(_: &bool) -> bool {
        true
    }
}

#[test]
fn a_batch_commits_in_two_flat_passes_over_one_list_of_parts_without_its_terms() {
    let mut heads = [Head::new(0, TIMEOUT_MS, false); 100];
    let mut parts = [Part::default(); 200];
    for expected in [Owed::Reserve { is_firm: false }, Owed::End { end: End::Committed, with_share: false }] {
        for (head, parts) in heads.iter_mut().zip(parts.chunks_mut(2)) {
            let mut attempt = Attempt::resume(Packed, *head, parts);
            for part in 0..2 {
                assert_eq!(attempt.owes(part), Some(expected));
                attempt.apply(Event::Sent(part));
                attempt.apply(Event::Heard { part, answer: Ok(None), is_vote: false, is_remote: true });
            }
            attempt.advance(Some(&IN_TIME));
            if attempt.proven_outcome().is_some() {
                attempt.apply(Event::Listed);
            }
            *head = attempt.into_stored().1;
        }
    }
    assert!(heads.iter().all(|head| head.outcome() == Outcome::Committed));
}

#[test]
fn every_byte_is_a_part() {
    assert!((0..=u8::MAX).all(|byte| Part::from_byte(byte).to_byte() == byte));
}
