//! The changelog's steps from the last release, and then a ledger goes back to a backup that the last release took.

use anyhow::{Context, Result};
use fastrand::Rng;
use serde_json::{Value, json};

use super::{DIRECTORY, ESCROWS, LEDGERS, Trade, restores::Disaster};
use crate::{
    record::now_ms,
    storm::{Upgrade, until_whole, upgrade_examples},
};

/// It has no escrow, which would get back only what it settled after its upgrade.
const RESTORED: usize = LEDGERS - 1;

impl Trade<'_> {
    pub(super) async fn upgrade(&self, upgrade: &Upgrade, dice: &mut Rng) -> Result<()> {
        let (site, network) = (&self.site, &self.site.network);
        self.until_more_payments(200).await?;
        self.back_up(RESTORED).await?;
        for kernel in 0..=DIRECTORY {
            self.strike(dice).await?;
            let (leader, is_leader_first) = (network.ready(kernel).await?, dice.bool());
            let mut slots = Vec::from_iter(site.slots(kernel));
            slots.sort_by_key(|slot| (*slot == leader) != is_leader_first);
            for slot in slots {
                network.stop(slot).await?;
                site.install(slot, &upgrade.to)?;
                site.restart(slot).await?;
                until_whole(site, kernel).await.with_context(|| format!("with {slot} upgraded"))?;
            }
        }
        for (kernels, vats) in [(LEDGERS, [false, true]), (ESCROWS, [true, false])] {
            for kernel in 0..kernels {
                self.strike(dice).await?;
                upgrade_examples(site, kernel, vats).await?;
            }
        }
        self.enrol().await?;

        let from_ms = now_ms();
        self.lose(dice, &[(RESTORED, Disaster::AllLost)]).await?;
        self.come_back(&[RESTORED]).await?;
        upgrade_examples(site, RESTORED, [false, true]).await?;
        self.directory().enrol(site, &self.ledgers[RESTORED], "ledger").await?;
        self.until_recovered(from_ms).await.context("on the earlier release's backup")?;
        self.backups.borrow_mut()[RESTORED].clear();
        self.end_earlier_holds().await
    }

    /// The backup has holds of settlements that the earlier release began, and those are an operator's to end.
    async fn end_earlier_holds(&self) -> Result<()> {
        let (site, ledger) = (&self.site, &self.ledgers[RESTORED]);
        for hold in site.listing::<Value>(ledger, "in_doubt").await? {
            let escrow = self.books.borrow().payments[hold["id"].as_str().context("an ID")?].escrow;
            let status: Value =
                site.get(&self.counters[escrow].escrow, "status", json!([hold["id"]])).await?;
            let ruling = if status["outcome"] == "committed" { "commit" } else { "release" };
            site.change(ledger, "resolve", json!([hold["hold"], ruling, "by the manual"])).await?;
        }
        Ok(())
    }
}
