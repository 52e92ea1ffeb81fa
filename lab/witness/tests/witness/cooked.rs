//! Doctorings of a trade's books.

use serde_json::json;
use vatkeep_witness::{
    lateness::Succession,
    record::{Answer, Error, Hold},
    trade::{Books, Payment},
};

use crate::doctored::{Doctoring, error};

pub const ANY_BOOKS: &[Doctoring<Books>] = &[
    ("no money moves unasked", |it| it.payments.clear()),
    ("an ID is paid whole and once, or not at all", |it| drop(it.ledgers[0].followed.pop())),
    ("an ID is paid whole and once, or not at all", |it| it.ledgers[0].followed.extend_from_within(..)),
    ("what is called committed is paid", |it| unpay(it, &[])),
    ("what is called committed is paid", |it| unpay(it, &[0, 1])),
    ("what is called committed is paid", |it| {
        it.payments.entry("deal".into()).or_default().rulings.push((0..=0, "committed".into()))
    }),
    ("what is called refunded is not paid", |it| {
        paid(it).tries[0].1 = Answer::Result(json!({"outcome": "refunded"}))
    }),
    ("nothing is paid unless its question is answered", |it| {
        let paid = paid(it);
        (paid.asked_at, paid.replies) = (Some(0), vec![(0..=0, false)]);
    }),
    ("only one reply to a question counts", |it| {
        let paid = paid(it);
        (paid.asked_at, paid.replies) = (Some(0), vec![(0..=0, true); 2]);
    }),
    ("a new settlement fails only in an outage, or for room", |it| {
        paid(it).tries[0].1 = error("Threw", false)
    }),
    ("a new settlement fails only in an outage, or for room", |it| drop_as_late(it, 20, (1, 5))),
    ("a new settlement fails only in an outage, or for room", |it| drop_as_late(it, 20, (0, 10))),
    ("a new settlement fails only in an outage, or for room", |it| {
        it.faults.extend([(1, 0..=9, Succession::Blind), (0, 10..=19, Succession::Blind)]);
        drop_as_late(it, 2000, (0, 5))
    }),
    ("a new settlement fails only in an outage, or for room", |it| {
        it.faults.push((0, 0..=9, Succession::Failover));
        drop_as_late(it, 2000, (0, 5))
    }),
    ("a new settlement fails only in an outage, or for room", |it| {
        it.faults.push((0, 0..=9, Succession::Orderly));
        drop_as_late(it, 20, (0, 5))
    }),
    ("a new settlement fails only in an outage, or for room", |it| {
        it.takeovers = vec![(0, 5), (1, 5)];
        let paid = paid(it);
        (paid.timeout_ms, paid.tries) = (Some(20), vec![(0..=9, late())]);
    }),
    ("a new settlement fails only in an outage, or for room", |it| {
        it.takeovers = vec![(0, 5), (1, 5)];
        let paid = paid(it);
        (paid.timeout_ms, paid.tries) = (Some(20), vec![(0..=9, late()); 2]);
    }),
    ("only a restore leaves a deal without its `when`", |it| {
        let paid = paid(it);
        (paid.asked_at, paid.lost_when) = (Some(0), true);
    }),
    ("only a restore leaves a deal without its `when`", |it| {
        it.losses.extend([(0, 0..=u64::MAX), (1, 0..=u64::MAX)]);
        let paid = paid(it);
        (paid.asked_at, paid.lost_when) = (None, true);
    }),
    ("a key has one outcome", |it| {
        paid(it).look_ups.push((0..=0, Answer::Done(true), Answer::Pending(true)))
    }),
    ("a true repeat is not called another payment", |it| {
        let Answer::Error(error) = error("Threw", false) else { unreachable!() };
        paid(it).tries.push((0..=0, Answer::Error(Error { data: Some(json!({"code": "id_used"})), ..error })))
    }),
    ("only a restore loses an open deal", |it| paid(it).denial = Some(0..=0)),
    ("an escrow ends each settlement as its ledgers do", |it| it.escrows[0].settlements[0].in_doubt.push(0)),
    ("an escrow ends each settlement as its ledgers do", |it| unpay(it, &[0, 1, 2])),
    ("an escrow lists each true outcome once", |it| it.escrows[0].followed.extend_from_within(..1)),
    ("a follower ends with every outcome", |it| drop(it.escrows[0].followed.pop())),
    ("a follower ends with every line", |it| drop(it.ledgers[0].followed.remove(0))),
    ("no money stays held", |it| {
        it.ledgers[0].holds.push(Hold { id: "left".into(), leg: 0, account: 0, amount: -1 })
    }),
    ("a balance is its lines, and is overdrawn only by credits that were lost", |it| {
        let ledger = &mut it.ledgers[0];
        ledger.followed[0].amount -= 1 + std::mem::replace(&mut ledger.balances[0].balance, -1);
    }),
    ("a mandate's position is the sum of its legs", |it| it.ledgers[0].mandates[0].net += 1),
    ("only a lost credit leaves a conflict", |it| {
        it.ledgers[0].conflicts.push("account 0 is overdrawn".into())
    }),
    ("money is conserved", |it| it.ledgers[0].balances[0].balance += 1),
    ("no alarm or difference is left", |it| it.alarms.push("overdue_hold".into())),
];

fn paid(books: &mut Books) -> &mut Payment {
    let says_so = |(_, answer): &(_, Answer)| answer.result().is_some_and(|it| it["outcome"] == "committed");
    books.payments.values_mut().find(|it| it.tries.first().is_some_and(says_so)).expect("every run has one")
}

fn late() -> Answer {
    let Answer::Error(error) = error("Threw", false) else { unreachable!() };
    let data = Some(json!({"code": "busy", "repeat": true}));
    Answer::Error(Error { message: "the escrow could not measure an outage".into(), data, ..error })
}

/// At the first escrow.
fn drop_as_late(books: &mut Books, timeout_ms: u64, takeover: (usize, u64)) {
    let payment =
        Payment { timeout_ms: Some(timeout_ms), tries: vec![(0..=9, late())], ..Payment::default() };
    books.payments.insert("late".into(), payment);
    books.takeovers.push(takeover);
}

/// As if no line had outlasted the loss of these kernels' whole histories.
fn unpay(books: &mut Books, lost: &[usize]) {
    books.ledgers.iter_mut().for_each(|ledger| ledger.followed.clear());
    books.losses.extend(lost.iter().map(|kernel| (*kernel, 0..=u64::MAX)));
}
