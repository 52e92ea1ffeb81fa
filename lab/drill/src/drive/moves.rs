//! Counts the moves of each kernel's lead. Each takes a term, which outlasts restarts. So does an election that fails.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use tokio::time::timeout;
use vatkeep_local::Slot;

use super::site::Site;
use crate::history::Event;

const PATIENCE: Duration = Duration::from_secs(5);

/// For each kernel, the latest that any of its copies on this machine knows of.
pub async fn terms(site: &Site) -> BTreeMap<usize, u64> {
    let term_at = async |slot: &Slot| {
        let info = timeout(PATIENCE, site.network.admin(*slot).info()).await.ok()?.ok()?;
        Some((slot.kernel, info.copies?.term))
    };
    let asked = site.slots.keys().filter(|_| site.workload.copies > 1);
    let mut terms = Vec::from_iter(join_all(asked.map(term_at)).await.into_iter().flatten());
    terms.sort_unstable();
    terms.into_iter().collect()
}

pub async fn record(site: &Site, before: &BTreeMap<usize, u64>) {
    for (kernel, term) in terms(site).await {
        if let Some(count) = before.get(&kernel).and_then(|before| term.checked_sub(*before)) {
            site.record(Event::Moves { kernel, count });
        }
    }
}
