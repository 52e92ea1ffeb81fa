//! Swaps that pass through the kernel under test, with other peers, while something happens to it.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::time::sleep;
use vatkeep_rig::probe::Beside;

use crate::bank::{ANY_SWAP, Arrivals, Bank, Busy, Draw, Scheme};
use crate::report::Report;
use crate::rig::Rig;
use crate::waits::{Waits, seconds};

/// How many kernels they need besides the one under test. They take the last ones of the rig.
pub const KERNELS: usize = 2;

#[derive(clap::Args, Debug)]
#[group(id = "bystander-options")]
pub struct Args {
    /// Swaps a second through the same kernel with other peers.
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..))]
    bystanders: u32,
    /// How long to watch the bystanders before anything happens.
    #[arg(long, default_value = "5", value_parser = seconds)]
    calm_s: Duration,
    /// Also time a bare probe of a swap's syncs and hops, to show what the machine adds. It loads the disk a little.
    #[arg(long)]
    probe: bool,
}

pub struct Bystanders {
    pub bank: Arc<Bank>,
    arrivals: Arrivals,
    probe: Option<Beside>,
    calm: Range<Instant>,
    events: Vec<(&'static str, Range<Instant>)>,
}

impl Bystanders {
    /// Their escrow is on kernel 0. Returns after the calm.
    pub async fn start(args: &Args, rig: &Rig) -> Result<Self> {
        let kernels = rig.network.kernels();
        let bank = Bank::open(rig, 0..1, kernels - KERNELS..kernels, 10_000, 0).await?;
        Self::start_at(args, rig, bank, ANY_SWAP).await
    }

    /// The same, on vats that others use too.
    pub async fn start_at(args: &Args, rig: &Rig, bank: Arc<Bank>, draw: Draw) -> Result<Self> {
        let shared = bank.clone();
        let arrivals = bank.arrivals_by(args.bystanders.into(), draw, move |deal| {
            let bank = shared.clone();
            async move { bank.settle(&deal, Busy::Retry).await }
        })?;
        Self::watch(args, rig, bank, arrivals).await
    }

    /// They pay by name instead, between any two banks.
    pub async fn start_by_name(args: &Args, rig: &Rig, scheme: Arc<Scheme>) -> Result<Self> {
        let bank = scheme.books.clone();
        let arrivals = bank.arrivals_by(args.bystanders.into(), ANY_SWAP, move |deal| {
            let scheme = scheme.clone();
            async move { scheme.pay(&deal, false).await.map(|()| true) }
        })?;
        Self::watch(args, rig, bank, arrivals).await
    }

    async fn watch(args: &Args, rig: &Rig, bank: Arc<Bank>, arrivals: Arrivals) -> Result<Self> {
        let probe = args.probe.then(|| Beside::start(rig.network.root())).transpose()?;
        sleep(args.calm_s / 5).await;
        let start = Instant::now();
        sleep(args.calm_s).await;
        Ok(Self { bank, arrivals, probe, calm: start..Instant::now(), events: Vec::new() })
    }

    /// Counts the swaps due from `start` until now as bystanders of this event.
    pub fn watched(&mut self, event: &'static str, start: Instant) {
        self.events.push((event, start..Instant::now()));
    }

    /// Lets the swaps of the last event end before their kernel is killed, or those that it delayed end after.
    /// They are no bystanders of that.
    pub async fn gap(&self) {
        sleep(Duration::from_secs(1)).await;
    }

    /// The ratio and the extra wait are those of the worst event.
    pub async fn finish(self, report: &mut Report) -> Result<()> {
        let swaps = self.arrivals.stop().await?;
        if let Some(trips) = self.probe.map(Beside::stop) {
            for (event, span) in [("calm", self.calm.clone())].iter().chain(&self.events) {
                report.figure(&format!("probe_{event}_p99_ms"), p99_within(&trips, span));
            }
        }
        let p99 = |span| p99_within(&swaps, span);
        let calm = p99(&self.calm);
        report.figure("bystander_calm_p99_ms", calm);
        let mut worst = f64::NAN;
        for (event, span) in &self.events {
            report.figure(&format!("bystander_{event}_p99_ms"), p99(span));
            worst = worst.max(p99(span));
        }
        report.figure("bystander_extra_ms", worst - calm);
        let met = worst <= 2.0 * calm || worst <= calm + 5.0;
        report.judged("bystander_ratio", worst / calm, met, "at most 2, or 5 ms extra");
        self.bank.check().await
    }
}

fn p99_within(waits: &[(Instant, f64)], span: &Range<Instant>) -> f64 {
    Waits::from_iter(waits.iter().filter(|(due, _)| span.contains(due)).map(|wait| wait.1)).percentile(99.0)
}
