//! Each feature, small and large. A feature's `growth` is what a unit of it costs when large over what one costs
//! at a tenth of that size, so about 1 or less means that cost grows no faster than the work.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::Deserialize;
use tokio::time::sleep_until;
use vatkeep_client::{Bytes, Ref};

use crate::bank::{Bank, Busy};
use crate::report::Report;
use crate::rig::{self, Object, Rig};
use crate::waits::{Waits, ms_since, pieces, time_in, together, until};

#[derive(clap::Args, Debug)]
pub struct Args {
    /// The features to time. Without it, all.
    #[arg(long, value_delimiter = ',')]
    only: Vec<Feature>,
    /// Divides every size by this.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    shrink: u64,
}

#[derive(Clone, Copy, PartialEq, Debug, clap::ValueEnum)]
enum Feature {
    /// A message of up to 1 MiB, echoed over the stream.
    StreamBytes,
    /// The same over plain HTTP.
    HttpBytes,
    /// The same through a second kernel.
    PeerBytes,
    /// Up to 100,000 plain HTTP calls, 64 at a time.
    HttpCalls,
    /// Up to 10,000 references in a result, each made a URL.
    ClientReferences,
    /// Up to 10,000 references fetched from a peer and sent back.
    PeerReferences,
    /// A settlement of up to 1,000 legs.
    Legs,
    /// A loop of up to 100,000 awaits.
    Awaits,
    /// Up to a million timers, set and then all due at once.
    Timers,
    /// Up to 10 million objects made and kept by one vat.
    Objects,
}

impl Feature {
    /// Its largest size, and how many times each size is timed.
    fn plan(self) -> (u64, u32) {
        match self {
            Self::StreamBytes | Self::HttpBytes | Self::PeerBytes => (1 << 20, 21),
            Self::ClientReferences | Self::PeerReferences => (10_000, 11),
            Self::Legs => (1000, 11),
            Self::HttpCalls | Self::Awaits => (100_000, 1),
            Self::Timers => (1_000_000, 1),
            Self::Objects => (10_000_000, 1),
        }
    }
}

struct Features {
    rig: Arc<Rig>,
    root: Object,
    sizes: Object,
    keeper: Object,
    /// The same kinds of object on a second kernel.
    far_sizes: Ref,
    far_keeper: Ref,
    bank: Arc<Bank>,
    rng: SmallRng,
}

pub async fn run(args: &Args, rig: &rig::Args, report: &mut Report) -> Result<()> {
    let rig = Rig::start(rig, 3).await?;
    let roots = rig.roots(0..2).await?;
    let mut features = Features {
        sizes: roots[0].make("sizes", ()).await?,
        keeper: roots[0].make("keeper", ()).await?,
        far_sizes: rig.introduce(&roots[1].make("sizes", ()).await?, 0).await?,
        far_keeper: rig.introduce(&roots[1].make("keeper", ()).await?, 0).await?,
        bank: Bank::open(&rig, 0..1, 1..3, 10_000, 0).await?,
        root: roots[0].clone(),
        rig: rig.clone(),
        rng: SmallRng::seed_from_u64(0),
    };
    for &feature in <Feature as clap::ValueEnum>::value_variants() {
        if !args.only.is_empty() && !args.only.contains(&feature) {
            continue;
        }
        let name = clap::ValueEnum::to_possible_value(&feature)
            .expect("none is hidden")
            .get_name()
            .replace('-', "_");
        let (largest, repeats) = feature.plan();
        let mut unit_ms = Vec::new();
        for (label, divisor) in [("small", 1000), ("tenth", 10), ("large", 1)] {
            let size = (largest / args.shrink / divisor).max(2);
            let mut times = Vec::new();
            for _ in 0..repeats {
                times.push(features.time(feature, size).await?);
            }
            let ms = Waits::from_iter(times).percentile(50.0);
            report.figure(&format!("{name}_{label}_ms"), ms);
            unit_ms.push(ms / size as f64);
        }
        report.at_most(&format!("{name}_growth"), unit_ms[2] / unit_ms[1], 2.0);
    }
    report.figure("max_rss_mib", rig.peak_rss_mib(0..3));
    features.bank.check().await?;
    rig.check_tables().await
}

