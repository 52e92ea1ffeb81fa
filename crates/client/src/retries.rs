//! When to try again.
//!
//! A client may have any number of calls that the kernel has no room for, or that were shed. Each backs off, and then also waits for one
//! of the client's other calls to end, which is the sign of room. So retries come no faster than answers do, plus a
//! trickle.

use std::{
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use tokio::{
    sync::{Mutex, Notify},
    time::sleep,
};
use vatkeep_api::Error;

const FIRST_BACKOFF: Duration = Duration::from_millis(5);
const LAST_BACKOFF: Duration = Duration::from_millis(200);
const LAST_BUSY_BACKOFF: Duration = Duration::from_secs(5);
/// If no call ends, the refused ones are tried one in this long.
const TRICKLE: Duration = Duration::from_millis(5);

pub(crate) struct Backoff(Duration);

impl Backoff {
    pub fn new() -> Self {
        Self(FIRST_BACKOFF)
    }

    /// How long to wait after a try that failed.
    pub fn after(&mut self, error: &Error) -> Duration {
        let pause = self.0.min(if error.is_backpressure() { LAST_BUSY_BACKOFF } else { LAST_BACKOFF });
        self.0 = 2 * pause;
        pause.mul_f64(0.5 + fastrand::f64())
    }
}

/// The calls that wait for room.
#[derive(Default)]
pub(crate) struct Refused {
    count: AtomicU32,
    room: Notify,
    /// Held by the call that goes next if none ends.
    next: Mutex<()>,
}

struct Counted<'a>(&'a AtomicU32);

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl Refused {
    pub async fn wait(&self, backoff: Duration) {
        let (_, _counted) = (self.count.fetch_add(1, Relaxed), Counted(&self.count));
        sleep(backoff).await;
        let trickle = async {
            let _turn = self.next.lock().await;
            sleep(TRICKLE).await;
        };
        tokio::select! {
            () = self.room.notified() => {}
            () = trickle => {}
        }
    }

    pub fn call_ended(&self) {
        if self.count.load(Relaxed) > 0 {
            self.room.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::task::JoinSet;
    use vatkeep_api::Code;

    use super::*;

    #[test]
    fn a_busy_kernel_is_asked_seldom_and_one_that_is_failing_over_is_asked_soon() {
        let (mut backoff, mut waited, mut tries) = (Backoff::new(), Duration::ZERO, 0);
        while waited < Duration::from_secs(60) {
            waited += backoff.after(&Error::refused(Code::Busy, ""));
            tries += 1;
        }

        assert!((15..=35).contains(&tries), "{tries} tries in a minute");
        assert!(backoff.after(&Error::refused(Code::NotLeader, "")) <= Duration::from_millis(300));
    }

    #[tokio::test(start_paused = true)]
    async fn refused_calls_come_back_in_a_trickle_and_as_fast_as_others_end() {
        let (refused, mut calls) = (Arc::new(Refused::default()), JoinSet::new());
        for refused in std::iter::repeat_n(refused.clone(), 10_000) {
            calls.spawn(async move { refused.wait(TRICKLE).await });
        }
        let returned_after = async |pause| {
            sleep(pause).await;
            10_000 - refused.count.load(Relaxed)
        };
        let in_a_second = returned_after(Duration::from_secs(1)).await;
        assert!((40..200).contains(&in_a_second), "{in_a_second}");
        (0..5000).for_each(|_| refused.call_ended());
        assert!((5000..5050).contains(&(returned_after(Duration::from_millis(1)).await - in_a_second)));
    }
}
