//! The rows of the table of open promises that a storm cannot stage.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde_json::json;
use tokio::time::sleep;
use vatkeep_abi::{
    Code,
    Effect::{DidNotRun, Ran},
};
use vatkeep_kernel::admin::Command;

use super::{A, B, C, EVERY_ROW, HOUR_MS, Stage, open, plan, rejection, sending};
use crate::{
    Promise::{AtomicCranks, Delivery, GivingUp, Rejections, Settling},
    record::{Answer, Deed, End, Failure, Outcome},
    site::{LIMIT, until},
};

/// Waits out the real 30 s and 60 s.
pub async fn a_cut_past_the_real_deadlines(stage: &mut Stage) -> Result<()> {
    stage
        .begin(A, sending(B, false, plan(1, End::Open { deadline_ms: Some(HOUR_MS), resolve_ms: 40_000 })))
        .await?;
    stage.wait_until_ran(B, 1).await?;
    let (cut, began) = (stage.part(A, B).await?, Instant::now());
    stage.begin(A, sending(B, false, plan(2, End::Return))).await?;
    stage.begin(A, sending(B, true, plan(3, End::Return))).await?;

    let knot = stage.act(C, plan(4, End::Knot(vec![A, C, B]))).await?;
    stage.expect(Settling, "a wait on itself gives Cycle", rejection(&knot), Some(("Cycle", Ran)));
    let opened = Instant::now();
    let overdue = stage.act(C, plan(5, open(None))).await?;
    let got = (rejection(&overdue), opened.elapsed() >= Duration::from_secs(30));
    stage.expect(Settling, "the default is Overdue after 30 s", got, (Some(("Overdue", Ran)), true));

    sleep(LIMIT.saturating_sub(began.elapsed())).await;
    let admin = stage.site.network.admin(A);
    until("giving up", || async { admin.links().await.ok()?.into_iter().find(|link| link.given_up) }).await?;
    let alarmed = !admin.info().await?.alarms.is_empty();
    stage.expect(GivingUp, "giving up raises an alarm", alarmed, true);
    for id in 1..=3 {
        let deeds = stage.deeds(A, id).await?;
        stage.expect(GivingUp, "an importer never times a promise out", deeds, vec![Deed::Sent]);
    }
    drop(cut);
    for id in [1, 2] {
        let fulfilled = matches!(stage.outcome(A, id).await?, Outcome::Value(_));
        stage.expect(GivingUp, "calls and resolutions outlast giving up", fulfilled, true);
    }
    stage.wait_until_ran(B, 3).await
}

/// Calls that rightly wait, such as three-day holds, must not hide one that waits on itself.
pub async fn a_cycle_in_a_crowd(stage: &mut Stage) -> Result<()> {
    const CALLS: u64 = 300_000;
    const EACH: u64 = 500;
    let actor = stage.actors[B].clone();
    for first in (0..CALLS).step_by(EACH as usize) {
        let mut crowd = sending(B, false, plan(10_000 + 2 * first, End::Return));
        crowd.errands[0].plans = (0..EACH).map(|id| plan(crowd.id + 1 + id, open(Some(HOUR_MS)))).collect();
        stage.site.get::<u64>(&actor, "act", json!([sending(B, true, crowd)])).await?;
        let taken = || async { (stage.site.network.status(B).await.ok()?.queued < 5 * EACH).then_some(()) };
        until("the calls to run", taken).await?;
    }
    let waiting = stage.site.network.status(B).await?.rows.open_promises;
    anyhow::ensure!(waiting >= CALLS, "only {waiting} promises are open");
    for id in 1..=2 {
        let knot = stage.act(B, plan(id, End::Knot(vec![B]))).await?;
        stage.expect(
            Settling,
            "a cycle is found within 60 s, however many wait",
            rejection(&knot),
            Some(("Cycle", Ran)),
        );
    }
    Ok(())
}

/// Every link that the promise waits on is up, though its decider cannot reach every kernel on the cycle.
pub async fn a_cycle_beside_a_cut(stage: &mut Stage) -> Result<()> {
    let _cut = stage.part(A, B).await?;
    let knot = stage.act(A, plan(1, End::Knot(vec![C, B, C, A]))).await?;
    stage.expect(Settling, "a cycle needs only its own links", rejection(&knot), Some(("Cycle", Ran)));
    Ok(())
}

