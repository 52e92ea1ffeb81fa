//! One-way messages: each arrives once and in order, or its sender is told.

use foldhash::HashMap;
use vatkeep_api::{Code, Effect};

use super::{Findings, Run};
use crate::{
    history::{Answer, Event, Notice},
    workload::Kind,
};

pub fn check(run: &Run, findings: &mut Findings) {
    let mut arrivals = HashMap::<u64, Vec<u64>>::default();
    for (here, record) in &run.ledgers {
        let mut last_numbers = HashMap::default();
        for notice @ Notice(id, origin, escrow, number) in &record.notices {
            let example = || format!("{notice:?} at ledger {here:?}");
            let asked_for = run.track(*id).is_some_and(|track| {
                let (op, leg) = (&track.op, track.op.legs[0]);
                (op.kind, op.origin, op.escrow, (leg.kernel, leg.ledger))
                    == (Kind::Notice, *origin, *escrow, *here)
            });
            findings.require(asked_for, 3, "a message came that no one sent there", example);
            let in_order = last_numbers.insert((origin, escrow), number).is_none_or(|last| last < number);
            findings.require(
                in_order || run.faults.may_differ(*origin),
                3,
                "messages came out of order",
                example,
            );
            arrivals.entry(*id).or_default().push(*number);
        }
    }
    let mut callers = HashMap::<_, u64>::default();
    for leg in run.tracks.iter().flat_map(|track| &track.op.legs) {
        *callers.entry((leg.kernel, leg.ledger)).or_default() += 1;
    }
    let mut failures = HashMap::default();
    for (here, record) in &run.escrows {
        for notice in &record.notices {
            findings.add(6, "a crank that threw sent a message", || format!("{notice:?} at escrow {here:?}"));
        }
        failures.extend(record.failed_sends.iter().map(|failure| (failure.id, failure)));
    }
    for track in run.tracks.iter().filter(|track| track.op.kind == Kind::Notice) {
        let (op, target) = (&track.op, track.op.legs[0]);
        let (arrived, failure) = (arrivals.get(&op.id).map_or(&[][..], |it| it), failures.get(&op.id));
        let example =
            || format!("{op:?} got {:?}, arrived as {arrived:?}, failed as {failure:?}", track.answer());
        if run.faults.excuses(track, op.origin) {
            continue;
        }
        let may_be_lost = op.kernels().any(|kernel| run.faults.excuses_message(track, kernel));
        findings.require(arrived.len() <= 1, 3, "a message came twice", example);
        if let Some(failure) = failure {
            let never_ran = failure.effect == Effect::DidNotRun;
            findings.require(!never_ran || arrived.is_empty(), 3, "a message that failed had run", example);
            let lost = failure.code == Code::PeerRestarted && may_be_lost;
            let lacked_room = run.faults.is_full_after(&run.workload, target.kernel, op.at)
                || callers[&(target.kernel, target.ledger)] > run.workload.limits().vat_queue_entries;
            findings.require(
                lost || failure.code == Code::QueueFull && lacked_room,
                4,
                "a message failed with no disk lost",
                example,
            );
        }
        match track.answer() {
            Some(Answer::Value(number)) if !arrived.is_empty() => {
                findings.require(arrived[0] == *number, 3, "a message came with another number", example);
            }
            Some(Answer::Value(_)) => {
                let unread = !run.ledgers.contains_key(&(target.kernel, target.ledger));
                let fine = failure.is_some()
                    || unread
                    || run.faults.excuses_message(track, op.origin)
                    || run.faults.may_have_run_unseen(track, target.kernel);
                findings.require(fine, 3, "a saved message was lost", example);
            }
            None if track.gave_up.is_none() => {}
            _ => findings.require(arrived.is_empty(), 3, "a refused operation ran", example),
        }
    }
    for event in &run.others {
        let Event::Heard { kernel, ledger, first, ids, t } = event else { continue };
        let Some(record) = run.ledgers.get(&(*kernel, *ledger)) else { continue };
        let kept = record.notices.iter().skip(*first).take(ids.len()).map(|notice| &notice.0).eq(ids);
        let example = || format!("messages {ids:?} at ledger {:?}", (kernel, ledger));
        findings.require(
            kept || run.faults.may_have_lost(*kernel, *t),
            6,
            "a client saw what was later undone",
            example,
        );
    }
}
