//! Keeps refusals from taking the kernel's thread.
//!
//! A refusal costs a good part of what a call does, so clients who ask again at once could keep an overload going for
//! ever. Each refusal moves one clock on. While that is ahead of real time, a stream that gets many is not read until
//! time has caught up. Streams that get few are never slowed.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// What a refusal weighs if the gateway makes it: two million a second.
const EACH: Duration = Duration::from_nanos(500);
/// One that the kernel makes: 50,000 a second.
pub(crate) const KERNEL_WEIGHT: u32 = 40;
/// An eviction refuses no new work, so there is less to lose by slowing those who cause many.
pub(crate) const EVICTION_WEIGHT: u32 = 5 * KERNEL_WEIGHT;
/// How far the clock may fall behind. A full door sheds its queue at once, and would run dry if its streams then paused.
const BURST: Duration = Duration::from_secs(1);
/// A stream gets many if it has more than `FEW` in this long.
const PERIOD: Duration = Duration::from_millis(20);
const FEW: u32 = 100 * KERNEL_WEIGHT;
/// Well within the time after which a client takes silence for a lost kernel.
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
#[derive(Default)]
pub(crate) struct Throttle(Mutex<Option<Instant>>);

/// One stream's refusals.
#[derive(Default)]
pub(crate) struct Account {
    /// The end of the period in which they were counted.
    period_end: Option<Instant>,
    refusals: u32,
    /// It is not read before this.
    pub paused_until: Option<Instant>,
}

impl Throttle {
    pub fn charge(&self, account: &mut Account, weight: u32) {
        let (now, mut clock) = (Instant::now(), self.0.lock());
        // It is kept a burst ahead, so that no time before the process began is needed.
        let ahead = (clock.map_or(now, |clock| clock.max(now)) + EACH * weight).min(now + LONGEST_PAUSE);
        *clock = Some(ahead);
        if account.period_end.is_none_or(|end| end <= now) {
            (account.period_end, account.refusals) = (Some(now + PERIOD), 0);
        }
        account.refusals = account.refusals.saturating_add(weight);
        if ahead > now + BURST && account.refusals > FEW {
            account.paused_until = Some(ahead - BURST);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_full_door_that_is_shed_at_once_pauses_no_stream() {
        let (throttle, mut account) = (Throttle::default(), Account::default());
        (0..vatkeep_kernel::Limits::default().client_queue_entries)
            .for_each(|_| throttle.charge(&mut account, KERNEL_WEIGHT));
        assert_eq!(account.paused_until, None);
    }

    #[tokio::test(start_paused = true)]
    async fn streams_with_many_refusals_share_one_allowance_and_one_with_few_is_not_paused() {
        let (throttle, [mut first, mut second, mut calm]) = (Throttle::default(), <[Account; 3]>::default());
        throttle.charge(&mut first, 50_000 * KERNEL_WEIGHT);
        assert_eq!(first.paused_until, None);
        throttle.charge(&mut first, 1000 * KERNEL_WEIGHT);
        throttle.charge(&mut second, 1000 * KERNEL_WEIGHT);
        throttle.charge(&mut calm, FEW);
        let paused = [first, second, calm].map(|account| account.paused_until.map(|at| at - Instant::now()));
        assert_eq!(paused, [Some(PERIOD), Some(2 * PERIOD), None]);
    }
}
