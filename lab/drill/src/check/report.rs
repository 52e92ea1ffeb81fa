//! The verdict on one run, as text and as JSON.

use std::fmt;

use serde::{Serialize, Serializer};
use vatkeep_rig::Waits;

use super::{
    phases::StreamPhase,
    timeline::{Aftermath, Timeline},
};

/// In JSON, one that was not measured is `null`, and an infinite one is the largest double.
#[derive(Clone, Copy, PartialEq, Debug, Default)]
pub struct Figure(pub Option<f64>);

impl Figure {
    pub fn at(waits: &Waits, percent: f64) -> Self {
        Self(Some(waits.percentile(percent)).filter(|wait| !wait.is_nan()))
    }
}

impl Serialize for Figure {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.0.map(|value| ((value * 1e4).round() / 1e4).min(f64::MAX)).serialize(to)
    }
}

impl fmt::Display for Figure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            None => f.write_str("-"),
            Some(f64::INFINITY) => f.write_str("infinite"),
            Some(value) => write!(
                f,
                "{value:.*}",
                if value >= 100.0 {
                    0
                } else if value >= 0.1 {
                    2
                } else {
                    4
                }
            ),
        }
    }
}

#[derive(Clone, PartialEq, Debug, Serialize)]
pub struct Limit {
    pub name: String,
    pub figure: Figure,
    pub stated: f64,
    /// The stated limit, with the allowance for a slow disk.
    pub allowed: f64,
}

impl Limit {
    /// A limit that was not measured is not met.
    pub fn is_missed(&self) -> bool {
        self.figure.0.is_none_or(|figure| figure > self.allowed)
    }
}

impl fmt::Display for Limit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let figure = self.figure.0.map_or("not measured".into(), |_| self.figure.to_string());
        write!(f, "{}: {figure}, limit {}", self.name, self.stated)?;
        if self.allowed > self.stated {
            write!(f, " ({:.1} on this disk)", self.allowed)?;
        }
        Ok(())
    }
}

#[derive(Clone, PartialEq, Debug, Default, Serialize)]
pub struct Report {
    pub name: String,
    pub seed: u64,
    pub copies: usize,
    pub pass: bool,
    /// The operations or look-ups went out too late for the waits to mean anything.
    pub void: bool,
    pub violations: Vec<String>,
    pub missed_limits: Vec<String>,
    pub not_checked: Vec<String>,
    pub operations: u64,
    /// In every stream, judged or not.
    pub refused: u64,
    pub in_doubt: u64,
    /// Operations whose wait is unknown, because their client's machine was down.
    pub unmeasured: u64,
    pub sends_per_s: Figure,
    pub resolutions_per_s: Figure,
    pub bystander_p50_ms: Figure,
    pub bystander_p99_ms: Figure,
    pub bystander_p999_ms: Figure,
    pub touched_p50_ms: Figure,
    pub touched_p99_ms: Figure,
    pub touched_pct: Figure,
    pub max_wait_s: Figure,
    pub recovery_s: Figure,
    pub calm_p99_ms: Figure,
    /// The worst of [`Report::faults`].
    pub calm_after_s: Figure,
    pub commits_after_s: Figure,
    pub faults: Vec<Aftermath>,
    pub phases: Vec<StreamPhase>,
    pub restart_s: Figure,
    /// The most of any one kernel.
    pub leader_moves: Figure,
    pub refused_pct: Figure,
    pub max_rss_mib: Figure,
    pub kernel_cpu_s: Figure,
    pub sync_p99_ms: Figure,
    pub generator_late_p99_ms: Figure,
    pub look_ups_per_s: Figure,
    pub look_up_p99_ms: Figure,
    pub look_up_late_p99_ms: Figure,
    pub wire_bytes: Option<u64>,
    pub wire_ratio: Figure,
    pub failed_writes: Option<u64>,
    pub load_s: f64,
    pub setup_s: Figure,
    pub drain_s: Figure,
    pub audit_s: Figure,
    /// Machines whose history is missing or has no end.
    pub machines_lost: Vec<usize>,
    #[serde(skip)]
    pub limits: Vec<Limit>,
    #[serde(skip)]
    pub timeline: Timeline,
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, seed, operations, sends_per_s, resolutions_per_s, refused, in_doubt, .. } = self;
        let copies = match self.copies {
            1 => "one copy",
            2 => "two copies",
            4 => "four copies",
            _ => "three copies",
        };
        writeln!(f, "{name}, seed {seed}, {copies}")?;
        writeln!(f, "  operations  {operations}, {refused} refused, {in_doubt} in doubt")?;
        writeln!(f, "  each second {sends_per_s} sends, {resolutions_per_s} resolutions")?;
        let (p50, p99, p999) = (self.bystander_p50_ms, self.bystander_p99_ms, self.bystander_p999_ms);
        writeln!(f, "  bystanders  p50 {p50} ms, p99 {p99} ms, p99.9 {p999} ms")?;
        if self.touched_p50_ms.0.is_some() {
            let (share, p50, p99) = (self.touched_pct, self.touched_p50_ms, self.touched_p99_ms);
            writeln!(f, "  touched     {share}%, p50 {p50} ms, p99 {p99} ms")?;
        }
        if !self.faults.is_empty() {
            writeln!(f, "  calm        p99 {} ms before the first fault", self.calm_p99_ms)?;
        }
        self.faults.iter().try_for_each(|fault| writeln!(f, "  fault       {fault}"))?;
        writeln!(f, "  kernels     {} s of CPU, at most {} MiB each", self.kernel_cpu_s, self.max_rss_mib)?;
        writeln!(f, "  disk        sync p99 {} ms before the run", self.sync_p99_ms)?;
        if let Some(count) = self.leader_moves.0 {
            writeln!(f, "  leaders     at most {count} moves of one kernel's")?;
        }
        if let Some(count) = self.failed_writes {
            writeln!(f, "  full disks  failed {count} writes")?;
        }
        if !self.machines_lost.is_empty() || self.unmeasured > 0 {
            writeln!(
                f,
                "  machines    {:?} lost, {} waits not measured",
                self.machines_lost, self.unmeasured
            )?;
        }
        for limit in &self.limits {
            writeln!(f, "  {:<11} {limit}", if limit.is_missed() { "MISSED" } else { "met" })?;
        }
        self.not_checked.iter().try_for_each(|words| writeln!(f, "  not checked {words}"))?;
        self.violations.iter().try_for_each(|violation| writeln!(f, "  BROKEN      {violation}"))?;
        f.write_str(match (self.violations.is_empty(), self.void, self.pass) {
            (false, ..) => "FAIL: an invariant is broken",
            (_, true, _) => "VOID: every invariant holds, but the generator ran late",
            (_, _, false) => "FAIL: every invariant holds, but a limit is missed",
            _ => "PASS",
        })
    }
}
