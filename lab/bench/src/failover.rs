//! `bench failover`: how long settlements wait when the busiest kernel's leader fails at the peak.
//!
//! Six kernels of three copies carry the swaps of `lost-machines.toml`, skewed by how many escrows and ledgers each
//! has. The busiest one's copies talk through a proxy, and have disks that can be made to fail.

mod python;
mod strikes;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::ValueEnum;
use tokio::time::sleep;
use vatkeep_kernel::Limits;

use self::python::Python;
use self::strikes::{Kind, Target};
use crate::bank::{Bank, Busy};
use crate::report::Report;
use crate::rig::{self, Plan, Rig};
use crate::waits::{Waits, seconds};

const KERNELS: usize = 6;
const BUSIEST: usize = 0;
const ACCOUNTS: u64 = 500;
const WARM_UP: Duration = Duration::from_secs(2);
/// A swap that was due this long before a strike may have been caught by it.
const CAUGHT: Duration = Duration::from_millis(100);

#[derive(clap::Args, Debug)]
pub struct Args {
    /// Swaps a second.
    #[arg(long, default_value_t = 8334.0)]
    rate: f64,
    /// Strikes of each kind.
    #[arg(long, default_value_t = 20)]
    strikes: usize,
    #[arg(long, value_delimiter = ',', default_values = Kind::value_variants().iter().map(|kind| kind.name()))]
    kinds: Vec<Kind>,
    /// How long to count elections with no fault. The target is for 1800.
    #[arg(long, value_parser = seconds, default_value = "60")]
    calm_s: Duration,
    /// The same, with a round trip of 40 ms between the busiest kernel's copies.
    #[arg(long, value_parser = seconds, default_value = "30")]
    apart_s: Duration,
    /// The directory that holds the Python client's package. Default: the one in the source tree.
    #[arg(long, value_name = "DIR")]
    python_client: Option<PathBuf>,
    /// Print each strike's longest waits.
    #[arg(long)]
    each: bool,
}

/// A stretch of the run, and the strike that it began with.
struct Span {
    kind: Option<Kind>,
    from: Instant,
    to: Instant,
}

pub async fn run(args: &Args, rig: &rig::Args, report: &mut Report) -> Result<()> {
    let plan = Plan::new(&rig::Args { copies: 3, ..rig.clone() }, KERNELS, Limits::default())?;
    let target = Target::new(&plan.network, BUSIEST)?;
    let rig = plan.start().await?;
    // Zipf's law, to the nearest vat.
    let skewed = || (0..KERNELS).flat_map(|kernel| vec![kernel; (KERNELS + kernel / 2) / (kernel + 1)]);
    let bank = Bank::open(&rig, skewed(), skewed(), ACCOUNTS, 128).await?;
    target.until_sound(&rig).await?;
    let python = Python::start(&rig, &bank, BUSIEST, args.python_client.as_deref())?;
    let arrivals = bank.arrivals(args.rate, Busy::Retry)?;
    sleep(WARM_UP).await;

    let (from, before) = (Instant::now(), elections(&rig).await?);
    sleep(args.calm_s).await;
    let (mut spans, calm) = (vec![Span { kind: None, from, to: Instant::now() }], elections(&rig).await?);
    let mut failovers = 0;
    for &kind in args.kinds.iter().cycle().take(args.strikes * args.kinds.len()) {
        let from = Instant::now() - CAUGHT;
        failovers += u64::from(target.strike(&rig, kind).await?);
        spans.push(Span { kind: Some(kind), from, to: Instant::now() - CAUGHT });
    }
    let struck = elections(&rig).await?;
    target.set_round_trip(Duration::from_millis(40));
    sleep(args.apart_s).await;
    let needless = (calm - before) + (elections(&rig).await? - struck);

    let (rust, python) = (arrivals.stop().await?, python.stop().await?);
    bank.check().await?;
    rig.check_tables().await?;
    summarise(args, &spans, [&rust, &python], report);
    report.at_most("strikes_without_failover", (spans.len() as u64 - 1 - failovers) as f64, 0.0);
    report.at_most("needless_elections", needless as f64, 0.0);
    report.count("extra_elections_among_strikes", (struck - calm).saturating_sub(failovers));
    rig.stop().await
}

async fn elections(rig: &Rig) -> Result<u64> {
    rig.elections(0..KERNELS).await
}

fn summarise(args: &Args, spans: &[Span], clients: [&[(Instant, f64)]; 2], report: &mut Report) {
    let waits = |span: &Span, swaps: &[(Instant, f64)]| -> Waits {
        swaps.iter().filter(|(due, _)| (span.from..span.to).contains(due)).map(|(_, ms)| *ms).collect()
    };
    let calm = waits(&spans[0], clients[0]);
    for (name, percent) in [("p50", 50.0), ("p99", 99.0), ("max", 100.0)] {
        report.figure(&format!("calm_{name}_ms"), calm.percentile(percent));
    }
    let longest = |span: &Span| Some((span.kind?, clients.map(|swaps| waits(span, swaps).percentile(100.0))));
    let strikes: Vec<_> = spans.iter().filter_map(longest).collect();
    for (kind, [rust_ms, python_ms]) in strikes.iter().filter(|_| args.each) {
        eprintln!("{}: Rust {rust_ms:.0} ms, Python {python_ms:.0} ms", kind.name());
    }
    let of = |wanted: &dyn Fn(Kind) -> bool, wait: fn([f64; 2]) -> f64| -> Waits {
        strikes.iter().filter(|(kind, _)| wanted(*kind)).map(|(_, ms)| wait(*ms)).collect()
    };
    let either = |[rust_ms, python_ms]: [f64; 2]| rust_ms.max(python_ms);
    for &kind in &args.kinds {
        let (name, is_kind) = (kind.name().replace('-', "_"), |it| it == kind);
        report.figure(&format!("{name}_median_ms"), of(&is_kind, either).percentile(50.0));
        report.figure(&format!("{name}_rust_max_ms"), of(&is_kind, |ms| ms[0]).percentile(100.0));
        report.figure(&format!("{name}_python_max_ms"), of(&is_kind, |ms| ms[1]).percentile(100.0));
    }
    report.at_most("killed_max_ms", of(&|kind| kind == Kind::Killed, either).percentile(100.0), 100.0);
    report.at_most("silent_max_ms", of(&|kind| kind != Kind::Killed, either).percentile(100.0), 200.0);
}
