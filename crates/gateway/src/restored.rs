//! Names the kernel's last restore in each answer about an idempotency key, and tells which repeats are older than it.
//!
//! A key that was lost looks new. Only its client knows when it first used it, and says so as an age, so that no two
//! machines' clocks are compared.

use std::{
    io::Write,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use vatkeep_kernel::Restored;

use crate::Port;

/// An age that is counted to when its request was sent is out of date by however long that was on its way.
const LONGEST_WAY: Duration = Duration::from_secs(10);

/// What a request's age is counted to.
#[derive(Clone, Copy)]
pub(crate) enum AgedTo {
    Opening(Instant),
    Sending,
}

#[derive(Default)]
pub(crate) struct LastRestore {
    from_ms: AtomicU64,
    /// Zero if there is none.
    at_ms: AtomicU64,
    /// An instant, and how long before it the restore was at the least.
    ago: Mutex<Option<(Instant, Duration)>>,
}

impl LastRestore {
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
        let since_count = if let AgedTo::Opening(opened) = to { opened.elapsed() } else { LONGEST_WAY };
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
