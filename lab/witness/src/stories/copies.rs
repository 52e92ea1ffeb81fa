//! When three copies elect a leader, and when they do not.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde_json::json;
use tokio::time::sleep;
use vatkeep_local::Slot;
use vatkeep_proxy::Ends;

use super::{A, B, Stage, plan, sending};
use crate::{
    Promise::Copies,
    record::{
        Answer, End,
        FaultKind::{self, Isolate, Kill, Pause},
        Form,
    },
    site::until,
    storm::until_whole,
};

/// The longest times in the table of `docs/reference/copies.md`, whether they are for steady traffic, and whether the leader
/// comes back as soon as it has been replaced. That is a false alarm, after which the followers are more patient.
const ELECTED_MS: [(FaultKind, bool, bool, u128); 7] = [
    (Kill, false, false, 200),
    (Pause, true, false, 200),
    (Isolate, true, false, 200),
    (Pause, true, true, 450),
    (Isolate, true, true, 450),
    (Pause, false, true, 800),
    (Isolate, false, true, 800),
];
/// After the election, for the new leader to replay its log and be asked.
const NOTICED_MS: u128 = 50;
/// The median is judged, since a split vote is allowed to take longer.
const TRIES: usize = 5;

pub(super) async fn term(stage: &Stage, slot: Slot) -> Result<u64> {
    Ok(stage.site.network.admin(slot).info().await?.copies.context("there are three copies")?.term)
}

pub async fn failovers(stage: &mut Stage) -> Result<()> {
    let mut ids = 1..;
    for (kind, is_busy, comes_back, most_ms) in ELECTED_MS {
        let mut waits_ms = Vec::new();
        for id in ids.by_ref().take(TRIES) {
            let call = sending(B, false, plan(id, End::Return));
            let before = stage.act(A, call.clone()).await?;
            waits_ms.push(tokio::select! {
                wait = fail_over(stage, kind, comes_back) => wait?.as_millis(),
                () = keep_busy(stage), if is_busy => unreachable!("it never ends"),
            });
            let after = stage.act(A, call).await?;
            let got = (matches!(before, Answer::Result(_)), after == before);
            stage.expect(
                Copies,
                "a new leader has the last outcome that the old one gave",
                got,
                (true, true),
            );
        }
        waits_ms.sort_unstable();
        let waits = format!(
            "{kind:?}, busy: {is_busy}, back: {comes_back}: a new leader answered in {waits_ms:?} ms"
        );
        eprintln!("{waits}");
        let (claim, in_time) =
            ("a leader is replaced in the stated time", waits_ms[TRIES / 2] <= most_ms + NOTICED_MS);
        stage.verdict.require(Copies, claim, in_time, || waits);
    }
    a_follower_that_loses_the_leader(stage).await
}

pub async fn a_follower_that_loses_the_leader(stage: &mut Stage) -> Result<()> {
    for step in [1, 2] {
        let leader = stage.leader_of_all().await?;
        let before = term(stage, leader).await?;
        let follower = Slot { copy: (leader.copy + step) % 3, ..leader };
        let cut = stage.site.proxy.cut(stage.site.end(leader), stage.site.end(follower));
        sleep(Duration::from_secs(3)).await;
        drop(cut);
        until_whole(&stage.site, A).await?;
        let stays = term(stage, leader).await? == before;
        let logs = || {
            stage
                .site
                .slots(A)
                .map(|slot| format!("\n{slot}:\n{}", stage.site.network.log_tail(slot)))
                .collect()
        };
        stage.verdict.require(Copies, "one follower that loses the leader causes no election", stays, logs);
    }
    Ok(())
}

async fn keep_busy(stage: &Stage) {
    let line = stage.actors[A].call("act", json!([plan(0, End::Return)]), None);
    loop {
        stage.site.door(A).send(fastrand::usize(..3), Form::Call, &line).await;
        sleep(Duration::from_millis(2)).await;
    }
}

/// Returns how long it took another copy to lead.
async fn fail_over(stage: &Stage, kind: FaultKind, comes_back: bool) -> Result<Duration> {
    let (site, network) = (&stage.site, &stage.site.network);
    until_whole(site, A).await?;
    // Long enough for traffic, or its absence, to be steady.
    sleep(Duration::from_millis(700)).await;
    let (leader, began) = (network.ready(A).await?, Instant::now());
    let cut = (kind == Isolate).then(|| site.proxy.cut(site.end(leader), Ends::All));
    match kind {
        Kill => network.kill(leader),
        Pause => network.pause(leader),
        _ => {}
    }
    let replaced = || async {
        for slot in site.slots(A).filter(|slot| *slot != leader) {
            if network.admin(slot).status().await.is_ok() {
                return Some(began.elapsed());
            }
        }
        None
    };
    let wait = until("a new leader", replaced).await?;
    if !comes_back {
        sleep(Duration::from_millis(1500)).await;
    }
    drop(cut);
    network.resume(leader);
    network.start_all().await?;
    until_whole(site, A).await.map(|()| wait)
}
