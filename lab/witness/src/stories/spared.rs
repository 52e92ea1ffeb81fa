//! A busy leader sends its later follower several records at once, so that copy lacks some that were confirmed.

use std::{cell::RefCell, time::Duration};

use anyhow::{Result, ensure};
use serde_json::json;
use tokio::time::sleep;
use vatkeep_client::node::NodeCommand;
use vatkeep_local::Slot;
use vatkeep_proxy::Shape;

use super::{
    A, Stage,
    copies::term,
    operators::{Confirmed, next},
    plan,
};
use crate::{Promise::Copies, Verdict, record::End, site::until, storm::lose_power};

/// What leaves the spared follower to do the work.
#[derive(Clone, Copy, PartialEq, Debug)]
enum Blow {
    QuickOnePauses,
    HandOver,
    LeaderLosesItsDisk,
    /// Only the leader's disk then has the last confirmed records.
    QuickOneLosesItsDiskAndLeaderItsPower,
    /// Only the quick one's does.
    LeaderLosesItsDiskAndQuickOneItsPower,
}

const BLOWS: [Blow; 5] = [
    Blow::QuickOnePauses,
    Blow::HandOver,
    Blow::LeaderLosesItsDisk,
    Blow::QuickOneLosesItsDiskAndLeaderItsPower,
    Blow::LeaderLosesItsDiskAndQuickOneItsPower,
];
const ROUNDS: usize = 2;

pub async fn a_spared_follower_takes_over(stage: &mut Stage) -> Result<()> {
    let (confirmed, mut verdict) = (RefCell::new(Confirmed::new()), std::mem::take(&mut stage.verdict));
    let blows = async {
        for blow in BLOWS.repeat(ROUNDS) {
            strike(stage, blow, &confirmed, &mut verdict)
                .await
                .map_err(|it| it.context(format!("{blow:?}")))?;
        }
        Ok(())
    };
    tokio::select! {
        done = stage.under_load(&confirmed, blows) => done?,
        () = hurry(stage) => unreachable!("it never ends"),
    }
    stage.verdict = verdict;
    stage.leader_of_all().await?;
    stage
        .expect_kept("a spared follower's taking over loses and repeats nothing", confirmed.into_inner())
        .await
}

/// One call after another, so that records come as fast as they can be confirmed.
async fn hurry(stage: &Stage) {
    loop {
        let _unanswered = stage.site.get::<u64>(&stage.actors[A], "act", json!([plan(0, End::Return)])).await;
    }
}

/// Makes one follower later than the other, and returns the leader, the quick one and that one once it is spared.
async fn spare(stage: &Stage) -> Result<[Slot; 3]> {
    let site = &stage.site;
    let staged = || async {
        let leader = stage.leader_of_all().await?;
        let (quick, late) = (next(leader), next(next(leader)));
        let slow = Shape::half_of(Duration::from_millis(4), Duration::ZERO);
        // The quick one's link may have been the slow one under an earlier leader.
        for (follower, shape) in [(quick, Shape::default()), (late, slow)] {
            let (one, other) = (site.end(leader), site.end(follower));
            site.proxy.shape([(one, other, shape), (other, one, shape)]);
        }
        for slot in site.slots(A) {
            site.disk(slot).set_sync_delay(Duration::ZERO).await?;
        }
        let syncs = async || {
            anyhow::Ok([site.disk(quick).counts().await?.syncs, site.disk(late).counts().await?.syncs])
        };
        let before = syncs().await?;
        sleep(Duration::from_millis(500)).await;
        let after = syncs().await?;
        let made = [after[0] - before[0], after[1] - before[1]];
        ensure!(3 * made[1] < made[0], "no follower was spared: they made {made:?} syncs");
        ensure!(site.network.ready(A).await? == leader, "the leader changed");
        Ok([leader, quick, late])
    };
    site.operate(staged).await
}

async fn strike(
    stage: &Stage,
    blow: Blow,
    confirmed: &RefCell<Confirmed>,
    verdict: &mut Verdict,
) -> Result<()> {
    let (site, network) = (&stage.site, &stage.site.network);
    let [leader, quick, late] = spare(stage).await?;
    let goes_on = async || {
        let before = confirmed.borrow().len();
        until("more calls", || async { (confirmed.borrow().len() > before + 100).then_some(()) }).await
    };
    match blow {
        Blow::QuickOnePauses => {
            let before = term(stage, leader).await?;
            network.pause(quick);
            goes_on().await?;
            let stays = term(stage, leader).await? == before;
            verdict.require(
                Copies,
                "a spared follower stands in for the other, with no election",
                stays,
                String::new,
            );
            network.resume(quick);
        }
        Blow::HandOver => {
            network.admin(leader).node(NodeCommand::HandOver { to: Some(late.copy as u64 + 1) }).await?;
            goes_on().await?;
            let now = network.ready(A).await?;
            verdict.require(Copies, "a spared follower can be handed the lead", now == late, || {
                format!("{now} leads")
            });
        }
        Blow::LeaderLosesItsDisk => {
            network.wipe(leader)?;
            goes_on().await?;
        }
        Blow::QuickOneLosesItsDiskAndLeaderItsPower | Blow::LeaderLosesItsDiskAndQuickOneItsPower => {
            let is_leader_lost = blow == Blow::LeaderLosesItsDiskAndQuickOneItsPower;
            let (lost, witness) = if is_leader_lost { (leader, quick) } else { (quick, leader) };
            // Both stop at one moment, so neither can pass on what it has.
            network.pause(leader);
            network.pause(quick);
            let cut = site.proxy.cut(site.end(late), site.end(witness));
            network.wipe(lost)?;
            network.resume(witness);
            drop(lose_power(site, witness).await?);
            site.proxy.reset(site.end(late), site.end(witness));
            drop(cut);
            // The two that lack records have time to elect one of themselves, which they must not.
            network.start(lost)?;
            sleep(Duration::from_millis(1500)).await;
        }
    }
    network.start_all().await?;
    goes_on().await
}
