//! Waiting, pacing, and percentiles of waits.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use tokio::task::JoinSet;
use tokio::time::sleep;

/// How long anything may take before it is called stuck. It is no limit on speed.
pub const PATIENCE: Duration = Duration::from_secs(300);
pub const POLL: Duration = Duration::from_millis(20);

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
        sleep(POLL).await;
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

/// Waits in milliseconds. A refusal is an infinite one.
#[derive(Default)]
pub struct Waits(Vec<f64>);

impl FromIterator<f64> for Waits {
    fn from_iter<I: IntoIterator<Item = f64>>(waits: I) -> Self {
        let mut waits: Vec<_> = waits.into_iter().collect();
        waits.sort_by(f64::total_cmp);
        Self(waits)
    }
}

impl Waits {
    /// The nearest rank, or NaN if there are none.
    pub fn percentile(&self, percent: f64) -> f64 {
        let rank = (self.0.len() as f64 * percent / 100.0).ceil() as usize;
        self.0.get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_refusals_in_a_hundred_make_the_slowest_percent_infinite() {
        let waits = |refusals| (1..=100).map(move |ms| if ms > refusals { ms.into() } else { f64::INFINITY });
        assert_eq!(Waits::from_iter(waits(0)).percentile(50.0), 50.0);
        assert_eq!(Waits::from_iter(waits(1)).percentile(99.0), 100.0);
        assert_eq!(Waits::from_iter(waits(2)).percentile(99.0), f64::INFINITY);
        assert!(Waits::default().percentile(99.0).is_nan());
    }
}
