//! Payments by name, as banks make them: each to an alias at another bank, or now and then to its number.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::bank::{Cores, Scheme};
use crate::report::Report;
use crate::rig;
use crate::settle::hold_by;
use crate::upkeep;
use crate::waits::{Waits, ms_since, s_since, seconds};

#[derive(clap::Args, Debug)]
pub struct Args {
    /// Each hub and the directory have a kernel each, beside theirs.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(2..))]
    banks: u16,
    /// Each bank sends through one of them.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    hubs: u16,
    /// Give each copy of each hub so many cores of its own, and no others.
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    hub_cores: Option<u16>,
    /// Of 100 payments, how many give an account's number in place of an alias and a name.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(..=100))]
    by_number: u32,
    /// Pay with details in place of that, and have the payee's core accept each at once.
    #[arg(long)]
    cores: bool,
    /// Over all the banks, each with an alias. They are drawn by Zipf 0.99 within each.
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u64).range(1..))]
    accounts: u64,
    /// How many payments to time one by one.
    #[arg(long, default_value_t = 200)]
    lone: u32,
    /// How long to hold saturation.
    #[arg(long, default_value = "10", value_parser = seconds)]
    seconds: Duration,
    /// Payments in flight at saturation.
    #[arg(long, default_value_t = 3072, value_parser = clap::value_parser!(u32).range(1..))]
    window: u32,
    #[command(flatten)]
    upkeep: upkeep::Args,
}

pub async fn run(args: &Args, rig: &rig::Args, report: &mut Report) -> Result<()> {
    let all = 0..usize::from(args.hubs) + usize::from(args.banks) + 1;
    let (hubs, mut rig) = (usize::from(args.hubs), rig.clone());
    if let Some(each) = args.hub_cores {
        rig.programs.first_kernels_cores = crate::apart::set_aside(each.into(), hubs * rig.copies)?;
    }
    let rig = args.upkeep.rig(&rig, all.end).await?;
    let start = Instant::now();
    let scheme = Scheme::open(&rig, args.hubs.into(), args.accounts.div_ceil(args.banks.into())).await?;
    let cores = if args.cores { Some(Cores::start(&scheme).await?) } else { None };
    report.figure("set_up_s", s_since(start));
    rig.quiet(all.clone()).await?;

    let upkeep = args.upkeep.start(&scheme.books, Some(&scheme)).await?;
    let (cranks_before, paying, by_number) = (rig.cranks().await?, scheme.clone(), args.by_number);
    let offering = cores.clone();
    let pay = move |rng: &mut SmallRng| {
        let (scheme, deal) = (paying.clone(), paying.books.draw(rng, 1));
        let is_by_number = rng.random_ratio(by_number, 100);
        let cores = offering.clone();
        async move {
            match cores {
                Some(cores) => cores.pay(&deal).await.map(|()| true),
                None => scheme.pay(&deal, is_by_number).await.map(|()| true),
            }
        }
    };
    let warm_up = args.upkeep.warm_up(args.seconds);
    let cpu_of_each = async |after| {
        tokio::time::sleep(after).await;
        Vec::from_iter(all.clone().map(|kernel| rig.cpu_s(kernel..kernel + 1)))
    };
    let (held, before, after) = tokio::join!(
        hold_by(&rig, args.window, [warm_up, args.seconds], pay.clone()),
        cpu_of_each(warm_up),
        cpu_of_each(warm_up + args.seconds)
    );
    let ((payments, seconds, cpu_s), each_s) =
        (held?, Vec::from_iter(after.iter().zip(before).map(|it| it.0 - it.1)));
    ensure!(payments > 0.0, "no payment ended in {seconds:.1} s");
    report.figure("payments_per_s", payments / seconds);
    report.figure("cores", cpu_s / seconds);
    report.figure("payments_per_core_s", payments / cpu_s);
    let hubs_s: f64 = each_s[..hubs].iter().sum();
    report.figure("cores_of_each_hub", hubs_s / seconds / hubs as f64);
    report.figure("payments_per_hub_core_s", payments / hubs_s);
    report.figure("cores_of_busiest_bank", each_s[hubs..].iter().copied().fold(0.0, f64::max) / seconds);
    upkeep.stop(&scheme.books, report).await?;
    rig.quiet(all.clone()).await?;
    report.figure(
        "cranks_per_payment",
        (rig.cranks().await? - cranks_before) as f64 / scheme.books.swaps() as f64,
    );

    let (mut rng, mut waits) = (SmallRng::seed_from_u64(0), Vec::new());
    for _ in 0..args.lone {
        let start = Instant::now();
        pay(&mut rng).await?;
        waits.push(ms_since(start));
    }
    report.figure("lone_p50_ms", Waits::from_iter(waits).percentile(50.0));
    report.figure("max_rss_mib", rig.peak_rss_mib(all));
    scheme.books.check().await?;
    if let Some(cores) = cores {
        cores.check().await?;
    }
    rig.check_tables().await?;
    rig.stop().await
}
