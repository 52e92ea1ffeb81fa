//! Continuous backup of an escrow's kernel: its lag and cost at a steady rate, and the speed of each way that a whole
//! store is moved, beside that of the disk.

use std::fs::{self, File};
use std::io::Write;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::de::IgnoredAny;
use tokio::task::block_in_place;
use tokio::time::sleep;
use vatkeep_archive::Credentials;
use vatkeep_client::Json;
use vatkeep_node::{ArchiveSettings, Dir};

use crate::bank::{Bank, Busy};
use crate::report::Report;
use crate::rig::{self, Rig};
use crate::waits::{Waits, s_since, seconds, until};

const HUB: usize = 0;
/// Swaps in flight while the store grows.
const WINDOW: u64 = 1024;

#[derive(clap::Args, Debug)]
pub struct Args {
    /// How many the escrow has stored before it is moved.
    #[arg(long, default_value_t = 500_000)]
    settlements: u64,
    /// In each of the two ledgers.
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u64).range(1..))]
    accounts: u64,
    #[arg(long, default_value_t = 5000.0)]
    per_s: f64,
    /// Of each half of a round: one without the archive, and one with it.
    #[arg(long, default_value = "5", value_parser = seconds)]
    seconds: Duration,
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
    /// Use an empty s3://BUCKET/PREFIX, and not a directory beside the stores.
    #[arg(long, requires_all = ["endpoint", "credentials"])]
    bucket: Option<String>,
    #[arg(long, requires = "bucket")]
    endpoint: Option<String>,
    /// A file like a kernel's `archive.credentials`.
    #[arg(long, requires = "bucket")]
    credentials: Option<std::path::PathBuf>,
}

struct Run<'a> {
    args: &'a Args,
    rig: Arc<Rig>,
    bank: Arc<Bank>,
}

#[derive(Default)]
struct Cost {
    waits_ms: Vec<f64>,
    cpu_s: f64,
    archive_cpu_s: f64,
    worst_lag_s: f64,
}

pub async fn run(args: &Args, rig: &rig::Args, report: &mut Report) -> Result<()> {
    let rig = Rig::start(rig, 3).await?;
    let run = Run { args, bank: Bank::open(&rig, HUB..1, 1..3, args.accounts, 0).await?, rig };
    let (mut without, mut with) = (Cost::default(), Cost::default());
    for _ in 0..args.rounds {
        for (name, cost) in [(None, &mut without), (Some("log"), &mut with)] {
            run.restart(name).await?;
            run.measure(cost).await?;
        }
    }
    for (name, cost) in [("without", &without), ("with", &with)] {
        let p99_ms = cost.waits_ms.iter().copied().collect::<Waits>().percentile(99.0);
        report.figure(&format!("{name}_p99_ms"), p99_ms);
        report.figure(&format!("{name}_cpu_us_per_swap"), 1e6 * cost.cpu_s / cost.waits_ms.len() as f64);
    }
    report.at_most("archive_cpu_share", with.archive_cpu_s / with.cpu_s, 0.05);
    report.at_most("worst_lag_s", with.worst_lag_s, 2.0);
    let growth = run.bank.settle_many(args.settlements.saturating_sub(run.bank.swaps()).max(1), WINDOW);
    report.at_most("saturated_lag_s", run.worst_lag_s(growth).await?, 2.0);
    run.bank.check().await?;
    run.move_stores(report).await?;
    run.rig.stop().await
}

