//! A kernel that can never do all that it is asked must say so within the 60 s.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use serde_json::json;
use vatkeep_abi::Effect::DidNotRun;

use super::{A, Stage, plan, rejection};
use crate::{
    Promise::{Backpressure, Settling},
    record::{Answer, End, Failure},
};

/// Above the IDs that the stage has used.
const FIRST: u64 = 10_000;

impl Stage {
    /// Sends all the calls at once, and returns each one's ID and answer.
    async fn swamp(&mut self, calls: u64, end: End) -> Result<Vec<(u64, Answer)>> {
        let ask = async |id| (id, self.try_patiently(&self.act_line(A, &plan(id, end.clone()))).await);
        let tries: Vec<_> = FuturesUnordered::from_iter((FIRST..FIRST + calls).map(ask)).collect().await;
        let shed = tries.iter().filter(|(_, tried)| is_shed(&tried.answer)).count();
        let longest_ms = tries.iter().map(|(_, tried)| tried.answered_ms - tried.sent_ms).max();
        eprintln!("{shed} of {calls} calls were shed, and the longest wait was {longest_ms:?} ms");
        for (id, tried) in &tries {
            let in_time = tried.answer.is_outcome() || tried.answer.is_refusal();
            let claim = "a kernel that is slow for good answers or refuses within 60 s";
            self.verdict.require(Settling, claim, in_time, || format!("{id}: {tried:?}"));
        }
        ensure!(shed > 0, "the kernel was never overloaded");
        Ok(tries.into_iter().map(|(id, tried)| (id, tried.answer)).collect())
    }
}

fn is_shed(answer: &Answer) -> bool {
    matches!(rejection(answer), Some(("Busy" | "QueueFull", DidNotRun)))
}

/// Epochs are short and each sync is long, so checkpoints set the pace.
pub async fn a_disk_that_is_slow_for_good(stage: &mut Stage) -> Result<()> {
    stage.site.network.configure(A, |config| config.limits.checkpoint_bytes = 4096)?;
    stage.site.restart(A).await?;
    stage.site.disk(A.into()).set_sync_delay(Duration::from_millis(150)).await?;
    let answers = stage.swamp(30_000, End::Return).await?;
    stage.site.disk(A.into()).set_sync_delay(Duration::ZERO).await?;
    let runs = stage.runs(A).await?;
    for (id, answer) in answers.into_iter().filter(|(_, answer)| *answer != Answer::Silence) {
        let is_true = match runs.get(&id).map(Vec::as_slice) {
            Some([(_, nonce)]) => answer == Answer::Result(json!(nonce)),
            runs => runs.is_none() && is_shed(&answer),
        };
        let claim = "a slow kernel runs what it answers, and nothing that it sheds";
        stage.verdict.require(Backpressure, claim, is_true, || format!("{id}: {answer:?}"));
    }
    Ok(())
}

/// Each call burns all its fuel.
pub async fn a_vat_that_is_slow_for_good(stage: &mut Stage) -> Result<()> {
    stage.swamp(10_000, End::Fail(Failure::Spin)).await?;
    let serves = matches!(stage.act(A, plan(1, End::Return)).await?, Answer::Result(_));
    stage.expect(Backpressure, "a vat that was swamped serves again", serves, true);
    Ok(())
}

/// The vat is throttled for its loops, and the calls that gather meanwhile take no time at all.
pub async fn a_few_loops_before_quick_calls(stage: &mut Stage) -> Result<()> {
    let end = |id| if id < FIRST + 3 { End::Fail(Failure::Spin) } else { End::Return };
    let ask = async |id| stage.try_patiently(&stage.act_line(A, &plan(id, end(id)))).await.answer;
    let answers = join_all((FIRST..FIRST + 1500).map(ask)).await;
    let shed = answers.iter().filter(|answer| is_shed(answer)).count();
    let got = (answers[0].code(), shed);
    stage.expect(Backpressure, "a few loops do not shed a queue that is quick", got, (Some("OutOfFuel"), 0));
    Ok(())
}
