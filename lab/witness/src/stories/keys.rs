//! How long an outcome is kept.

use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use tokio::time::sleep;

use super::{A, HOUR_MS, Stage, plan};
use crate::{
    Promise::Keys,
    record::{Deed, End, now_ms},
    site::until,
};

const KEPT_MS: u64 = 4000;

/// Outcomes that end together share a timer, and calls that begin together need not end together.
pub async fn outcomes_that_expire(stage: &mut Stage) -> Result<()> {
    stage.site.network.configure(A, |config| config.limits.outcome_retention_ms = KEPT_MS)?;
    stage.site.restart(A).await?;
    let resolve_ms = |id| id % 3 * KEPT_MS * 3 / 4;
    let plan = |id| plan(id, End::Open { deadline_ms: Some(HOUR_MS), resolve_ms: resolve_ms(id) });
    let (site, actor) = (&stage.site, &stage.actors[A]);
    let watch = async |id: u64| {
        let ends_after_ms = now_ms() + resolve_ms(id);
        let outcome = stage.act(A, plan(id)).await?;
        let changed = || async {
            sleep(Duration::from_millis(50)).await;
            site.ask(A, &actor.look_up(&id.to_string())).await.ok().filter(|answer| *answer != outcome)
        };
        let answer = until("an outcome to be forgotten", changed).await?;
        anyhow::Ok((answer, now_ms().saturating_sub(ends_after_ms)))
    };
    let crash = async {
        sleep(Duration::from_millis(KEPT_MS / 2)).await;
        site.restart(A).await
    };
    let (watched, ()) = tokio::try_join!(try_join_all((1..=100).map(watch)), crash)?;
    for (answer, kept_ms) in watched {
        let was_kept = answer.code() == Some("UnknownKey") && kept_ms >= KEPT_MS;
        let claim = "an outcome is kept for its time from the call's end, and then forgotten";
        stage.verdict.require(Keys, claim, was_kept, || format!("{answer:?} after {kept_ms} ms"));
    }
    stage.act(A, plan(3)).await?;
    let runs = stage.deeds(A, 3).await?.iter().filter(|deed| matches!(deed, Deed::Ran { .. })).count();
    stage.expect(Keys, "a forgotten key runs its call again", runs, 2);
    Ok(())
}
