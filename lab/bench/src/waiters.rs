//! More callers than a kernel has places wait for a ledger that is cut off, with timeouts that never expire, while
//! bystanders settle through the same escrow.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::{SeedableRng, rngs::SmallRng};
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until};
use vatkeep_kernel::Limits;

use crate::bank::Bank;
use crate::bystanders::{self, Bystanders};
use crate::report::Report;
use crate::rig::{self, Plan, end};
use crate::waits::{pieces, s_since, seconds};

const ESCROW: usize = 0;
const CUT_OFF: usize = 1;

#[derive(clap::Args, Debug)]
pub struct Args {
    #[arg(long, default_value_t = 500_000)]
    callers: u64,
    /// How many arrive each second.
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u64).range(100..))]
    per_s: u64,
    /// The kernel's `open_requests`.
    #[arg(long, default_value_t = Limits::default().open_requests)]
    places: usize,
    /// How many connections they share. With 0, they share the bystanders' own.
    #[arg(long, default_value_t = 16)]
    connections: usize,
    /// Ask again at once after each refusal, and not as the shipped client does.
    #[arg(long)]
    eager: bool,
    /// How long they all wait before the cut heals.
    #[arg(long, default_value = "15", value_parser = seconds)]
    seconds: Duration,
    #[command(flatten)]
    bystanders: bystanders::Args,
}

pub async fn run(args: &Args, rig: &rig::Args, report: &mut Report) -> Result<()> {
    let plan =
        Plan::new(rig, 3 + bystanders::KERNELS, Limits { open_requests: args.places, ..Limits::default() })?;
    let rig = plan.proxy(ESCROW, CUT_OFF..CUT_OFF + 1)?.start().await?;
    let bank = Bank::open(&rig, ESCROW..1, CUT_OFF..3, 10_000, 0).await?;
    let mut bystanders = Bystanders::start(&args.bystanders, &rig).await?;
    let mut clients = Vec::from_iter((0..args.connections).map(|_| rig.network.client(ESCROW)));
    clients.extend(clients.is_empty().then(|| bank.first_escrow().client.clone()));
    // On threads of their own, so that the bystanders' tasks never queue behind theirs.
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;

    let cut = rig.proxy.cut(end(ESCROW), end(CUT_OFF));
    let (start, mut callers, mut rng) = (Instant::now(), JoinSet::new(), SmallRng::seed_from_u64(0));
    let repeats = Arc::new(AtomicU64::new(0));
    for (first, count) in pieces(args.callers, args.per_s.div_ceil(1000)) {
        sleep_until((start + Duration::from_secs_f64(first as f64 / args.per_s as f64)).into()).await;
        for number in first..first + count {
            let client = clients[number as usize % clients.len()].with_timeout(None);
            let (bank, deal, repeats) =
                (bank.clone(), bank.draw(&mut rng, 1), args.eager.then(|| repeats.clone()));
            let wait = async move { bank.settle_patiently(&deal, &client, repeats.as_deref()).await };
            callers.spawn_on(wait, runtime.handle());
        }
    }
    bystanders.gap().await;
    let (start, cpu_s, repeated) = (Instant::now(), rig.cpu_s(ESCROW..1), repeats.load(Relaxed));
    sleep(args.seconds).await;
    bystanders.watched("waiting", start);
    report.figure("waiting_cores", (rig.cpu_s(ESCROW..1) - cpu_s) / s_since(start));
    report.figure("waiting_rss_mib", rig.rss_mib(ESCROW..1));
    if args.eager {
        report.figure("repeats_per_s", (repeats.load(Relaxed) - repeated) as f64 / s_since(start));
    }
    bystanders.gap().await;

    drop(cut);
    let healed = Instant::now();
    let ended = callers.join_all().await;
    report.at_most("answered_s", s_since(healed), 60.0);
    runtime.shutdown_background();
    ended.into_iter().collect::<Result<()>>()?;
    bystanders.finish(report).await?;
    bank.check().await?;
    rig.stop().await
}
