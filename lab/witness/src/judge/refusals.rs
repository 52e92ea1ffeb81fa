//! Whether a kernel that turned a client away had the cause that it gave, and had not already run the call.

use super::Facts;
use crate::{
    Promise::{Keys, Rejections},
    Verdict,
    record::{Answer, Ask, Form, Record, Request, Try},
};

/// A kernel may take this long to find that its disk has room, or that its peer is back.
const NOTICE_MS: u64 = 5000;

pub fn judge(facts: &Facts, verdict: &mut Verdict) {
    let record = facts.record;
    for request in record.requests.iter().filter(|it| !record.lives[it.life].lost) {
        let tries = request.tries.iter().chain(&request.glances);
        for denied in tries.filter(|it| it.form == Form::Call && it.answer.is_denial()) {
            let example = || format!("{denied:?} at life {}, beside {:?}", request.life, request.glances);
            verdict.require(
                Rejections,
                "a refusal has its cause",
                has_cause(record, request, denied),
                example,
            );
            let mut earlier = request.glances.iter().filter(|it| it.answered_ms < denied.sent_ms);
            let is_true = !earlier.any(|it| shows_that_it_began(facts, request, it));
            verdict.require(Keys, "the repeat of a call that has begun is not refused", is_true, example);
        }
    }
}

/// A call is also pending while it waits for its turn, and may then be turned back.
fn shows_that_it_began(facts: &Facts, request: &Request, glance: &Try) -> bool {
    match &request.ask {
        Ask::Act(plan) => {
            glance.answer == Answer::Pending(true)
                && facts.ran(plan.id).is_some_and(|ran| ran.line.at_ms < glance.sent_ms)
        }
        _ => glance.form == Form::Status && glance.answer.result().is_some_and(|status| !status.is_null()),
    }
}

/// Clients cannot see how long a queue is, so a refusal for that is believed.
fn has_cause(record: &Record, request: &Request, denied: &Try) -> bool {
    let Answer::Error(error) = &denied.answer else { return false };
    let (from_ms, until_ms) = (denied.sent_ms.saturating_sub(NOTICE_MS), denied.answered_ms);
    if error.message.contains("the kernel's disk is full") {
        record.was_full(|kernel| kernel == record.lives[request.life].kernel, from_ms, until_ms)
    } else if error.message.contains("cannot be reached") {
        record
            .faults
            .iter()
            .any(|it| it.from_ms <= until_ms && from_ms <= it.put_right_ms.unwrap_or(it.until_ms))
            || record.takeovers.iter().any(|(_, at_ms)| (from_ms..=until_ms + NOTICE_MS).contains(at_ms))
    } else {
        true
    }
}
