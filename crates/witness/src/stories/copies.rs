//! When three copies elect a leader, and when they do not.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tokio::time::sleep;
use vatkeep_local::Slot;
use vatkeep_proxy::Ends;

use super::{A, B, Stage, plan, sending};
use crate::{
    Promise::Copies,
    record::{Answer, End, FaultKind},
    site::until,
    storm::until_whole,
};

/// The longest times in the table of `docs/copies.md`.
const ELECTED_MS: [(FaultKind, u128); 3] =
    [(FaultKind::Kill, 300), (FaultKind::Pause, 800), (FaultKind::Isolate, 800)];
/// The median is judged, since a split vote is allowed to take longer.
const TRIES: usize = 5;

async fn term(stage: &Stage, slot: Slot) -> Result<u64> {
    Ok(stage.site.network.admin(slot).info().await?.copies.context("there are three copies")?.term)
}

pub async fn failovers(stage: &mut Stage) -> Result<()> {
    let mut ids = 1..;
    for (kind, most_ms) in ELECTED_MS {
        let mut waits_ms = Vec::new();
        for id in ids.by_ref().take(TRIES) {
            let call = sending(B, false, plan(id, End::Return));
            let before = stage.act(A, call.clone()).await?;
            waits_ms.push(fail_over(stage, kind).await?.as_millis());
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
        eprintln!("after {kind:?}, a new leader answered in {waits_ms:?} ms");
        let (claim, in_time) = ("a leader is replaced in the stated time", waits_ms[TRIES / 2] <= most_ms);
        stage.verdict.require(Copies, claim, in_time, || format!("{kind:?}: {waits_ms:?} ms"));
    }

    let leader = stage.site.network.ready(A).await?;
    let before = term(stage, leader).await?;
    let follower = Slot { copy: (leader.copy + 1) % 3, ..leader };
    let cut = stage.site.proxy.cut(stage.site.end(leader), stage.site.end(follower));
    sleep(Duration::from_secs(3)).await;
    drop(cut);
    until_whole(&stage.site, A).await?;
    let after = term(stage, leader).await?;
    stage.expect(Copies, "one follower that loses the leader causes no election", after, before);
    Ok(())
}

/// Returns how long it took another copy to lead.
async fn fail_over(stage: &Stage, kind: FaultKind) -> Result<Duration> {
    let (site, network) = (&stage.site, &stage.site.network);
    until_whole(site, A).await?;
    let (leader, began) = (network.ready(A).await?, Instant::now());
    let cut = (kind == FaultKind::Isolate).then(|| site.proxy.cut(site.end(leader), Ends::All));
    match kind {
        FaultKind::Kill => network.kill(leader),
        FaultKind::Pause => network.pause(leader),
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
    drop(cut);
    network.resume(leader);
    network.start_all().await?;
    until_whole(site, A).await.map(|()| wait)
}
