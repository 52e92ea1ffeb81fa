//! Swaps with random IDs through one escrow, first on a fresh store and then on one ten times the size of its memory.
//!
//! The escrow's kernel is restarted with a memory budget of a tenth of its store, and from then on its checkpoint is
//! dropped from the operating system's cache ten times a second.

use std::convert::Infallible;
use std::fs;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use tokio::time::{sleep, sleep_until};
use vatkeep_client::{Json, node::NodeCommand};

use crate::bank::{Bank, Busy};
use crate::report::Report;
use crate::rig::{self, Rig};
use crate::settle::hold;
use crate::waits::{Waits, s_since, seconds, until};

const HUB: usize = 0;
/// A kernel refuses a smaller budget.
const LEAST_MEMORY_MIB: u64 = 32;
const EVICT_EVERY: Duration = Duration::from_millis(100);
/// Swaps in flight at saturation.
const WINDOW: u32 = 3072;

#[derive(clap::Args, Debug)]
pub struct Args {
    /// How many the escrow has stored before it is measured again.
    #[arg(long, default_value_t = 20_000_000)]
    settlements: u64,
    /// In each of the two ledgers. They are drawn by Zipf 0.99.
    #[arg(long, default_value_t = 2_000_000, value_parser = clap::value_parser!(u64).range(1..))]
    accounts: u64,
    /// The rate at which waits are measured.
    #[arg(long, default_value_t = 2000.0)]
    per_s: f64,
    /// How long to hold saturation. Waits are measured for twice as long.
    #[arg(long, default_value = "15", value_parser = seconds)]
    seconds: Duration,
    /// Leave out the backup, the pruning and the expiry, and set no memory budget, as release 0.3 needs.
    #[arg(long)]
    no_upkeep: bool,
}

struct Run<'a> {
    args: &'a Args,
    rig: Arc<Rig>,
    bank: Arc<Bank>,
}

pub async fn run(args: &Args, rig: &rig::Args, report: &mut Report) -> Result<()> {
    let rig = Rig::start(rig, 3).await?;
    let bank = Bank::open(&rig, HUB..1, 1..3, args.accounts, 0).await?;
    let run = Run { args, rig, bank };
    run.rig.quiet(0..3).await?;

    let (fresh_p99_ms, fresh_per_s) = (run.p99_ms().await?, run.saturate().await?);
    report.figure("fresh_p99_ms", fresh_p99_ms);
    report.figure("fresh_per_s", fresh_per_s);
    run.grow(report).await?;

    let store_mib = run.rig.disk_mib(HUB..1)?;
    report.figure("store_mib", store_mib);
    // The keys of what follows outlast both measurements, and then expire at the rate at which they came.
    let retention = 5 * args.seconds;
    run.restart((store_mib / 10.0).ceil() as u64, retention).await?;
    let _evicting = run.evict()?;
    let waited_to_boot = if args.no_upkeep { None } else { Some(run.metric("store_waits_total").await?) };
    report.figure("cold_per_s", run.saturate().await?);
    let (aged_p99_ms, aged_per_s) = (run.p99_ms().await?, run.saturate().await?);
    let expired_at = Instant::now() + retention;
    report.figure("aged_p99_ms", aged_p99_ms);
    report.figure("aged_per_s", aged_per_s);
    report.figure("aged_rss_mib", run.rig.rss_mib(HUB..1));
    report.at_least("aged_throughput_ratio", aged_per_s / fresh_per_s, 0.8);
    report.at_most("aged_p99_ratio", aged_p99_ms / fresh_p99_ms, 1.5);
    if !args.no_upkeep {
        run.keep_up(expired_at, report).await?;
    }
    run.bank.check().await?;
    run.rig.check_tables().await?;
    if let Some(waited_to_boot) = waited_to_boot {
        report.figure("blocks_fetched", run.metric("store_fetches_total").await?);
        report.at_most("blocking_reads", run.metric("store_waits_total").await? - waited_to_boot, 0.0);
    }
    run.rig.stop().await
}

