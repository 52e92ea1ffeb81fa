//! One kernel keeps fetching new references from another, and lets go of its oldest. The rate is counted at their
//! home, as objects collected.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tokio::time::{sleep, sleep_until};

use crate::report::Report;
use crate::rig::{self, Levels, Rig};
use crate::waits::{s_since, seconds, together, until};

const SHELF_ITEMS: u64 = 100;

#[derive(clap::Args, Debug)]
pub struct Args {
    #[arg(long, default_value = "60", value_parser = seconds)]
    seconds: Duration,
    /// Drops to offer each second.
    #[arg(long, default_value_t = 25_000, value_parser = clap::value_parser!(u64).range(1..))]
    per_s: u64,
    /// References that are held at any moment.
    #[arg(long, default_value_t = 40_000, value_parser = clap::value_parser!(u64).range(1..))]
    held: u64,
}

pub async fn run(args: &Args, rig: &rig::Args, report: &mut Report) -> Result<()> {
    let rig = Rig::start(rig, 2).await?;
    let roots = rig.roots(0..2).await?;
    let (holder, home) = (roots[0].make("keeper", ()).await?, roots[1].make("keeper", ()).await?);
    let maker = rig.introduce(&home, 0).await?;
    rig.quiet(0..2).await?;
    let objects = async || anyhow::Ok([rig.status(0).await?.rows.objects, rig.status(1).await?.rows.objects]);
    let objects_before = objects().await?;

    let shelves = args.held.div_ceil(SHELF_ITEMS);
    let keeper = holder.clone();
    let stock = move |turn: u64, due: Instant| {
        let keeper = keeper.clone();
        async move {
            sleep_until(due.into()).await;
            let stocked: u64 = keeper.ask("stock", (maker, turn % shelves, SHELF_ITEMS)).await?;
            ensure!(stocked == SHELF_ITEMS, "asked for {SHELF_ITEMS} references, and got {stocked}");
            Ok(())
        }
    };
    together(32, (0..shelves).map(|shelf| stock(shelf, Instant::now()))).await?;

    let collected = async || anyhow::Ok(rig.status(1).await?.counters.objects_collected);
    let (collected_before, cpu_before, start) = (collected().await?, rig.cpu_s(0..2), Instant::now());
    let (gap, end) = (Duration::from_secs_f64(SHELF_ITEMS as f64 / args.per_s as f64), start + args.seconds);
    let turns = (0..).take_while(move |_| Instant::now() < end);
    let churn =
        tokio::spawn(together(64, turns.map(move |turn| stock(turn, start + gap.mul_f64(turn as f64)))));
    let mut levels = Levels::default();
    for _ in 0..30 {
        sleep(args.seconds / 30).await;
        levels.sample(&rig, 0..2)?;
    }
    let drops = (collected().await? - collected_before) as f64;
    report.at_least("drops_per_s", drops / s_since(start), 20_000.0);
    report.figure("cpu_us_per_reference", (rig.cpu_s(0..2) - cpu_before) * 1e6 / drops);
    levels.report(report);
    churn.await??;

    for shelf in 0..shelves {
        let known: u64 = holder.ask("inspect", (maker, shelf)).await?;
        ensure!(known == SHELF_ITEMS, "only {known} of the references on shelf {shelf} are good");
        holder.ask::<()>("clear", (shelf,)).await?;
    }
    until("every dropped object is gone", async || Ok(objects().await? == objects_before)).await?;
    rig.check_tables().await
}
