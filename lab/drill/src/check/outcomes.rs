//! Whether each operation ended, and in a way that its kind and the faults on its path allow.

use foldhash::HashMap;
use vatkeep_api::Code;
pub use vatkeep_rig::examples::is_backpressure;

use super::{Findings, Run, Track};
use crate::{
    history::{Answer, Event},
    plan::{Micros, Operation, micros},
    workload::{FaultKind, Kind},
};

/// How long a promise with no stated deadline stays open.
pub const OVERDUE: Micros = 30_000_000;
/// Vats' clocks count milliseconds, and machines' clocks differ.
pub const CLOCK_SLACK: Micros = 100_000;
const NO_FUNDS: &str = "insufficient funds";
/// What the kernel and the examples say of lost state.
const LOSS_REPORTS: [&str; 3] = ["PeerRestarted", "ledger_unavailable: ", "was restored"];
const NOT_CONNECTED: &str = "is no mandate or ledger that the escrow has connected";

pub fn check(run: &Run, findings: &mut Findings) {
    fences(run, findings);
    if run.workload.scheme.is_some() {
        return;
    }
    // By account, the most that could ever have been set aside or paid.
    let mut debits = HashMap::<_, i64>::default();
    for leg in run.tracks.iter().flat_map(|track| &track.op.legs).filter(|leg| leg.amount < 0) {
        *debits.entry((leg.kernel, leg.ledger, leg.account)).or_default() -= leg.amount;
    }
    for track in &run.tracks {
        let describe = || format!("{:?} got {:?}", track.op, track.answer());
        let Some((ended, answer)) = &track.outcome else {
            let excused = track.client_down || run.faults.excuses(track, track.op.origin);
            let refused = track.gave_up.is_some();
            findings.require(refused || excused, 1, "an operation never got an outcome", describe);
            continue;
        };
        findings.require(track.gave_up.is_none(), 3, "a refused operation ran", describe);
        if matches!(answer, Answer::Refunded(reason) if reason.contains(NO_FUNDS)) {
            let payer = track.op.legs[0];
            let could_run_out = debits.get(&(payer.kernel, payer.ledger, payer.account))
                > Some(&run.workload.opening_balance);
            findings.require(could_run_out, 2, "an account that had the money was declined", describe);
        }
        if let Some((invariant, kind)) = flaw(run, track, *ended, answer) {
            findings.add(invariant, kind, describe);
        }
    }
}

fn flaw(run: &Run, track: &Track, ended: Micros, answer: &Answer) -> Option<(u8, &'static str)> {
    let op = &track.op;
    let unless = |fine: bool, invariant, kind| (!fine).then_some((invariant, kind));
    let released = op.release.is_none_or(|release| ended + CLOCK_SLACK >= release);
    match (op.kind, answer) {
        (Kind::Throw, Answer::Committed) => Some((6, "a settlement committed though its reserve threw")),
        (Kind::Refund, Answer::Committed) => Some((1, "a settlement committed though a leg declined")),
        (kind, Answer::Committed) if kind.is_settlement() => {
            unless(released, 1, "a hold ended before its release")
        }
        (kind, Answer::Refunded(reason)) if kind.is_settlement() => refund_flaw(run, track, ended, reason),
        (kind, Answer::InDoubt { legs, .. }) if kind.is_settlement() => {
            let is_lost =
                |leg: &usize| op.legs.get(*leg).is_some_and(|leg| run.faults.excuses(track, leg.kernel));
            let excused = run.faults.excuses(track, op.origin) || legs.iter().all(is_lost);
            unless(excused, 1, "a leg was left in doubt with no disk lost")
        }
        (Kind::Notice, Answer::Value(_)) => None,
        (Kind::Churn, Answer::Value(matched)) => {
            unless(Some(*matched) == op.count.map(u64::from), 5, "a reference came back as another object")
        }
        (Kind::OpenPromise, Answer::Value(value)) => {
            unless(*value == op.id && released, 3, "a promise was fulfilled early, or with another value")
        }
        (_, Answer::Rejected { message, .. }) if message.contains("identity:") => {
            Some((5, "one object had two identities"))
        }
        (Kind::OpenPromise, Answer::Rejected { code: Code::Overdue, .. }) => {
            unless(ended + CLOCK_SLACK >= op.at + OVERDUE, 4, "a promise was overdue before 30 s")
        }
        (Kind::OpenPromise, Answer::Rejected { code: Code::PeerRestarted, state_lost: false, .. }) => {
            let target = op.legs[0].kernel;
            let failed_over = run.workload.copies > 1 && run.faults.disturbed_during(track, target);
            let restarted = run.faults.restarted_during(track, target);
            unless(restarted || failed_over, 4, "a promise was rejected for a restart that never was")
        }
        (_, Answer::Rejected { code, message, .. }) => error_flaw(run, track, &format!("{code} {message}")),
        _ => Some((1, "an answer was of the wrong kind")),
    }
}

