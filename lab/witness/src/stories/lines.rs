//! The order in which one client's requests leave a kernel's queue, while vats take turns and calls are refused.

use std::{cell::Cell, time::Duration};

use anyhow::{Result, ensure};
use futures::{StreamExt, stream::FuturesUnordered};
use serde_json::{Value, json};
use tokio::time::sleep;

use super::{
    A, B, Stage,
    floods::{is_turned_away_unread, slow_plan},
    plan,
};
use crate::{
    Promise::{Authority, Backpressure, Delivery},
    record::{Answer, Deed, End, Try},
    site::{ACTOR, Url},
};

/// Above the IDs that the stage has used.
const FIRST: u64 = 10_000;

impl Stage {
    /// Another vat at A.
    async fn second_actor(&self) -> Result<Url> {
        self.site.deploy(A, "second", ACTOR).await
    }

    /// Another URL for A's actor.
    async fn alias(&self) -> Result<Url> {
        let alias = self.site.get_url(&self.actors[A], "find", json!([[], A, 0])).await?;
        ensure!(alias.token != self.actors[A].token, "a second URL is the same as the first");
        Ok(alias)
    }

    /// The lines all reach A while it is paused. Their tries come back in the order of the stream.
    async fn gather(&self, lines: &[Value]) -> Vec<Try> {
        self.site.network.pause(A);
        let resume = async {
            sleep(Duration::from_millis(500)).await;
            self.site.network.resume(A);
        };
        let tries = FuturesUnordered::from_iter(lines.iter().enumerate().map(async |(place, line)| {
            // Without a limit on its turns, each is written as it is first polled.
            (place, tokio::task::unconstrained(self.try_patiently(line)).await)
        }));
        let (mut tries, ()) = tokio::join!(tries.collect::<Vec<_>>(), resume);
        tries.sort_by_key(|(place, _)| *place);
        tries.into_iter().map(|(_, tried)| tried).collect()
    }
}

/// One stream floods an actor by two URLs, with keys and without, and reads it. It also calls another vat and
/// another kernel. The kernel has just restarted, so none of them is in its memory.
pub async fn line_order_in_an_overload(stage: &mut Stage) -> Result<()> {
    const WAVE: u64 = 600;
    const WAVES: u64 = 300;
    const ENOUGH_REFUSALS: u64 = 8000;
    const LEAST_WAIT_MS: u64 = 20;
    let homes = [stage.actors[A].clone(), stage.second_actor().await?, stage.actors[B].clone()];
    let (alias, far) = (stage.alias().await?, stage.site.introduce(&stage.actors[B], A).await?);
    stage.site.restart(A).await?;
    let refusals = Cell::new(0);
    let ask = async |id: u64| {
        let key = Some(id.to_string()).filter(|_| fastrand::bool());
        let act = |url: &Url, plan| url.call("act", json!([plan]), key.as_deref());
        let (object, is_read, line) = match fastrand::u8(..10) {
            0 => (1, false, act(&homes[1], plan(id, End::Return))),
            1 => (2, false, act(&far, plan(id, End::Return))),
            2 => (0, true, alias.call("last_line", json!([]), None)),
            3..6 => (0, false, act(&alias, slow_plan(id, id + WAVE * WAVES))),
            _ => (0, false, act(&homes[0], slow_plan(id, id + WAVE * WAVES))),
        };
        let tried = stage.try_patiently(&line).await;
        refusals.set(refusals.get() + u64::from(tried.answer.is_refusal()));
        (id, object, is_read, tried)
    };
    let wave = async |wave: u64| {
        sleep(Duration::from_millis(30 * wave)).await;
        let ids = (0..WAVE).filter(|_| refusals.get() < ENOUGH_REFUSALS).map(|id| FIRST + wave * WAVE + id);
        FuturesUnordered::from_iter(ids.map(&ask)).collect::<Vec<_>>().await
    };
    let mut asked = FuturesUnordered::from_iter((0..WAVES).map(wave)).concat().await;
    ensure!(refusals.get() > 0, "the kernel was never overloaded");
    asked.sort_by_key(|(.., tried)| tried.line);

    for (object, home) in homes.iter().enumerate() {
        let diary = stage.site.diary(home).await?.into_iter().enumerate();
        let runs = diary.filter(|(_, line)| matches!(line.deed, Deed::Ran { .. }));
        let runs = std::collections::BTreeMap::from_iter(runs.map(|(place, line)| (line.id, place as u64)));
        let (mut last, mut counts) = ((0, false), [0, 0]);
        for (id, _, is_read, tried) in asked.iter().filter(|it| it.1 == object) {
            let example = || format!("{id} at object {object} ran at {:?}: {tried:?}", runs.get(id));
            counts[usize::from(tried.answer.is_refusal())] += 1;
            if let Answer::Error(error) = &tried.answer {
                let is_refused = tried.answer.is_refusal() || is_turned_away_unread(&tried.answer);
                let is_true = is_refused && !runs.contains_key(id);
                stage.verdict.require(Backpressure, "an overload's refusals never run", is_true, example);
                if error.message.contains("coming faster than") {
                    let waited = tried.answered_ms - tried.sent_ms >= LEAST_WAIT_MS;
                    let claim = "a call is refused for the queue's delay only after 20 ms";
                    stage.verdict.require(Backpressure, claim, waited, example);
                }
                continue;
            }
            // A read comes just after the line that it shows.
            let shown = || tried.answer.result().and_then(|last| last[0].as_u64());
            let place = if *is_read { shown() } else { runs.get(id).copied() }.map(|place| (place, *is_read));
            let claim = "calls to one object run in line order while others are refused";
            stage
                .verdict
                .require(Delivery, claim, place >= Some(last), || format!("{}, after {last:?}", example()));
            last = place.unwrap_or(last);
        }
        eprintln!("object {object} answered {} calls, and {} were refused", counts[0], counts[1]);
    }
    Ok(())
}

