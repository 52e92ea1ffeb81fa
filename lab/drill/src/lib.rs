//! Drills: a workload file run against real kernels through the public client interface, and judged from outside.
//!
//! [`workload`] reads the file and [`plan`] draws its operations. The driver runs them, with the file's faults, and
//! writes a [`history`]. The [`Checker`] sees nothing else.

mod check;
mod drive;
pub mod history;
pub mod plan;
pub mod workload;

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Context, Result, ensure};
pub use check::{Checker, Report, Timeline};
pub use drive::{Machines, Options, ledger_name};
use history::{Event, Outage, Phase};
use vatkeep_local::Network;
use vatkeep_rig::Programs;
use workload::Workload;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The workload.
    file: PathBuf,
    /// In place of the file's seed.
    #[arg(long)]
    seed: Option<u64>,
    /// From 1 to 4, in place of the file's.
    #[arg(long)]
    copies: Option<usize>,
    /// Use only the first so many of a scheme's hubs.
    #[arg(long)]
    hubs: Option<usize>,
    /// Save the history, the logs and the stores here.
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
    /// End with the report as one line of JSON.
    #[arg(long)]
    json: bool,
    /// Leave `max_wire_ratio` unchecked, and so skip the second run that it needs, the one without faults.
    #[arg(long)]
    no_twin: bool,
    /// Run the load with none of the file's faults, and leave the limits that need one unchecked.
    #[arg(long, conflicts_with = "hosts")]
    no_faults: bool,
    /// Leave out the proxy, to see what it costs. Only on one box, for a file with no delays and no link faults.
    #[arg(long, conflicts_with = "hosts")]
    direct: bool,
    /// Print each second's settlements and waits before the report.
    #[arg(long)]
    timeline: bool,
    #[command(flatten)]
    programs: Programs,
    /// A process that a fault ends comes back as this program, as in a rolling upgrade.
    #[arg(long, requires = "program")]
    upgrade: bool,
    #[command(flatten)]
    machines: Machines,
}

#[derive(Debug, clap::Args)]
pub struct CheckArgs {
    /// Directories that `drill --keep` wrote: one, or one for each machine of a run.
    #[arg(required = true)]
    dirs: Vec<PathBuf>,
    /// A machine was cut off, paused or gone between these seconds of load, as in `3:120-180`.
    #[arg(long, value_name = "MACHINE:FROM-UNTIL")]
    outage: Vec<Outage>,
    /// End with the report as one line of JSON.
    #[arg(long)]
    json: bool,
    /// Print each second's settlements and waits before the report.
    #[arg(long)]
    timeline: bool,
}

/// Kernels are started as `kernel` subcommands of the running program.
pub fn run(args: Args) -> Result<ExitCode> {
    let read = || {
        Workload::parse(&std::fs::read_to_string(&args.file)?, args.seed, args.copies)?.with_hubs(args.hubs)
    };
    let mut workload = read().with_context(|| format!("cannot use {}", args.file.display()))?;
    let mut waived = Vec::new();
    if args.no_faults {
        workload = workload.without_faults();
        waived.extend([history::FAULTS, "recovery_s", "restart_s", "calm_after_s", "commits_after_s"]);
    }
    let has_twin = !args.no_twin && !args.no_faults;
    waived.extend((!has_twin).then_some("max_wire_ratio"));
    ensure!(
        !has_twin || workload.pass.max_wire_ratio.is_none() || !args.machines.are_several(),
        "`max_wire_ratio` cannot be measured on several machines; give --no-twin"
    );
    ensure!(
        !args.direct || !workload.needs_proxy(),
        "this workload needs the proxy, so --direct cannot run it"
    );
    let options = Options {
        programs: args.programs,
        upgrade: args.upgrade,
        waived,
        stop_when_behind: false,
        keep: args.keep,
        direct: args.direct,
        machines: args.machines,
    };
    if options.machines.are_several() {
        drive::run(&workload, &options, drive::Discard, async |_, _| Ok(()))?;
        eprintln!("This machine has finished. Gather every machine's history for `vatkeep-lab check`.");
        return Ok(ExitCode::SUCCESS);
    }
    let mut checker = drive::run(&workload, &options, Checker::default(), async |_, _| Ok(()))?;
    if workload.pass.max_wire_ratio.is_some() && has_twin {
        let twin = Event::Wire { bytes: drive::twin_wire_bytes(&workload, &options)?, twin: true };
        checker = drive::append(&options, checker, twin)?;
    }
    announce(&checker.judge()?, args.json, args.timeline)
}

/// Runs a workload on this machine. `watch` is given the kernels at the end of each phase.
pub fn judged(
    workload: &Workload,
    options: &Options,
    watch: impl AsyncFnMut(Phase, &Network) -> Result<()>,
) -> Result<Report> {
    drive::run(workload, options, Checker::default(), watch)?.judge()
}

/// Directories may hold different runs; each run gets its own report.
pub fn check(args: CheckArgs) -> Result<ExitCode> {
    let mut runs = Runs::default();
    for dir in &args.dirs {
        for file in history::files_in(dir)? {
            history::read(&file, &mut runs)?;
        }
    }
    ensure!(
        !runs.checkers.is_empty(),
        "no history was found; give the directories that `drill --keep` wrote"
    );
    let mut code = ExitCode::SUCCESS;
    for (_, mut checker) in runs.checkers {
        checker.extend(args.outage.iter().copied().map(Event::Outage));
        if announce(&checker.judge()?, args.json, args.timeline)? != ExitCode::SUCCESS {
            code = ExitCode::FAILURE;
        }
    }
    Ok(code)
}

/// Sends each history to the checker of the run that its first event names.
#[derive(Default)]
struct Runs {
    checkers: Vec<(u64, Checker)>,
    current: usize,
}

impl Extend<Event> for Runs {
    fn extend<I: IntoIterator<Item = Event>>(&mut self, events: I) {
        for event in events {
            if let Event::Start(start) = &event {
                self.current =
                    self.checkers.iter().position(|(run, _)| *run == start.run).unwrap_or_else(|| {
                        self.checkers.push((start.run, Checker::default()));
                        self.checkers.len() - 1
                    });
            }
            self.checkers[self.current].1.extend([event]);
        }
    }
}

fn announce(report: &Report, json: bool, timeline: bool) -> Result<ExitCode> {
    if timeline {
        println!("{}", report.timeline);
        report.phases.iter().for_each(|phase| println!("{phase}"));
    }
    println!("{report}");
    if json {
        println!("{}", serde_json::to_string(report)?);
    }
    Ok(if report.pass { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
