//! Brings the books to rest after a drain that was abandoned.
//!
//! Each ledger is read at its own moment, so a payment that is made meanwhile would look half applied.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use anyhow::Result;
use futures::future::try_join_all;
use serde::{Deserialize, de::IgnoredAny};
use serde_json::Value;
use tokio::time::{Instant, sleep, timeout};
use vatkeep_rig::examples::read;

use super::{audit::DRAINED, site::Site};

/// Longer than a vat's pause before it tries a call again.
const STILL: Duration = Duration::from_secs(3);

/// The summary of each ledger whose clients run here, which counts its lines and holds.
#[derive(PartialEq)]
pub struct Marks(Vec<Value>);

fn homes(site: &Site) -> impl Iterator<Item = usize> {
    (0..site.workload.kernels).filter(|kernel| site.is_home(*kernel))
}

async fn marks(site: &Site) -> Result<Marks> {
    let mark = |kernel: usize, place: usize| async move {
        let ledger = site.directory(kernel).ledgers[place].example;
        read(&site.kernels[kernel].client, ledger, "summary", &()).await
    };
    let ledgers = homes(site).flat_map(|kernel| (0..site.workload.ledgers()).map(move |it| mark(kernel, it)));
    try_join_all(ledgers).await.map(Marks)
}

async fn has_unfinished(site: &Site) -> Result<bool> {
    #[derive(Deserialize)]
    struct Page {
        rows: Vec<IgnoredAny>,
    }
    // The test vat has no such list.
    if site.programs.hold_swaps {
        return Ok(false);
    }
    let ask = |kernel: usize, place: usize| async move {
        let escrow = site.directory(kernel).escrows[place].example;
        read::<Page>(&site.kernels[kernel].client, escrow, "unfinished", &((),)).await
    };
    let escrows = homes(site).flat_map(|kernel| (0..site.workload.escrows()).map(move |it| ask(kernel, it)));
    Ok(try_join_all(escrows).await?.iter().any(|page| !page.rows.is_empty()))
}

async fn until_still(site: &Site) -> Result<()> {
    let mut last = None;
    loop {
        let now = if has_unfinished(site).await? { None } else { Some(marks(site).await?) };
        if now.is_some() && now == last {
            return Ok(());
        }
        last = now;
        sleep(STILL).await;
    }
}

/// Clients send no more tries, and hear the answers to those that are out. Then the `drain` goes on to its end.
pub async fn reach(site: &Site, drain: impl Future<Output = ()>, patience: Duration) -> Option<Marks> {
    let began = Instant::now();
    site.has_stopped_clients.store(true, Relaxed);
    let rest = async {
        drain.await;
        until_still(site).await
    };
    match timeout(patience, rest).await {
        Ok(Ok(())) => eprintln!("Clients stopped, and the books rested after {:.1?}.", began.elapsed()),
        Ok(Err(error)) => site.trouble(error.context("the books could not be watched")),
        Err(_) => site.trouble(format_args!("work was still open {patience:?} after the clients stopped")),
    }
    site.board.meet(DRAINED, Instant::now()).await;
    timeout(patience, marks(site)).await.ok()?.ok()
}

/// For when every machine has read its books.
pub async fn confirm(site: &Site, before: Marks, patience: Duration) {
    if !timeout(patience, marks(site)).await.is_ok_and(|after| after.is_ok_and(|after| after == before)) {
        site.trouble("the books did not stay still while they were read, so they may differ for that alone");
    }
}