/// A flood for one vat gathers in a pause. Behind it come a call to another vat, a revocation and more calls.
pub async fn turns_and_a_revocation(stage: &mut Stage) -> Result<()> {
    const FLOOD: u64 = 600;
    let (second, alias) = (stage.second_actor().await?, stage.alias().await?);
    let flood = |url: &Url, first: u64| {
        Vec::from_iter(
            (first..first + FLOOD).map(|id| url.call("act", json!([slow_plan(id, id + FIRST)]), None)),
        )
    };
    let call = |id| second.call("act", json!([plan(id, End::Return)]), None);
    let revoke = |url: &Url| json!({"op": "revoke", "ref": url.token.0.to_string()});

    let tries = stage.gather(&[flood(&alias, FIRST), vec![call(1)]].concat()).await;
    ensure!(tries.is_sorted_by_key(|tried| tried.line), "the lines were written in another order");
    let own = stage.site.diary(&second).await?;
    let diary = stage.site.diary(&stage.actors[A]).await?;
    let ahead =
        diary.iter().filter(|it| (FIRST..FIRST + FLOOD).contains(&it.id) && it.at_ms < own[0].at_ms).count();
    let claim = "a flood of calls to one vat does not hold up another's caller";
    stage.verdict.require(Backpressure, claim, ahead < FLOOD as usize / 2, || format!("{ahead} ran first"));

    let (before, after) = (FIRST + FLOOD, FIRST + 2 * FLOOD);
    let middle = vec![call(2), revoke(&second), call(3), revoke(&alias)];
    let tries = stage.gather(&[flood(&alias, before), middle, flood(&alias, after)].concat()).await;
    ensure!(tries.is_sorted_by_key(|tried| tried.line), "the lines were written in another order");
    let (runs, (earlier, later)) = (stage.runs(A).await?, tries.split_at(FLOOD as usize));
    for (id, tried) in (before..).zip(earlier) {
        let has_turn = runs.contains_key(&id) || tried.answer.code() == Some("Busy");
        stage.verdict.require(Delivery, "a revocation passes no call", has_turn, || format!("{tried:?}"));
    }
    let claim = "no call passes a revocation";
    stage.verdict.require(Authority, claim, later[2].answer.is_refusal(), || format!("{:?}", later[2]));
    for (id, tried) in (after..).zip(&later[4..]) {
        let is_refused = tried.answer.is_refusal() && !runs.contains_key(&id);
        stage.verdict.require(Authority, claim, is_refused, || format!("{tried:?}"));
    }
    Ok(())
}
