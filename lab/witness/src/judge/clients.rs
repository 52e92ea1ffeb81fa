//! What clients were told: under their keys, and when they read.

use std::collections::BTreeMap;

use vatkeep_abi::Effect::InDoubt;

use crate::{
    Promise::{Keys, NothingEarly, Settling},
    Verdict,
    record::{Answer, Ask, Deed, Form, Line, Record, Request},
    site::LIMIT,
};

pub fn judge(record: &Record, verdict: &mut Verdict) {
    for request in record.requests.iter().filter(|request| !matches!(request.ask, Ask::Peek)) {
        keyed(record, request, verdict);
        if !record.lives[request.life].lost {
            errors(request, verdict);
            glances(record, request, verdict);
        }
    }
    (0..record.lives.len()).for_each(|life| peeks(record, life, verdict));
}

fn keyed(record: &Record, request: &Request, verdict: &mut Verdict) {
    let example = || format!("life {}: {:?}", request.life, request.tries);
    let (outcome, lost) = (request.outcome(), record.lives[request.life].lost);
    if !lost {
        let looked_up = request.tries.iter().find(|it| it.form == Form::LookUp).map(|it| &it.answer);
        if request.was_refused() {
            let unknown = looked_up.and_then(Answer::code) == Some("UnknownKey");
            let mut look_ups = request.glances.iter().filter(|it| it.form == Form::LookUp);
            let is_kept = look_ups.any(|it| {
                it.answer == Answer::Pending(true)
                    || it.answer == Answer::Silence
                    || it.answer.code() == Some("Interrupted")
            }) && looked_up.is_some_and(Answer::is_denial);
            verdict.require(
                Keys,
                "a refusal is recorded only if the call was pending",
                unknown || is_kept,
                example,
            );
        } else {
            let in_time =
                outcome.is_some_and(|it| it.answered_ms <= record.calm_ms + LIMIT.as_millis() as u64);
            verdict.require(
                Settling,
                "a client has its outcome within 60 s of the last fault",
                in_time,
                example,
            );
            let kept = looked_up == outcome.map(|it| &it.answer);
            verdict.require(Keys, "an outcome can be looked up after every fault", kept, example);
        }
    }
    let Some(outcome) = outcome else { return };
    for later in request.tries.iter().filter(|it| !it.answer.is_passing()) {
        if later.form == Form::Reuse {
            let refused = later.answer.code() == Some("KeyReused");
            verdict.require(Keys, "a key cannot be used for another call", refused, example);
        } else if later.answer.is_outcome() || !lost {
            verdict.require(Keys, "a key has one outcome", later.answer == outcome.answer, example);
        }
    }
}

fn errors(request: &Request, verdict: &mut Verdict) {
    for tried in request.calls().filter(|it| !it.answer.is_outcome()) {
        let Answer::Error(error) = &tried.answer else { continue };
        let example = || format!("{tried:?}");
        let is_unread = matches!(&*error.code, "NotLeader" | "Unavailable" | "Interrupted");
        let is_known = is_unread || matches!(&*error.code, "Busy" | "OutboxFull" | "QueueFull");
        verdict.require(
            Keys,
            "a sound request is only ever asked to come again",
            is_known && error.retry,
            example,
        );
        if is_unread {
            verdict.require(Keys, "a key that was not read is in doubt", error.effect == InDoubt, example);
        }
    }
}

fn glances(record: &Record, request: &Request, verdict: &mut Verdict) {
    let (outcome, kernel) = (request.outcome(), record.lives[request.life].kernel);
    let pending = request.glances.iter().find(|it| it.answer == Answer::Pending(true));
    for glance in request.glances.iter().filter(|it| matches!(it.form, Form::Call | Form::LookUp)) {
        let example = || format!("{glance:?}, beside {pending:?} and {:?}", request.tries);
        let is_outcome = outcome.is_some_and(|it| it.answer == glance.answer);
        if glance.answer.is_outcome() {
            verdict.require(Keys, "a key has one outcome", is_outcome, example);
        }
        if outcome.is_some_and(|it| it.answered_ms < glance.sent_ms) {
            let is_fresh = is_outcome || glance.answer.is_passing() && !glance.answer.is_denial();
            verdict.require(Keys, "no look-up or repeat is older than an outcome", is_fresh, example);
        }
        if let Some(pending) = pending.filter(|it| it.answered_ms < glance.sent_ms) {
            // A store that is moved forgets that it turned a call back.
            let mut moves = record.unrepaired(pending.sent_ms, glance.answered_ms);
            let is_known = glance.answer.code() != Some("UnknownKey") || moves.any(|it| it.kernel == kernel);
            verdict.require(Keys, "a key that was pending is known", is_known, example);
        }
    }
}

/// When each of a life's calls was answered, in order, and the last line of the diary that was certain by then.
fn confirmed_lines(record: &Record, life: usize) -> Vec<(u64, usize)> {
    let lines = record.lives[life].diary.iter().enumerate();
    let runs = lines.filter(|(_, line)| matches!(line.deed, Deed::Ran { .. }));
    let runs = BTreeMap::from_iter(runs.map(|(place, line)| (line.id, place)));
    let mut confirmed = Vec::from_iter(record.requests.iter().filter_map(|request| {
        let Ask::Act(plan) = &request.ask else { return None };
        Some((request.outcome()?.answered_ms, *runs.get(&plan.id)?))
    }));
    confirmed.sort_unstable();
    (1..confirmed.len()).for_each(|next| confirmed[next].1 = confirmed[next].1.max(confirmed[next - 1].1));
    confirmed
}

fn peeks(record: &Record, life: usize, verdict: &mut Verdict) {
    let lived = &record.lives[life];
    let requests = record.requests.iter().filter(|it| it.life == life && matches!(it.ask, Ask::Peek));
    let mut reads = Vec::new();
    for tried in requests.flat_map(|request| &request.tries) {
        let Answer::Result(value) = &tried.answer else { continue };
        let last: Option<(usize, Line)> = serde_json::from_value(value.clone()).ok().flatten();
        if let Some((place, line)) = &last {
            let stands = lived.diary.get(*place).map_or(lived.lost, |kept| kept == line);
            let example = || format!("life {life} showed {last:?}, and has {:?}", lived.diary.get(*place));
            verdict.require(NothingEarly, "what a client has read is never undone", stands, example);
        }
        reads.push((tried, last.map(|(place, _)| place)));
    }
    reads.sort_by_key(|(tried, _)| tried.answered_ms);
    let mut newest = Vec::new();
    let confirmed = confirmed_lines(record, life);
    for (tried, place) in &reads {
        let earlier = reads.partition_point(|(other, _)| other.answered_ms < tried.sent_ms);
        let known = newest[..earlier].last().copied().flatten();
        let example = || format!("life {life} showed line {place:?} at {}, after {known:?}", tried.sent_ms);
        verdict.require(NothingEarly, "a read is never older than an earlier one", *place >= known, example);
        let known = confirmed[..confirmed.partition_point(|(at_ms, _)| *at_ms < tried.sent_ms)].last();
        let example = || format!("life {life} showed line {place:?} at {}, after {known:?}", tried.sent_ms);
        let is_fresh = *place >= known.map(|(_, place)| *place);
        verdict.require(NothingEarly, "a read sees every call that had been answered", is_fresh, example);
        newest.push(newest.last().copied().flatten().max(*place));
    }
}
