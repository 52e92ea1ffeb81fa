//! Each of a ledger's events, on every record and with every answer that its books can give.

use vatkeep_settlement_core::{
    End, Kind,
    ledger::{self, Effect, Entry, Record, Standing, Step},
};

use crate::host::*;

const ENDS: [End; 3] = [End::Committed, End::Refunded, End::Dropped];

fn records() -> impl Iterator<Item = Record> {
    [Record::Nothing, Record::Screening, Record::Held, Record::Declined]
        .into_iter()
        .chain(ENDS.map(Record::Ended))
}

fn all_facts() -> Vec<Facts> {
    let keys = [Objection::Paid(true), Objection::Declined(OTHER), Objection::Refused(OTHER)];
    let kinds = [Kind::InsufficientFunds, Kind::OverLimit, Kind::OverAccountLimit, Kind::Other];
    let funds = kinds.map(|kind| Objection::Declined(Reason(kind))).into_iter().chain([Objection::Deferred]);
    let mut all = Vec::new();
    for keys in keys.map(Some).into_iter().chain([None]) {
        for funds in funds.clone().map(Some).chain([None]) {
            all.extend((0..32).map(|bits| {
                let [is_open, has_mandate, has_payers, is_screened, is_behind_offers] =
                    std::array::from_fn(|nth| bits >> nth & 1 == 1);
                Facts {
                    is_open,
                    keys,
                    has_mandate,
                    has_payers,
                    funds,
                    is_screened,
                    is_behind_offers,
                    ..WILLING
                }
            }));
        }
    }
    all
}

fn may_call_unpaid(facts: &Facts) -> bool {
    facts.is_open && facts.has_payers && matches!(facts.keys, None | Some(Objection::Declined(_)))
}

#[test]
fn a_reserve_holds_just_what_was_set_aside_and_declines_only_an_unpaid_id() {
    for (mut facts, may_wait) in all_facts().into_iter().flat_map(|facts| [(facts, false), (facts, true)]) {
        let Step { effect, answer } = ledger::reserve(may_wait, &mut facts);
        let record = effect.map_or(Record::Nothing, |effect| Record::Nothing.after(effect));
        assert_eq!(record.is_held(), facts.has_set_aside, "{facts:?}");
        assert_eq!(
            record.is_held(),
            facts.is_open && facts.has_mandate && facts.keys.or(facts.funds).is_none()
        );
        assert_eq!(record == Record::Held, answer.is_ok(), "{facts:?}");
        assert_eq!(record == Record::Screening, answer == Err(Objection::Screening), "{facts:?}");
        let Err(Objection::Declined(Reason(kind))) = answer else {
            assert!(record != Record::Declined, "{facts:?}");
            continue;
        };
        assert!(may_call_unpaid(&facts), "{facts:?}");
        assert_eq!(record == Record::Declined, facts.has_mandate, "{facts:?}");
        assert!(!may_wait || !matches!(kind, Kind::InsufficientFunds | Kind::OverLimit), "{facts:?}");
        assert!(!facts.is_behind_offers || !matches!(kind, Kind::InsufficientFunds | Kind::OverAccountLimit));
    }
}

#[test]
fn an_end_is_final_may_be_repeated_and_is_confirmed_only_if_it_is_so() {
    for (facts, before, end) in all_facts()
        .into_iter()
        .flat_map(|facts| records().flat_map(move |it| ENDS.map(|end| (facts, it, end))))
    {
        for (with_share, is_pruned) in [(false, false), (false, true), (true, false), (true, true)] {
            let take = |record| ledger::end(record, end, with_share.then_some(&mut { facts }), is_pruned);
            let Step { effect, answer } = take(before);
            let after = effect.map_or(before, |effect| before.after(effect));
            let case = format!("{before:?} {end:?} {with_share} {is_pruned} {facts:?}");
            assert!(!after.is_held(), "{case}");
            assert_eq!(take(after), Step { effect: None, answer }, "{case}");
            assert!(effect != Some(Effect::Refund) || may_call_unpaid(&facts) && facts.has_mandate, "{case}");
            let is_so = match (end, after) {
                (End::Committed, Record::Nothing) => is_pruned,
                (End::Refunded, Record::Nothing) => !with_share,
                (End::Refunded, Record::Declined) => true,
                (End::Dropped, _) => after != Record::Ended(End::Committed),
                _ => after == Record::Ended(end),
            };
            assert_eq!(answer.is_ok(), is_so, "{case}");
        }
    }
}

#[test]
fn a_closed_ledger_has_a_refund_repeated_since_it_may_have_confirmed_that() {
    let mut closed = Facts { is_open: false, ..WILLING };
    let step = ledger::end(Record::Nothing, End::Refunded, Some(&mut closed), false);
    assert_eq!(step, Step { effect: None, answer: Err(Objection::Lost) });
}

#[test]
fn a_book_only_adds_and_may_be_repeated() {
    let mut entries = Vec::from(ENDS.map(Entry::End));
    for end in ENDS.map(Some).into_iter().chain([None]) {
        let places = [(true, false), (false, false), (false, true)];
        entries.extend(places.map(|(in_gap, is_pruned)| Entry::Try { end, in_gap, is_pruned }));
    }
    for (before, &entry) in records().flat_map(|record| entries.iter().map(move |entry| (record, entry))) {
        let after = before.take_entry(entry).map_or(before, |effect| before.after(effect));
        assert_eq!(after.take_entry(entry), None, "{before:?} {entry:?}");
        let expected = match (before, entry) {
            (Record::Declined | Record::Ended(_), _) | (Record::Nothing, Entry::End(_)) => before,
            (_, Entry::End(end) | Entry::Try { end: Some(end), in_gap: true, .. }) => Record::Ended(end),
            (_, Entry::Try { end: Some(End::Refunded), is_pruned: false, .. }) => {
                Record::Ended(End::Refunded)
            }
            (Record::Nothing, Entry::Try { end: None, in_gap: true, .. }) => Record::Held,
            _ => before,
        };
        assert_eq!(after, expected, "{before:?} {entry:?}");
    }
}

#[test]
fn only_a_sound_deal_is_confirmed_and_only_a_freed_one_gives_way() {
    for standing in [Standing::Sound, Standing::Unsure, Standing::KeyTaken, Standing::Freed] {
        let Step { effect, answer } = ledger::confirm::<Reason, bool>(true, || standing);
        assert_eq!(answer.is_ok(), standing == Standing::Sound);
        assert_eq!(effect == Some(Effect::DeclineHold), standing == Standing::Freed);
        assert_eq!(matches!(answer, Err(Objection::Declined(_))), standing == Standing::Freed);
        assert_eq!(
            Record::Held.reported(|| standing == Standing::KeyTaken) == Record::Held,
            standing != Standing::KeyTaken
        );
        let second_reserve = ledger::confirm::<Reason, bool>(false, || standing);
        assert_eq!(second_reserve, Step { effect: None, answer: Err(Objection::Refused(OTHER)) });
    }
}

#[test]
fn a_share_is_declined_only_if_none_of_its_keys_may_have_paid() {
    let (refunded, paid) = (Err(Objection::Declined(OTHER)), Err(Objection::Paid(true)));
    assert_eq!(ledger::weigh_keys([refunded, Ok(())]), refunded);
    assert_eq!(ledger::weigh_keys([refunded, paid, refunded]), paid);
}

#[test]
#[should_panic = "ends once"]
fn an_effect_that_would_change_an_end_panics() {
    Record::Ended(End::Refunded).after(Effect::End(End::Committed));
}
