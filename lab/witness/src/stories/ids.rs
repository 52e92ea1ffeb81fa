//! IDs of every shape are told apart, pay once and are listed as they were typed.

use std::path::PathBuf;

use anyhow::Result;
use futures::future::try_join_all;
use serde_json::{Value, json};

use super::{
    A, B, C, HOUR_MS, Stage,
    market::{ACCOUNTS, Market, OPENING, PAYEE, PAYER},
};
use crate::{
    Promise::Money,
    ids::{MAX_BYTES, lookalikes},
    record::Answer,
    site::{Url, until},
    storm::{Upgrade, upgrade_examples},
};

pub async fn ids_of_every_shape(stage: &mut Stage) -> Result<()> {
    let market = Market::open(&stage.site).await?;
    tell(stage, market, None).await
}

/// The earlier release pays a third of the IDs, has another third open at the upgrade, and makes the backups.
pub async fn ids_through_an_upgrade(stage: &mut Stage, upgrade: &Upgrade) -> Result<()> {
    let (site, [_, escrow, ledger]) = (&stage.site, Upgrade::first_vats(Some(upgrade))?);
    let escrow = site.deploy(A, "escrow", &escrow).await?;
    let ledgers = [site.deploy(B, "ledger", &ledger).await?, site.deploy(C, "ledger", &ledger).await?];
    for ledger in &ledgers {
        site.change(ledger, "open_accounts", json!([1, ACCOUNTS, OPENING])).await?;
    }
    let market = Market::join(site, escrow, ledgers).await?;
    tell(stage, market, Some(upgrade)).await
}

/// Every payment has the same terms, so only its ID tells it from a repeat.
async fn tell(stage: &mut Stage, market: Market, upgrade: Option<&Upgrade>) -> Result<()> {
    let ids = lookalikes();
    let [first, held, last] =
        [0, 1, 2].map(|third| Vec::from_iter(ids.iter().skip(third).step_by(3).cloned()));
    let directory = if upgrade.is_none() { Some(market.enrol(&stage.site).await?) } else { None };
    let empty_escrow = stage.keep_backup(A).await?;
    stage.pay_all(&market, &first).await?;
    let early_ledger = stage.keep_backup(B).await?;

    let cut = stage.part(A, C).await?;
    let open = Vec::from_iter(held.iter().map(|id| {
        let mut payment = market.payment(id, 1, 1);
        payment["timeout_ms"] = json!(HOUR_MS);
        payment
    }));
    try_join_all(open.iter().map(|payment| market.submit(&stage.site, payment))).await?;
    market.wait_for_holds(&stage.site, PAYER, held.len()).await?;
    for kernel in [C, B, A] {
        if let Some(upgrade) = upgrade {
            stage.site.install(kernel.into(), &upgrade.to)?;
        }
        stage.site.restart(kernel).await?;
        upgrade_examples(&stage.site, kernel, [kernel == A, kernel != A]).await?;
    }
    stage.expect_listed(&market.ledgers[PAYER], "holds", &held).await?;
    for id in &last {
        let status: Value = stage.site.get(&market.desk, "status", json!([id])).await?;
        stage.expect(Money, "an ID is not taken for one that is like it", status, Value::Null);
    }
    drop(cut);
    for got in try_join_all(open.iter().map(|payment| market.outcome(&stage.site, payment))).await? {
        stage.expect(Money, "an ID of any shape that is open at a restart commits", &*got, "committed");
    }
    stage.pay_all(&market, &last).await?;
    for id in [String::new(), "a".repeat(MAX_BYTES + 1), "é".repeat(MAX_BYTES / 2 + 1)] {
        let got = market.pay(&stage.site, &id, 1, 1).await?;
        stage.expect(Money, "an ID that is empty or too long is an error", &*got, "Threw");
    }
    stage.pay_all(&market, &ids).await?;
    stage.repeat_elsewhere(&market, "second", &ids).await?;
    stage.expect_each_paid(&market, &ids, "an ID of any shape pays once").await?;
    let feeds = [
        (&market.ledgers[PAYER], "statement"),
        (&market.ledgers[PAYEE], "statement"),
        (&market.escrow, "outcomes"),
    ];
    // After an upgrade, the escrow reads its old records in the background.
    let has_read = || async {
        (stage.site.listing::<Value>(&market.escrow, "outcomes").await.ok()?.len() >= ids.len()).then_some(())
    };
    until("every outcome to be listed", has_read).await?;
    for (vat, listing) in feeds.into_iter().chain([(&market.escrow, "settlements")]) {
        stage.expect_listed(vat, listing, &ids).await?;
    }

    let directory = match directory {
        Some(directory) => directory,
        None => market.enrol(&stage.site).await?,
    };
    stage.go_back(B, &early_ledger).await?;
    if upgrade.is_some() {
        stage.site.network.keep_urls(B).await?;
        upgrade_examples(&stage.site, B, [false, true]).await?;
        directory.enrol(&stage.site, &market.ledgers[PAYER], "ledger").await?;
    }
    market.until_recovered(&stage.site).await?;
    stage.expect_listed(&market.ledgers[PAYER], "statement", &ids).await?;
    stage.expect_each_paid(&market, &ids, "a restored ledger takes back an ID of any shape once").await?;

    stage.go_back(A, &empty_escrow).await?;
    if upgrade.is_some() {
        stage.site.network.keep_urls(A).await?;
        upgrade_examples(&stage.site, A, [true, false]).await?;
        directory.enrol(&stage.site, &market.escrow, "escrow").await?;
    }
    market.until_recovered(&stage.site).await?;
    stage.pay_all(&market, &ids).await?;
    stage.expect_each_paid(&market, &ids, "a restored escrow pays no ID of any shape twice").await?;

    for (vat, listing) in feeds {
        stage.prune_all(vat, listing).await?;
    }
    for kernel in [A, B, C] {
        stage.site.restart(kernel).await?;
    }
    for id in &ids {
        let status: Value = stage.site.get(&market.desk, "status", json!([id])).await?;
        let wanted = json!({"id": id, "outcome": "committed", "applied": true, "pruned": true});
        stage.expect(Money, "a pruned ID of any shape keeps its status", status, wanted);
    }
    try_join_all(ids.iter().map(|id| market.pay(&stage.site, id, 1, 1))).await?;
    stage.repeat_elsewhere(&market, "third", &ids).await?;
    stage.expect_each_paid(&market, &ids, "a pruned ID of any shape does not pay again").await?;
    stage.pay_all(&market, &["01234567-89ab-cdef-0f1e-2d3c4b5a6971".to_owned()]).await
}