fn number_after(text: &str, label: &str) -> Result<f64> {
    let rest = text.lines().find_map(|line| line.strip_prefix(label));
    Ok(rest.with_context(|| format!("no line starts with {label:?}"))?.trim().parse()?)
}

impl Run<'_> {
    async fn saturate(&self) -> Result<f64> {
        let (swaps, seconds, _) = hold(&self.rig, &self.bank, WINDOW, self.args.seconds, Busy::Retry).await?;
        Ok(swaps / seconds)
    }

    async fn p99_ms(&self) -> Result<f64> {
        let (arrivals, from) = (self.bank.arrivals(self.args.per_s, Busy::GiveUp)?, Instant::now());
        let warm_up = self.args.seconds / 5;
        sleep(warm_up + 2 * self.args.seconds).await;
        let swaps = arrivals.stop().await?.into_iter().filter(|(due, _)| *due >= from + warm_up);
        Ok(swaps.map(|(_, wait)| wait).collect::<Waits>().percentile(99.0))
    }

    /// Reports the rate in each quarter, and the bytes written over the second half, in which the store doubles.
    async fn grow(&self, report: &mut Report) -> Result<()> {
        let mut half = (0, 0.0);
        for quarter in 1..=4 {
            let (start, before) = (Instant::now(), self.bank.swaps());
            if quarter == 3 {
                half = (before, self.written_bytes().await?);
            }
            let count = (self.args.settlements * quarter / 4).saturating_sub(before);
            self.bank.settle_many(count.max(1), WINDOW.into()).await?;
            let per_s = (self.bank.swaps() - before) as f64 / s_since(start);
            report.figure(&format!("growing_{quarter}_per_s"), per_s);
        }
        report.count("settlements", self.bank.swaps());
        let each = (self.written_bytes().await? - half.1) / (self.bank.swaps() - half.0) as f64;
        report.at_most("written_bytes_per_swap", each, 5000.0);
        Ok(())
    }

    async fn metric(&self, name: &str) -> Result<f64> {
        let network = &self.rig.network;
        let url = format!("http://{}/metrics", network.addresses(network.ready(HUB).await?).client);
        let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
        number_after(&agent.get(url).call()?.body_mut().read_to_string()?, &format!("vatkeep_{name} "))
    }

    /// The log's entries, and all that the checkpoint thread has passed to the operating system, zeros included.
    async fn written_bytes(&self) -> Result<f64> {
        let leader = self.rig.network.ready(HUB).await?;
        let mut bytes = self.metric("log_written_bytes_total").await?;
        let pid = self.rig.network.pid(leader).context("the hub has stopped")?;
        for thread in fs::read_dir(format!("/proc/{pid}/task"))? {
            let thread = thread?.path();
            if fs::read_to_string(thread.join("comm")).is_ok_and(|name| name.trim() == "checkpoint") {
                bytes += number_after(&fs::read_to_string(thread.join("io"))?, "wchar:")?;
            }
        }
        Ok(bytes)
    }

    async fn restart(&self, memory_mib: u64, retention: Duration) -> Result<()> {
        let network = &self.rig.network;
        self.rig.quiet(0..3).await?;
        self.rig.kill(HUB);
        for slot in self.rig.slots(HUB) {
            if !self.args.no_upkeep {
                network.configure(slot, |config| {
                    config.memory_bytes = Some(memory_mib.max(LEAST_MEMORY_MIB) << 20);
                    config.limits.outcome_retention_ms = retention.as_millis() as u64;
                })?;
            }
            network.start(slot)?;
        }
        network.ready(HUB).await.map(drop)
    }

    /// Goes on until the result is dropped.
    fn evict(&self) -> Result<mpsc::Sender<Infallible>> {
        let paths = self.rig.slots(HUB).map(|slot| self.rig.network.store_dir(slot).join("rows"));
        let (files, (running, stopped)) =
            (paths.map(fs::File::open).collect::<Result<Vec<_>, _>>()?, mpsc::channel());
        let evict = move || {
            for file in &files {
                _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
            }
        };
        evict();
        std::thread::spawn(move || {
            while let Err(mpsc::RecvTimeoutError::Timeout) = stopped.recv_timeout(EVICT_EVERY) {
                evict();
            }
        });
        Ok(running)
    }

    /// A backup, a pruning and the expiry of a peak's keys, beside swaps.
    async fn keep_up(&self, expired_at: Instant, report: &mut Report) -> Result<()> {
        let keys = async || anyhow::Ok(self.rig.status(HUB).await?.rows.outcomes);
        let (swaps_before, keys_before) = (self.bank.swaps(), keys().await?);
        let (arrivals, start) = (self.bank.arrivals(self.args.per_s, Busy::GiveUp)?, Instant::now());
        let file = self.rig.network.root().join("backup");
        self.rig.admin(HUB).await?.node(NodeCommand::Backup { to: file.clone() }).await?;
        let backed_up = Instant::now();
        report.figure("backup_s", s_since(start));
        let (count, cursor) = self.export().await?;
        let exported = Instant::now();
        report.figure("export_s", s_since(backed_up));
        self.prune(count, &cursor).await?;
        let pruned = Instant::now();
        report.count("pruned", count);
        report.figure("prune_s", s_since(exported));
        sleep_until(expired_at.into()).await;
        let has_expired = async || Ok(keys().await? < keys_before + self.bank.swaps() - swaps_before);
        until("keys expire", has_expired).await?;
        until("every key that is due has expired", async || Ok(self.rig.status(HUB).await?.queued == 0))
            .await?;
        let swaps = arrivals.stop().await?;
        report.count("expired_keys", keys_before + self.bank.swaps() - swaps_before - keys().await?);

        for (name, span) in [
            ("backup", start..backed_up),
            ("export", backed_up..exported),
            ("prune", exported..pruned),
            ("all", start..Instant::now()),
        ] {
            let waits: Waits =
                swaps.iter().filter(|(due, _)| span.contains(due)).map(|swap| swap.1).collect();
            report.figure(&format!("upkeep_{name}_p99_ms"), waits.percentile(99.0));
        }
        let answered = swaps.iter().filter(|(_, wait)| wait.is_finite());
        let mut answers: Vec<_> =
            answered.map(|(due, wait)| (*due - start.min(*due)).as_secs_f64() * 1e3 + wait).collect();
        answers.sort_by(f64::total_cmp);
        report.count("upkeep_refused", (swaps.len() - answers.len()) as u64);
        let longest_ms = answers.windows(2).map(|pair| pair[1] - pair[0]).fold(f64::NAN, f64::max);
        report.at_most("longest_gap_ms", longest_ms, 100.0);
        Ok(fs::remove_file(file)?)
    }

    /// Reads the oldest twentieth of the escrow's settlements, as fast as it can. Returns how many, and the cursor.
    async fn export(&self) -> Result<(u64, Option<Json>)> {
        #[derive(Deserialize)]
        struct Page {
            rows: Vec<serde::de::IgnoredAny>,
            next: Json,
        }
        let (escrow, mut exported, mut after) = (self.bank.first_escrow(), 0, None);
        while exported < self.args.settlements.div_ceil(20) {
            let page: Page = escrow.ask("outcomes", (&after,)).await?;
            ensure!(!page.rows.is_empty(), "the escrow lists only {exported} outcomes");
            (exported, after) = (exported + page.rows.len() as u64, Some(page.next));
        }
        Ok((exported, after))
    }

    async fn prune(&self, exported: u64, cursor: &Option<Json>) -> Result<()> {
        #[derive(Deserialize)]
        struct Pruned {
            through: u64,
            done: bool,
        }
        loop {
            if let Pruned { through, done: true } = self.bank.first_escrow().ask("prune", (cursor,)).await? {
                ensure!(through == exported, "{exported} were exported, and {through} pruned");
                return Ok(());
            }
        }
    }
}
