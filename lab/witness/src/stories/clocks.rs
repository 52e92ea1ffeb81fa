//! Spans of time, while wall clocks jump.

use std::{
    process::Command,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use serde_json::json;
use vatkeep_local::Slot;

use super::{
    A, B, C, Stage,
    market::{Market, PAYER},
    plan,
};
use crate::{
    Promise::{Clocks, Keys},
    record::{End, now_ms},
    site::until,
};

const HOUR_S: i64 = 3600;
const TIMEOUT: Duration = Duration::from_secs(3);
/// For a restart or a failover, on a busy machine.
const SLACK: Duration = Duration::from_secs(10);

impl Stage {
    /// Restarts a kernel's copies with a library that adds a skew to their wall clocks.
    async fn loosen_clocks(&self, kernel: usize) -> Result<()> {
        let (network, root) = (&self.site.network, self.site.network.root());
        let (source, library) = (root.join("clock.c"), root.join(format!("clock-{kernel}.so")));
        std::fs::write(&source, include_str!("../../../../crates/cli/tests/node/odd_machine.c"))?;
        let built = Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]).status()?;
        ensure!(built.success(), "the clock's library did not compile");
        for slot in self.site.slots(kernel) {
            let skew = network.dir(slot).join("skew");
            self.start_with(slot, &format!("export LD_PRELOAD={library:?} CLOCK_SKEW={skew:?}"));
            self.site.restart(slot).await?;
            crate::storm::until_whole(&self.site, kernel).await?;
        }
        Ok(())
    }

    fn skew(&self, slot: impl Into<Slot>, seconds: i64) -> Result<()> {
        let dir = self.site.network.dir(slot);
        std::os::unix::fs::symlink(seconds.to_string(), dir.join("next-skew"))?;
        Ok(std::fs::rename(dir.join("next-skew"), dir.join("skew"))?)
    }

    /// With the payee away, has `fault` strike while the payer's leg is held, and times its release.
    async fn expect_refund(
        &mut self,
        market: &Market,
        id: &str,
        fault: impl AsyncFnOnce(&Self) -> Result<()>,
    ) -> Result<()> {
        self.site.slots(C).for_each(|slot| self.site.network.kill(slot));
        let (mut payment, began) = (market.payment(id, 1, 10), Instant::now());
        payment["timeout_ms"] = json!(TIMEOUT.as_millis() as u64);
        market.submit(&self.site, &payment).await?;
        market.wait_for_holds(&self.site, PAYER, 1).await?;
        fault(self).await?;
        let _judged_by_its_time = market.wait_for_holds(&self.site, PAYER, 0).await;
        let held = began.elapsed();
        let on_time = (TIMEOUT..TIMEOUT + SLACK).contains(&held);
        self.verdict.require(Clocks, "a timeout lasts its span", on_time, || format!("{id}: {held:?}"));
        self.site.network.start_all().await?;
        market.outcome(&self.site, &payment).await.map(drop)
    }
}

pub async fn jumps_of_the_clock(stage: &mut Stage) -> Result<()> {
    stage.loosen_clocks(A).await?;
    let market = Market::open(&stage.site).await?;
    let first = stage.act(A, plan(1, End::Return)).await?;
    for (hours, restarts) in [(-1, false), (1, false), (-2, true), (3, true), (30, false), (0, true)] {
        let jump = async |stage: &Stage| {
            stage.skew(A, hours * HOUR_S)?;
            if restarts { stage.site.restart(A).await } else { Ok(()) }
        };
        stage.expect_refund(&market, &format!("{hours} h, restart: {restarts}"), jump).await?;
        stage.act(A, plan((100 + hours) as u64, End::Return)).await?;
        let written_ms = stage.site.diary(&stage.actors[A]).await?.last().map_or(0, |line| line.at_ms);
        let skew_s = (written_ms as i64 - now_ms() as i64) / 1000;
        ensure!(hours < 30 || skew_s > 29 * HOUR_S, "the clock did not jump");
        let again = stage.act(A, plan(1, End::Return)).await?;
        stage.expect(Keys, "no jump of the clock ends a key's 24 hours", &again, &first);
    }

    stage.loosen_clocks(B).await?;
    market.enrol(&stage.site).await?;
    let backup = stage.back_up(B).await?;
    market.pay(&stage.site, "lost", 2, 1).await?;
    stage.site.restore(B, &backup)?;
    stage.skew(B, -24 * HOUR_S)?;
    stage.site.network.new_incarnation(B)?;
    stage.site.restart(B).await?;
    let linked = || async {
        let peers = stage.site.network.admin(B).peers().await.ok()?;
        peers.iter().all(|peer| peer.connected).then_some(())
    };
    until("the new incarnation's links", linked).await?;
    market.until_recovered(&stage.site).await?;
    let got = market.pay(&stage.site, "later", 3, 1).await?;
    stage.expect(Clocks, "an incarnation begun a day behind is accepted", &*got, "committed");
    Ok(())
}

pub async fn a_new_leader_with_another_clock(stage: &mut Stage) -> Result<()> {
    stage.loosen_clocks(A).await?;
    let market = Market::open(&stage.site).await?;
    for hours in [1, -1, 30] {
        let leader = stage.leader_of_all().await?;
        let mut followers = stage.site.slots(A).filter(|slot| *slot != leader);
        followers.try_for_each(|slot| stage.skew(slot, hours * HOUR_S))?;
        let fail_over = async |stage: &Stage| stage.site.restart(leader).await;
        stage.expect_refund(&market, &format!("{hours} h"), fail_over).await?;
    }
    Ok(())
}
