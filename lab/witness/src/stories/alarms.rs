//! What `vatkeep check` says about frozen money and sick disks.

use std::time::Duration;

use anyhow::Result;
use serde_json::json;
use tokio::time::sleep;
use vatkeep_local::Slot;

use super::{
    A, B, C, Stage,
    market::{Condition, Market, PAYEE, PAYER, applied},
    operators::next,
};
use crate::{Promise::Alarms, site::until};

impl Stage {
    /// Waits until `check` is critical and names the trouble, or until it no longer names it.
    pub(super) async fn expect_check(
        &mut self,
        slot: Slot,
        trouble: &str,
        raised: bool,
        claim: &'static str,
    ) -> Result<()> {
        let look = || async {
            let (code, said) = self.vatkeep(slot, "check").await.ok()?;
            (said.contains(trouble) == raised && (!raised || code == Some(2))).then_some(())
        };
        let (holds, said) = (until("`check`", look).await.is_ok(), self.vatkeep(slot, "check").await?);
        self.verdict.require(Alarms, claim, holds, || format!("{said:?}"));
        Ok(())
    }
}

/// One ledger is stopped, a settlement is submitted, and the escrow is stopped.
pub async fn a_hold_past_its_time(stage: &mut Stage) -> Result<()> {
    let market = Market::open(&stage.site).await?;
    let mut payment = market.payment("frozen", 1, 10);
    payment["timeout_ms"] = json!(3000);
    stage.site.network.kill(C);
    market.submit(&stage.site, &payment).await?;
    market.wait_for_holds(&stage.site, PAYER, 1).await?;
    stage.site.network.kill(A);
    stage.site.restart(B).await?;
    let early = stage.vatkeep(B, "check").await?.1.contains("overdue_hold");
    stage.expect(Alarms, "a hold within its time raises no alarm", early, false);
    stage.expect_check(B.into(), "overdue_hold", true, "a hold past its time is critical").await?;
    stage.site.restart(B).await?;
    let (_, status) = stage.vatkeep(B, "status").await?;
    let lasts = status.contains("overdue_hold") && !status.contains("Nothing is stuck");
    stage.verdict.require(Alarms, "`status` shows it, after a restart too", lasts, || status);
    stage.site.restart(A).await?;
    stage.expect_check(B.into(), "overdue_hold", false, "the alarm ends with the hold").await
}

pub async fn a_leg_in_doubt(stage: &mut Stage) -> Result<()> {
    let (site, network) = (&stage.site, &stage.site.network);
    let (mut market, when) = (Market::open(site).await?, Condition::new(site, "condition").await?);
    let directory = market.enrol(site).await?;
    let payment = market.fund(site, market.payment("doubted", 1, 10), &when).await?;
    site.slots(C).try_for_each(|slot| network.wipe(slot))?;
    when.fulfil(site).await?;
    network.new_incarnation(C)?;
    network.start_all().await?;
    market.outcome(site, &payment).await?;
    for _ in 0..3 {
        stage.site.restart(stage.leader_of_all().await?).await?;
        let leader = stage.leader_of_all().await?;
        stage
            .expect_check(leader, "leg_in_doubt", true, "a leg in doubt is critical, after a failover too")
            .await?;
    }
    market.rebuild(&stage.site, &directory, PAYEE).await?;
    applied(&stage.site, &market.desk, "doubted").await?;
    stage.expect_paid(&market, "a leg in doubt is applied once its ledger is rebuilt", 10).await?;
    let leader = stage.leader_of_all().await?;
    stage.expect_check(leader, "leg_in_doubt", false, "the alarm ends when the leg is applied").await
}

pub async fn a_follower_with_a_full_disk(stage: &mut Stage) -> Result<()> {
    let market = Market::open(&stage.site).await?;
    let follower = next(stage.leader_of_all().await?);
    stage.site.disk(follower).set_full(true).await?;
    let mut said = String::new();
    for round in 0..40 {
        let mut payment = market.payment(&round.to_string(), 1, 1);
        payment["legs"][0]["memo"] = json!({"$bytes": "AAAA".repeat(50_000)});
        let got = market.settle(&stage.site, payment).await?;
        stage.expect(Alarms, "two sound copies serve beside a full one", &*got, "committed");
        said = stage.vatkeep(stage.site.network.ready(A).await?, "copies status").await?.1;
        if said.contains("2 of 3") {
            break;
        }
        sleep(Duration::from_millis(100)).await;
    }
    stage.verdict.require(Alarms, "a copy that cannot store is not sound", said.contains("2 of 3"), || said);
    stage.expect_check(follower, "full", true, "`check` at a full copy is critical").await?;
    let metrics = stage.site.http(follower, "GET /metrics", "").await?.1;
    stage.expect(Alarms, "its metrics show it", metrics.contains("\nvatkeep_disk_failing 1"), true);
    stage.site.disk(follower).set_full(false).await?;
    stage.leader_of_all().await.map(drop)
}
