//! More work at once than a kernel can do: from clients, and from its own timers and drops.

use std::{cell::Cell, collections::BTreeMap, time::Duration};

use anyhow::{Result, ensure};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use serde_json::{Value, json};
use tokio::time::sleep;
use vatkeep_proxy::Shape;
use vatkeep_witness_vat::CoinUse;

use super::{A, B, HOUR_MS, Stage, plan, sending};
use crate::{
    Promise::{Backpressure, Delivery, Identity, Keys, Settling},
    record::{Answer, Deed, End, Form, Line, Plan, Try, now_ms},
    site::{LIMIT, until},
};

/// Above the IDs that the stage has used.
const FIRST: u64 = 10_000;

impl Stage {
    pub(super) async fn try_patiently(&self, line: &Value) -> Try {
        self.site.door(A).send_within(LIMIT, 0, Form::Call, line).await
    }

    /// Each call's runs, with their places in the diary and their nonces.
    pub(super) async fn runs(&self, kernel: usize) -> Result<BTreeMap<u64, Vec<(usize, u64)>>> {
        let mut runs = BTreeMap::<_, Vec<_>>::new();
        for (place, line) in self.site.diary(&self.actors[kernel]).await?.into_iter().enumerate() {
            if let Deed::Ran { nonce } = line.deed {
                runs.entry(line.id).or_default().push((place, nonce));
            }
        }
        Ok(runs)
    }
}

/// It sends A's actor a long message, which takes far longer than asking for that does.
pub(super) fn slow_plan(id: u64, inner_id: u64) -> Plan {
    let mut call = Plan { id, ..sending(A, true, plan(inner_id, End::Return)) };
    call.errands[0].ballast_bytes = 400_000;
    call
}

/// What gathers while a kernel is paused, up to nearly the stated 32,768 calls.
pub async fn a_burst(stage: &mut Stage) -> Result<()> {
    const CALLS: u64 = 30_000;
    let lines = (FIRST..FIRST + CALLS).map(|id| (id, stage.act_line(A, &plan(id, End::Return))));
    let lines = Vec::from_iter(lines);
    stage.site.network.pause(A);
    let tries = lines.iter().map(async |(id, line)| (*id, stage.try_patiently(line).await));
    let resume = async {
        sleep(Duration::from_secs(2)).await;
        stage.site.network.resume(A);
    };
    let (mut tries, ()) = tokio::join!(FuturesUnordered::from_iter(tries).collect::<Vec<_>>(), resume);
    tries.sort_by_key(|(_, tried)| tried.line);
    let (runs, mut last_place) = (stage.runs(A).await?, 0);
    for (id, tried) in tries {
        let (runs, example) = (runs.get(&id).map_or(&[][..], Vec::as_slice), || format!("{id}: {tried:?}"));
        let answered = matches!(runs, [(_, nonce)] if tried.answer == Answer::Result(json!(nonce)));
        stage.verdict.require(Backpressure, "a burst waits, and is not refused", answered, example);
        if let [(place, _)] = *runs {
            stage.verdict.require(Delivery, "a burst runs in line order", place > last_place, example);
            last_place = place;
        }
    }
    Ok(())
}

/// Slow calls come until many have been refused. Some are repeated at once, and some while they wait.
pub async fn an_overload(stage: &mut Stage) -> Result<()> {
    const WAVE: u64 = 400;
    const WAVES: u64 = 300;
    const ENOUGH_REFUSALS: u64 = 8000;
    let refusals = Cell::new(0);
    let ask = async |id: u64| {
        let line = stage.act_line(A, &slow_plan(id, id + WAVE * WAVES));
        let first = async {
            let tried = stage.try_patiently(&line).await;
            refusals.set(refusals.get() + u64::from(tried.answer.is_refusal()));
            tried
        };
        let repeat = async {
            sleep(Duration::from_millis(*[0, 100, 600].get(id as usize % 8)?)).await;
            Some(stage.try_patiently(&line).await)
        };
        let (first, repeat) = tokio::join!(first, repeat);
        (id, first, repeat)
    };
    let wave = async |wave: u64| {
        sleep(Duration::from_millis(30 * wave)).await;
        let ids = (0..WAVE).filter(|_| refusals.get() < ENOUGH_REFUSALS).map(|id| FIRST + wave * WAVE + id);
        FuturesUnordered::from_iter(ids.map(&ask)).collect::<Vec<_>>().await
    };
    let asked = FuturesUnordered::from_iter((0..WAVES).map(wave)).concat().await;
    ensure!(refusals.get() > 0, "the kernel was never overloaded");
    eprintln!("{} of {} calls were refused", refusals.get(), asked.len());

    let (runs, mut refused) = (stage.runs(A).await?, Vec::new());
    for (id, first, repeat) in asked {
        let runs = runs.get(&id).map_or(&[][..], Vec::as_slice);
        let example = || format!("{id} ran {runs:?}: {first:?}, then {repeat:?}");
        let answers = Vec::from_iter([&first].into_iter().chain(&repeat).map(|tried| &tried.answer));
        if answers.iter().all(|answer| answer.is_refusal() || is_turned_away_unread(answer)) {
            stage.verdict.require(Backpressure, "an overload's refusals never run", runs.is_empty(), example);
            refused.push(id);
            continue;
        }
        let is_true = |answer: &&Answer| {
            answer.is_refusal()
                || is_turned_away_unread(answer)
                || matches!(runs, [(_, nonce)] if **answer == Answer::Result(json!(nonce)))
        };
        let claim = "what an overload does not refuse runs once, and is answered";
        stage.verdict.require(Keys, claim, answers.iter().all(is_true), example);
        if let Some(repeat) = repeat.as_ref().filter(|_| matches!(first.answer, Answer::Result(_))) {
            let claim = "a repeat shares the answer of a first try that is not refused, or is in doubt";
            let holds = repeat.answer == first.answer || is_turned_away_unread(&repeat.answer);
            stage.verdict.require(Keys, claim, holds, example);
        }
    }
    for id in refused.into_iter().step_by(50) {
        let reused = matches!(stage.act(A, plan(id, End::Return)).await?, Answer::Result(_));
        stage.expect(Keys, "a refused key can be used again", reused, true);
    }
    Ok(())
}

