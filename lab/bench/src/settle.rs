//! Swaps through the client interface, each under an idempotency key. Every kernel runs an escrow and a ledger,
//! and a swap's legs are on two kernels other than its escrow's.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::time::sleep;
use vatkeep_rig::probe;

use crate::bank::{Bank, Busy};
use crate::report::Report;
use crate::rig::{self, Levels, Rig};
use crate::upkeep;
use crate::waits::{Waits, s_since, seconds, together};

#[derive(clap::Args, Debug)]
pub struct Args {
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(3..))]
    kernels: u16,
    /// Over all the ledgers. They are drawn by Zipf 0.99 within each.
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(1..))]
    accounts: u64,
    /// Bytes to carry with each leg's reserve.
    #[arg(long, default_value_t = 0)]
    memo_bytes: usize,
    /// How many swaps to time one by one.
    #[arg(long, default_value_t = 500)]
    lone: u32,
    /// How long to hold saturation.
    #[arg(long, default_value = "10", value_parser = seconds)]
    seconds: Duration,
    /// Swaps in flight at saturation.
    #[arg(long, default_value_t = 3072, value_parser = clap::value_parser!(u32).range(1..))]
    window: u32,
    /// How long to offer twice the saturated rate.
    #[arg(long, default_value = "5", value_parser = seconds)]
    overload_s: Duration,
    /// How long to keep `--flood-window` swaps in flight, from clients that try again at once when refused.
    #[arg(long, default_value = "0", value_parser = seconds)]
    flood_s: Duration,
    #[arg(long, default_value_t = 150_000)]
    flood_window: u32,
    /// How long to offer half the saturated rate.
    #[arg(long, default_value = "0", value_parser = seconds)]
    soak_s: Duration,
    /// Time a bare probe beside the soak, to show what the machine adds. It loads the disk a little.
    #[arg(long)]
    probe: bool,
    #[command(flatten)]
    upkeep: upkeep::Args,
}

pub async fn run(args: &Args, rig: &rig::Args, report: &mut Report) -> Result<()> {
    let all = 0..usize::from(args.kernels);
    let rig = args.upkeep.rig(rig, all.end).await?;
    let accounts_each = args.accounts.div_ceil(args.kernels.into());
    let bank = Bank::open(&rig, all.clone(), all.clone(), accounts_each, args.memo_bytes).await?;

    let upkeep = args.upkeep.start(&bank, None).await?;
    let cranks_before = rig.cranks().await?;
    let rate = saturate(args, &rig, &bank, report).await?;
    upkeep.stop(&bank, report).await?;
    rig.quiet(all.clone()).await?;
    report.at_most(
        "cranks_per_swap",
        (rig.cranks().await? - cranks_before) as f64 / bank.swaps() as f64,
        2.0,
    );

    let mut rng = SmallRng::seed_from_u64(0);
    let swap = || {
        let (bank, deal) = (bank.clone(), bank.draw(&mut rng, 1));
        async move { bank.settle(&deal, Busy::Retry).await.map(drop) }
    };
    let (lone_ms, probe_ms) = probe::medians(rig.network.root(), 2, args.lone, swap).await?;
    report.figure("lone_p50_ms", lone_ms);
    report.figure("probe_p50_ms", probe_ms);
    report.at_most("floor_ratio", lone_ms / probe_ms, 1.5);

    if !args.soak_s.is_zero() {
        soak(args, &rig, &bank, rate / 2.0, report).await?;
    }
    if !args.overload_s.is_zero() {
        overload(args, &bank, rate, report).await?;
    }
    if !args.flood_s.is_zero() {
        let (swaps, seconds, _) = hold(&rig, &bank, args.flood_window, args.flood_s, Busy::GiveUp).await?;
        report.figure("flood_throughput_ratio", swaps / seconds / rate);
    }
    report.figure("max_rss_mib", rig.peak_rss_mib(all));
    bank.check().await?;
    rig.check_tables().await?;
    rig.stop().await
}

/// Returns the swaps a second.
async fn saturate(args: &Args, rig: &Rig, bank: &Arc<Bank>, report: &mut Report) -> Result<f64> {
    let times = [args.upkeep.warm_up(args.seconds), args.seconds];
    let (swaps, seconds, cpu_s) = hold_by(rig, args.window, times, swapping(bank, Busy::Retry)).await?;
    report.figure("settlements_per_s", swaps / seconds);
    report.figure("cores", cpu_s / seconds);
    report.at_least("settlements_per_core_s", swaps / cpu_s, 8000.0);
    ensure!(swaps > 0.0, "no swap ended in {seconds:.1} s");
    Ok(swaps / seconds)
}

