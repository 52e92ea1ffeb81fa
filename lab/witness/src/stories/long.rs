//! Long messages, whose vats are throttled, and whose backlogs share each seal with short queues.

use std::{
    ops::Range,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use serde_json::json;
use tokio::time::{sleep, timeout};
use vatkeep_proxy::Shape;

use super::{A, B, C, Stage, plan, sending};
use crate::{
    Promise::{Backpressure, Delivery, Settling},
    record::{Answer, Deed, End, Form, Outcome, Plan},
    site::LIMIT,
};

/// Above the IDs that the stage has used.
const FIRST: u64 = 10_000;
/// What A sends B has an ID this much above that of the call which made A send it.
const ONWARD: u64 = 100_000;

impl Stage {
    /// C sends A a short message for each ID, and each makes A send B one of the given size.
    async fn pass_on(&self, ids: Range<u64>, one_way: bool, bytes: impl Fn(u64) -> usize) -> Result<()> {
        let passing = |id| {
            let mut call = Plan { id, ..sending(B, one_way, plan(id + ONWARD, End::Return)) };
            call.errands[0].ballast_bytes = bytes(id);
            call
        };
        for some in Vec::from_iter(ids).chunks(100) {
            let mut crowd = sending(A, true, plan(0, End::Return));
            crowd.errands[0].plans = some.iter().copied().map(passing).collect();
            self.site.get::<u64>(&self.actors[C], "act", json!([crowd])).await?;
        }
        Ok(())
    }

    /// Keeps a short queue waiting at A.
    async fn chatter(&self) {
        let line = self.actors[C].call("act", json!([sending(A, false, plan(0, End::Return))]), None);
        loop {
            self.site.door(C).send(0, Form::Call, &line).await;
        }
    }
}

pub async fn a_backlog_of_long_messages(stage: &mut Stage) -> Result<()> {
    drain(stage, 1200).await
}

/// Most entries are longer than a window, and than a batch.
pub async fn a_backlog_through_a_narrow_window(stage: &mut Stage) -> Result<()> {
    for kernel in [A, B] {
        stage.site.network.configure(kernel, |config| {
            let links = &mut config.links;
            (links.base_window_bytes, links.max_window_bytes, links.batch_bytes) = (4096, 4096, 4096);
        })?;
        stage.site.restart(kernel).await?;
    }
    drain(stage, 600).await
}

/// Half of the calls gather behind a cut, and their sender is killed. The rest come while the link is up.
async fn drain(stage: &mut Stage, calls: u64) -> Result<()> {
    const BYTES: [usize; 6] = [0, 1500, 70_000, 300_000, 10, 1_500_000];
    let bytes = |id| BYTES[id as usize % BYTES.len()];
    let (middle, end) = (FIRST + calls / 2, FIRST + calls);
    let cut = stage.part(A, B).await?;
    stage.pass_on(FIRST..middle, false, bytes).await?;
    stage.wait_until_ran(A, middle - 1).await?;
    stage.site.restart(A).await?;
    drop(cut);
    let healed = Instant::now();
    let drained = async {
        stage.pass_on(middle..end, false, bytes).await?;
        sleep(Duration::from_millis(300)).await;
        stage.site.proxy.reset(stage.site.ends(A), stage.site.ends(B));
        stage.outcome(A, end - 1 + ONWARD).await
    };
    let last = tokio::select! {
        last = timeout(LIMIT, drained) => last,
        () = stage.chatter() => unreachable!("it never ends"),
    };
    eprintln!("{calls} calls of up to 1.5 MB took {:.1?} from the heal", healed.elapsed());
    let claim = "a backlog of long messages settles in 60 s beside a short queue";
    stage.verdict.require(Settling, claim, matches!(last, Ok(Ok(_))), || format!("{last:?}"));

    let (diary, runs) = (stage.site.diary(&stage.actors[A]).await?, stage.runs(B).await?);
    let mut last_place = 0;
    for id in FIRST + ONWARD..end + ONWARD {
        let deeds = Vec::from_iter(diary.iter().filter(|line| line.id == id).map(|line| line.deed));
        let runs = runs.get(&id).map_or(&[][..], Vec::as_slice);
        let example = || format!("{id}: {deeds:?}, and ran {runs:?}");
        let claim = "a throttled vat's calls and sends are not refused";
        stage.verdict.require(Backpressure, claim, deeds.first() == Some(&Deed::Sent), example);
        let is_true = matches!(runs, [(place, nonce)]
            if *place > last_place && deeds == [Deed::Sent, Deed::Heard(Outcome::Value(*nonce))]);
        stage.verdict.require(
            Delivery,
            "long messages run once, in order, and are answered",
            is_true,
            example,
        );
        last_place = runs.first().map_or(last_place, |run| run.0);
    }
    Ok(())
}

/// A fills its outbox to B nearly to the default 4 GiB. C's call to A waits on no link but their own, which is up.
pub async fn a_call_behind_a_throttled_vat(stage: &mut Stage) -> Result<()> {
    let _cut = stage.part(A, B).await?;
    pass_on_4_gb(stage).await?;
    time_a_call(stage).await
}

/// The same, but A's link to B is up, and slow.
pub async fn a_call_beside_a_slow_link(stage: &mut Stage) -> Result<()> {
    slow_down(stage);
    pass_on_4_gb(stage).await?;
    time_a_call(stage).await
}

/// The same, with 5 million short messages, of the 8 million that an outbox holds.
pub async fn a_call_behind_many_short_sends(stage: &mut Stage) -> Result<()> {
    slow_down(stage);
    let mut call = sending(B, true, plan(0, End::Return));
    call.errands[0].plans = vec![plan(0, End::Return); 500];
    let mut crowd = sending(A, true, call.clone());
    crowd.errands[0].plans = vec![call; 2];
    let args = json!([crowd]);
    for _ in 0..5000 {
        stage.site.get::<u64>(&stage.actors[C], "act", args.clone()).await?;
    }
    time_a_call(stage).await
}

/// Holds what A sends B to 10 Mbit a second.
fn slow_down(stage: &Stage) {
    let (site, slow) = (&stage.site, Shape { bytes_per_s: Some(1_250_000), ..Shape::default() });
    for (from, to) in site.slots(A).zip(site.slots(B)) {
        site.proxy.shape([(site.end(from), site.end(to), slow)]);
    }
}

async fn pass_on_4_gb(stage: &Stage) -> Result<()> {
    stage.pass_on(FIRST..FIRST + 10_500, true, |_| 400_000).await
}

async fn time_a_call(stage: &mut Stage) -> Result<()> {
    let (line, began) = (stage.act_line(C, &sending(A, false, plan(1, End::Return))), Instant::now());
    let tried = stage.site.door(C).send_within(3 * LIMIT, 0, Form::Call, &line).await;
    let waited = began.elapsed();
    let heard = stage.outcome(C, 1).await?;
    let peers = stage.site.network.admin(A).peers().await?;
    let outbox = peers.iter().find(|peer| peer.id == stage.site.network.id(B)).context("A knows B")?;
    let told = format!("a call behind {} messages got {heard:?} in {waited:.1?}", outbox.outbox_entries);
    eprintln!("{told}");
    let in_time = matches!(tried.answer, Answer::Result(_)) && waited <= LIMIT;
    stage
        .verdict
        .require(Settling, "a call that waits for a throttled vat settles in 60 s", in_time, || told);
    Ok(())
}
