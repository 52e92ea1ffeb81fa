//! Refuses requests for a kernel that is overloaded, before they cost it anything.
//!
//! The kernel alone decides that it is overloaded, and how many requests may then wait. The gateway has read no key,
//! so its refusal is in doubt for every request that could follow an earlier try.

use std::{
    collections::VecDeque,
    hash::BuildHasher,
    sync::{
        LazyLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use foldhash::{HashMap, quality::FixedState};
use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};
use vatkeep_api::{Code, Error};
use vatkeep_kernel::load::{Level, Quota, Weight};

use crate::{
    answer::Asked,
    port::{Charge, Meter},
};

/// What the metrics call such a refusal.
pub(crate) const CAUSE: &str = "OverloadAtPort";
/// How long a plain HTTP request waits for room. A longer one only waits for its refusal.
const HOLD: Duration = Duration::from_millis(700);
const HELD_BYTES: usize = 8 << 10;

/// As much of a call or a look-up as admission needs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Ask<'a> {
    pub asked: Asked,
    /// Empty for a look-up.
    pub method: &'a [u8],
    pub bytes: usize,
}

impl Ask<'_> {
    fn flow(self, stream: u64) -> (u64, Weight) {
        let is_keyed = self.asked == Asked::KeyedCall;
        let weight = if is_keyed { Weight::of_change(self.bytes) } else { Weight::LOOK_UP };
        (FixedState::default().hash_one((stream, is_keyed, self.method)), weight)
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
    /// The plain HTTP requests that wait for room, by flow.
    held: HashMap<u64, VecDeque<(Weight, oneshot::Sender<Charge>)>>,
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
        state.wake_held(&self.untaken);
        std::mem::take(&mut state.has_refused)
    }

    /// Keeps a plain HTTP request that was not admitted, and gives it back if it finds room in time. Its connection asks
    /// nothing more meanwhile, whereas a refusal would cost half as much as a payment, and might only bring it back.
    /// The charge keeps its room until it is staged.
    pub async fn hold<R>(&self, ask: Ask<'_>, request: R) -> Option<(R, Charge)> {
        if ask.bytes > HELD_BYTES {
            drop(request);
            sleep(HOLD).await;
            return None;
        }
        let (waker, woken) = oneshot::channel();
        {
            let (state, (flow, weight)) = (&mut *self.state.lock(), ask.flow(0));
            if state.level.is_none() {
                return Some((request, self.untaken.charge(1)));
            }
            let line = state.held.entry(flow).or_default();
            while line.pop_front_if(|(_, waker)| waker.is_closed()).is_some() {}
            line.push_back((weight, waker));
        }
        Some((request, timeout(HOLD, woken).await.ok()?.ok()?))
    }

    /// `stream` is 0 for all of plain HTTP.
    pub fn admits(&self, stream: u64, ask: Ask<'_>) -> bool {
        if !self.is_overloaded() {
            return true;
        }
        let (state, (flow, weight)) = (&mut *self.state.lock(), ask.flow(stream));
        let admits = !(stream == 0 && state.held.contains_key(&flow)) && state.admits(flow, weight);
        state.has_refused |= !admits;
        admits
    }
}

impl State {
    fn admits(&mut self, flow: u64, weight: Weight) -> bool {
        let Some(level) = &mut self.level else { return true };
        let admits = self.quota.admits(*level, flow, weight);
        level.waiting += u64::from(admits);
        admits
    }

    /// Lets in those that there is room for, each flow's in their order.
    fn wake_held(&mut self, untaken: &Meter) {
        let mut held = std::mem::take(&mut self.held);
        held.retain(|flow, line| {
            while let Some((_, waker)) =
                line.pop_front_if(|(weight, waker)| waker.is_closed() || self.admits(*flow, *weight))
            {
                _ = waker.send(untaken.charge(1));
            }
            !line.is_empty()
        });
        self.has_refused |= !held.is_empty();
        self.held = held;
    }
}
