//! When each key was first tried, so that a kernel which has been restored since does not take its repeat for a first try.
//!
//! A key from [`new_key`] says when it was made, in any process. Of other keys a client knows only those that it left in doubt.

use std::{
    collections::VecDeque,
    hash::BuildHasher,
    sync::{Mutex, MutexGuard},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use foldhash::{HashMap, quality::RandomState};
use tokio::time::Instant;
use uuid::Uuid;
use vatkeep_api::Ref;

const MOST_KEYS: usize = 100_000;
/// A key that is younger was made for this call.
const NEW: Duration = Duration::from_millis(100);

/// A fresh idempotency key: a version 7 UUID with no hyphens. Keys sort in the order that they were made.
pub fn new_key() -> String {
    Uuid::now_v7().simple().to_string()
}

fn made_at(key: &str) -> Option<FirstTry> {
    let (seconds, nanos) = Uuid::try_parse(key)
        .ok()
        .filter(|id| key.len() == 32 && id.get_version_num() == 7)?
        .get_timestamp()?
        .to_unix();
    let ago = SystemTime::now().duration_since(UNIX_EPOCH + Duration::new(seconds, nanos)).ok()?;
    (ago > NEW).then(|| FirstTry { seen: Instant::now(), ago })
}

/// It was sent `ago` before `seen`. An instant alone could not be from before the machine started.
#[derive(Clone, Copy)]
pub(crate) struct FirstTry {
    seen: Instant,
    ago: Duration,
}

impl FirstTry {
    pub fn now() -> Self {
        Self { seen: Instant::now(), ago: Duration::ZERO }
    }

    /// Rounded up. There is none if the try came later.
    pub fn age_ms(self, at: Instant) -> Option<u64> {
        let age = (self.ago + at.duration_since(self.seen)).checked_sub(self.seen.duration_since(at))?;
        Some(age.as_millis() as u64 + 1)
    }
}

/// The latest keys that callers chose, and whose calls were left in doubt.
#[derive(Default)]
pub(crate) struct Doubts {
    hasher: RandomState,
    keys: Mutex<Keys>,
}

#[derive(Default)]
struct Keys {
    first_tries: HashMap<u64, FirstTry>,
    order: VecDeque<u64>,
}

impl Doubts {
    fn keys(&self) -> MutexGuard<'_, Keys> {
        self.keys.lock().expect("nothing panics under this lock")
    }

    pub fn first_try(&self, target: Ref, key: &str) -> Option<FirstTry> {
        let hash = self.hasher.hash_one((target.0, key));
        made_at(key).or_else(|| self.keys().first_tries.get(&hash).copied())
    }

    pub fn note(&self, target: Ref, key: &str, first: FirstTry) {
        let hash = self.hasher.hash_one((target.0, key));
        let Keys { first_tries, order } = &mut *self.keys();
        first_tries.entry(hash).or_insert_with(|| {
            order.push_back(hash);
            first
        });
        if order.len() > MOST_KEYS {
            order.pop_front().map(|oldest| first_tries.remove(&oldest));
        }
    }
}