fn deadline(run: &Run, op: &Operation) -> Micros {
    op.release.unwrap_or(op.at) + micros(run.workload.streams[op.stream].get_ref().deadline_s())
}

fn refund_flaw(run: &Run, track: &Track, ended: Micros, reason: &str) -> Option<(u8, &'static str)> {
    let op = &track.op;
    let called_for = match op.kind {
        Kind::Refund => reason.contains("no account"),
        Kind::Throw => reason.contains("thrown on purpose"),
        _ => false,
    };
    let fine = called_for || ended + CLOCK_SLACK >= deadline(run, op) || reason.contains(NO_FUNDS);
    let was_regained =
        reason.contains("a restore has lost the reason") && run.faults.excuses(track, op.origin);
    if fine || was_regained { None } else { error_flaw(run, track, reason) }
}

/// Only backpressure, lost state and an outage of its escrow that may have hidden its timeout may make an operation fail.
fn error_flaw(run: &Run, track: &Track, error: &str) -> Option<(u8, &'static str)> {
    let may_be_late = error.contains("could not measure an outage")
        && run.faults.may_have_hidden_deadline(track, deadline(run, &track.op));
    let was_closed = error.contains("ledger_unavailable: ") && run.faults.met_closed_ledger(track);
    if is_backpressure(error) || may_be_late || was_closed {
        None
    } else if !run.faults.excuses_any(track) {
        Some((4, "an operation failed with no disk lost"))
    } else {
        // A URL of a wiped ledger names nothing once its successor is connected. Nor does the successor's, at an escrow
        // whose backup is from before that.
        let is_stale =
            |kernel| run.faults.was_wiped_by(track, kernel) || run.faults.undid_relinking(track, kernel);
        let has_stale_url =
            error.contains(NOT_CONNECTED) && track.op.legs.iter().any(|leg| is_stale(leg.kernel));
        (!LOSS_REPORTS.iter().any(|report| error.contains(report)) && !has_stale_url)
            .then_some((4, "lost state was not reported as such"))
    }
}

/// A single copy that has gone back in time must stop, if a peer saw the history that it lost.
fn fences(run: &Run, findings: &mut Findings) {
    let last = |wanted: FaultKind, kernel: usize| {
        let times = run.others.iter().filter_map(|event| match event {
            Event::Fault { t, hit } if hit.kind == wanted && hit.kernel == kernel => Some(*t),
            _ => None,
        });
        times.max()
    };
    for event in &run.others {
        let Event::Fence { kernel, fenced: false } = event else { continue };
        let (Some(backup), Some(restore)) =
            (last(FaultKind::Backup, *kernel), last(FaultKind::RestoreOldDisk, *kernel))
        else {
            continue;
        };
        let seen_by_a_peer = |track: &&Track| {
            let committed = track.is_committed() && track.op.kernels().any(|it| it == *kernel);
            let used_it = track.op.hub != Some(*kernel) || run.faults.knows_its_hub(&run.workload, track);
            committed && used_it && track.op.at > backup + CLOCK_SLACK && track.ended() < Some(restore)
        };
        if let Some(track) = run.tracks.iter().find(seen_by_a_peer) {
            let example = || format!("kernel {kernel} lost operation {}", track.op.id);
            findings.add(4, "a kernel ran on from an old disk", example);
        }
    }
}
