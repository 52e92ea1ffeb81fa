//! Judges a run from its history alone.
//!
//! Outcomes, money and messages are judged from what clients sent and got back, set against the vats' own records.
//! Tables can be seen only in the kernels' listings, so each is set against its peer's and against the numbers that
//! the workload and the vats imply. A record that is missing is a violation, never a pass.

mod books;
mod faults;
mod measure;
mod messages;
mod outcomes;
mod phases;
mod report;
mod scheme;
mod tables;
mod timeline;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use foldhash::HashMap;
pub use outcomes::is_backpressure;
pub use report::Report;
pub use timeline::Timeline;
use vatkeep_local::Placement;

use crate::{
    history::{Answer, BankRecord, Decision, EscrowRecord, Event, LedgerRecord, Start, Tables},
    plan::{Micros, Operation, Plan, seconds},
    workload::Workload,
};

/// All that a client learned of one operation.
struct Track {
    op: Operation,
    /// When it was first sent; `None` if its machine's history lacks that.
    sent: Option<Micros>,
    /// Its client was down for part of its wait, which therefore says nothing of the kernels.
    client_down: bool,
    /// When a kernel first showed that it knew the ID.
    accepted: Option<Micros>,
    outcome: Option<(Micros, Answer)>,
    /// Every outcome that any answer gave its settlement.
    called: [Option<Decision>; 2],
    gave_up: Option<Micros>,
    /// One of its requests was refused or shed before it had an outcome.
    met_backpressure: bool,
    /// It was tried more than once.
    repeated: bool,
    /// The last with which a bank asked for a repeat.
    last_error: Option<Box<str>>,
}

impl Track {
    fn new(op: Operation, sent: Option<Micros>) -> Self {
        Self {
            op,
            sent,
            client_down: sent.is_none(),
            accepted: None,
            outcome: None,
            called: [None; 2],
            gave_up: None,
            met_backpressure: false,
            repeated: false,
            last_error: None,
        }
    }

    fn answer(&self) -> Option<&Answer> {
        self.outcome.as_ref().map(|(_, answer)| answer)
    }

    fn is_committed(&self) -> bool {
        matches!(self.answer(), Some(Answer::Committed | Answer::Paid { .. }))
    }

    fn ended(&self) -> Option<Micros> {
        self.outcome.as_ref().map(|(t, _)| *t).or(self.gave_up)
    }
}

