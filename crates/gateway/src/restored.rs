//! Names the kernel's last restore in each answer about an idempotency key, and tells which repeats are older than it.
//!
//! A key that was lost looks new. Only its client knows when it first used it, and says so as an age, so that no two
//! machines' clocks are compared.

use std::{
    collections::VecDeque,
    io::Write,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use vatkeep_kernel::Restored;

use crate::Port;

/// An age that is counted to when its request was sent is out of date by however long that was on its way. Time in which
/// this process stood still comes on top, since the request may have lain in a socket through all of it.
const LONGEST_WAY: Duration = Duration::from_secs(10);
const BEAT: Duration = Duration::from_secs(1);

/// What a request's age is counted to.
#[derive(Clone, Copy)]
pub(crate) enum AgedTo {
    Opening(Instant),
    /// It began to arrive then.
    Sending(Instant),
}

/// When this process has lately stood still.
#[derive(Default)]
struct Stalls {
    last_beat: Option<Instant>,
    /// Each one's start and end, in order.
    recent: VecDeque<(Instant, Instant)>,
}

impl Stalls {
    /// The one that has yet to be noted.
    fn until(&self, now: Instant) -> Option<(Instant, Instant)> {
        self.last_beat.filter(|last| now.duration_since(*last) > 2 * BEAT).map(|last| (last, now))
    }

    fn beat(&mut self, now: Instant) {
        self.recent.extend(self.until(now));
        self.last_beat = Some(now);
        let way = self.longest_way(now);
        self.recent.retain(|(_, end)| now.duration_since(*end) <= 2 * way);
    }

    /// For a request that is read at this time.
    fn longest_way(&self, read: Instant) -> Duration {
        let latest_first = self.until(read).into_iter().chain(self.recent.iter().rev().copied());
        latest_first.filter(|(start, _)| *start < read).fold(LONGEST_WAY, |way, (start, end)| {
            if read.duration_since(end) <= way { way + (end.min(read) - start) } else { way }
        })
    }
}

#[derive(Default)]
pub(crate) struct LastRestore {
    from_ms: AtomicU64,
    /// Zero if there is none.
    at_ms: AtomicU64,
    /// An instant, and how long before it the restore was at the least.
    ago: Mutex<Option<(Instant, Duration)>>,
    stalls: Mutex<Stalls>,
}

impl LastRestore {
    /// Run it beside the task that accepts clients.
    pub async fn watch_for_stalls(&self) {
        loop {
            self.stalls.lock().beat(Instant::now());
            tokio::time::sleep(BEAT).await;
        }
    }

    /// Appends its field to an answer.
    pub fn write(&self, out: &mut Vec<u8>) {
        let at_ms = self.at_ms.load(SeqCst);
        if at_ms > 0 {
            let from_ms = self.from_ms.load(SeqCst);
            write!(out, r#","restored":{{"from":{from_ms},"at":{at_ms}}}"#).expect("a vector takes all");
        }
    }

    /// Whether a try of this age may be from before it.
    pub fn follows(&self, age_ms: Option<u64>, to: AgedTo) -> bool {
        let Some((age_ms, (seen, ago))) = age_ms.and_then(|age_ms| Some((age_ms, (*self.ago.lock())?)))
        else {
            return false;
        };
        let since_restore = seen.elapsed() + ago;
        let since_count = match to {
            AgedTo::Opening(opened) => opened.elapsed(),
            AgedTo::Sending(read) => read.elapsed() + self.stalls.lock().longest_way(read),
        };
        Duration::from_millis(age_ms) + since_count >= since_restore
    }
}

impl Port {
    /// Set it before the kernel serves. It costs little to repeat.
    pub fn set_restored(&self, restored: Option<Restored>) {
        let last = &self.0.restored;
        let at_ms = restored.map_or(0, |restored| restored.at.0);
        if last.at_ms.load(SeqCst) != at_ms {
            *last.ago.lock() = restored.map(|it| (Instant::now(), Duration::from_millis(it.ago_ms)));
            restored.inspect(|restored| last.from_ms.store(restored.from.0, SeqCst));
            last.at_ms.store(at_ms, SeqCst);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_may_have_waited_through_each_stall_that_ended_within_its_way() {
        let (start, mut stalls) = (Instant::now(), Stalls::default());
        let at = |seconds| start + Duration::from_secs(seconds);
        let way = |stalls: &Stalls, seconds| stalls.longest_way(at(seconds)).as_secs();
        (0..=5).for_each(|second| stalls.beat(at(second)));
        assert_eq!(way(&stalls, 6), 10);
        assert_eq!(way(&stalls, 30), 35, "the request is read before the next beat");
        (30..=34).chain(54..=57).for_each(|second| stalls.beat(at(second)));
        assert_eq!(way(&stalls, 57), 55);
        (58..=62).for_each(|second| stalls.beat(at(second)));
        assert_eq!(way(&stalls, 62), 30);
        (63..=66).for_each(|second| stalls.beat(at(second)));
        assert_eq!(way(&stalls, 66), 10);
    }
}
