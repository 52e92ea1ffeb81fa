//! Whether each outcome is true: its value, its code and its effect.

use serde_json::json;
use vatkeep_abi::{
    Code,
    Effect::{self, DidNotRun, InDoubt, Ran},
};

use super::{Call, Facts};
use crate::{
    Promise::{Disks, Rejections, Settling},
    Verdict,
    record::{Answer, Deed, End, Failure, FaultKind, Outcome},
};

const RESTARTED: Code = Code::PeerRestarted { state_lost: false };
const STATE_LOST: Code = Code::PeerRestarted { state_lost: true };
/// The default deadline runs on a steady clock, and a diary's times come from the wall clock.
pub const CLOCKS_DIFFER_MS: u64 = 50;
/// A slow vat may shed a call that has waited this long.
const SHED_MS: u64 = 30_000;

pub fn judge(facts: &Facts, verdict: &mut Verdict) {
    for call in facts.calls.values() {
        let example = || facts.story(call);
        let told = told(facts, call, verdict);
        let mut final_words = told.iter().filter(|(outcome, _)| !is_loss(*outcome));
        if let Some((first, _)) = final_words.next() {
            for (other, _) in final_words {
                verdict.require(Settling, "all who hold a promise see one outcome", other == first, example);
            }
        }
        for (outcome, at_ms) in told {
            match outcome {
                Outcome::Value(value) => fulfilled(facts, call, value, verdict),
                Outcome::Rejected(code, effect) => rejected(facts, call, code, effect, at_ms, verdict),
            }
        }
        resolver(facts, call, verdict);
    }
    dead_letters(facts, verdict);
}

fn dead_letters(facts: &Facts, verdict: &mut Verdict) {
    for (life, lived) in facts.record.lives.iter().enumerate() {
        for &(id, effect) in &lived.dead_letters {
            let Some(call) = facts.calls.get(&id) else {
                verdict.require(Disks, "a dead letter is a call that was sent", false, || id.to_string());
                continue;
            };
            let example = || format!("{effect:?} at life {life}: {}", facts.story(call));
            let is_true = effect == InDoubt || effect == DidNotRun && facts.ran(id).is_none();
            verdict.require(Disks, "a dead letter's effect is true", is_true, example);
            // A call to a promise may be a relay's letter.
            if !lived.lost && call.sender.is_some_and(|(_, _, errand)| errand.via.is_empty()) {
                let told = facts.about(id).filter_map(|seen| match seen.line.deed {
                    Deed::Heard(outcome) | Deed::Failed(outcome) => Some(outcome),
                    _ => None,
                });
                let agrees = told.eq([Outcome::Rejected(STATE_LOST, effect)]);
                verdict.require(
                    Disks,
                    "a dead letter's sender was told the same, and no more",
                    agrees,
                    example,
                );
            }
        }
    }
}

fn is_loss(outcome: Outcome) -> bool {
    matches!(outcome, Outcome::Rejected(STATE_LOST, _))
}

/// Whether a client's call can have been open in a store that was copied or restored, whose kernel must then doubt it.
fn was_open_in_a_copy(facts: &Facts, call: &Call, answered_ms: u64) -> bool {
    let faults = facts.record.faults.iter().filter(|fault| fault.kernel == call.kernel);
    faults
        .filter(|fault| matches!(fault.kind, FaultKind::Move | FaultKind::Restore))
        .filter_map(|fault| fault.dead_ms)
        .filter(|dead_ms| *dead_ms <= answered_ms)
        .any(|dead_ms| call.request.calls().any(|it| it.sent_ms <= dead_ms && !it.answer.is_refusal()))
}

/// The same for a vat's call, at any kernel on its way.
fn was_waiting_in_a_copy(facts: &Facts, call: &Call, heard_ms: u64) -> bool {
    let (Some((sender, _, errand)), Some(sent)) =
        (call.sender, facts.find(call.plan.id, |deed| *deed == Deed::Sent))
    else {
        return false;
    };
    let ends = [facts.calls[&sender].kernel, call.kernel];
    let faults =
        facts.record.faults.iter().filter(|it| matches!(it.kind, FaultKind::Move | FaultKind::Restore));
    faults
        .filter(|fault| ends.contains(&fault.kernel) || errand.via.contains(&fault.kernel))
        .any(|fault| fault.dead_ms.is_some_and(|dead_ms| (sent.line.at_ms..=heard_ms).contains(&dead_ms)))
}