pub async fn a_restart(stage: &mut Stage) -> Result<()> {
    let resolves = |deadline_ms, resolve_ms| End::Open { deadline_ms, resolve_ms };
    let plans = [
        plan(1, resolves(None, 1000)),
        plan(2, open(None)),
        plan(3, resolves(Some(HOUR_MS), 5000)),
        plan(4, open(Some(5000))),
    ];
    for plan in plans {
        let id = plan.id;
        stage.begin(A, sending(B, false, plan)).await?;
        stage.wait_until_ran(B, id).await?;
    }
    let cut = stage.part(A, B).await?;
    stage.wait_for(B, 1, |deed| matches!(deed, Deed::Resolved { .. }).then_some(())).await?;
    stage.begin(A, sending(B, false, plan(5, End::Return))).await?;
    stage.site.restart(B).await?;
    stage.site.restart(A).await?;
    drop(cut);

    for (id, claim) in [
        (1, "a resolution committed before a restart stands"),
        (3, "a promise with a deadline survives a restart"),
        (5, "a queued call survives a restart"),
    ] {
        let fulfilled = matches!(stage.outcome(A, id).await?, Outcome::Value(_));
        stage.expect(Settling, claim, fulfilled, true);
    }
    let (got, restarted) = (stage.outcome(A, 2).await?, Code::PeerRestarted { state_lost: false });
    stage.expect(
        Settling,
        "a restart rejects a promise with no deadline",
        got,
        Outcome::Rejected(restarted, Ran),
    );
    let got = stage.outcome(A, 4).await?;
    stage.expect(Settling, "a deadline survives a restart", got, Outcome::Rejected(Code::Overdue, Ran));
    Ok(())
}

pub async fn a_terminated_vat(stage: &mut Stage) -> Result<()> {
    stage.begin(A, sending(B, false, plan(1, open(Some(HOUR_MS))))).await?;
    stage.begin(A, sending(B, false, sending(C, false, plan(2, open(Some(HOUR_MS)))))).await?;
    stage.wait_until_ran(C, 2).await?;
    let theirs = stage.site.introduce(&stage.actors[B], A).await?;
    stage.site.get::<()>(&stage.actors[A], "guard", json!([theirs.argument()])).await?;
    stage.command(B, Command::Terminate { vat: "actor".into() }).await?;
    stage.begin(A, sending(B, false, plan(3, End::Return))).await?;
    stage.begin(A, sending(B, true, plan(4, End::Return))).await?;

    for (id, effect) in [(1, Ran), (1002, Ran), (3, DidNotRun), (4, DidNotRun)] {
        let (got, wanted) = (stage.outcome(A, id).await?, Outcome::Rejected(Code::VatTerminated, effect));
        stage.expect(
            Rejections,
            "a terminated vat's calls are rejected, and say whether they ran",
            got,
            wanted,
        );
    }
    let broke = stage.wait_for(A, 0, Some).await?;
    stage.expect(
        Delivery,
        "a watcher is told of a broken reference",
        broke,
        Deed::Broke(Code::VatTerminated),
    );
    Ok(())
}

pub async fn a_late_trap(stage: &mut Stage) -> Result<()> {
    let failures = [
        (Failure::Panic, Code::Trapped),
        (Failure::Spin, Code::OutOfFuel),
        (Failure::Hog, Code::OutOfMemory),
    ];
    for (id, (failure, code)) in (1..).zip(failures) {
        stage.begin(A, sending(B, false, plan(id, End::FailLate(failure)))).await?;
        let got = stage.outcome(A, id).await?;
        stage.expect(Rejections, "a trap after an await ran", got, Outcome::Rejected(code, Ran));
    }
    stage.site.restart(B).await?;
    let stuck = stage.command(B, Command::Calls { vat: None, stuck: true, paging: EVERY_ROW }).await?;
    let stuck = stuck["calls"]["rows"].as_array().context("a listing")?.len();
    stage.expect(AtomicCranks, "a call that trapped is kept for an operator", stuck, failures.len());
    for id in 1..=3 {
        let doomed = stage.deeds(B, id).await?.contains(&Deed::Doomed);
        stage.expect(AtomicCranks, "a crank that traps leaves nothing", doomed, false);
    }
    let alive = matches!(stage.act(B, plan(9, End::Return)).await?, Answer::Result(_));
    stage.expect(AtomicCranks, "the vat lives on", alive, true);
    Ok(())
}
