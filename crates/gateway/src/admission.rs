//! Refuses requests for a kernel that is overloaded, before they cost it anything.
//!
//! The kernel alone decides that it is overloaded, and how many requests may then wait. The gateway has read no key,
//! so its refusal is in doubt for every request that could follow an earlier try.

use std::{
    hash::BuildHasher,
    sync::{
        LazyLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use foldhash::quality::FixedState;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use vatkeep_api::{Code, Error};
use vatkeep_kernel::load::{Level, Quota, Weight};

use crate::{answer::Asked, port::Meter};

/// What the metrics call such a refusal.
pub(crate) const CAUSE: &str = "OverloadAtPort";
/// How long a plain HTTP request waits for room, and how often it asks. A longer one only waits for its refusal.
const HOLD: Duration = Duration::from_millis(700);
const ASK_EVERY: Duration = Duration::from_millis(50);
const HELD_BYTES: usize = 8 << 10;

/// As much of a call or a look-up as admission needs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Ask<'a> {
    pub asked: Asked,
    /// Empty for a look-up.
    pub method: &'a [u8],
    pub bytes: usize,
}

impl<'a> Ask<'a> {
    /// A stream's keyed call or look-up, and its `id`, if the line begins with that and then with text fields, as the
    /// libraries write it. Parsing the arguments would be most of the cost of refusing it.
    pub fn at_a_glance(line: &'a [u8]) -> Option<(u64, Self)> {
        let up_to = |end: u8, text: &'a [u8]| Some(text.split_at(memchr::memchr(end, text)?));
        let (id, mut rest) = up_to(b',', line.strip_prefix(br#"{"id":"#)?)?;
        let id = str::from_utf8(id).ok()?.parse().ok()?;
        if rest.starts_with(br#","op":"outcome","#) {
            return Some((id, Self { asked: Asked::KeyLookUp, method: &[], bytes: line.len() }));
        }
        rest = rest.strip_prefix(br#","op":"call""#)?;
        let (mut method, mut has_key) = (None, false);
        while method.is_none() || !has_key {
            let (name, after_name) = up_to(b':', rest)?;
            let (value, after_value) = up_to(b'"', after_name.strip_prefix(br#":""#)?)?;
            match name {
                br#","method""# => method = Some(value),
                br#","key""# => has_key = true,
                br#","ref""# => {}
                _ => return None,
            }
            rest = &after_value[1..];
        }
        Some((id, Self { asked: Asked::KeyedCall, method: method?, bytes: line.len() }))
    }

    pub fn refusal(self) -> &'static Refusal {
        static IN_DOUBT: LazyLock<Refusal> = LazyLock::new(|| {
            Refusal::new(Error::refused(Code::Busy, "overloaded; ask again under the same key").in_doubt())
        });
        static KEYLESS: LazyLock<Refusal> =
            LazyLock::new(|| Refusal::new(Error::refused(Code::Busy, "overloaded; try again later")));
        if self.asked == Asked::Change { &KEYLESS } else { &IN_DOUBT }
    }
}

/// An error that has been written as JSON once and for all.
pub(crate) struct Refusal {
    pub error: Error,
    pub json: Vec<u8>,
}

impl Refusal {
    fn new(error: Error) -> Self {
        Self { json: serde_json::to_vec(&error).expect("an error serialises"), error }
    }
}

#[derive(Default)]
pub(crate) struct Admission {
    /// Whether the state has a level.
    is_overloaded: AtomicBool,
    state: Mutex<State>,
    /// Requests that have been let in, and that the kernel has yet to take.
    pub untaken: Meter,
}

#[derive(Default)]
struct State {
    level: Option<Level>,
    quota: Quota,
    has_refused: bool,
}

impl Admission {
    pub fn is_overloaded(&self) -> bool {
        self.is_overloaded.load(Relaxed)
    }

    /// Returns whether anything has been refused since the last call.
    pub fn set_level(&self, level: Option<Level>) -> bool {
        if level.is_none() && !self.is_overloaded() {
            return false;
        }
        let mut state = self.state.lock();
        self.is_overloaded.store(level.is_some(), Relaxed);
        let untaken = self.untaken.used() as u64;
        state.level = level.map(|level| Level { waiting: level.waiting + untaken, ..level });
        if level.is_none() {
            state.quota = Quota::default();
        }
        std::mem::take(&mut state.has_refused)
    }

    /// Keeps a plain HTTP request that was not admitted, and gives it back if it finds room in time. Its connection asks
    /// nothing more meanwhile, whereas a refusal would cost half as much as a payment, and might only bring it back.
    pub async fn hold<R>(&self, ask: Ask<'_>, mut request: Option<R>) -> Option<R> {
        request.take_if(|_| ask.bytes > HELD_BYTES);
        let until = Instant::now() + HOLD;
        while Instant::now() < until {
            sleep(ASK_EVERY).await;
            if request.is_some() && self.admits(0, ask) {
                return request;
            }
        }
        None
    }

    /// `stream` is 0 for all of plain HTTP.
    pub fn admits(&self, stream: u64, ask: Ask<'_>) -> bool {
        if !self.is_overloaded() {
            return true;
        }
        let is_keyed = ask.asked == Asked::KeyedCall;
        let weight = if is_keyed { Weight::of_change(ask.bytes) } else { Weight::LOOK_UP };
        let flow = FixedState::default().hash_one((stream, is_keyed, ask.method));
        let State { level: Some(level), quota, has_refused } = &mut *self.state.lock() else { return true };
        let admits = quota.admits(*level, flow, weight);
        level.waiting += u64::from(admits);
        *has_refused |= !admits;
        admits
    }
}
