//! Whether each call to a bank ended as it had to, and whether its answers agree with each other and with the books.

use foldhash::HashMap;

use super::{Findings, Paid, Run, Track};
use crate::{
    check::outcomes::CLOCK_SLACK,
    history::{Answer, Decision},
    plan::{Micros, Part},
    workload::Kind,
};

/// How long a hub gives a settlement.
const TIMEOUT: Micros = 60_000_000;
const NO_FUNDS: &str = "insufficient_funds";
/// A refund whose cause is no longer known.
const REFUNDED_BEFORE: &str = "refunded_before";

/// A return that came before its payment, or before its earlier part. Another try may be paid.
fn is_early(answer: &Answer) -> bool {
    matches!(answer, Answer::Declined(code) if code == "no_payment" || code == "part_missing")
}

/// Whether it ended in a way that its kind calls for. [`check`] says whether a return was rightly declined.
pub fn ended_well(track: &Track) -> bool {
    match track.answer() {
        Some(Answer::Paid { .. }) => true,
        Some(Answer::Refunded(_)) => track.op.kind == Kind::NoFunds,
        Some(Answer::Declined(_)) => matches!(track.op.kind, Kind::WrongName | Kind::NoAlias | Kind::Return),
        _ => false,
    }
}

/// How an answer to what was asked at `sent` goes against the first outcome, if it does.
pub fn contradiction(track: &Track, sent: Micros, answer: &Answer) -> Option<&'static str> {
    let (known, first) = track.outcome.as_ref()?;
    let was_known = *known < sent;
    match (first, answer) {
        _ if first == answer || is_early(first) || is_early(answer) && !was_known => None,
        (Answer::Refunded(one), Answer::Refunded(other))
            if one == REFUNDED_BEFORE || other == REFUNDED_BEFORE =>
        {
            None
        }
        (_, Answer::Pending) if was_known => Some("an outcome became open again"),
        (Answer::Paid { .. } | Answer::Refunded(_), Answer::Unknown) if was_known => {
            Some("an accepted ID was forgotten")
        }
        _ => answer.is_outcome().then_some("an outcome changed"),
    }
}

pub fn against_books(
    run: &Run,
    track: &Track,
    is_paid: bool,
    findings: &mut Findings,
    example: impl Fn() -> String,
) {
    let [refunded, committed] = track.called.map(|called| called.is_some());
    let stands = is_paid || !committed || run.faults.may_be_forgotten(track);
    findings.require(stands, 7, "a payment that was confirmed is not in the books", &example);
    let was_declined = match track.answer() {
        Some(answer) if is_early(answer) => !track.repeated,
        Some(Answer::Declined(_) | Answer::Rejected { .. }) => true,
        _ => refunded && !run.faults.may_undo(track, Decision::Refunded),
    };
    findings.require(!(was_declined && is_paid), 7, "a payment that was declined moved money", &example);
}

pub fn check(run: &Run, paid: &Paid, findings: &mut Findings) {
    let mut debits = HashMap::<_, i64>::default();
    // The places of each payment's returns.
    let mut returns = HashMap::<u64, Vec<usize>>::default();
    for (place, op) in run.tracks.iter().map(|track| &track.op).enumerate() {
        if !op.kind.calls_for_refund() {
            *debits.entry((op.origin, op.legs[0].account)).or_default() += op.legs[1].amount;
        }
        op.returns.inspect(|of| returns.entry(of.payment).or_default().push(place));
    }
    let amount_paid = |place: usize| if paid[place] { run.tracks[place].op.legs[1].amount } else { 0 };
    let left_of = |payment: u64| {
        run.place(payment).map_or(0, amount_paid)
            - returns[&payment].iter().copied().map(amount_paid).sum::<i64>()
    };
    for &payment in returns.keys() {
        let excused = run.track(payment).is_some_and(|track| run.faults.may_be_forgotten(track));
        let example = || format!("{} too much of operation {payment}", -left_of(payment));
        findings.require(left_of(payment) >= 0 || excused, 7, "returns exceed their payment", example);
    }
    for track in &run.tracks {
        let op = &track.op;
        let example =
            || format!("{op:?} got {:?}; its last error was {:?}", track.answer(), track.last_error);
        let Some((ended, answer)) = &track.outcome else {
            let excused = track.client_down || run.faults.needs_what_is_gone(track);
            findings.require(excused, 1, "an operation never got an outcome", example);
            continue;
        };
        // Whether another call's client knew of its commit before this one was first sent.
        let was_paid_by_then = |other: &Track| {
            let is_earlier = other.ended().map(|ended| ended + CLOCK_SLACK) < track.sent;
            other.is_committed() && is_earlier && !run.faults.may_be_forgotten(other)
        };
        let is_return_declined_rightly = |Part { payment, part }, code: &str| match code {
            "no_payment" => !run.track(payment).is_some_and(was_paid_by_then),
            "part_missing" => part > 1 && !was_paid_by_then(&run.tracks[returns[&payment][0]]),
            "exceeds_payment" => {
                let may_have_been_paid = |place: &usize| run.faults.may_be_forgotten(&run.tracks[*place]);
                op.legs[1].amount > left_of(payment)
                    || part > 1 && returns[&payment].iter().any(may_have_been_paid)
            }
            _ => false,
        };
        let is_right = match (answer, op.kind) {
            (Answer::Paid { account, to }, _) => {
                let is_as_asked = (*account, *to) == (op.legs[0].account, op.legs[1]);
                findings.require(is_as_asked, 7, "an answer names another account or amount", example);
                !op.kind.calls_for_refund()
            }
            (Answer::Refunded(_), Kind::WrongName | Kind::NoAlias) => false,
            (Answer::Refunded(code), kind) => {
                let could_run_out = kind == Kind::NoFunds
                    || debits[&(op.origin, op.legs[0].account)] > run.workload.opening_balance;
                let timed_out = ended + CLOCK_SLACK >= op.at + TIMEOUT;
                match code.as_str() {
                    NO_FUNDS => could_run_out,
                    REFUNDED_BEFORE => could_run_out || timed_out || run.faults.excuses_any(track),
                    "timed_out" => timed_out,
                    _ => run.faults.excuses_any(track),
                }
            }
            (Answer::Declined(code), Kind::WrongName) => code == "name_mismatch",
            (Answer::Declined(code), Kind::NoAlias) => code == "no_alias",
            (Answer::Declined(code), _) => op.returns.is_some_and(|of| is_return_declined_rightly(of, code)),
            _ => false,
        };
        let awaited = op.returns.and_then(|of| match answer {
            Answer::Declined(code) if code == "no_payment" => run.track(of.payment),
            _ => Some(&run.tracks[returns[&of.payment][0]]).filter(|_| is_early(answer) && of.part > 1),
        });
        let is_stale = awaited.is_some_and(|it| run.faults.may_be_unfenced(it, op.origin, *ended));
        findings.require(is_right || is_stale, 7, "a call to a bank got the wrong answer", example);
    }
}
