//! Each kernel's back office. It follows the statement and the outcomes through every fault. At odd kernels it
//! prunes what it has copied.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use serde_json::json;
use tokio::time::sleep;

use super::{Home, Storm};
use crate::{
    follower::Follower,
    record::{Decided, Entry, Form, Life, Status},
};

pub struct Office {
    home: Arc<Home>,
    statement: Follower<Entry>,
    outcomes: Follower<Decided>,
}

pub async fn run(storm: Arc<Storm>, calm: Arc<AtomicBool>) -> Result<Vec<Office>> {
    try_join_all(storm.living().into_iter().map(|home| Office::work(&storm, home, &calm))).await
}

impl Office {
    async fn work(storm: &Storm, home: Arc<Home>, calm: &AtomicBool) -> Result<Self> {
        let site = &storm.site;
        let (statement, outcomes) = (Follower::new(home.ledger.clone()), Follower::new(home.escrow.clone()));
        let mut office = Self { home, statement, outcomes };
        let Home { escrow, ledger, .. } = &*office.home;
        // No kernel with three copies is restored here, so none needs what others keep for it.
        for vat in [escrow, ledger].into_iter().filter(|_| site.network.copies() > 1) {
            site.change(vat, "keep_for", json!([0])).await?;
        }
        while !calm.load(Relaxed) {
            sleep(Duration::from_millis(100)).await;
            office.statement.read(site, "statement").await?;
            office.outcomes.read(site, "outcomes").await?;
            let mut errands = Vec::new();
            if ledger.kernel % 2 == 1 {
                errands.push((ledger.clone(), "prune", json!([office.statement.cursor])));
                errands.push((escrow.clone(), "prune", json!([office.outcomes.cursor])));
            }
            for (vat, method, args) in errands {
                let (door, line) = (site.door(vat.kernel), vat.call(method, args, None));
                door.send_within(Duration::from_millis(200), 0, Form::Call, &line).await;
            }
        }
        Ok(office)
    }

    /// Puts back what was pruned, and keeps the copies for the judge.
    pub async fn complete(mut self, storm: &Storm, life: &mut Life) -> Result<()> {
        self.statement.catch_up(&storm.site, "statement").await?;
        self.outcomes.catch_up(&storm.site, "outcomes").await?;
        let kept_from = life.statement.first().map_or(u64::MAX, |entry| entry.number);
        let pruned = self.statement.rows.iter().take_while(|entry| entry.number < kept_from);
        life.statement.splice(..0, pruned.cloned());
        let kept = std::collections::BTreeSet::from_iter(life.settlements.iter().map(|it| it.id.clone()));
        let look_up = async |Decided { id, reason, .. }: &Decided| {
            let status: Status = storm.site.get(&self.home.desk, "status", json!([id])).await?;
            anyhow::Ok(Status { reason: reason.clone(), ..status })
        };
        let pruned = stream::iter(self.outcomes.rows.iter().filter(|it| !kept.contains(&it.id)));
        life.settlements.extend(pruned.map(look_up).buffered(500).try_collect::<Vec<_>>().await?);
        life.followed = Some((self.statement.rows, self.outcomes.rows));
        Ok(())
    }
}