/// Keeps `window` swaps in flight. Returns how many ended after a warm-up, in how many seconds, and the kernels' CPU.
pub async fn hold(
    rig: &Rig,
    bank: &Arc<Bank>,
    window: u32,
    time: Duration,
    busy: Busy,
) -> Result<(f64, f64, f64)> {
    hold_by(rig, window, [time / 5, time], swapping(bank, busy)).await
}

fn swapping(bank: &Arc<Bank>, busy: Busy) -> impl Operation {
    let bank = bank.clone();
    move |rng: &mut SmallRng| {
        let (bank, deal) = (bank.clone(), bank.draw(rng, 1));
        async move {
            let is_settled = bank.settle(&deal, busy).await?;
            ensure!(is_settled || busy == Busy::GiveUp, "a kernel stayed busy");
            Ok(is_settled)
        }
    }
}

/// Draws one, which ends with whether it was carried out.
pub trait Operation: Fn(&mut SmallRng) -> Self::Running + Clone + Send + 'static {
    type Running: Future<Output = Result<bool>> + Send;
}

impl<F, R> Operation for F
where
    F: Fn(&mut SmallRng) -> R + Clone + Send + 'static,
    R: Future<Output = Result<bool>> + Send,
{
    type Running = R;
}

/// The same, for any operation.
pub async fn hold_by(
    rig: &Rig,
    window: u32,
    [warm_up, time]: [Duration; 2],
    operation: impl Operation,
) -> Result<(f64, f64, f64)> {
    let end = Instant::now() + warm_up + time;
    let settled = Arc::new(AtomicU64::new(0));
    let clients: Vec<_> = (0..window)
        .map(|seed| {
            let (operation, settled) = (operation.clone(), settled.clone());
            async move {
                let mut rng = SmallRng::seed_from_u64(seed.into());
                while Instant::now() < end {
                    let is_settled = operation(&mut rng).await?;
                    settled.fetch_add(is_settled.into(), Relaxed);
                }
                Ok(())
            }
        })
        .collect();
    let running = tokio::spawn(together(window as usize, clients));

    let cpu_s = || rig.cpu_s(0..rig.network.kernels());
    sleep(warm_up).await;
    let (start, swaps_before, cpu_before) = (Instant::now(), settled.load(Relaxed), cpu_s());
    sleep(time).await;
    let held = ((settled.load(Relaxed) - swaps_before) as f64, s_since(start), cpu_s() - cpu_before);
    running.await??;
    Ok(held)
}

async fn soak(args: &Args, rig: &Rig, bank: &Arc<Bank>, rate: f64, report: &mut Report) -> Result<()> {
    let arrivals = bank.arrivals(rate, Busy::GiveUp)?;
    let probe = args.probe.then(|| probe::Beside::start(rig.network.root())).transpose()?;
    let mut levels = Levels::default();
    for _ in 0..60 {
        sleep(args.soak_s / 60).await;
        levels.sample(rig, 0..args.kernels.into())?;
    }
    let waits: Waits = arrivals.stop().await?.into_iter().map(|(_, wait)| wait).collect();
    report.figure("soak_per_s", rate);
    report.figure("soak_p50_ms", waits.percentile(50.0));
    report.figure("soak_p99_ms", waits.percentile(99.0));
    report.at_most("soak_p999_ms", waits.percentile(99.9), 20.0);
    if let Some(trips) = probe.map(probe::Beside::stop) {
        report.figure("probe_p999_ms", Waits::from_iter(trips.iter().map(|trip| trip.1)).percentile(99.9));
    }
    levels.report(report);
    Ok(())
}

async fn overload(args: &Args, bank: &Arc<Bank>, rate: f64, report: &mut Report) -> Result<()> {
    let warm_up = args.overload_s / 5;
    let start = Instant::now() + warm_up;
    let arrivals = bank.arrivals(2.0 * rate, Busy::GiveUp)?;
    let timed = start..start + args.overload_s;
    sleep(warm_up + args.overload_s).await;
    let swaps = arrivals.stop().await?;

    let accepted: Vec<_> = swaps.iter().filter(|(_, wait)| wait.is_finite()).collect();
    let ends = accepted.iter().map(|(due, wait)| *due + Duration::from_secs_f64(wait / 1000.0));
    let kept_per_s = ends.filter(|end| timed.contains(end)).count() as f64 / args.overload_s.as_secs_f64();
    report.at_least("overload_throughput_ratio", kept_per_s / rate, 0.9);
    report.figure("overload_refused_pct", 100.0 * (1.0 - accepted.len() as f64 / swaps.len() as f64));
    let waits_from =
        |from: Instant| Waits::from_iter(accepted.iter().filter(|swap| swap.0 >= from).map(|swap| swap.1));
    report.figure("overload_accepted_p99_ms", waits_from(start - warm_up).percentile(99.0));
    report.figure("overload_second_half_p99_ms", waits_from(start + args.overload_s / 2).percentile(99.0));
    Ok(())
}
