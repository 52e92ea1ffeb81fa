//! Keeps refusals from taking the kernel's thread.
//!
//! A refusal costs a third of what a call does, so clients who ask again at once could keep an overload going for ever.
//! Past a steady allowance, the streams that get more than an even share of the refusals are not read for a moment.
//! The rest, and every stream while the allowance lasts, are not slowed.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const PERIOD: Duration = Duration::from_millis(20);
/// For all streams in one period.
const ALLOWANCE: u64 = 1000;
/// Well within the time after which a client takes silence for a lost kernel.
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// An eviction refuses no new work, so there is less to lose by slowing those who cause many.
pub(crate) const EVICTION_WEIGHT: u64 = 5;

#[derive(Default)]
pub(crate) struct Throttle(Mutex<Option<Period>>);

struct Period {
    end: Instant,
    refusals: u64,
    streams: u64,
}

/// One stream's refusals.
#[derive(Default)]
pub(crate) struct Account {
    /// The end of the period in which they were counted.
    period_end: Option<Instant>,
    refusals: u64,
    /// It is not read before this.
    pub paused_until: Option<Instant>,
}

impl Throttle {
    pub fn charge(&self, account: &mut Account, weight: u64) {
        let (now, mut period) = (Instant::now(), self.0.lock());
        period.take_if(|period| period.end <= now);
        let period = period.get_or_insert(Period { end: now + PERIOD, refusals: 0, streams: 0 });
        if account.period_end.replace(period.end) != Some(period.end) {
            (account.refusals, period.streams) = (0, period.streams + 1);
        }
        account.refusals += weight;
        period.refusals += weight;
        if period.refusals > ALLOWANCE && account.refusals * period.streams > ALLOWANCE {
            // Much may have been read before its refusals came back, so each is paid for at the stream's share.
            let owed = PERIOD.mul_f64((weight * period.streams) as f64 / ALLOWANCE as f64);
            let from = account.paused_until.map_or(period.end, |until| until.max(period.end));
            account.paused_until = Some((from + owed).min(now + LONGEST_PAUSE));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_stream_with_more_than_its_share_is_paused_and_only_past_the_allowance() {
        let (throttle, [mut eager, mut calm]) = (Throttle::default(), <[Account; 2]>::default());
        throttle.charge(&mut eager, ALLOWANCE);
        assert_eq!(eager.paused_until, None);
        throttle.charge(&mut calm, 10);
        throttle.charge(&mut eager, ALLOWANCE);
        assert_eq!((eager.paused_until, calm.paused_until), (Some(Instant::now() + 3 * PERIOD), None));

        tokio::time::advance(PERIOD).await;
        throttle.charge(&mut calm, ALLOWANCE);
        assert_eq!(calm.paused_until, None);
    }
}
