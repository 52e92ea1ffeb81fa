//! Time, randomness and the incarnation, which come from the kernel and are the same on replay.

use std::{ops::Add, time::Duration};

use serde::{Deserialize, Serialize};
use vatkeep_abi::Deadline;

use crate::{crank, history};

/// Milliseconds since the Unix epoch, by the kernel's wall clock.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Time(pub u64);

impl Time {
    /// A promise that is open until then never expires. Nothing says that it will settle, so a call that waits for the
    /// first of it and a promise that waits on that call is in a cycle.
    pub const NEVER: Self = Self(u64::MAX);
}

impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(whole_ms(span)))
    }
}

pub(crate) fn whole_ms(span: Duration) -> u64 {
    span.as_secs().saturating_mul(1000).saturating_add(span.subsec_millis().into())
}

/// Milliseconds by this kernel's steady clock, for measuring spans. It can be stored, but means nothing to any other
/// kernel. No jump of the wall clock moves it, and it never runs faster than real time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Moment(pub u64);

impl Moment {
    /// The moment of this crank.
    pub fn now() -> Self {
        history::own_step(Self::unrecorded_now)
    }

    fn unrecorded_now() -> Self {
        crank::host(|host| Ok(Self(host.moment().0)))
    }

    /// At least this much time has passed since, to the millisecond.
    pub fn elapsed(self) -> Duration {
        Duration::from_millis(Self::now().0.saturating_sub(self.0))
    }

    /// At most this much more has passed. The steady clock may miss a round trip at a hand-over, about half a second
    /// at a failover, and any length after a reboot or a move.
    pub fn uncounted(self) -> Duration {
        let since = vatkeep_abi::Moment(self.0);
        Duration::from_millis(history::own_step(|| crank::host(|host| Ok(host.uncounted_ms(since)))))
    }
}

impl Add<Duration> for Moment {
    type Output = Self;

    /// Rounds up, so that a span does not end early.
    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(whole_ms(span.saturating_add(Duration::from_nanos(999_999)))))
    }
}

/// When a wait that begins now ends. A crank's moment is rounded up, so that no span ends early, and so it has usually
/// yet to come. An empty span cannot end early, and ends at the moment before.
pub(crate) fn end_of(span: Duration) -> Moment {
    let now = Moment::unrecorded_now();
    if span.is_zero() { Moment(now.0.saturating_sub(1)) } else { now + span }
}

impl From<Moment> for Deadline {
    fn from(moment: Moment) -> Self {
        Self::Steady(vatkeep_abi::Moment(moment.0))
    }
}

impl From<Time> for Deadline {
    fn from(time: Time) -> Self {
        Self::Wall(time.into())
    }
}

/// What a replay must ask for again.
pub(crate) fn deadline_ms(deadline: Deadline) -> u64 {
    match deadline {
        Deadline::Wall(time) => time.0,
        Deadline::Steady(moment) => moment.0,
    }
}

impl From<Time> for vatkeep_abi::Time {
    fn from(time: Time) -> Self {
        Self(time.0)
    }
}

/// The time of this crank by the wall clock, which may jump either way. To measure a span, use [`Moment`].
pub fn now() -> Time {
    history::own_step(|| crank::host(|host| Ok(Time(host.now().0))))
}

/// The mark of the history that this vat runs in. It lasts over restarts and failovers. It takes a value that was
/// never used before whenever the kernel starts on a backup or a copied store, or begins a new incarnation. Compare
/// it only for equality.
///
/// A call that sees it change may already have carried on, in a history that was lost, and told clients or other
/// kernels things that it no longer knows.
pub fn incarnation() -> u64 {
    history::own_step(|| crank::host(|host| Ok(host.incarnation())))
}

/// Whether this kernel has ever started on a backup or a copied store, or begun a new incarnation. A vat that is
/// deployed there may be taking the place of one that was lost. What happened under version 0.4 does not count.
pub fn kernel_may_have_lost_state() -> bool {
    incarnation() & vatkeep_abi::LATER_HISTORY != 0
}

/// Bits that other vats and kernels cannot predict.
pub fn random() -> u64 {
    history::own_step(|| crank::host(|host| Ok(host.random())))
}
