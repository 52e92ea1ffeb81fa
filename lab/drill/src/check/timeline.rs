//! Waits second by second, and how long each fault's effects outlived it. Every stream counts, judged or not.

use std::{collections::BTreeMap, fmt, ops::Range};

use serde::Serialize;
use vatkeep_rig::Waits;

use super::{Report, Run, Track, faults::Window, report::Figure};
use crate::{
    plan::{Micros, micros, seconds},
    workload::FaultKind,
};

const SECOND: Micros = 1_000_000;
/// A second is calm if this percentile of the waits that start in it is near the p99 from before the first fault.
const CALM_PERCENTILE: f64 = 95.0;
/// Waits are back once this many seconds in a row are calm, or all that are left of the load.
const CALM_SECONDS: usize = 5;
/// A fault is recorded just before it strikes, and an operation from that moment may slip through.
const STRIKE: Micros = 100_000;

pub struct Sample<'a> {
    pub track: &'a Track,
    pub start: Micros,
    pub wait_ms: f64,
}

/// What followed one of the file's faults. Times count from its end, and are infinite if the moment never came.
#[derive(Clone, PartialEq, Debug, Serialize)]
pub struct Aftermath {
    pub kind: FaultKind,
    pub ended_s: Figure,
    /// Until the waits on its path were back at their calm level.
    pub calm_after_s: Figure,
    /// The seconds of load that were not calm after that, until the next fault.
    pub relapsed_s: usize,
    /// Until each target had committed a settlement that was submitted after the fault began.
    pub commits_after_s: Figure,
}

impl fmt::Display for Aftermath {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { kind, ended_s, calm_after_s, relapsed_s, commits_after_s } = self;
        write!(
            f,
            "{kind:?} ended at {ended_s} s: commits after {commits_after_s} s, calm after {calm_after_s} s"
        )?;
        if *relapsed_s > 0 { write!(f, " but for {relapsed_s} s") } else { Ok(()) }
    }
}

#[derive(Clone, PartialEq, Debug, Default)]
pub struct Timeline(BTreeMap<Micros, Second>);

#[derive(Clone, PartialEq, Debug, Default)]
struct Second {
    /// Those that start in it.
    waits_ms: Vec<f64>,
    /// Whenever they started.
    committed: usize,
}

impl Timeline {
    pub fn add(&mut self, start: Micros, wait_ms: f64, is_committed: bool) {
        self.0.entry(start / SECOND).or_default().waits_ms.push(wait_ms);
        if is_committed {
            self.0.entry((start + micros(wait_ms / 1e3)) / SECOND).or_default().committed += 1;
        }
    }

    pub fn committed(&self) -> usize {
        self.0.values().map(|second| second.committed).sum()
    }

    /// The waits that start in these seconds, and how many settlements commit in them.
    pub fn over(&self, seconds: Range<i64>) -> (Waits, usize) {
        let seconds = self.0.range(seconds).map(|(_, second)| second);
        let waits = seconds.clone().flat_map(|second| second.waits_ms.iter().copied());
        (waits.collect(), seconds.map(|second| second.committed).sum())
    }
}

impl fmt::Display for Timeline {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "second  started   failed    p50 ms    p99 ms  committed")?;
        for (&at, Second { waits_ms, committed }) in &self.0 {
            let (started, failed) =
                (waits_ms.len(), waits_ms.iter().filter(|wait| wait.is_infinite()).count());
            let (waits, _) = self.over(at..at + 1);
            let [p50, p99] = [50.0, 99.0].map(|percent| Figure::at(&waits, percent).to_string());
            write!(f, "\n{at:>6} {started:>8} {failed:>8} {p50:>9} {p99:>9} {committed:>10}")?;
        }
        Ok(())
    }
}

fn committed_at(sample: &Sample<'_>) -> Option<Micros> {
    sample.track.ended().filter(|_| sample.track.is_committed())
}

/// The waits that start in each whole second from `from` on.
fn by_second<'a>(samples: impl Iterator<Item = &'a Sample<'a>>, from: Micros) -> BTreeMap<Micros, Vec<f64>> {
    let mut waits = BTreeMap::<_, Vec<_>>::new();
    for sample in samples.filter(|sample| sample.start >= from) {
        waits.entry((sample.start - from) / SECOND).or_default().push(sample.wait_ms);
    }
    waits
}

