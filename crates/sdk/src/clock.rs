//! Time, randomness and the incarnation, which come from the kernel and are the same on replay.

use std::{ops::Add, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{crank, history};

/// Milliseconds since the Unix epoch, by the kernel's wall clock.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Time(pub u64);

impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        let ms = span.as_secs().saturating_mul(1000).saturating_add(span.subsec_millis().into());
        Self(self.0.saturating_add(ms))
    }
}

impl From<Time> for vatkeep_abi::Time {
    fn from(time: Time) -> Self {
        Self(time.0)
    }
}

/// The time of this crank.
pub fn now() -> Time {
    history::value_step(unrecorded_now)
}

pub(crate) fn unrecorded_now() -> Time {
    crank::host(|host| Ok(Time(host.now().0)))
}

/// A number that changes when this kernel starts again from a backup. A call that sees it change may already have
/// carried on, in the history that was lost, and told other kernels things that it no longer knows.
pub fn incarnation() -> u64 {
    history::value_step(|| crank::host(|host| Ok(host.incarnation())))
}

/// Bits that other vats and kernels cannot predict.
pub fn random() -> u64 {
    history::value_step(|| crank::host(|host| Ok(host.random())))
}
