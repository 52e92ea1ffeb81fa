//! What a call is waiting for. Its strands may wait for many things, and the kernel is told of them as one wait.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use vatkeep_abi::{Deadline, Fault, Handle, Host, Moment, Settled, Until};
use vatkeep_guest::WasmHost;

use crate::history;
use crate::js::{self, Js};
use crate::promises::Promise;

pub enum Wanted {
    One(&'static Promise),
    /// As `Promise.all`.
    All(Vec<&'static Promise>),
    AllSettled(Vec<&'static Promise>),
    Timer(Deadline),
    /// It keeps the call open for waits that are weak, until it is cancelled.
    Nothing,
}

struct Wait {
    wanted: Wanted,
    /// It wakes the call, but does not keep it open.
    is_weak: bool,
    /// The functions to give its value or its error to.
    handlers: [Js; 2],
    /// When it began.
    stretch: u32,
}

thread_local! {
    static WAITS: RefCell<BTreeMap<u32, Wait>> = const { RefCell::new(BTreeMap::new()) };
    /// The call was woken by its deadline, so any answers came after that.
    pub static TIMED_OUT: Cell<bool> = const { Cell::new(false) };
    static NEXT_ID: Cell<u32> = const { Cell::new(0) };
    /// How often the call has been suspended.
    pub static STRETCH: Cell<u32> = const { Cell::new(0) };
}

pub fn add(wanted: Wanted, handlers: [Js; 2], is_weak: bool) -> u32 {
    let id = NEXT_ID.replace(NEXT_ID.get() + 1);
    WAITS.with_borrow_mut(|waits| {
        waits.insert(id, Wait { wanted, is_weak, handlers, stretch: STRETCH.get() })
    });
    id
}

pub fn cancel(id: u32) {
    WAITS.with_borrow_mut(|waits| waits.remove(&id));
}

pub fn count() -> usize {
    WAITS.with_borrow(|waits| waits.values().filter(|wait| !wait.is_weak).count())
}

/// What the kernel must wait for.
pub struct Open {
    pub promises: Vec<Handle>,
    pub until: Until,
    pub deadline: Option<Deadline>,
}

/// Each resumption replays all that came before it.
pub const MAX_AWAITS: u32 = 256;

impl Open {
    /// If its answers could use up a call's wakings, it takes them in batches, at ever longer intervals.
    fn batch(&mut self, host: &mut WasmHost) {
        if let Some(late @ ..128) = STRETCH.get().checked_sub(MAX_AWAITS / 2)
            && self.until == Until::First
            && self.promises.len() as u32 + STRETCH.get() > MAX_AWAITS
        {
            let span_ms = 1 << (late / 4);
            self.until = Until::All;
            if self.deadline.is_none_or(|other| i128::from(span_ms) < ms_until(other, host)) {
                self.deadline = Some(Deadline::Steady(Moment(host.moment().0.saturating_add(span_ms))));
            }
        }
    }
}

fn ms_until(deadline: Deadline, host: &mut WasmHost) -> i128 {
    match deadline {
        Deadline::Wall(time) => i128::from(time.0) - i128::from(host.now().0),
        Deadline::Steady(moment) => i128::from(moment.0) - i128::from(host.moment().0),
    }
}

impl Wait {
    /// If it is over: the place of the rejection that ended it early, plus one, or else zero. If not, it is added to `open`.
    fn poll(&self, host: &mut WasmHost, open: &mut Open) -> Result<Option<u32>, Fault> {
        let (promises, until) = match &self.wanted {
            Wanted::One(promise) => (std::slice::from_ref(promise), Until::All),
            Wanted::All(promises) => (&promises[..], Until::AllOrRejection),
            Wanted::AllSettled(promises) => (&promises[..], Until::All),
            Wanted::Nothing => return Ok(None),
            &Wanted::Timer(deadline) => {
                let left_ms = ms_until(deadline, host);
                if open.deadline.is_none_or(|other| left_ms < ms_until(other, host)) {
                    open.deadline = Some(deadline);
                }
                // A sleep always ends its crank.
                return Ok((left_ms <= 0 && self.stretch < STRETCH.get()).then_some(0));
            }
        };
        let others = open.promises.len();
        for (place, promise) in (1..).zip(promises) {
            match host.outcome(promise.handle)? {
                None => open.promises.push(promise.handle),
                Some(Settled::Rejected(_)) if until == Until::AllOrRejection => return Ok(Some(place)),
                Some(_) => {}
            }
        }
        open.until = if others == 0 { until } else { Until::First };
        Ok((open.promises.len() == others).then_some(0))
    }

    fn end(self, rejection: u32) {
        let outcome = match &self.wanted {
            Wanted::One(promise) => promise.outcome(),
            Wanted::All(promises) if rejection > 0 => promises[rejection as usize - 1].outcome(),
            Wanted::All(promises) => promises
                .iter()
                .map(|it| it.outcome())
                .collect::<Result<Vec<_>, _>>()
                .map(|all| Js::array(&all)),
            Wanted::AllSettled(promises) => {
                Ok(Js::array(&promises.iter().map(|it| settlement(it.outcome())).collect::<Vec<_>>()))
            }
            Wanted::Timer(_) | Wanted::Nothing => Ok(Js::UNDEFINED),
        };
        let (Ok(value) | Err(value)) = outcome;
        self.handlers[usize::from(outcome.is_err())].call(&[value]);
    }
}

/// As `Promise.allSettled` gives it.
pub fn settlement(outcome: Result<Js, Js>) -> Js {
    let (status, name, value) = match outcome {
        Ok(value) => ("fulfilled", "value", value),
        Err(reason) => ("rejected", "reason", reason),
    };
    let object = Js::object();
    object.define("status", status.into());
    object.define(name, value);
    object
}

/// Ends the waits that are over, the earliest first. If there are none the call is suspended, and what it waits for is returned, except in a replay.
pub fn wake() -> Result<(), Open> {
    let mut open = Open { promises: Vec::new(), until: Until::All, deadline: None };
    let over = history::bytes_step(|host| {
        WAITS.with_borrow(|waits| {
            let (mut over, is_late) = (Vec::new(), TIMED_OUT.take() && STRETCH.get() <= MAX_AWAITS / 2);
            for (&id, wait) in waits {
                if let Some(rejection) = wait.poll(host, &mut open)? {
                    let ended_ms = match wait.wanted {
                        Wanted::Timer(deadline) => ms_until(deadline, host),
                        _ if is_late => i128::MAX,
                        _ => i128::MIN,
                    };
                    over.push((ended_ms, [id, rejection]));
                }
            }
            open.batch(host);
            over.sort_unstable();
            Ok(over.into_iter().flat_map(|it| it.1).flat_map(u32::to_le_bytes).collect())
        })
    });
    if over.is_empty() {
        return Err(open);
    }
    for pair in over.as_chunks().0.as_chunks().0 {
        let [id, rejection] = pair.map(u32::from_le_bytes);
        assert!(id < NEXT_ID.get(), "a replay has gone another way than its call");
        // What followed from an earlier one may have cancelled it.
        if let Some(wait) = WAITS.with_borrow_mut(|waits| waits.remove(&id)) {
            wait.end(rejection);
            js::run_jobs();
        }
    }
    Ok(())
}