/// Every outcome that anyone was given for the call, and when.
fn told(facts: &Facts, call: &Call, verdict: &mut Verdict) -> Vec<(Outcome, u64)> {
    let Some(tried) = call.request.outcome().filter(|_| call.sender.is_none()) else {
        let outcomes = facts.about(call.plan.id).filter_map(|seen| match seen.line.deed {
            Deed::Heard(it) | Deed::Overheard(it) | Deed::Failed(it) => Some((it, seen.line.at_ms)),
            _ => None,
        });
        // These faults lose no history, so such a call must pass every check of one that did not run.
        let undoubted = |(outcome, at_ms)| match outcome {
            Outcome::Rejected(code, InDoubt)
                if code != STATE_LOST && was_waiting_in_a_copy(facts, call, at_ms) =>
            {
                (Outcome::Rejected(code, DidNotRun), at_ms)
            }
            _ => (outcome, at_ms),
        };
        return outcomes.map(undoubted).collect();
    };
    let outcome = match &tried.answer {
        Answer::Error(error) => {
            let detailed = error.state_lost.map(|lost| json!({&error.code: {"state_lost": lost}}));
            let code = serde_json::from_value(detailed.unwrap_or_else(|| json!(error.code))).ok();
            let is_doubted = |code| {
                error.effect == InDoubt
                    && code != STATE_LOST
                    && was_open_in_a_copy(facts, call, tried.answered_ms)
            };
            code.map(|code| Outcome::Rejected(code, if is_doubted(code) { DidNotRun } else { error.effect }))
        }
        Answer::Result(value) => value.as_u64().map(Outcome::Value),
        _ => None,
    };
    verdict
        .require(Rejections, "a client's outcome has a known form", outcome.is_some(), || facts.story(call));
    outcome.map(|outcome| (outcome, tried.answered_ms)).into_iter().collect()
}

/// Whether the call's own kernel may have run it after its diary was last read.
fn may_be_unread(facts: &Facts, call: &Call) -> bool {
    facts.ran(call.plan.id).map_or(facts.lost_during(call, call.kernel), |ran| facts.is_lost(ran))
}

fn resolved(facts: &Facts, call: &Call) -> Option<(bool, u64)> {
    facts.about(call.plan.id).find_map(|seen| match seen.line.deed {
        Deed::Resolved { in_time } => Some((in_time, seen.line.at_ms)),
        _ => None,
    })
}

fn fulfilled(facts: &Facts, call: &Call, value: u64, verdict: &mut Verdict) {
    let unread = may_be_unread(facts, call);
    let ran = facts.ran(call.plan.id).map_or(unread, |ran| ran.line.deed == Deed::Ran { nonce: value });
    let returned = match call.plan.end {
        End::Return => true,
        End::Open { .. } => resolved(facts, call).map_or(unread, |(in_time, _)| in_time),
        _ => false,
    };
    verdict
        .require(Settling, "a result is that of the call's one run", ran && returned, || facts.story(call));
}

