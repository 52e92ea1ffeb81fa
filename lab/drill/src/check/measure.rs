//! Waits and the other figures, and the limits that they must meet.

use foldhash::HashMap;
use vatkeep_rig::Waits;

use super::{
    Report, Run, Track,
    outcomes::{OVERDUE, is_backpressure},
    phases,
    report::{Figure, Limit},
    timeline::{self, Sample},
};
use crate::{
    history::{Answer, Event, Phase},
    plan::{Micros, Operation, micros, seconds},
    workload::{Kind, Words},
};

/// The sync time that latency limits assume, and how many syncs each excess millisecond is counted for.
const ASSUMED_SYNC_MS: f64 = 2.0;
const SYNCS_IN_A_WAIT: f64 = 8.0;
const MAX_GENERATOR_LATE_MS: f64 = 5.0;

fn raise(figure: &mut Option<f64>, value: f64) {
    *figure = Some(figure.map_or(value, |old| old.max(value)));
}

fn percent(part: u64, whole: u64) -> Option<f64> {
    (whole > 0).then(|| 100.0 * part as f64 / whole as f64)
}

/// The calls and resolutions between kernels that one operation takes when it ends as it should.
fn messages(run: &Run, op: &Operation) -> (u64, u64) {
    let (legs, count) = (op.legs.len() as u64, u64::from(op.count.unwrap_or(0)));
    match op.kind {
        Kind::Swap | Kind::MultiParty => ((2 + u64::from(run.has_receipts)) * legs, 2 * legs),
        Kind::Pipelined => (4 + count, 4 + count),
        Kind::LongHold | Kind::Throw => (5, 5),
        Kind::Handoff => (8, 8),
        Kind::Refund | Kind::Churn => (3, 3),
        Kind::OpenPromise => (1, 1),
        Kind::Notice => (1, 0),
        // Banks and hubs may batch them as they like.
        Kind::Pay | Kind::NoFunds | Kind::WrongName | Kind::NoAlias | Kind::Return => (0, 0),
    }
}

/// A retry that gets through does not undo a refusal.
fn is_refused(track: &Track) -> bool {
    track.met_backpressure || ended_refused(track)
}

fn ended_refused(track: &Track) -> bool {
    match track.answer() {
        Some(Answer::Refunded(text)) => !track.op.kind.calls_for_refund() && is_backpressure(text),
        Some(Answer::Rejected { code, message, .. }) => {
            is_backpressure(code.name()) || is_backpressure(message)
        }
        Some(_) => false,
        None => track.gave_up.is_some(),
    }
}

fn ended_well(track: &Track) -> bool {
    match track.answer() {
        _ if track.op.kind.is_by_name() => super::scheme::ended_well(track),
        Some(Answer::Committed | Answer::Value(_)) => true,
        Some(Answer::Refunded(_)) => track.op.kind.calls_for_refund(),
        Some(Answer::Rejected { .. }) => track.op.kind == Kind::OpenPromise && !ended_refused(track),
        _ => false,
    }
}

/// A hold's wait runs from its release, which for an open promise is at the latest when it falls overdue.
fn wait_start(op: &Operation) -> Micros {
    let release = op.release.unwrap_or(op.at);
    if op.kind == Kind::OpenPromise { release.min(op.at + OVERDUE) } else { release }
}

pub fn report(run: &Run, violations: Vec<String>) -> Report {
    let workload = &run.workload;
    let mut report =
        Report { name: workload.name.clone(), seed: workload.seed, violations, ..Report::default() };
    (report.copies, report.machines_lost) = (workload.copies, run.vanished.clone());
    report.load_s = run.load_s;
    let rss_by_kernel = resources(run, &mut report);
    let streams = waits(run, &mut report);
    limits(run, &mut report, streams, &rss_by_kernel);
    report.pass = report.violations.is_empty() && report.missed_limits.is_empty();
    report
}

/// One stream's, in milliseconds.
#[derive(Clone, Default)]
struct StreamWaits {
    all: Vec<f64>,
    bystanders: Vec<f64>,
    refused: u64,
}

