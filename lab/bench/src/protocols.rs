//! A swap's wait and cost by each protocol, in turn on the same three kernels. Each runs an escrow and a ledger.

use std::time::{Duration, Instant};

use anyhow::Result;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::time::sleep;

use crate::bank::{Bank, Protocol, Protocols};
use crate::report::Report;
use crate::rig::{self, Rig};
use crate::waits::{Waits, ms_since, seconds};

/// Lets what follows an early answer end before the next lone swap begins.
const PAUSE: Duration = Duration::from_millis(5);

#[derive(clap::Args, Debug)]
pub struct Args {
    /// In each ledger. They are drawn by Zipf 0.99.
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u64).range(1..))]
    accounts: u64,
    /// How many times each protocol takes its turn.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
    /// How many swaps to time one by one in each turn.
    #[arg(long, default_value_t = 300)]
    lone: u32,
    /// Swaps a second under load.
    #[arg(long, default_value_t = 7000.0)]
    per_s: f64,
    /// How long each turn holds that.
    #[arg(long, default_value = "10", value_parser = seconds)]
    seconds: Duration,
}

pub async fn run(args: &Args, rig: &rig::Args, report: &mut Report) -> Result<()> {
    let rig = Rig::start(rig, 3).await?;
    let bank = Bank::open(&rig, 0..3, 0..3, args.accounts, 0).await?;
    let protocols = Protocols::connect(&rig, bank.clone()).await?;
    let mut rng = SmallRng::seed_from_u64(0);
    // By protocol and figure, the value of each turn.
    let mut figures = vec![<[Vec<f64>; 6]>::default(); Protocol::ALL.len()];
    for turn in 0..args.rounds as usize * Protocol::ALL.len() {
        let place = (turn + turn / Protocol::ALL.len()) % Protocol::ALL.len();
        let protocol = Protocol::ALL[place].1;
        let summarise = |waits: Vec<f64>, cpu_before_s: f64| {
            let cpu_us = (rig.cpu_s(0..3) - cpu_before_s) * 1e6 / waits.len() as f64;
            let waits = Waits::from_iter(waits);
            [waits.percentile(50.0), waits.percentile(99.0), cpu_us]
        };

        let (mut waits, cpu_s) = (Vec::new(), rig.cpu_s(0..3));
        for _ in 0..args.lone {
            let start = Instant::now();
            protocols.settle(&bank.draw(&mut rng, 1), protocol).await?;
            waits.push(ms_since(start));
            sleep(PAUSE).await;
        }
        let lone = summarise(waits, cpu_s);

        let (protocols, cpu_s) = (protocols.clone(), rig.cpu_s(0..3));
        let arrivals = bank.arrivals_by(args.per_s, crate::bank::ANY_SWAP, move |deal| {
            let protocols = protocols.clone();
            async move { protocols.settle(&deal, protocol).await.map(|()| true) }
        })?;
        sleep(args.seconds).await;
        let loaded = summarise(arrivals.stop().await?.into_iter().map(|(_, wait)| wait).collect(), cpu_s);
        rig.quiet(0..3).await?;
        figures[place].iter_mut().zip([lone, loaded].concat()).for_each(|(turns, value)| turns.push(value));
    }
    for ((name, _), figures) in Protocol::ALL.iter().zip(figures) {
        let keys = ["lone_p50_ms", "lone_p99_ms", "lone_cpu_us", "p50_ms", "p99_ms", "cpu_us"];
        for (key, turns) in keys.into_iter().zip(figures) {
            let turns = Waits::from_iter(turns);
            report.figure(&format!("{name}_{key}"), turns.percentile(50.0));
            if key == "p99_ms" {
                report.figure(&format!("{name}_worst_{key}"), turns.percentile(100.0));
            }
        }
    }
    bank.check().await?;
    rig.check_tables().await?;
    rig.stop().await
}