/// An overloaded kernel's port refuses a try before it has read the key.
pub(super) fn is_turned_away_unread(answer: &Answer) -> bool {
    matches!(answer, Answer::Error(error) if error.code == "Busy" && !answer.is_refusal())
}

/// The first tries fill the queue, so their repeats find it full.
pub async fn repeats_at_a_full_door(stage: &mut Stage) -> Result<()> {
    const ROOM: u64 = 50;
    stage.site.network.configure(A, |config| config.limits.client_queue_entries = ROOM)?;
    stage.site.restart(A).await?;
    for round in 0..20 {
        let ids = FIRST + round * ROOM..FIRST + (round + 1) * ROOM;
        let lines = Vec::from_iter(ids.map(|id| stage.act_line(A, &plan(id, End::Return))));
        let tries = join_all(lines.iter().chain(&lines).map(|line| stage.try_patiently(line))).await;
        let (firsts, repeats) = tries.split_at(lines.len());
        for pair @ (first, repeat) in firsts.iter().zip(repeats).filter(|it| !it.0.answer.is_refusal()) {
            let claim = "a repeat shares the answer of a first try that waits in a full queue";
            stage.verdict.require(Keys, claim, repeat.answer == first.answer, || format!("{pair:?}"));
        }
    }
    Ok(())
}

/// Each of A's calls to B holds a new object of A's until B's timer fires, and all the timers fall due together.
pub async fn a_flood_of_timers_and_drops(stage: &mut Stage) -> Result<()> {
    const CALLS: u64 = 30_000;
    const EACH: u64 = 250;
    const MOST_LATE_MS: u64 = 15_000;
    /// Its imports: two actors, and the coins on its shelf and linked from there.
    const KEPT: u64 = 2 + 2 * 8;
    let (actor, due_ms) = (stage.actors[A].clone(), now_ms() + 20_000);
    let mut waits_ms = BTreeMap::new();
    for first in (0..CALLS).step_by(EACH as usize) {
        let resolve_ms = due_ms.saturating_sub(now_ms());
        let chain = |number| {
            let id = FIRST + 3 * (first + number);
            waits_ms.insert(id, resolve_ms);
            let mut holder =
                sending(B, false, plan(id, End::Open { deadline_ms: Some(HOUR_MS), resolve_ms }));
            (holder.id, holder.coin) = (id + 1, CoinUse::Mint);
            let mut giver = sending(B, false, holder);
            (giver.id, giver.coin) = (id + 2, CoinUse::Mint);
            giver
        };
        let mut crowd = sending(A, true, plan(0, End::Return));
        crowd.errands[0].plans = (0..EACH).map(chain).collect();
        stage.site.get::<u64>(&actor, "act", json!([crowd])).await?;
        let taken = || async { (stage.rows(B).await.ok()?.timers + 4 * EACH > first).then_some(()) };
        until("the calls to run", taken).await?;
    }
    let imports = stage.rows(B).await?.imports;
    ensure!(imports > CALLS * 9 / 10, "only {imports} references were held at once");
    stage.site.proxy.shape_all(Shape::half_of(Duration::from_millis(40), Duration::ZERO));
    sleep(Duration::from_millis(due_ms.saturating_sub(now_ms()))).await;
    let quiet = || async {
        let (a, b) = (stage.rows(A).await.ok()?, stage.rows(B).await.ok()?);
        (a.suspended_calls + b.suspended_calls == 0 && b.imports <= KEPT && a.exports <= KEPT).then_some(())
    };
    let is_quiet = until("quiet", quiet).await.is_ok();
    let rows = (stage.rows(A).await?, stage.rows(B).await?);
    stage.verdict.require(Identity, "a flood of drops all arrive", is_quiet, || format!("{rows:?}"));
    let differences = stage.site.network.admin(A).audit(None, true).await?.differences;
    stage.expect(Identity, "the tables agree after a flood of drops", differences, Vec::new());

    let mut lines = BTreeMap::<u64, Vec<Line>>::new();
    for line in stage.site.diary(&stage.actors[B]).await? {
        lines.entry(line.id).or_default().push(line);
    }
    let mut latest_ms = 0;
    for (id, wait_ms) in waits_ms {
        let lines = lines.remove(&id).unwrap_or_default();
        let times = |wanted| Vec::from_iter(lines.iter().filter(|it| it.deed == wanted).map(|it| it.at_ms));
        let late_ms = match (&times(Deed::Opened)[..], &times(Deed::Resolved { in_time: true })[..]) {
            ([opened], [fired]) => fired.checked_sub(opened + wait_ms),
            _ => None,
        };
        latest_ms = latest_ms.max(late_ms.unwrap_or(0));
        let claim = "each of a flood of timers fires once, never early and at most 15 s late";
        let on_time = late_ms.is_some_and(|late_ms| late_ms <= MOST_LATE_MS);
        stage.verdict.require(Settling, claim, on_time, || format!("after {wait_ms} ms: {lines:?}"));
    }
    eprintln!("the latest of {CALLS} timers was {latest_ms} ms late");
    Ok(())
}