/// A network that was already slower than `worst_calm_ms` before the first fault must come back to that.
pub fn report(run: &Run, samples: &[Sample<'_>], worst_calm_ms: f64, report: &mut Report) {
    for sample in samples {
        report.timeline.add(sample.start, sample.wait_ms, committed_at(sample).is_some());
    }

    let Some(first) = run.faults.windows.iter().map(|window| window.from).min() else { return };
    let before = samples.iter().filter(|sample| sample.start < first - SECOND);
    // A wait that the fault caught is no part of the calm, however early it began.
    let before = before.filter(|sample| sample.track.ended().is_some_and(|ended| ended < first));
    report.calm_p99_ms = Figure::at(&before.map(|sample| sample.wait_ms).collect(), 99.0);
    let calm_ms = report
        .calm_p99_ms
        .0
        .map(|p99| p99.min(worst_calm_ms))
        .filter(|p99| p99.is_finite())
        .map(|p99| (2.0 * p99).max(p99 + 5.0));
    for (index, fault) in run.workload.faults.iter().enumerate() {
        let windows: Vec<_> =
            run.faults.windows.iter().filter(|window| window.fault == Some(index)).collect();
        let Some(ended) = windows.iter().map(|window| window.until).max() else { continue };
        let back = calm_ms.and_then(|calm_ms| calm_again(run, samples, &windows, ended, calm_ms));
        let commits = windows.iter().filter_map(|window| commits_after_s(samples, window));
        report.faults.push(Aftermath {
            kind: fault.get_ref().kind,
            ended_s: Figure(Some(seconds(ended))),
            calm_after_s: Figure(back.map(|(after_s, _)| after_s)),
            relapsed_s: back.map_or(0, |(_, relapsed_s)| relapsed_s),
            commits_after_s: Figure(commits.reduce(f64::max)),
        });
    }
    let worst = |figure: fn(&Aftermath) -> Figure| {
        Figure(report.faults.iter().filter_map(|it| figure(it).0).reduce(f64::max))
    };
    (report.calm_after_s, report.commits_after_s) =
        (worst(|it| it.calm_after_s), worst(|it| it.commits_after_s));
}

/// The seconds until waits were calm, and how many later ones were not. `None` if no load followed the fault.
fn calm_again(
    run: &Run,
    samples: &[Sample<'_>],
    windows: &[&Window],
    ended: Micros,
    calm_ms: f64,
) -> Option<(f64, usize)> {
    let is_on_path = |sample: &&Sample<'_>| windows.iter().any(|window| window.is_on_path(&sample.track.op));
    let load = micros(run.load_s);
    let during_load = samples.iter().filter(|sample| (ended..load).contains(&sample.start));
    let is_calm = |(at, waits)| (at, Waits::from_iter(waits).percentile(CALM_PERCENTILE) <= calm_ms);
    let calm: Vec<(Micros, bool)> =
        by_second(during_load.filter(is_on_path), ended).into_iter().map(is_calm).collect();
    let holds = |place: &usize| calm[*place..].iter().take(CALM_SECONDS).all(|(_, calm)| *calm);
    let Some(back) = (0..calm.len()).find(holds) else {
        return (!calm.is_empty()).then_some((f64::INFINITY, 0));
    };
    let next = run.faults.windows.iter().map(|window| window.from).filter(|from| *from > ended).min();
    let is_relapse =
        |(at, calm): &&(Micros, bool)| !calm && next.is_none_or(|next| ended + (at + 2) * SECOND <= next);
    Some((calm[back].0 as f64, calm[back..].iter().filter(is_relapse).count()))
}

/// `None` if no settlement that should commit came that way.
fn commits_after_s(samples: &[Sample<'_>], window: &Window) -> Option<f64> {
    let tried = samples.iter().filter(|sample| {
        let op = &sample.track.op;
        op.at >= window.from + STRIKE
            && op.kind.is_settlement()
            && !op.kind.calls_for_refund()
            && window.is_on_path(op)
    });
    let after_s =
        |sample| committed_at(sample).map_or(f64::INFINITY, |at| seconds((at - window.until).max(0)));
    tried.map(after_s).reduce(f64::min)
}