impl Run<'_> {
    fn settings(&self, name: &str) -> ArchiveSettings {
        let root = self.args.bucket.clone().unwrap_or_else(|| self.rig.network.root().display().to_string());
        ArchiveSettings {
            place: format!("{root}/archive-{name}"),
            endpoint: self.args.endpoint.clone(),
            ..Default::default()
        }
    }

    fn dir(&self) -> Dir {
        Dir::new(self.rig.network.dir(HUB))
    }

    async fn stop(&self) -> Result<()> {
        self.rig.quiet(0..3).await?;
        until("the archive has everything", async || Ok(self.lag_s().await?.is_none_or(|lag| lag == 0.0)))
            .await?;
        futures::future::try_join_all(self.rig.slots(HUB).map(|slot| self.rig.network.stop(slot)))
            .await
            .map(drop)
    }

    /// Returns the seconds that the named archive then took to catch up.
    async fn restart(&self, name: Option<&str>) -> Result<f64> {
        let (network, settings) = (&self.rig.network, name.map(|name| self.settings(name)));
        self.stop().await?;
        if let Some(settings) = &settings {
            let credentials =
                self.args.credentials.as_deref().map(vatkeep_node::files::read_toml::<Credentials>);
            block_in_place(|| settings.prepare(&self.dir(), credentials.transpose()?))?;
        }
        for slot in self.rig.slots(HUB) {
            self.dir().share_archive_secrets(&Dir::new(network.dir(slot)))?;
            network.configure(slot, |config| config.archive = settings.clone())?;
            network.start(slot)?;
        }
        network.ready(HUB).await?;
        let start = Instant::now();
        until("the archive has caught up", async || Ok(self.lag_s().await? == name.map(|_| 0.0))).await?;
        Ok(s_since(start))
    }

    async fn lag_s(&self) -> Result<Option<f64>> {
        Ok(self.rig.admin(HUB).await?.info().await?.archive_lag_ms.map(|ms| ms as f64 / 1e3))
    }

    async fn worst_lag_s(&self, during: impl Future<Output = Result<()>>) -> Result<f64> {
        let (mut during, mut worst_s) = (std::pin::pin!(during), 0.0);
        loop {
            match tokio::time::timeout(Duration::from_millis(100), &mut during).await {
                Ok(done) => return done.map(|()| worst_s),
                Err(_) => worst_s = self.lag_s().await?.unwrap_or(0.0).max(worst_s),
            }
        }
    }

    /// Of the leader's threads whose names start with `prefix`.
    async fn cpu_s(&self, prefix: &str) -> Result<f64> {
        let network = &self.rig.network;
        let pid = network.pid(network.ready(HUB).await?).context("the hub has stopped")?;
        let ns = fs::read_dir(format!("/proc/{pid}/task"))?.filter_map(|thread| {
            let read = |name| fs::read_to_string(thread.as_ref().ok()?.path().join(name)).ok();
            read("comm").filter(|name| name.starts_with(prefix))?;
            read("schedstat")?.split(' ').next()?.parse::<f64>().ok()
        });
        Ok(ns.sum::<f64>() / 1e9)
    }

    async fn measure(&self, cost: &mut Cost) -> Result<()> {
        let arrivals = self.bank.arrivals(self.args.per_s, Busy::GiveUp)?;
        sleep(self.args.seconds / 5).await;
        let (from, all_s, archive_s) = (Instant::now(), self.cpu_s("").await?, self.cpu_s("archive").await?);
        let lag_s = self.worst_lag_s(futures::FutureExt::map(sleep(self.args.seconds), Ok)).await?;
        cost.worst_lag_s = cost.worst_lag_s.max(lag_s);
        cost.cpu_s += self.cpu_s("").await? - all_s;
        cost.archive_cpu_s += self.cpu_s("archive").await? - archive_s;
        cost.waits_ms
            .extend(arrivals.stop().await?.into_iter().filter(|swap| swap.0 >= from).map(|swap| swap.1));
        Ok(())
    }

    async fn move_stores(&self, report: &mut Report) -> Result<()> {
        let file = self.rig.network.root().join("backup");
        self.rig.quiet(0..3).await?;
        let start = Instant::now();
        let bytes = self.rig.back_up(HUB, &file).await?;
        // Each job, its seconds, and its bytes unless it moves just the rows. Only a restored store shows their size.
        let mut jobs = vec![("backup", s_since(start), None)];
        report.figure("backup_mb", bytes as f64 / 1e6);
        if self.rig.network.copies() > 1 {
            jobs.push(("refill", self.rig.refill_a_follower(HUB).await?.0, None));
        }
        jobs.push(("send_rows", self.restart(Some("rows")).await?, None));
        self.restart(None).await?;
        for (what, name) in [("restore_archive", "log"), ("restore_fresh_archive", "rows")] {
            let archive = block_in_place(|| self.settings(name).open(&self.dir(), self.rig.network.id(HUB)))?;
            // `archive.end` vouches only for the archive that was used last, so this names its time, as `--at` does.
            let stretches = block_in_place(|| archive.stretches())?;
            let last = stretches.iter().rfind(|it| it.bytes.is_some()).context("the archive has no rows")?;
            let point = block_in_place(|| archive.find(last.until, None))?;
            let fill = |disk, options| archive.restore(&point, disk, options, &drop);
            let (seconds, _) = self.restore(|dir| vatkeep_node::restore_with(dir, fill)).await?;
            jobs.push((what, seconds, Some(point.bytes())));
        }
        let (seconds, rows_bytes) = self.restore(|dir| vatkeep_node::restore(dir, &file)).await?;
        jobs.push(("restore_file", seconds, None));
        let disk_mb_per_s = self.disk_mb_per_s(rows_bytes)?;
        report.figure("rows_mb", rows_bytes as f64 / 1e6);
        report.figure("disk_mb_per_s", disk_mb_per_s);
        for (what, seconds, bytes) in jobs {
            let mb_per_s = bytes.unwrap_or(rows_bytes) as f64 / 1e6 / seconds;
            report.at_least(&format!("{what}_mb_per_s"), mb_per_s, (disk_mb_per_s / 2.0).round());
        }
        Ok(())
    }

    fn disk_mb_per_s(&self, bytes: u64) -> Result<f64> {
        let (path, block, start) = (self.rig.network.root().join("probe"), vec![1; 1 << 20], Instant::now());
        let (mut file, blocks) = (File::create(&path)?, bytes.div_ceil(1 << 20));
        (0..blocks).try_for_each(|_| file.write_all(&block))?;
        file.sync_all()?;
        let mb_per_s = (blocks << 20) as f64 / 1e6 / s_since(start);
        fs::remove_file(path)?;
        Ok(mb_per_s)
    }

    /// Returns the seconds that `restore` took and the size of its rows, once the restored escrow has listed every settlement.
    async fn restore(&self, restore: impl FnOnce(&Dir) -> Result<()>) -> Result<(f64, u64)> {
        #[derive(serde::Deserialize)]
        struct Page {
            rows: Vec<IgnoredAny>,
            next: Option<Json>,
        }
        let network = &self.rig.network;
        self.rig.slots(HUB).try_for_each(|slot| network.wipe(slot))?;
        let start = Instant::now();
        block_in_place(|| restore(&self.dir()))?;
        let (seconds, rows_bytes) = (s_since(start), self.dir().store_path().join("rows").metadata()?.len());
        network.new_incarnation(HUB)?;
        self.rig.slots(HUB).try_for_each(|slot| network.start(slot))?;
        network.ready(HUB).await?;
        let (mut listed, mut after) = (0, None);
        while listed < self.bank.swaps() {
            let page: Page = self.bank.first_escrow().ask("outcomes", (&after,)).await?;
            ensure!(
                !page.rows.is_empty(),
                "the restored escrow lists only {listed} of {}",
                self.bank.swaps()
            );
            (listed, after) = (listed + page.rows.len() as u64, page.next);
        }
        Ok((seconds, rows_bytes))
    }
}
