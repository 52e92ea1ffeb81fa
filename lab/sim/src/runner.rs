//! `vatkeep-lab sim`: runs seeds on every core, and reports what failed and which paths were reached.

use std::{
    cell::RefCell,
    ops::Range,
    panic::{self, AssertUnwindSafe},
    sync::{
        Mutex, Once,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use anyhow::ensure;

use crate::{random, stage::Counters, watchdog::Watchdog};

/// Run the kernels under random faults in a deterministic simulator
#[derive(clap::Args, Clone, Debug)]
pub struct Args {
    /// Run this one seed; if it fails, show the end of its trace
    #[arg(long, conflicts_with = "seeds")]
    pub seed: Option<u64>,
    /// Run the seeds from A up to, but not including, B
    #[arg(long, value_name = "A..B", value_parser = parse_range, default_value = "0..1000")]
    pub seeds: Range<u64>,
    /// Copies of each kernel
    #[arg(long, default_value = "1", value_parser = parse_copies)]
    pub copies: usize,
    /// Print the whole trace of --seed
    #[arg(long, requires = "seed")]
    pub trace: bool,
    /// Threads to use [default: one for each core]
    #[arg(long)]
    pub threads: Option<std::num::NonZeroUsize>,
    /// Stop once this many seeds have failed
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..))]
    pub max_failures: u64,
    /// Print the report as one JSON object
    #[arg(long)]
    pub json: bool,
}

fn parse_range(text: &str) -> Result<Range<u64>, String> {
    let range = text.split_once("..").and_then(|(from, to)| Some(from.parse().ok()?..to.parse().ok()?));
    range
        .filter(|range| !range.is_empty())
        .ok_or_else(|| "expected A..B with A below B, such as 0..1000".into())
}

fn parse_copies(text: &str) -> Result<usize, String> {
    text.parse().ok().filter(|copies| matches!(copies, 1..=4)).ok_or_else(|| "expected 1 to 4".into())
}

#[derive(Default, PartialEq, Debug)]
pub struct Report {
    pub seeds: u64,
    /// Each failing seed, and the promise that it broke.
    pub failures: Vec<(u64, String)>,
    pub counters: Counters,
    pub fewest_cranks: Option<u64>,
    /// Of every byte that reached a log or the network. The same seeds always give the same one.
    pub fingerprint: u64,
    pub trace: String,
}

thread_local! {
    /// While this thread runs a seed: what it panicked with.
    static PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// A seed's panic is a result, so it is kept rather than printed.
fn capture_panics() {
    static INSTALL: Once = Once::new();
    INSTALL.call_once(|| {
        let print = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            PANIC.with_borrow_mut(|kept| {
                let Some(kept) = kept else { return print(info) };
                let place = info.location().map(ToString::to_string).unwrap_or_default();
                *kept = format!("{} ({place})", info.payload_as_str().unwrap_or("a panic"));
                let backtrace = std::backtrace::Backtrace::capture();
                if backtrace.status() == std::backtrace::BacktraceStatus::Captured {
                    *kept += &format!("\n{backtrace}");
                }
            });
        }));
    });
}

pub fn run_seed(seed: u64, copies: usize, trace: bool) -> Report {
    capture_panics();
    PANIC.set(Some(String::new()));
    let mut report = Report { seeds: 1, ..Report::default() };
    let mut world = None;
    let outcome = panic::catch_unwind(AssertUnwindSafe(|| {
        let world = world.insert(random::new_world(seed, copies, trace));
        random::run(world, seed);
        report.counters = world.counters();
        report.fewest_cranks = Some(report.counters.get("cranks"));
    }));
    report.failures.extend(PANIC.take().filter(|_| outcome.is_err()).map(|message| (seed, message)));
    if let Some(world) = world {
        report.fingerprint = world.fingerprint();
        report.trace = world.stage.borrow_mut().trace.take().unwrap_or_default();
    }
    report
}

pub fn run_seeds(seeds: Range<u64>, copies: usize, threads: usize, max_failures: u64) -> Report {
    let (next, total) = (AtomicU64::new(0), Mutex::new(Report::default()));
    let watchdog = Watchdog::start();
    let work = || {
        while let Some(seed) =
            seeds.start.checked_add(next.fetch_add(1, Relaxed)).filter(|&seed| seed < seeds.end)
        {
            let one = watchdog.watch(seed, || run_seed(seed, copies, false));
            let total = &mut *total.lock().expect("adding up cannot panic");
            total.seeds += 1;
            let briefly =
                |(seed, why): (u64, String)| (seed, why.lines().next().unwrap_or_default().to_owned());
            total.failures.extend(one.failures.into_iter().map(briefly));
            total.counters.absorb(&one.counters);
            total.fewest_cranks = total.fewest_cranks.into_iter().chain(one.fewest_cranks).min();
            total.fingerprint = total.fingerprint.wrapping_add(one.fingerprint);
            if total.failures.len() as u64 >= max_failures {
                return;
            }
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
    let mut total = total.into_inner().expect("adding up cannot panic");
    total.failures.sort();
    total
}

/// Fails if any seed does.
pub fn run(args: Args) -> anyhow::Result<()> {
    let began = Instant::now();
    let report = match args.seed {
        Some(seed) => Watchdog::start().watch(seed, || run_seed(seed, args.copies, true)),
        None => {
            let threads = args.threads.map_or_else(std::thread::available_parallelism, Ok)?;
            run_seeds(args.seeds.clone(), args.copies, threads.get(), args.max_failures)
        }
    };
    let seconds = began.elapsed().as_secs_f64();
    let lines: Vec<&str> = report.trace.lines().collect();
    let shown = if args.trace { lines.len() } else { report.failures.len() * 60 };
    lines[lines.len().saturating_sub(shown)..].iter().for_each(|line| println!("{line}"));

    if args.json {
        let failures =
            report.failures.iter().map(|(seed, why)| serde_json::json!({ "seed": seed, "why": why }));
        let object = serde_json::json!({
            "pass": report.failures.is_empty(),
            "seeds": report.seeds,
            "seconds": seconds,
            "failures": failures.collect::<Vec<_>>(),
            "fewest_cranks": report.fewest_cranks,
            "fingerprint": format!("{:016x}", report.fingerprint),
            "counters": report.counters.0,
        });
        println!("{object}");
    } else {
        report.counters.0.iter().for_each(|(name, count)| println!("{count:>12}  {name}"));
        report.failures.iter().for_each(|(seed, why)| println!("seed {seed} failed: {why}"));
        let passed = report.seeds - report.failures.len() as u64;
        println!(
            "{passed} of {} seeds passed in {seconds:.1} s; fingerprint {:016x}",
            report.seeds, report.fingerprint
        );
    }
    ensure!(
        report.failures.is_empty(),
        "a promise was broken; see how with `vatkeep-lab sim --seed {} --copies {} --trace`",
        report.failures[0].0,
        args.copies
    );
    Ok(())
}
