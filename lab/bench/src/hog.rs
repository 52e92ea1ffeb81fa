//! Bystanders beside one vat whose every call is as long as a call can be. Its callers never pause.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::{Value, json};

use crate::bystanders::{self, Bystanders};
use crate::report::Report;
use crate::rig::{self, Object, Rig};
use crate::waits::{pieces, seconds, together};

const CALLERS: usize = 4;
/// About what an entry takes, with its key.
const ENTRY_BYTES: u64 = 128;
/// As many as one crank's fuel can read.
const SURVEYED_ENTRIES: u64 = 20_000;

#[derive(clap::Args, Debug)]
pub struct Args {
    /// How long each kind of call goes on.
    #[arg(long, default_value = "10", value_parser = seconds)]
    seconds: Duration,
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..=64))]
    table_mib: u64,
    #[command(flatten)]
    bystanders: bystanders::Args,
}

/// Repeats a call until `end`, and returns how many were made. With no `sum` to find, each must be stopped.
async fn keep_calling(hog: Object, method: &str, args: Value, sum: Option<u64>, end: Instant) -> Result<u64> {
    let mut calls = 0;
    while Instant::now() < end {
        match (hog.call::<(u64, u64)>(method, &args).await, sum) {
            (Ok((_, found)), _) => ensure!(Some(found) == sum, "`{method}` found {found}"),
            (Err(error), None) if ["fuel", "over"].iter().any(|why| format!("{error:#}").contains(why)) => {}
            (Err(error), _) => return Err(error),
        }
        calls += 1;
    }
    Ok(calls)
}

pub async fn run(args: &Args, rig: &rig::Args, report: &mut Report) -> Result<()> {
    let rig = Rig::start(rig, 1 + bystanders::KERNELS).await?;
    let hog = rig.roots(0..1).await?[0].make("hog", ()).await?;
    let (bytes, entries) = (args.table_mib << 20, (args.table_mib << 20) / ENTRY_BYTES);
    for piece in pieces(entries, 5000) {
        hog.call::<()>("fill", piece).await?;
    }
    let mut bystanders = Bystanders::start(&args.bystanders, &rig).await?;

    let surveyed = entries.min(SURVEYED_ENTRIES);
    let mut surveys = 0;
    for (method, call_args, sum) in [
        ("walk_memory", json!([bytes]), None),
        ("walk_map", json!([]), None),
        ("survey", json!([surveyed]), Some((0..surveyed).sum())),
    ] {
        let start = Instant::now();
        let callers = (0..CALLERS)
            .map(|_| keep_calling(hog.clone(), method, call_args.clone(), sum, start + args.seconds));
        let calls: u64 = together(CALLERS, callers).await?.iter().sum();
        bystanders.watched(method, start);
        report.figure(&format!("{method}_per_s"), calls as f64 / start.elapsed().as_secs_f64());
        surveys = calls;
    }
    let (counted, _): (u64, u64) = hog.call("survey", (0,)).await?;
    ensure!(counted == surveys + 1, "{surveys} surveys were answered, and {} counted", counted - 1);
    report.count("cranks_run_aside", rig.status(0).await?.counters.cranks_run_aside);
    bystanders.finish(report).await
}