impl Stage {
    async fn keep_backup(&self, kernel: usize) -> Result<PathBuf> {
        let kept = self.site.network.root().join(format!("backup-{kernel}"));
        std::fs::rename(self.back_up(kernel).await?, &kept)?;
        Ok(kept)
    }

    async fn pay_all(&mut self, market: &Market, ids: &[String]) -> Result<()> {
        let pay = |id: &String| self.site.call(&market.desk, "settle", json!([market.payment(id, 1, 1)]));
        for (id, got) in ids.iter().zip(try_join_all(ids.iter().map(pay)).await?) {
            let wanted = Answer::Result(json!({"id": id, "outcome": "committed", "applied": true}));
            self.expect(Money, "an ID of any shape commits, and is answered as it was typed", got, wanted);
        }
        Ok(())
    }

    /// At a new escrow, so that only the ledgers can tell.
    async fn repeat_elsewhere(&mut self, market: &Market, vat: &str, ids: &[String]) -> Result<()> {
        let escrow = self.site.deploy(C, vat, vatkeep_vats::ESCROW).await?;
        let other = Market::join(&self.site, escrow, market.ledgers.clone()).await?;
        for got in try_join_all(ids.iter().map(|id| other.pay(&self.site, id, 1, 1))).await? {
            self.verdict.require(
                Money,
                "what was paid is not then called refunded",
                got != "refunded",
                || got,
            );
        }
        Ok(())
    }

    async fn prune_all(&self, vat: &Url, listing: &str) -> Result<()> {
        self.site.change(vat, "keep_for", json!([0])).await?;
        let page: Value = self.site.get(vat, listing, json!([null, 1000])).await?;
        let prune = || async {
            (self.site.change(vat, "prune", json!([page["next"]])).await.ok()?["done"] == true).then_some(())
        };
        until("the rows to be pruned", prune).await
    }

    async fn expect_each_paid(&mut self, market: &Market, ids: &[String], claim: &'static str) -> Result<()> {
        self.expect_paid(market, claim, ids.len() as i64).await
    }

    async fn expect_listed(&mut self, vat: &Url, listing: &str, ids: &[String]) -> Result<()> {
        let rows: Vec<Value> = self.site.listing(vat, listing).await?;
        let mut listed = Vec::from_iter(rows.iter().filter_map(|row| row["id"].as_str()));
        listed.sort_unstable();
        let example = || {
            let first = listed.iter().zip(ids).find(|(got, wanted)| *got != wanted);
            format!("`{listing}` has {} of {}, and first differs at {first:?}", listed.len(), ids.len())
        };
        self.verdict.require(Money, "each ID is listed once, as it was typed", listed == ids, example);
        Ok(())
    }
}
