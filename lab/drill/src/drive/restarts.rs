//! Times a restart on an intact disk: from the start of the process until it has stored a new crank.

use std::time::Instant;

use anyhow::{Context, Result};
use tokio::time::sleep;
use vatkeep_api::{Code, node::CopyRole};
use vatkeep_client::{Client, Json, Request};
use vatkeep_local::Slot;

use super::{faults::POLL, site::Site};
use crate::history::Event;

/// `slots` are copies of one kernel. Nothing is recorded if another fault overtakes this one.
pub async fn time(site: &Site, slots: &[Slot], started: Instant) -> Result<()> {
    let kernel = slots[0].kernel;
    let overtaken = async {
        let is_down = |slot| site.slots.get(&slot).is_some_and(|faults| faults.lock().is_down());
        while !site.copies_of(kernel).any(is_down) {
            sleep(POLL).await;
        }
    };
    tokio::select! {
        () = overtaken => {}
        stored = store_a_crank(site, slots) => if stored? {
            site.record(Event::Restart { kernel, took_s: started.elapsed().as_secs_f64() });
        }
    }
    Ok(())
}

/// Returns false if the kernel has lost its programs with a disk.
async fn store_a_crank(site: &Site, slots: &[Slot]) -> Result<bool> {
    let kernel = slots[0].kernel;
    // When only some copies restart, the others could answer without them.
    let awaited = if slots.len() < site.workload.copies { slots } else { &[] };
    for slot in awaited {
        while !has_rejoined(site, *slot).await {
            sleep(POLL).await;
        }
    }
    // A client of its own has no dead connection to find out about first.
    let client = Client::new(&site.client_addresses(kernel));
    let touch = Request::call(site.directory(kernel).escrows[0].root, "touch", Json::of(&[(); 0])?, None);
    loop {
        match client.attempt(&touch).await {
            Ok(_) => break,
            Err(error) if error.retry => sleep(POLL).await,
            Err(error) if error.code == Code::UnknownUrl => return Ok(false),
            Err(error) => return Err(error).context("its first call failed"),
        }
    }
    for slot in awaited {
        while is_behind(site, *slot).await {
            sleep(POLL).await;
        }
    }
    Ok(true)
}

async fn has_rejoined(site: &Site, slot: Slot) -> bool {
    let copies = site.network.admin(slot).info().await.ok().and_then(|info| info.copies);
    copies.is_some_and(|copies| matches!(copies.role, CopyRole::Leader | CopyRole::Follower))
}

/// Only the leader knows, and it can be asked only on its own machine.
async fn is_behind(site: &Site, slot: Slot) -> bool {
    let behind = async {
        let leader = site.network.leader(slot.kernel).await.filter(|leader| *leader != slot)?;
        let copies = site.network.admin(leader).info().await.ok()?.copies?.copies;
        copies.iter().find(|copy| copy.number == slot.copy as u64 + 1)?.behind
    };
    behind.await > Some(0)
}