/// Broken invariants: how often each kind was seen, with its first example.
#[derive(Default)]
struct Findings(BTreeMap<(u8, &'static str), (u64, String)>);

impl Findings {
    /// Invariant 0 stands for the run itself.
    fn add(&mut self, invariant: u8, kind: &'static str, example: impl FnOnce() -> String) {
        self.0.entry((invariant, kind)).or_insert_with(|| (0, example())).0 += 1;
    }

    fn require(&mut self, holds: bool, invariant: u8, kind: &'static str, example: impl FnOnce() -> String) {
        if !holds {
            self.add(invariant, kind, example);
        }
    }

    fn into_lines(self) -> Vec<String> {
        let line = |((invariant, kind), (count, example))| match invariant {
            0 => format!("run: {kind} ({count}): {example}"),
            _ => format!("invariant {invariant}: {kind} ({count}): {example}"),
        };
        self.0.into_iter().map(line).collect()
    }
}

/// Of a finished ID. Both count from its scheduled time.
struct LookUp {
    late_ms: f64,
    /// Until it gave the outcome, if it did.
    wait_ms: f64,
}

/// Gathers the events of every machine of one run.
#[derive(Default)]
pub struct Checker {
    starts: Vec<Start>,
    tracks: HashMap<u64, Track>,
    /// Answers that go against earlier ones. Whether that is excused is known only at the end.
    contradictions: Vec<(u64, Micros, &'static str, String)>,
    escrows: BTreeMap<(usize, usize), EscrowRecord>,
    ledgers: BTreeMap<(usize, usize), LedgerRecord>,
    tables: BTreeMap<usize, Tables>,
    banks: BTreeMap<usize, BankRecord>,
    /// By operation, and the time of sending.
    look_ups: HashMap<(u64, Micros), LookUp>,
    finished_machines: BTreeSet<usize>,
    /// The events that are few.
    others: Vec<Event>,
    findings: Findings,
}

impl Extend<Event> for Checker {
    fn extend<I: IntoIterator<Item = Event>>(&mut self, events: I) {
        for event in events {
            match event {
                Event::Start(start) => self.starts.push(start),
                Event::Request { t, op, late } => {
                    self.tracks.entry(op.id).or_insert_with(|| Track::new(op, Some(t))).client_down |= late;
                }
                Event::Ask { t, id, due: Some(due) } => {
                    self.look_ups
                        .insert((id, t), LookUp { late_ms: seconds(t - due) * 1e3, wait_ms: f64::INFINITY });
                }
                Event::Ask { .. } => {}
                Event::Retry { id, .. } => {
                    self.tracks.get_mut(&id).into_iter().for_each(|it| it.repeated = true)
                }
                Event::Reply { t, id, sent, answer } => {
                    if let Some(look_up) = self.look_ups.get_mut(&(id, sent)).filter(|_| answer.is_outcome())
                    {
                        look_up.wait_ms = look_up.late_ms + seconds(t - sent) * 1e3;
                    }
                    self.hear(t, id, sent, answer)
                }
                Event::GaveUp { t, id } => {
                    self.tracks.get_mut(&id).into_iter().for_each(|it| it.gave_up = Some(t))
                }
                Event::Escrow(record) => drop(self.escrows.insert((record.kernel, record.escrow), *record)),
                Event::Ledger(record) => drop(self.ledgers.insert((record.kernel, record.ledger), *record)),
                Event::Tables(tables) => drop(self.tables.insert(tables.kernel, *tables)),
                Event::Bank(record) => drop(self.banks.insert(record.kernel, *record)),
                Event::End { machine } => drop(self.finished_machines.insert(machine)),
                Event::Trouble { what, .. } => self.findings.add(0, "something failed", || what),
                other => self.others.push(other),
            }
        }
    }
}

/// A whole history, ready to be judged.
struct Run {
    has_receipts: bool,
    directory: Option<usize>,
    workload: Workload,
    /// By ID.
    tracks: Vec<Track>,
    escrows: BTreeMap<(usize, usize), EscrowRecord>,
    ledgers: BTreeMap<(usize, usize), LedgerRecord>,
    tables: BTreeMap<usize, Tables>,
    banks: BTreeMap<usize, BankRecord>,
    others: Vec<Event>,
    look_ups: Vec<LookUp>,
    load_s: f64,
    faults: faults::Faults,
    /// Machines whose history has no end.
    vanished: Vec<usize>,
}

impl Run {
    /// The workload's, and the directory's if it had its own.
    fn kernels(&self) -> std::ops::Range<usize> {
        0..self.workload.kernels + usize::from(self.directory == Some(self.workload.kernels))
    }

    fn waives(&self, name: &str) -> bool {
        self.others.iter().any(|event| matches!(event, Event::Waived { limit } if limit == name))
    }

    /// Whether every machine ran from start to end, and so did all that the file asks of it.
    fn is_unbroken(&self) -> bool {
        self.vanished.is_empty() && !self.others.iter().any(|event| matches!(event, Event::Resumed { .. }))
    }

    fn place(&self, id: u64) -> Option<usize> {
        self.tracks.binary_search_by_key(&id, |track| track.op.id).ok()
    }

    fn track(&self, id: u64) -> Option<&Track> {
        self.place(id).map(|place| &self.tracks[place])
    }
}

impl Checker {
    fn hear(&mut self, t: Micros, id: u64, sent: Micros, answer: Answer) {
        let Some(track) = self.tracks.get_mut(&id) else {
            return self
                .findings
                .add(0, "the history has a reply with no request", || format!("operation {id}"));
        };
        let kind = match (&track.outcome, &answer) {
            _ if track.op.kind.is_by_name() => scheme::contradiction(track, sent, &answer),
            (Some((_, first)), _) if answer.is_outcome() && *first != answer => Some("an outcome changed"),
            (Some((known, _)), Answer::Pending) if *known < sent => Some("an outcome became open again"),
            (Some((known, _)), Answer::Refused(_)) if *known < sent && answer.is_backpressure() => {
                Some("a call that had run was said not to have")
            }
            (_, Answer::Unknown) if track.accepted.is_some_and(|known| known < sent) => {
                Some("an accepted ID was forgotten")
            }
            _ => None,
        };
        if let Some(kind) = kind {
            self.contradictions.push((
                id,
                t,
                kind,
                format!("operation {id}: {:?}, then {answer:?}", track.answer()),
            ));
        }
        if answer.is_outcome() || answer == Answer::Pending {
            track.accepted.get_or_insert(t);
        }
        track.met_backpressure |= answer.is_backpressure() && track.outcome.is_none();
        // A call that was waiting for its vat can still be refused, and a refusal is not recorded.
        if matches!(answer, Answer::Refused(_)) && track.outcome.is_none() {
            track.accepted = None;
        }
        if let Some(decision) = answer.decision() {
            track.called[usize::from(decision == Decision::Committed)] = Some(decision);
        }
        if let Answer::Again(error) | Answer::Shed(error) = &answer {
            track.last_error = Some(error.as_str().into());
        }
        if answer.is_outcome() {
            track.outcome.get_or_insert((t, answer));
        }
    }

    pub fn judge(mut self) -> Result<Report> {
        let start = self.starts.first().context("there is no history to check")?;
        let same_run = |other: &Start| Start { machine: start.machine, ..other.clone() } == *start;
        ensure!(self.starts.iter().all(same_run), "the histories are of different runs; check each alone");
        let placement = Placement { machines: start.machines, copies: start.copies, alone: start.alone };
        ensure!(start.machines > placement.reserved(), "the history names too few machines");
        let workload =
            Workload::parse(&start.workload, Some(start.seed), Some(start.copies))?.with_hubs(start.hubs)?;
        let vanished: Vec<usize> =
            (0..start.machines).filter(|it| !self.finished_machines.contains(it)).collect();
        let mut findings = self.findings;
        findings.require(vanished.len() < start.machines, 0, "it never finished", || {
            "no history has an end".into()
        });

        // The plan says what a vanished machine's clients may have sent, and that no request was left out.
        let mut tracks = Vec::with_capacity(self.tracks.len());
        let stopped = self.others.iter().find_map(|event| match event {
            Event::Stopped { t } => Some(*t),
            _ => None,
        });
        let outages: Vec<_> = faults::outages(&self.others).collect();
        if let Some(outage) = outages.iter().find(|outage| outage.machine >= start.machines) {
            bail!("machine {} had no part in this run, which had {}", outage.machine, start.machines);
        }
        for op in Plan::new(&workload) {
            if stopped.is_some_and(|t| op.at >= t) && !self.tracks.contains_key(&op.id) {
                break;
            }
            let home = placement.clients_machine(op.origin);
            let gone = vanished.contains(&home);
            let track = self.tracks.remove(&op.id).filter(|track| track.op == op);
            findings.require(gone || track.is_some(), 0, "a planned operation was never sent", || {
                format!("{op:?}")
            });
            let mut track = track.unwrap_or_else(|| Track::new(op, None));
            track.client_down |= gone && track.ended().is_none();
            // A single copy shares its clients' machine, so they still reach it.
            track.client_down |= workload.copies > 1
                && outages.iter().any(|outage| {
                    outage.machine == home
                        && track.op.at <= outage.until
                        && track.ended().is_none_or(|ended| outage.from <= ended)
                });
            tracks.push(track);
        }
        let faults = faults::Faults::new(&workload, &self.others, &vanished, placement, &tracks);
        let (escrows, mut ledgers, tables, others) = (self.escrows, self.ledgers, self.tables, self.others);
        if workload.scheme.is_some() {
            scheme::renumber(&tracks, &mut ledgers, &mut self.banks);
        }
        let run = Run {
            has_receipts: start.hold_swaps,
            directory: start.directory,
            load_s: stopped.map_or(workload.time.load_s, seconds),
            workload,
            tracks,
            escrows,
            ledgers,
            tables,
            banks: self.banks,
            others,
            look_ups: self.look_ups.into_values().collect(),
            faults,
            vanished,
        };

        for (id, t, kind, example) in self.contradictions {
            let excused = run.track(id).is_some_and(|track| match track.answer() {
                // A bank that was restored must say that it does not know.
                answer if track.op.kind.is_by_name() => {
                    answer.and_then(Answer::decision).is_some_and(|it| run.faults.may_undo(track, it))
                        || run.faults.may_be_unfenced(track, track.op.origin, t)
                }
                _ => run.faults.excuses(track, track.op.origin),
            });
            findings.require(excused, 1, kind, || example);
        }
        faults::check(&run, &mut findings);
        outcomes::check(&run, &mut findings);
        books::check(&run, &mut findings);
        messages::check(&run, &mut findings);
        tables::check(&run, &mut findings);
        Ok(measure::report(&run, findings.into_lines()))
    }
}
