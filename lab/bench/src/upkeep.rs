//! What a network does all day beside its payments: it exports and prunes every party, and its keys expire.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Value;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;
use vatkeep_kernel::Limits;
use vatkeep_rig::examples::read;

use crate::bank::{Bank, Scheme};
use crate::report::Report;
use crate::rig::{self, Object, Plan, Rig};
use crate::waits::seconds;

/// For one that has caught up.
const REST: Duration = Duration::from_millis(100);
const PAGE_ROWS: u32 = 1000;

#[derive(clap::Args, Debug)]
#[group(id = "upkeeping")]
pub struct Args {
    /// Date the IDs, and export and prune every party beside the load.
    #[arg(long)]
    upkeep: bool,
    /// How long terms and idempotency keys are then kept. The warm-up is that much longer.
    #[arg(long, default_value = "10", value_parser = seconds)]
    keep_s: Duration,
}

/// How far an escrow's or a ledger's rows have been dealt with.
#[derive(Clone, Default)]
struct Progress {
    cursor: Value,
    exported: u64,
    pruned: u64,
}

#[derive(Default)]
pub struct Upkeep {
    jobs: JoinSet<Result<()>>,
    /// Each with the rows that it had before the load.
    feeds: Vec<(watch::Receiver<Progress>, u64)>,
}

impl Args {
    pub async fn rig(&self, rig: &rig::Args, kernels: usize) -> Result<Arc<Rig>> {
        let mut limits = Limits::default();
        if self.upkeep {
            limits.outcome_retention_ms = self.keep_s.as_millis() as u64;
        }
        Plan::new(&rig::Args { has_dated_ids: self.upkeep, ..rig.clone() }, kernels, limits)?.start().await
    }

    pub fn warm_up(&self, timed: Duration) -> Duration {
        timed / 5 + if self.upkeep { self.keep_s } else { Duration::ZERO }
    }

    /// Returns once the opening balances have been pruned.
    pub async fn start(&self, books: &Bank, scheme: Option<&Scheme>) -> Result<Upkeep> {
        let mut upkeep = Upkeep::default();
        if !self.upkeep {
            return Ok(upkeep);
        }
        for (party, listing, rows_before) in books.feeds() {
            party.call::<()>("keep_for", (self.keep_s.as_millis() as u64,)).await?;
            let (progress, seen) = watch::channel(Progress::default());
            upkeep.jobs.spawn(export(party.clone(), listing, progress.clone()));
            upkeep.jobs.spawn(prune(party.clone(), progress));
            upkeep.feeds.push((seen, rows_before));
        }
        for (progress, rows_before) in &mut upkeep.feeds {
            progress.wait_for(|progress| progress.pruned >= *rows_before).await?;
        }
        if let Some(Scheme { hubs, banks, .. }) = scheme {
            upkeep.jobs.spawn(prune_hub(hubs[0].clone(), self.keep_s));
            banks.iter().for_each(|bank| _ = upkeep.jobs.spawn(prune_bank(bank.clone(), self.keep_s)));
        }
        Ok(upkeep)
    }
}

impl Upkeep {
    /// Reports how much of the load's rows it has dealt with. A rate counts only if those are near 100%.
    pub async fn stop(mut self, books: &Bank, report: &mut Report) -> Result<()> {
        while let Some(ended) = self.jobs.try_join_next() {
            ended??;
        }
        self.jobs.shutdown().await;
        if self.feeds.is_empty() {
            return Ok(());
        }
        // An outcome and two lines.
        let rows = 3 * books.swaps();
        let sum = |of: fn(&Progress) -> u64| -> u64 {
            self.feeds.iter().map(|(progress, before)| of(&progress.borrow()) - before).sum()
        };
        let (exported, pruned) = (sum(|progress| progress.exported), sum(|progress| progress.pruned));
        ensure!(exported <= rows, "{exported} rows were exported of {rows}");
        report.at_least("exported_pct", 100.0 * exported as f64 / rows as f64, 90.0);
        report.at_least("pruned_pct", 100.0 * pruned as f64 / rows as f64, 90.0);
        Ok(())
    }
}

async fn export(party: Object, listing: &'static str, progress: watch::Sender<Progress>) -> Result<()> {
    #[derive(Deserialize)]
    struct Page {
        rows: Vec<Row>,
        next: Value,
    }
    #[derive(Deserialize)]
    struct Row {
        number: u64,
    }
    loop {
        let Progress { cursor, exported, .. } = progress.borrow().clone();
        let Page { rows, next } = read(&party.client, party.url, listing, &(cursor, PAGE_ROWS)).await?;
        let has_no_gap = rows.iter().zip(exported + 1..).all(|(row, number)| row.number == number);
        ensure!(has_no_gap, "`{listing}` has a gap after row {exported}");
        progress.send_modify(|now| (now.cursor, now.exported) = (next, exported + rows.len() as u64));
        if rows.is_empty() {
            sleep(REST).await;
        }
    }
}

async fn prune(party: Object, progress: watch::Sender<Progress>) -> Result<()> {
    #[derive(Deserialize)]
    struct Pruned {
        through: u64,
        done: bool,
    }
    loop {
        let cursor = progress.subscribe().wait_for(|now| !now.cursor.is_null()).await?.cursor.clone();
        let Pruned { through, done } = read(&party.client, party.url, "prune", &(cursor,)).await?;
        progress.send_modify(|now| now.pruned = through);
        if done {
            sleep(REST).await;
        }
    }
}

async fn prune_bank(bank: Object, keep: Duration) -> Result<()> {
    loop {
        let before_ms = (SystemTime::now() - keep).duration_since(UNIX_EPOCH)?.as_millis() as u64;
        if read(&bank.client, bank.url, "prune", &(before_ms,)).await? {
            sleep(REST).await;
        }
    }
}

async fn prune_hub(hub: Object, window: Duration) -> Result<()> {
    for number in 1u64.. {
        sleep(window).await;
        read::<IgnoredAny>(&hub.client, hub.url, "close_window", &(number,)).await?;
        while !read::<bool>(&hub.client, hub.url, "prune", &(number,)).await? {}
    }
    Ok(())
}
