//! Each stream's waits before, during and after the faults, whether or not a fault was on their path.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use serde::Serialize;
use vatkeep_rig::Waits;

use super::{Run, report::Figure, timeline::Sample};
use crate::plan::Micros;

/// When a wait started.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum When {
    Before,
    /// From a second before any fault until its end.
    During,
    /// Within `recovery_s` of a fault's end.
    Recovery,
    After,
}

#[derive(Clone, PartialEq, Debug, Serialize)]
pub struct StreamPhase {
    pub stream: String,
    pub when: When,
    pub operations: usize,
    /// Refused, or refunded without calling for it.
    pub failed: usize,
    pub p50_ms: Figure,
    pub p99_ms: Figure,
}

impl fmt::Display for StreamPhase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { stream, when, operations, failed, p50_ms, p99_ms } = self;
        let when = format!("{when:?}").to_lowercase();
        write!(
            f,
            "{stream}, {when}: {operations} operations, {failed} failed, p50 {p50_ms} ms, p99 {p99_ms} ms"
        )
    }
}

pub fn by_stream(run: &Run, samples: &[Sample<'_>]) -> Vec<StreamPhase> {
    let spans: BTreeSet<_> =
        run.faults.windows.iter().map(|window| (window.touches_from(), window.until)).collect();
    let when = |start: Micros| {
        let last_end = spans.iter().filter(|(from, _)| *from <= start).map(|(_, until)| *until).max();
        match last_end {
            None => When::Before,
            Some(end) if start <= end => When::During,
            Some(end) if start <= end + run.faults.recovery => When::Recovery,
            Some(_) => When::After,
        }
    };
    let mut waits = BTreeMap::<_, Vec<f64>>::new();
    for sample in samples {
        waits.entry((sample.track.op.stream, when(sample.start))).or_default().push(sample.wait_ms);
    }
    let row = |((stream, when), waits): ((usize, When), Vec<f64>)| {
        let (operations, failed) = (waits.len(), waits.iter().filter(|wait| wait.is_infinite()).count());
        let waits = Waits::from_iter(waits);
        let (p50_ms, p99_ms) = (Figure::at(&waits, 50.0), Figure::at(&waits, 99.0));
        let stream = run.workload.streams[stream].get_ref().name.clone();
        StreamPhase { stream, when, operations, failed, p50_ms, p99_ms }
    };
    waits.into_iter().map(row).collect()
}