fn waits(run: &Run, report: &mut Report) -> Vec<StreamWaits> {
    let workload = &run.workload;
    let mut heard = HashMap::default();
    for event in &run.others {
        if let Event::Heard { t, ids, .. } = event {
            for id in ids {
                heard.entry(*id).or_insert(*t);
            }
        }
    }
    let mut streams = vec![StreamWaits::default(); workload.streams.len()];
    let (mut touched, mut lateness) = (Vec::new(), Vec::new());
    let (mut sends, mut resolutions, mut refused, mut refusable) = (0, 0, 0, 0);
    let mut samples = Vec::with_capacity(run.tracks.len());
    let (mut max_wait_s, mut recovery_s) = (None, None);
    for track in run.tracks.iter().filter(|track| track.sent.is_some()) {
        let op = &track.op;
        report.operations += 1;
        let ended = match op.kind {
            Kind::Notice if ended_well(track) => heard.get(&op.id).copied(),
            _ => track.ended(),
        };
        report.refused += u64::from(is_refused(track));
        report.in_doubt += u64::from(matches!(track.answer(), Some(Answer::InDoubt { .. })));
        if ended_well(track) && ended.is_some_and(|ended| ended <= micros(run.load_s)) {
            sends += messages(run, op).0;
            resolutions += messages(run, op).1;
        }
        // Whoever was to see a notice arrive may have gone with its machine.
        let unseen =
            op.kind == Kind::Notice && ended.is_none() && ended_well(track) && !run.vanished.is_empty();
        if track.client_down || unseen {
            report.unmeasured += 1;
            continue;
        }
        lateness.extend(track.sent.map(|sent| seconds(sent - op.at) * 1e3));
        let start = wait_start(op);
        let since = |from: Micros| ended.map_or(f64::INFINITY, |ended| seconds((ended - from).max(0)));
        let wait_s = if ended_well(track) { since(start) } else { f64::INFINITY };
        samples.push(Sample { track, start, wait_ms: wait_s * 1e3 });
        streams[op.stream].all.push(wait_s * 1e3);
        streams[op.stream].refused += u64::from(is_refused(track));
        if !workload.streams[op.stream].get_ref().judged {
            continue;
        }
        raise(&mut max_wait_s, wait_s);
        let needs_lost_kernel = run.faults.needs_lost_kernel(track);
        if !needs_lost_kernel {
            refusable += 1;
            refused += u64::from(is_refused(track));
        }
        if !run.faults.touches(track, start) {
            streams[op.stream].bystanders.push(wait_s * 1e3);
            continue;
        }
        touched.push(wait_s * 1e3);
        if !needs_lost_kernel {
            let met = run.faults.on_path(op).filter(|window| ended.is_none_or(|ended| window.from <= ended));
            raise(&mut recovery_s, since(met.map(|window| window.until).fold(start, Micros::max)));
        }
    }
    let bystanders = Vec::from_iter(streams.iter().flat_map(|stream| stream.bystanders.iter().copied()));
    report.touched_pct = Figure(percent(touched.len() as u64, (touched.len() + bystanders.len()) as u64));
    let (bystanders, touched) = (Waits::from_iter(bystanders), Waits::from_iter(touched));
    report.sends_per_s = Figure(Some(sends as f64 / run.load_s));
    report.resolutions_per_s = Figure(Some(resolutions as f64 / run.load_s));
    report.bystander_p50_ms = Figure::at(&bystanders, 50.0);
    report.bystander_p99_ms = Figure::at(&bystanders, 99.0);
    report.bystander_p999_ms = Figure::at(&bystanders, 99.9);
    report.touched_p50_ms = Figure::at(&touched, 50.0);
    report.touched_p99_ms = Figure::at(&touched, 99.0);
    report.refused_pct = Figure(percent(refused, refusable));
    report.generator_late_p99_ms = Figure::at(&Waits::from_iter(lateness), 99.0);
    report.look_up_late_p99_ms = Figure::at(&run.look_ups.iter().map(|it| it.late_ms).collect(), 99.0);
    report.look_up_p99_ms = Figure::at(&run.look_ups.iter().map(|it| it.wait_ms).collect(), 99.0);
    report.look_ups_per_s = Figure(Some(run.look_ups.len() as f64 / run.load_s));
    let worst_calm_ms =
        workload.pass.bystander_p99_ms.map_or(f64::INFINITY, |stated| stated + slow_disk_ms(report));
    timeline::report(run, &samples, worst_calm_ms, report);
    report.phases = phases::by_stream(run, &samples);
    // If every touched operation needs a lost kernel, what can recover is a wiped one. A fenced one waits for its operator.
    let wipes = report.faults.iter().filter(|fault| fault.kind == crate::workload::FaultKind::WipeDisk);
    let recovery_s = recovery_s.or(wipes.filter_map(|fault| fault.commits_after_s.0).reduce(f64::max));
    (report.max_wait_s, report.recovery_s) = (Figure(max_wait_s), Figure(recovery_s));
    streams
}

