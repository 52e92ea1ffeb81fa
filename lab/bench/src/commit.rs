//! Group commit on one pair: how much a sync carries, what a slow one costs, how near a lone call comes to the
//! floor, and whether anything leaves before it is durable.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::sleep;
use vatkeep_faulty::Faults;
use vatkeep_kernel::Limits;
use vatkeep_local::Network;
use vatkeep_rig::probe;

use crate::flow::Flow;
use crate::report::Report;
use crate::rig::{self, Object, Plan, Rig};
use crate::waits::{seconds, together, until};

const SLOW_SYNC: Duration = Duration::from_millis(5);
/// Power is cut with syncs this slow, so that there is nearly always something unsynced to lose.
const RISKY_SYNC_US: u64 = 2000;
const TRADERS: usize = 16;

#[derive(clap::Args, Debug)]
pub struct Args {
    /// How long to hold saturation on each disk.
    #[arg(long, default_value = "5", value_parser = seconds)]
    seconds: Duration,
    /// Calls in flight at saturation. Slow syncs make a round trip of 15 ms or more, which this must cover.
    #[arg(long, default_value_t = 8192, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    window: u32,
    /// How many calls to time one by one.
    #[arg(long, default_value_t = 1000)]
    lone: u32,
    #[arg(long, default_value_t = 200)]
    power_losses: usize,
}

/// A crank's number, and what it drew.
type Stamp = (u64, u64);

pub async fn run(args: &Args, rig: &rig::Args, report: &mut Report) -> Result<()> {
    let plan = Plan::new(rig, 2, Limits::default())?;
    set_faults(&plan.network, Faults::default());
    let rig = plan.start().await?;
    let roots = rig.roots(0..2).await?;
    let flow = async || Flow::new(&rig, &roots[0], &roots[1], 128).await;

    let lone = flow().await?;
    let ask = || {
        let lone = lone.clone();
        async move { lone.ask().await }
    };
    let (lone_ms, probe_ms) = probe::medians(rig.network.root(), 1, args.lone, ask).await?;
    lone.check().await?;
    report.figure("lone_p50_ms", lone_ms);
    report.figure("probe_p50_ms", probe_ms);
    report.at_most("idle_ratio", lone_ms / probe_ms, 1.5);

    let counts = async || {
        let cranks = rig.status(0).await?.counters.cranks + rig.status(1).await?.counters.cranks;
        let mut syncs = 0;
        for disk in rig.disks(0..2) {
            syncs += disk.counts().await?.syncs;
        }
        Ok((cranks, syncs / rig.network.copies() as u64))
    };
    let mut rates = Vec::new();
    for (prefix, delay) in [("", Duration::ZERO), ("slow_disk_", SLOW_SYNC)] {
        for disk in rig.disks(0..2) {
            disk.set_sync_delay(delay).await?;
        }
        let run = flow().await?.saturate(args.window as usize, args.seconds, counts).await?;
        let (cranks, syncs) = (run.last.0 - run.first.0, run.last.1 - run.first.1);
        report.figure(&format!("{prefix}calls_per_s"), run.calls_per_s());
        report.at_least(&format!("{prefix}cranks_per_sync"), cranks as f64 / syncs as f64, 100.0);
        rates.push(run.calls_per_s());
    }
    report.at_least("slow_disk_ratio", rates[1] / rates[0], 0.7);

    let early = early_outputs(args, &rig, &roots, report).await?;
    report.at_most("early_outputs", early as f64, 0.0);
    ensure!(early == 0, "{early} outputs were seen and then erased");
    rig.check_tables().await
}

/// From each kernel's next start.
fn set_faults(network: &Network, faults: Faults) {
    network.slots().into_iter().for_each(|slot| network.set_args(slot, faults.args()));
}

/// Cuts each kernel's power in turn while they trade stamps. Returns how many stamps a client or the peer saw that
/// their maker no longer has. An acknowledgement that left early shows as a trade that never ends.
async fn early_outputs(args: &Args, rig: &Rig, roots: &[Object], report: &mut Report) -> Result<usize> {
    set_faults(&rig.network, Faults { power_loss: true, sync_delay_us: RISKY_SYNC_US, ..Faults::default() });
    rig.network.stop_all().await?;
    rig.network.start_all().await?;
    let stampers = [roots[0].make("stamper", ()).await?, roots[1].make("stamper", ()).await?];
    let other = rig.introduce(&stampers[1], 0).await?;
    let stop = Arc::new(AtomicBool::new(false));
    let trader = |_| {
        let (stamper, stop) = (stampers[0].clone(), stop.clone());
        async move {
            let mut trades: Vec<(Stamp, Stamp)> = Vec::new();
            while !stop.load(Relaxed) {
                trades.push(stamper.call("trade", (other,)).await?);
            }
            Ok(trades)
        }
    };
    let trading = tokio::spawn(together(TRADERS, (0..TRADERS).map(trader).collect::<Vec<_>>()));

    let tally = async |kernel: usize| stampers[kernel].call::<(u64, u64)>("tally", ()).await;
    for loss in 0..args.power_losses {
        let busy_at = tally(1).await?.0 + 2 * TRADERS as u64;
        until("trading has resumed", async || Ok(trading.is_finished() || tally(1).await?.0 >= busy_at))
            .await?;
        sleep(Duration::from_millis(rand::random_range(0..10))).await;
        let victims = rig.disks(loss % 2..loss % 2 + 1).map(async |disk| disk.lose_power().await);
        together(rig.network.copies(), victims).await?;
        rig.kill(loss % 2);
        rig.restart(&roots[loss % 2]).await?;
    }
    stop.store(true, Relaxed);
    let trades = trading.await??.concat();
    let (cranks, open) = tally(0).await?;
    let count = trades.len() as u64;
    ensure!((cranks, open, tally(1).await?.0) == (2 * count, 0, count), "a trade was lost or ran twice");

    let (theirs, ours) = trades.into_iter().unzip();
    let mut seen: [Vec<Stamp>; 2] = [ours, theirs];
    let mut early = 0;
    for (maker, seen) in seen.iter_mut().enumerate() {
        let by_peer = list(&stampers[1 - maker], "seen").await?;
        seen.extend(by_peer.into_iter().map(|(drawn, number)| (number, drawn)));
        let made: HashSet<_> = list(&stampers[maker], "made").await?.into_iter().collect();
        early += seen.iter().filter(|stamp| !made.contains(stamp)).count();
    }
    report.count("power_losses", args.power_losses as u64);
    report.count("outputs_checked", (seen[0].len() + seen[1].len()) as u64);
    Ok(early)
}

async fn list(stamper: &Object, method: &str) -> Result<Vec<(u64, u64)>> {
    let mut rows: Vec<(u64, u64)> = Vec::new();
    loop {
        let page: Vec<(u64, u64)> = stamper.ask(method, (rows.last().map_or(0, |row| row.0),)).await?;
        if page.is_empty() {
            return Ok(rows);
        }
        rows.extend(page);
    }
}
