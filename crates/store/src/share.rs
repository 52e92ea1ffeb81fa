//! How far a long job has got, and how long the rest should take.

use std::fmt;

use serde::{Deserialize, Serialize};

const WHOLE: u64 = 1_000_000_000;
/// No rate is told from less.
const LEAST_US: u64 = 1_000_000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug, Default, Serialize, Deserialize)]
pub struct Share(u64);

impl Share {
    pub fn of(part: f64) -> Self {
        Self((part.clamp(0.0, 1.0) * WHOLE as f64) as u64)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    pub share: Share,
    /// `None` until it can be told, and while the job stands still.
    pub left_s: Option<u64>,
}

impl Progress {
    /// Of a job that has taken so long to come from `first`.
    pub fn since(first: Share, share: Share, took_us: u64) -> Self {
        let gained = share.0.checked_sub(first.0).filter(|&gained| gained > 0 && took_us >= LEAST_US);
        let left_s = |gained| WHOLE.saturating_sub(share.0) as f64 / gained as f64 * took_us as f64 / 1e6;
        Self { share, left_s: gained.map(|gained| left_s(gained).ceil() as u64) }
    }
}

impl fmt::Display for Progress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}% done", self.share.0 / (WHOLE / 100))?;
        match self.left_s {
            None => Ok(()),
            Some(s @ ..120) => write!(f, ", about {s} s left"),
            Some(s @ ..7200) => write!(f, ", about {} minutes left", s / 60),
            Some(s) => write!(f, ", about {:.1} hours left", s as f64 / 3600.0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_left_goes_by_what_was_gained_since_the_job_last_began() {
        let after_90_s = |first| Progress::since(Share::of(first), Share::of(0.5), 90_000_000).to_string();
        assert_eq!([after_90_s(0.25), after_90_s(0.5)], ["50% done, about 3 minutes left", "50% done"]);
    }
}