/// Returns each kernel's peak memory.
fn resources(run: &Run, report: &mut Report) -> Vec<Option<f64>> {
    let mut rss = vec![None; run.workload.kernels];
    let (mut wire_bytes, mut twin_bytes) = (None, None);
    for event in &run.others {
        match event {
            Event::Probe { sync_p99_ms } => raise(&mut report.sync_p99_ms.0, *sync_p99_ms),
            Event::Restart { took_s, .. } => raise(&mut report.restart_s.0, *took_s),
            Event::Moves { count, .. } => raise(&mut report.leader_moves.0, *count as f64),
            Event::FailedWrites { count, .. } => *report.failed_writes.get_or_insert(0) += count,
            Event::Usage { kernel, max_rss_mib, cpu_s } => {
                rss.get_mut(*kernel).into_iter().for_each(|peak| raise(peak, *max_rss_mib));
                raise(&mut report.max_rss_mib.0, *max_rss_mib);
                *report.kernel_cpu_s.0.get_or_insert(0.0) += cpu_s;
            }
            Event::Wire { bytes, twin } => {
                *(if *twin { &mut twin_bytes } else { &mut wire_bytes }).get_or_insert(0) += bytes
            }
            Event::Phase { phase, took_s, finished } => {
                let figure = match phase {
                    Phase::Setup => &mut report.setup_s,
                    Phase::Drain => &mut report.drain_s,
                    Phase::Audit => &mut report.audit_s,
                };
                raise(&mut figure.0, if *finished { *took_s } else { f64::INFINITY });
            }
            _ => {}
        }
    }
    report.wire_bytes = wire_bytes;
    report.wire_ratio = Figure(wire_bytes.zip(twin_bytes).map(|(run, twin)| run as f64 / twin.max(1) as f64));
    rss
}

/// What this disk adds to the limits on waits.
fn slow_disk_ms(report: &Report) -> f64 {
    SYNCS_IN_A_WAIT * (report.sync_p99_ms.0.unwrap_or(0.0) - ASSUMED_SYNC_MS).max(0.0)
}

