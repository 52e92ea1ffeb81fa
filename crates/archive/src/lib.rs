//! Continuous backup: a kernel's log and rows, encrypted, in a directory or an S3-compatible store.
//!
//! No object is ever changed, and no two writers share a name. Each tenure of a kernel writes a *stream* of its own, of
//! confirmed entries only. Each piece of its log names every object that a restore to it needs, in any stream.
//! [`layout`] has the names and contents.

mod bucket;
mod choosing;
mod end;
mod layout;
mod listing;
mod place;
mod points;
mod restore;
mod retention;
mod shipper;
#[cfg(test)]
mod tests;

use std::{
    fmt,
    time::{Duration, SystemTime},
};

pub use bucket::Archive;
pub use end::save_end;
pub use layout::StreamId;
pub use place::{Credentials, Key, Place, S3};
pub use points::{Point, Stretch};
use serde::{Deserialize, Serialize};
pub use shipper::{Report, Shipper, Shipping, Tuning};

/// The most confirmed work that an archive is promised to lack.
pub const MOST_LAG: Duration = Duration::from_secs(2);

/// Milliseconds since 1970, by the clock of the copy that led.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug, Default, Serialize, Deserialize)]
pub struct Time(pub u64);

impl Time {
    pub const LATEST: Self = Self(u64::MAX);

    pub fn now() -> Self {
        Self(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64)
    }
}

impl fmt::Display for Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match jiff::Timestamp::from_millisecond(self.0.cast_signed()) {
            Ok(stamp) => write!(f, "{stamp:.3}"),
            Err(_) => write!(f, "{} ms", self.0),
        }
    }
}

impl std::str::FromStr for Time {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let stamp: jiff::Timestamp =
            text.trim().parse().map_err(|_| "give a date, a time and a zone, as in 2027-01-05T15:02:11Z")?;
        Ok(Self(stamp.as_millisecond().try_into().unwrap_or(0)))
    }
}

fn random() -> u64 {
    getrandom::u64().expect("the system has random numbers")
}
