//! Numbered calls from a source on one kernel to a sink on another, and the check that each ran once.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::Deserialize;
use tokio::time::sleep;
use vatkeep_client::Ref;

use crate::rig::{Object, Rig};
use crate::waits::{s_since, time_in, together};

#[derive(Clone, Copy, Default, Debug, Deserialize)]
pub struct Tally {
    pub asked: u64,
    pub answered: u64,
    pub sum: u64,
    pub refused: u64,
    pub wrong: u64,
}

impl Tally {
    pub async fn of(source: &Object) -> Result<Self> {
        let tally: Self = source.ask("tally", ()).await?;
        ensure!(tally.wrong == 0, "{} calls had a wrong answer; see `vatkeep vat logs`", tally.wrong);
        Ok(tally)
    }

    pub fn waiting(&self) -> u64 {
        self.asked - self.answered - self.refused - self.wrong
    }
}

#[derive(Clone)]
pub struct Flow {
    pub source: Object,
    sink: Object,
    /// The sink, at the source's kernel.
    target: Ref,
    payload_bytes: u32,
}

impl Flow {
    /// `from` and `to` are roots of the bench vat.
    pub async fn new(rig: &Rig, from: &Object, to: &Object, payload_bytes: u32) -> Result<Self> {
        let sink = to.make("sink", ()).await?;
        let target = rig.introduce(&sink, from.kernel).await?;
        Ok(Self { source: from.make("source", (target, payload_bytes)).await?, sink, target, payload_bytes })
    }

    /// Makes one call and waits for its answer.
    pub async fn ask(&self) -> Result<()> {
        self.source.ask("ask", ()).await
    }

    /// Makes `count` calls, and returns once each has been sent or refused.
    pub async fn fill(&self, count: u64) -> Result<Tally> {
        self.source.call("fill", (count,)).await
    }

    pub async fn tally(&self) -> Result<Tally> {
        Tally::of(&self.source).await
    }

    /// Once nothing is waiting: the sink has run exactly the calls that were answered.
    pub async fn check(&self) -> Result<Tally> {
        let (tally, ran) = (self.tally().await?, self.ran().await?);
        ensure!(
            tally.waiting() == 0 && ran == (tally.answered, tally.sum),
            "{tally:?}, but the sink ran {ran:?}"
        );
        Ok(tally)
    }

    async fn ran(&self) -> Result<(u64, u64)> {
        self.sink.ask("tally", ()).await
    }

    /// Keeps `lanes` calls in flight on a new flow, and returns the calls a second after a warm-up. `mark` is run
    /// at the start and the end of the timed part.
    pub async fn saturate<T>(
        &self,
        lanes: usize,
        duration: Duration,
        mut mark: impl AsyncFnMut() -> Result<T>,
    ) -> Result<Saturated<T>> {
        let warm_up = duration / 5;
        let args = (self.target, self.payload_bytes, 0, time_in(warm_up + duration));
        let source = self.source.clone();
        let lane = move |_| {
            let source = source.clone();
            async move { source.ask::<u64>("lane", args).await }
        };
        let running = tokio::spawn(together(lanes, (0..lanes).map(lane)));

        sleep(warm_up).await;
        let (calls_before, start, first) = (self.ran().await?.0, Instant::now(), mark().await?);
        sleep(duration.saturating_sub(start.elapsed())).await;
        let (calls_after, seconds, last) = (self.ran().await?.0, s_since(start), mark().await?);

        let lengths = running.await??;
        let answered = (lengths.iter().sum(), lengths.iter().map(|length| length * (length + 1) / 2).sum());
        let ran = self.ran().await?;
        ensure!(ran == answered, "the answers add up to {answered:?}, but the sink ran {ran:?}");
        Ok(Saturated { calls: calls_after - calls_before, seconds, first, last })
    }
}

pub struct Saturated<T> {
    pub calls: u64,
    pub seconds: f64,
    pub first: T,
    pub last: T,
}

impl<T> Saturated<T> {
    pub fn calls_per_s(&self) -> f64 {
        self.calls as f64 / self.seconds
    }
}
