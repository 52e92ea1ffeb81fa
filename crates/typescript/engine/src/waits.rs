//! What a call is waiting for. Its strands may wait for many things, and the kernel is told of them as one wait.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::mem::discriminant;

use vatkeep_abi::{Deadline, Fault, Handle, Host, Moment, Settled, Until, ValueBuf};
use vatkeep_guest::WasmHost;

use crate::history;
use crate::js::{self, Js};
use crate::promises::Promise;

pub enum Wanted {
    One(&'static Promise),
    /// As `Promise.all`.
    All(Vec<&'static Promise>),
    AllSettled(Vec<&'static Promise>),
    Timer {
        deadline: Deadline,
        /// The stretch that made it.
        made_in: u32,
        /// A promise with the same deadline. The kernel takes one deadline, and so only one clock's, for a wait.
        bell: Option<Handle>,
    },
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
    strand: Strand,
}

/// Code that runs because a wait has ended.
#[derive(Clone, Copy)]
pub struct Strand {
    /// That of the last wait that suspended it.
    pub id: u32,
    /// How many waits have suspended it, one after another.
    awaits: u32,
}

thread_local! {
    static WAITS: RefCell<BTreeMap<u32, Wait>> = const { RefCell::new(BTreeMap::new()) };
    /// The call was woken by its deadline, so any answers came after that.
    pub static TIMED_OUT: Cell<bool> = const { Cell::new(false) };
    pub static STRAND: Cell<Strand> = const { Cell::new(Strand { id: 0, awaits: 0 }) };
    static MOST_AWAITS: Cell<u32> = const { Cell::new(0) };
    pub static NEXT_ID: Cell<u32> = const { Cell::new(0) };
    /// How often the call has been suspended.
    pub static STRETCH: Cell<u32> = const { Cell::new(0) };
}

pub fn add(wanted: Wanted, handlers: [Js; 2], is_weak: bool) -> u32 {
    let id = NEXT_ID.replace(NEXT_ID.get() + 1);
    WAITS.with_borrow_mut(|waits| {
        waits.insert(id, Wait { wanted, is_weak, handlers, stretch: STRETCH.get(), strand: STRAND.get() })
    });
    id
}

pub fn timer(deadline: Deadline, made_in: u32) -> Wanted {
    let has_other_clock = |wait: &Wait| matches!(wait.wanted, Wanted::Timer { deadline: other, bell: None, .. } if discriminant(&other) != discriminant(&deadline));
    let bell =
        WAITS.with_borrow(|waits| waits.values().any(has_other_clock)).then(|| open(Some(deadline))[0]);
    Wanted::Timer { deadline, made_in, bell }
}

/// A new promise and its resolver.
pub fn open(deadline: Option<Deadline>) -> &'static [Handle] {
    history::step(|host| Ok(ValueBuf { body: Vec::new(), refs: <[_; 2]>::from(host.open(deadline)?).into() }))
        .refs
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

pub const NOTHING_OPEN: Open = Open { promises: Vec::new(), until: Until::All, deadline: None };

/// Each resumption replays all that came before it.
const MAX_AWAITS: u32 = 256;
/// How often answers to waits that are side by side may wake a call one at a time.
const SINGLE_WAKINGS: u32 = 128;
const LONGEST_BATCH_MS: u64 = 8192;

pub fn are_used_up() -> bool {
    MOST_AWAITS.get() >= MAX_AWAITS
        && WAITS.with_borrow(|waits| waits.values().any(|wait| wait.strand.awaits >= MAX_AWAITS))
}

/// For how long the call gathers answers after each one, if it does.
fn batch_ms() -> Option<u64> {
    let late = (STRETCH.get() - MOST_AWAITS.get()).checked_sub(SINGLE_WAKINGS)?;
    Some(1 << (late / 4).min(LONGEST_BATCH_MS.ilog2()))
}

impl Open {
    fn batch(&mut self, host: &mut WasmHost) {
        if let Some(span_ms) = batch_ms()
            && self.until == Until::First
        {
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
            &Wanted::Timer { deadline, bell, .. } => {
                let left_ms = ms_until(deadline, host);
                if let Some(bell) = bell
                    && host.outcome(bell)?.is_none()
                {
                    open.promises.push(bell);
                    open.until = Until::First;
                } else if open.deadline.is_none_or(|other| left_ms < ms_until(other, host)) {
                    open.deadline = Some(deadline);
                }
                return Ok((left_ms <= 0).then_some(0));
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
            Wanted::Timer { .. } | Wanted::Nothing => Ok(Js::UNDEFINED),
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
///
/// `is_resumed` says that no wait has ended since the call was woken.
pub fn wake(is_resumed: bool) -> Result<(), Open> {
    let mut open = NOTHING_OPEN;
    let over = history::bytes_step(|host| {
        WAITS.with_borrow(|waits| {
            let (mut over, mut timed_out) = (Vec::new(), TIMED_OUT.take());
            for (&id, wait) in waits {
                match (wait.poll(host, &mut open)?, &wait.wanted) {
                    (None, _) => {}
                    // A sleep always ends its crank.
                    (_, &Wanted::Timer { deadline, .. }) if wait.stretch == STRETCH.get() => {
                        open.deadline = Some(deadline)
                    }
                    (_, &Wanted::Timer { deadline, bell, .. }) => {
                        timed_out |= bell.is_some();
                        over.push((Some(ms_until(deadline, host)), [id, 0]));
                    }
                    (Some(rejection), _) => over.push((None, [id, rejection])),
                }
            }
            if !is_resumed {
                open.batch(host);
            }
            let answered_ms = if timed_out && batch_ms().is_none() { i128::MAX } else { i128::MIN };
            over.sort_unstable_by_key(|&(ended_ms, wait)| (ended_ms.unwrap_or(answered_ms), wait));
            Ok(over.into_iter().flat_map(|it| it.1).flat_map(u32::to_le_bytes).collect())
        })
    });
    end_all(over, js::run_jobs);
    if over.is_empty() { Err(open) } else { Ok(()) }
}

/// Ends at once those waits, from this one on, that were over before they began.
pub fn end_overdue(first: u32) {
    if first == NEXT_ID.get() {
        return;
    }
    let over = history::bytes_step(|host| {
        WAITS.with_borrow(|waits| {
            let mut over = Vec::new();
            for (&id, wait) in waits.range(first..) {
                if !matches!(wait.wanted, Wanted::Timer { made_in, .. } if made_in == STRETCH.get()) {
                    over.extend(wait.poll(host, &mut { NOTHING_OPEN })?.map(|rejection| [id, rejection]));
                }
            }
            Ok(over.into_iter().flatten().flat_map(u32::to_le_bytes).collect())
        })
    });
    end_all(over, || {});
}

/// `over` has each wait's ID and what its poll gave.
fn end_all(over: &[u8], after_each: fn()) {
    for pair in over.as_chunks().0.as_chunks().0 {
        let [id, rejection] = pair.map(u32::from_le_bytes);
        assert!(id < NEXT_ID.get(), "a replay has gone another way than its call");
        // What followed from an earlier one may have cancelled it.
        if let Some(wait) = WAITS.with_borrow_mut(|waits| waits.remove(&id)) {
            let was_suspended = wait.stretch < STRETCH.get();
            STRAND.set(if was_suspended {
                Strand { id, awaits: wait.strand.awaits + 1 }
            } else {
                wait.strand
            });
            MOST_AWAITS.set(MOST_AWAITS.get().max(STRAND.get().awaits));
            wait.end(rejection);
            after_each();
        }
    }
}