impl Features {
    /// In milliseconds.
    async fn time(&mut self, feature: Feature, size: u64) -> Result<f64> {
        let mut start = Instant::now();
        match feature {
            Feature::StreamBytes | Feature::HttpBytes | Feature::PeerBytes => {
                let sent = Bytes((&mut self.rng).random_iter().take(size as usize).collect());
                let http = Http::to(&self.rig, &self.sizes).await?;
                start = Instant::now();
                let echoed: Bytes = match feature {
                    Feature::StreamBytes => self.sizes.ask("echo", (&sent,)).await?,
                    Feature::PeerBytes => self.sizes.ask("echo_through", (self.far_sizes, &sent)).await?,
                    _ => http.call("echo", (&sent,))?,
                };
                ensure!(echoed == sent, "{size} bytes came back changed");
            }
            Feature::HttpCalls => {
                let mut clients = Vec::new();
                for (first, count) in pieces(size, size.div_ceil(64)) {
                    let http = Http::to(&self.rig, &self.sizes).await?;
                    clients.push(move || {
                        for number in first..first + count {
                            ensure!(
                                http.call::<u64>("twice", (number,))? == 2 * number,
                                "a wrong answer by HTTP"
                            );
                        }
                        Ok(())
                    });
                }
                start = Instant::now();
                together(
                    64,
                    clients.into_iter().map(async |client| tokio::task::spawn_blocking(client).await?),
                )
                .await?;
            }
            Feature::ClientReferences => {
                let urls: Vec<Ref> = self.keeper.ask("mint", (0, size)).await?;
                let known: u64 = self.keeper.ask("recognise", (0, urls)).await?;
                ensure!(known == size, "only {known} of {size} URLs are good");
            }
            Feature::PeerReferences => {
                self.keeper.ask::<u64>("stock", (self.far_keeper, 0, size)).await?;
                let known: u64 = self.keeper.ask("inspect", (self.far_keeper, 0)).await?;
                ensure!(known == size, "only {known} of {size} references are good");
            }
            Feature::Legs => {
                let deal = self.bank.draw(&mut self.rng, size as usize / 2);
                ensure!(self.bank.settle(&deal, Busy::Retry).await?, "an idle kernel was busy");
            }
            Feature::Awaits => {
                let sum: u64 = self.sizes.ask("count_down", (size, 0)).await?;
                ensure!(sum == size * (size + 1), "{size} awaits added up to {sum}");
            }
            Feature::Timers => return self.timers(size).await,
            Feature::Objects => return self.objects(size).await,
        }
        Ok(ms_since(start))
    }

    /// The time to set them, plus the time from when they are due until the last has run.
    async fn timers(&self, size: u64) -> Result<f64> {
        let sizes = self.root.make("sizes", ()).await?;
        let (start, delay) = (Instant::now(), Duration::from_millis(100) + Duration::from_micros(20 * size));
        let due = time_in(delay);
        let nap = |(_, count)| {
            let sizes = sizes.clone();
            async move { sizes.ask::<(u64, u64)>("naps", (count, due)).await }
        };
        together(4, pieces(size, 500).map(nap)).await?;
        let set_ms = ms_since(start);

        sleep_until((start + delay).into()).await;
        let start = Instant::now();
        let tally = async || sizes.ask::<(u64, u64)>("tally", ()).await;
        until("every timer has fired", async || Ok(tally().await?.1 >= size)).await?;
        let fire_ms = ms_since(start);
        ensure!(tally().await? == (size, size), "a timer fired twice");
        Ok(set_ms + fire_ms)
    }

    async fn objects(&mut self, size: u64) -> Result<f64> {
        let sizes = self.root.make("sizes", ()).await?;
        let start = Instant::now();
        let make = |piece| {
            let sizes = sizes.clone();
            async move { sizes.ask::<()>("make", piece).await }
        };
        together(4, pieces(size, 500).map(make)).await?;
        let made_ms = ms_since(start);
        for _ in 0..200 {
            let number = self.rng.random_range(0..size);
            let found: Option<u64> = sizes.ask("look_up", (number,)).await?;
            ensure!(found == Some(number), "object {number} reads as {found:?}");
        }
        Ok(made_ms)
    }
}

/// An ordinary blocking HTTP client, with one connection.
struct Http {
    agent: ureq::Agent,
    url: String,
}

impl Http {
    async fn to(rig: &Rig, object: &Object) -> Result<Self> {
        let address = rig.admin(object.kernel).await?.info().await?.client_address;
        let agent = ureq::Agent::config_builder().proxy(None).build().into();
        Ok(Self { agent, url: object.url.url(address) })
    }

    fn call<R: serde::de::DeserializeOwned>(&self, method: &str, args: impl serde::Serialize) -> Result<R> {
        #[derive(Deserialize)]
        struct Answer<R> {
            result: R,
        }
        let mut response =
            self.agent.post(format!("{}/{method}", self.url)).send(serde_json::to_vec(&args)?)?;
        Ok(serde_json::from_slice::<Answer<R>>(&response.body_mut().read_to_vec()?)?.result)
    }
}
