//! Waiting and pacing.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use tokio::task::JoinSet;
use tokio::time::sleep;
pub use vatkeep_rig::Waits;

/// How long anything may take before a benchmark calls it stuck. It is no limit on speed.
pub const PATIENCE: Duration = Duration::from_secs(300);

pub fn ms_since(start: Instant) -> f64 {
    start.elapsed().as_secs_f64() * 1000.0
}

pub fn s_since(start: Instant) -> f64 {
    start.elapsed().as_secs_f64()
}

pub fn seconds(text: &str) -> Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse()?)?)
}

/// The wall clock as vats see it, this far from now.
pub fn time_in(delay: Duration) -> u64 {
    (std::time::UNIX_EPOCH.elapsed().unwrap_or_default() + delay).as_millis() as u64
}

/// Polls until `done`.
pub async fn until(what: &str, done: impl AsyncFnMut() -> Result<bool>) -> Result<()> {
    until_within(PATIENCE, what, done).await
}

pub async fn until_within(
    patience: Duration,
    what: &str,
    mut done: impl AsyncFnMut() -> Result<bool>,
) -> Result<()> {
    let start = Instant::now();
    while !done().await? {
        if start.elapsed() > patience {
            bail!("waited {patience:?} in vain until {what}");
        }
        sleep(Duration::from_millis(20)).await;
    }
    Ok(())
}

/// Runs `jobs`, at most `window` at a time, and returns their results in order.
pub async fn together<T: Send + 'static>(
    window: usize,
    jobs: impl IntoIterator<Item = impl Future<Output = Result<T>> + Send + 'static>,
) -> Result<Vec<T>> {
    let (mut running, mut results) = (JoinSet::new(), Vec::new());
    let mut jobs = jobs.into_iter().enumerate();
    loop {
        for (index, job) in jobs.by_ref().take(window - running.len()) {
            running.spawn(async move { anyhow::Ok((index, job.await?)) });
        }
        let Some(result) = running.join_next().await else { break };
        results.push(result??);
    }
    results.sort_by_key(|(index, _)| *index);
    Ok(results.into_iter().map(|(_, result)| result).collect())
}

/// Splits `0..total` into pieces of at most `size`, each as its start and length.
pub fn pieces(total: u64, size: u64) -> impl Iterator<Item = (u64, u64)> {
    (0..total).step_by(size as usize).map(move |first| (first, size.min(total - first)))
}