fn rejected(facts: &Facts, call: &Call, code: Code, effect: Effect, at_ms: u64, verdict: &mut Verdict) {
    let (example, ran) = (|| facts.story(call), facts.ran(call.plan.id).is_some());
    match effect {
        DidNotRun => verdict.require(Rejections, "\"did not run\" is true", !ran, example),
        Ran => verdict.require(Rejections, "\"ran\" is true", ran || may_be_unread(facts, call), example),
        InDoubt => verdict.require(Rejections, "only a lost disk leaves doubt", code == STATE_LOST, example),
    }
    let via = call.sender.map_or(&[][..], |(_, _, errand)| &errand.via);
    let knot = if let End::Knot(path) = &call.plan.end { &path[..] } else { &[] };
    let sender = call.sender.map(|(id, ..)| facts.calls[&id].kernel);
    let mut involved = via.iter().chain(knot).chain(&sender).chain([&call.kernel]);
    let lost = facts.record.any_lost_by(at_ms) && involved.any(|kernel| facts.lost_during(call, *kernel));
    let unresolved = resolved(facts, call).is_none_or(|(in_time, _)| !in_time);
    let (claim, has_cause) = match (&call.plan.end, code, effect) {
        (_, STATE_LOST, _) | (_, Code::NoSuchObject, DidNotRun) => ("only a lost disk breaks a call", lost),
        (_, Code::QueueFull, DidNotRun) => {
            // A promise that was bounced leads back through its sender's kernel, which must then pass the call on.
            let is_bounced = call.sender.is_some_and(|(_, _, errand)| errand.bounce && !via.is_empty());
            let mut way = via.iter().chain(sender.iter().filter(|_| is_bounced)).chain([&call.kernel]);
            let has_waited = at_ms + CLOCKS_DIFFER_MS >= call.request.began_ms() + SHED_MS;
            let has_cause = has_waited || way.any(|it| facts.full_during(call, *it, at_ms));
            ("only a full disk or a long wait turns a call away", has_cause)
        }
        (End::Knot(path), Code::QueueFull, Ran) => {
            let mut path = path.iter().chain([&call.kernel]);
            ("only a full disk declines a call", path.any(|it| facts.full_during(call, *it, at_ms)))
        }
        (_, Code::Overdue, DidNotRun) => {
            let sent = facts.find(call.plan.id, |deed| *deed == Deed::Sent).map(|seen| seen.line.at_ms);
            let due_ms =
                sent.zip(call.sender.and_then(|(_, _, errand)| errand.expiry_ms)).map(|(at, span)| at + span);
            (
                "a call is withdrawn only after its own expiry",
                due_ms.is_some_and(|due_ms| at_ms + CLOCKS_DIFFER_MS >= due_ms),
            )
        }
        // The call that finds the target is new work, and so is each link of a knot.
        (_, Code::BadTarget, DidNotRun) => ("backpressure rejects only what it may", !via.is_empty()),
        (End::Fail(Failure::Throw), Code::OutboxFull, DidNotRun) | (End::Knot(_), Code::OutboxFull, Ran) => {
            ("backpressure rejects only what it may", true)
        }
        (End::Fail(failure), _, _) => (
            "a first crank that fails has its code, and did not run",
            (code, effect) == (of(*failure), DidNotRun),
        ),
        (End::FailLate(failure), _, _) => {
            ("a later crank that fails has its code, and ran", (code, effect) == (of(*failure), Ran))
        }
        (End::Abandon, _, _) => {
            ("a dropped resolver gives Abandoned", (code, effect) == (Code::Abandoned, Ran))
        }
        (End::Knot(_), _, _) => ("a wait on itself gives Cycle", (code, effect) == (Code::Cycle, Ran)),
        (End::Open { .. }, Code::Overdue, Ran) => {
            let due = window(facts, call).is_none_or(|(_, due_ms)| at_ms + CLOCKS_DIFFER_MS >= due_ms);
            ("Overdue comes only after the deadline", unresolved && due)
        }
        (End::Open { deadline_ms: None, .. }, RESTARTED, Ran) => {
            let restarted = window(facts, call).is_none_or(|(from, _)| may_restart(facts, call, from, at_ms));
            ("PeerRestarted comes only after a restart", unresolved && restarted)
        }
        (End::Open { .. }, _, _) => ("an open promise ends only as the table says", false),
        (End::Return, _, _) => ("a call that succeeds is not rejected", false),
    };
    verdict.require(Rejections, claim, has_cause, example);
}

fn of(failure: Failure) -> Code {
    match failure {
        Failure::Throw => Code::Threw,
        Failure::Panic => Code::Trapped,
        Failure::Spin => Code::OutOfFuel,
        Failure::Hog => Code::OutOfMemory,
    }
}

/// When the call opened its promise, and when that was due.
fn window(facts: &Facts, call: &Call) -> Option<(u64, u64)> {
    let End::Open { deadline_ms, .. } = call.plan.end else { return None };
    let opened_ms = facts.find(call.plan.id, |deed| *deed == Deed::Opened)?.line.at_ms;
    Some((opened_ms, opened_ms + deadline_ms.unwrap_or(facts.record.open_promise_ms)))
}

/// Copies may elect a new leader whenever the machine is slow. One copy needs a fault.
fn may_restart(facts: &Facts, call: &Call, from_ms: u64, until_ms: u64) -> bool {
    use FaultKind::{FullDisk, Kill, Move, NewProgram, PowerLoss, Restore, Stop, Stutter};
    facts.record.copies > 1
        || facts.record.faults.iter().any(|fault| {
            let overlaps = fault.from_ms <= until_ms && from_ms <= fault.until_ms;
            fault.kernel == call.kernel
                && overlaps
                && matches!(
                    fault.kind,
                    Kill | Stutter | Stop | PowerLoss | FullDisk | Move | Restore | NewProgram
                )
        })
}

/// What the program was told when it tried to fulfil its promise.
fn resolver(facts: &Facts, call: &Call, verdict: &mut Verdict) {
    let (Some((opened_ms, due_ms)), Some((in_time, at_ms))) = (window(facts, call), resolved(facts, call))
    else {
        return;
    };
    let (example, volatile) =
        (|| facts.story(call), matches!(call.plan.end, End::Open { deadline_ms: None, .. }));
    if in_time {
        let deaths = facts.record.faults.iter().filter(|fault| fault.kernel == call.kernel);
        let died = deaths.filter_map(|fault| fault.dead_ms).any(|dead| opened_ms < dead && dead < at_ms);
        let was_open = at_ms < due_ms + CLOCKS_DIFFER_MS && !(volatile && died);
        verdict.require(Settling, "a program that resolves too late is told so", was_open, example);
    } else {
        let closed =
            at_ms + CLOCKS_DIFFER_MS >= due_ms || volatile && may_restart(facts, call, opened_ms, at_ms);
        verdict.require(Settling, "a promise stays open until it is due", closed, example);
    }
}
