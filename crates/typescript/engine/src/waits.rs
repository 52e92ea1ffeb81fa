//! What a call is waiting for. Its strands may wait for many things, and the kernel is told of them as one wait.

use std::cell::{Cell, RefCell};

use vatkeep_abi::{Deadline, Fault, Handle, Host, Settled, Until};
use vatkeep_guest::WasmHost;

use crate::history;
use crate::js::Js;
use crate::promises::Promise;

pub enum Wanted {
    One(&'static Promise),
    /// As `Promise.all`.
    All(Vec<&'static Promise>),
    AllSettled(Vec<&'static Promise>),
    Timer(Deadline),
}

struct Wait {
    id: u32,
    wanted: Wanted,
    /// The functions to give its value or its error to.
    handlers: [Js; 2],
    /// When it began.
    stretch: u32,
}

thread_local! {
    /// In the order of their IDs.
    static WAITS: RefCell<Vec<Wait>> = const { RefCell::new(Vec::new()) };
    static NEXT_ID: Cell<u32> = const { Cell::new(0) };
    /// How often the call has been suspended.
    pub static STRETCH: Cell<u32> = const { Cell::new(0) };
}

pub fn add(wanted: Wanted, handlers: [Js; 2]) -> u32 {
    let id = NEXT_ID.replace(NEXT_ID.get() + 1);
    WAITS.with_borrow_mut(|waits| waits.push(Wait { id, wanted, handlers, stretch: STRETCH.get() }));
    id
}

pub fn cancel(id: u32) {
    WAITS.with_borrow_mut(|waits| {
        waits.binary_search_by_key(&id, |wait| wait.id).map(|it| waits.remove(it)).ok()
    });
}

pub fn count() -> usize {
    WAITS.with_borrow(Vec::len)
}

/// What the kernel must wait for.
pub struct Open {
    pub promises: Vec<Handle>,
    pub until: Until,
    pub deadline: Option<Deadline>,
}

fn ms_until(deadline: Deadline, host: &mut WasmHost) -> u64 {
    match deadline {
        Deadline::Wall(time) => time.0.saturating_sub(host.now().0),
        Deadline::Steady(moment) => moment.0.saturating_sub(host.moment().0),
    }
}

impl Wait {
    /// If it is over: the place of the rejection that ended it early, plus one, or else zero. If not, it is added to `open`.
    fn poll(&self, host: &mut WasmHost, open: &mut Open) -> Result<Option<u32>, Fault> {
        let (promises, until) = match &self.wanted {
            Wanted::One(promise) => (std::slice::from_ref(promise), Until::All),
            Wanted::All(promises) => (&promises[..], Until::AllOrRejection),
            Wanted::AllSettled(promises) => (&promises[..], Until::All),
            &Wanted::Timer(deadline) => {
                let left_ms = ms_until(deadline, host);
                if open.deadline.is_none_or(|other| left_ms < ms_until(other, host)) {
                    open.deadline = Some(deadline);
                }
                // A sleep always ends its crank.
                return Ok((left_ms == 0 && self.stretch < STRETCH.get()).then_some(0));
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
            Wanted::Timer(_) => Ok(Js::UNDEFINED),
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

/// Ends the waits that are over. If there are none the call is suspended, and what it waits for is returned, except in a replay.
pub fn wake() -> Result<(), Open> {
    let mut open = Open { promises: Vec::new(), until: Until::All, deadline: None };
    let over = history::bytes_step(|host| {
        WAITS.with_borrow(|waits| {
            let mut over = Vec::new();
            for wait in waits {
                if let Some(rejection) = wait.poll(host, &mut open)? {
                    over.extend_from_slice([wait.id, rejection].map(u32::to_le_bytes).as_flattened());
                }
            }
            Ok(over)
        })
    });
    if over.is_empty() {
        return Err(open);
    }
    let over = || over.as_chunks().0.as_chunks().0.iter().map(|pair: &[_; 2]| pair.map(u32::from_le_bytes));
    let mut ids = over().map(|[id, _]| id).peekable();
    let ended: Vec<_> = WAITS
        .with_borrow_mut(|waits| waits.extract_if(.., |wait| ids.next_if_eq(&wait.id).is_some()).collect());
    assert!(ids.next().is_none(), "a replay has gone another way than its call");
    ended.into_iter().zip(over()).for_each(|(wait, [_, rejection])| wait.end(rejection));
    Ok(())
}