fn limits(run: &Run, report: &mut Report, streams: Vec<StreamWaits>, rss: &[Option<f64>]) {
    let (workload, pass, time) = (&run.workload, &run.workload.pass, run.workload.time);
    let slow_disk_ms = slow_disk_ms(report);
    let mut limits = Vec::new();
    let mut limit = |name: &str, figure: Figure, stated: Option<f64>, allowance: f64| {
        limits.extend(stated.map(|stated| Limit {
            name: name.into(),
            figure,
            stated,
            allowed: stated + allowance,
        }));
    };
    limit("bystander_p99_ms", report.bystander_p99_ms, pass.bystander_p99_ms, slow_disk_ms);
    for (stream, waits) in workload.streams.iter().map(|stream| stream.get_ref()).zip(streams) {
        let (name, own) = (|figure| format!("{figure} of {}", stream.name), stream.pass);
        if stream.judged && workload.streams.len() > 1 {
            let figure = Figure::at(&Waits::from_iter(waits.bystanders), 99.0);
            limit(&name("bystander_p99_ms"), figure, pass.bystander_p99_ms, slow_disk_ms);
        }
        let refused_pct = Figure(percent(waits.refused, waits.all.len() as u64));
        let longest_s = Figure(waits.all.iter().map(|ms| ms / 1e3).reduce(f64::max));
        let all = Waits::from_iter(waits.all);
        limit(&name("p99_ms"), Figure::at(&all, 99.0), own.p99_ms, slow_disk_ms);
        limit(&name("p999_ms"), Figure::at(&all, 99.9), own.p999_ms, slow_disk_ms);
        limit(&name("max_wait_s"), longest_s, own.max_wait_s, 0.0);
        limit(&name("max_refused_pct"), refused_pct, own.max_refused_pct, 0.0);
    }
    limit("bystander_p999_ms", report.bystander_p999_ms, pass.bystander_p999_ms, slow_disk_ms);
    limit("look_up_p99_ms", report.look_up_p99_ms, pass.look_up_p99_ms, slow_disk_ms);
    limit("recovery_s", report.recovery_s, pass.recovery_s, 0.0);
    limit("calm_after_s", report.calm_after_s, pass.calm_after_s, 0.0);
    limit("commits_after_s", report.commits_after_s, pass.commits_after_s, 0.0);
    limit("max_wait_s", report.max_wait_s, pass.max_wait_s, 0.0);
    limit("restart_s", report.restart_s, pass.restart_s, 0.0);
    limit("leader_moves", report.leader_moves, pass.leader_moves, 0.0);
    limit("max_refused_pct", report.refused_pct, pass.max_refused_pct, 0.0);
    let peak = |wanted: &dyn Fn(usize) -> bool| {
        Figure(
            (0..workload.kernels)
                .filter(|kernel| wanted(*kernel))
                .filter_map(|kernel| rss[kernel])
                .reduce(f64::max),
        )
    };
    let is_in =
        |group: &str, kernel| (workload.groups[group][0]..=workload.groups[group][1]).contains(&kernel);
    let overridden = |kernel| pass.max_rss_mib_by_group.keys().any(|group| is_in(group, kernel));
    limit("max_rss_mib", peak(&|kernel| !overridden(kernel)), pass.max_rss_mib, 0.0);
    for (group, stated) in &pass.max_rss_mib_by_group {
        limit(&format!("max_rss_mib of {group}"), peak(&|kernel| is_in(group, kernel)), Some(*stated), 0.0);
    }
    limit("max_wire_ratio", report.wire_ratio, pass.max_wire_ratio, 0.0);
    limit("setup_s", report.setup_s, Some(time.setup_s), 0.0);
    limit("drain_s", report.drain_s, Some(time.drain_s), 0.0);
    limit("audit_s", report.audit_s, Some(time.audit_s), 0.0);
    let on_time = |applies: bool| applies.then_some(MAX_GENERATOR_LATE_MS);
    let looks_up = report.operations > 0 && workload.client.old_status_per_s > 0.0;
    limit("generator_late_p99_ms", report.generator_late_p99_ms, on_time(report.operations > 0), 0.0);
    limit("look_up_late_p99_ms", report.look_up_late_p99_ms, on_time(looks_up), 0.0);

    let lateness = [report.generator_late_p99_ms, report.look_up_late_p99_ms];
    report.void = lateness.iter().any(|late| late.0 > Some(MAX_GENERATOR_LATE_MS));
    let waived = limits.extract_if(.., |limit| limit.figure.0.is_none() && run.waives(&limit.name));
    report.not_checked = waived.map(|limit| format!("{}: left out on request", limit.name)).collect();
    report.missed_limits = limits.iter().filter(|limit| limit.is_missed()).map(Limit::to_string).collect();
    match &pass.also {
        Some(Words::One(words)) => report.not_checked.push(words.clone()),
        Some(Words::Many(words)) => report.not_checked.extend(words.iter().cloned()),
        None => {}
    }
    report.limits = limits;
}
