//! A copy of a busy ledger loses its disk, and is filled again from the others. Then the ledger is backed up.
//!
//! Speeds count the rows as a new copy stores them, with no free pages.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tokio::time::sleep;
use vatkeep_kernel::Limits;
use vatkeep_proxy::Shape;

use crate::bank::{Bank, Busy};
use crate::report::{MIB, Report};
use crate::rig::{self, Plan};
use crate::waits::{Waits, seconds};

/// Its ledger is in every swap.
const REFILLED: usize = 1;

#[derive(clap::Args, Debug)]
pub struct Args {
    /// At each of two ledgers.
    #[arg(long, default_value_t = 5_000_000, value_parser = clap::value_parser!(u64).range(1..))]
    accounts: u64,
    /// Swaps a second, throughout.
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..))]
    per_s: u32,
    /// How long to time them before the loss.
    #[arg(long, default_value = "5", value_parser = seconds)]
    calm_s: Duration,
}

/// It has three copies unless it is given more. `--rtt-ms` is between those too.
pub async fn run(args: &Args, rig: &rig::Args, report: &mut Report) -> Result<()> {
    let rtt_ms = rig.rtt_ms;
    let rig = rig::Args { copies: rig.copies.max(3), ..rig.clone() };
    let rig = Plan::new(&rig, 3, Limits::default())?.proxy_copies()?.start().await?;
    // Accounts are opened one batch after another, which would take minutes over the round trip.
    let delay = |ms| rig.proxy.shape_all(Shape::half_of(Duration::from_millis(ms), Duration::ZERO));
    delay(0);
    let bank = Bank::open(&rig, 0..1, 1..3, args.accounts, 0).await?;
    delay(rtt_ms);
    rig.quiet(0..3).await?;

    let calm = async {
        sleep(args.calm_s).await;
        Ok(())
    };
    let ((), calm_p99_ms) = under_load(&bank, args.per_s, calm).await?;
    let ((refill_s, mib), p99_ms) = under_load(&bank, args.per_s, rig.refill_a_follower(REFILLED)).await?;
    report.figure("rows_mib", mib);
    report.figure("refill_s", refill_s);
    report.at_least("mib_per_s", mib / refill_s, 150.0);
    report.figure("calm_p99_ms", calm_p99_ms);
    report.figure("refill_p99_ms", p99_ms);
    report.at_most("p99_ratio", p99_ms / calm_p99_ms, 2.0);

    let (file, began) = (rig.network.root().join("refill.backup"), Instant::now());
    let backup = async { Ok((rig.back_up(REFILLED, &file).await?, began.elapsed())) };
    let ((bytes, took), p99_ms) = under_load(&bank, args.per_s, backup).await?;
    report.figure("backup_mib", bytes as f64 / MIB);
    report.at_least("backup_mib_per_s", mib / took.as_secs_f64(), 150.0);
    report.at_most("backup_p99_ratio", p99_ms / calm_p99_ms, 2.0);
    bank.check().await?;
    rig.check_tables().await?;
    rig.stop().await
}

/// Also returns the p99 wait of the swaps that arrived meanwhile.
async fn under_load<T>(
    bank: &Arc<Bank>,
    per_s: u32,
    work: impl Future<Output = Result<T>>,
) -> Result<(T, f64)> {
    let arrivals = bank.arrivals(per_s.into(), Busy::Retry)?;
    let outcome = work.await?;
    let swaps = arrivals.stop().await?;
    ensure!(!swaps.is_empty(), "no swap arrived");
    Ok((outcome, Waits::from_iter(swaps.into_iter().map(|(_, wait)| wait)).percentile(99.0)))
}
