//! What an `async` method can await. Each is one wait in the kernel, so a join wakes its method once.

use std::{
    fmt,
    future::{Future, IntoFuture},
    pin::Pin,
    slice,
    task::{Context, Poll},
    time::Duration,
};

use serde::de::DeserializeOwned;
use vatkeep_abi::{Deadline, Handle, Settled, Until};

use crate::{
    Promise, Result, clock, crank,
    history::{self, Stop},
};

/// A promise, or a join of promises. It can be awaited, or given to [`timeout`].
pub trait Wait {
    type Output;
    #[doc(hidden)]
    const UNTIL: Until;
    #[doc(hidden)]
    fn handles(&self) -> impl AsRef<[Handle]>;
    /// `decider` is the place of the one promise that ended the wait, if it did not take them all.
    #[doc(hidden)]
    fn output(&self, decider: Option<usize>) -> Self::Output;
}

/// The deadline came first. The promises are untouched, and their calls may still run.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub struct Elapsed;

impl fmt::Display for Elapsed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("timed out")
    }
}

impl std::error::Error for Elapsed {}

#[derive(Clone, Copy)]
enum Limit {
    Never,
    At(Deadline),
    After(Duration),
}

// How a wait ended, as the history records it.
const TIMED_OUT: usize = 0;
const ALL_SETTLED: usize = 1;
const FIRST_DECIDER: usize = 2;

/// How the wait has ended, if it has.
fn verdict(promises: &[Handle], until: Until) -> Option<usize> {
    let mut all = until != Until::First;
    for (place, &promise) in promises.iter().enumerate() {
        let rejected =
            crank::host(|host| Ok(host.outcome(promise)?.map(|end| matches!(end, Settled::Rejected(_)))));
        match (rejected, until) {
            (None, Until::All) => return None,
            (None, _) => all = false,
            (Some(_), Until::First) | (Some(true), Until::AllOrRejection) => {
                return Some(FIRST_DECIDER + place);
            }
            (Some(_), _) => {}
        }
    }
    all.then_some(ALL_SETTLED)
}

/// Passed by address, since only four words of arguments go in registers.
struct Asked<'a> {
    /// `Until::First` of none is a sleep.
    promises: &'a [Handle],
    until: Until,
    limit: Limit,
}

#[inline(never)]
fn poll_wait(&Asked { promises, until, limit }: &Asked<'_>) -> Poll<usize> {
    assert!(crank::with(|crank| crank.is_recording()), "only an `async` method can await");
    let (replayed, timed_out) = history::with(|history| {
        history.count_await();
        let limit_ms = match limit {
            Limit::Never => 0,
            Limit::At(deadline) => clock::deadline_ms(deadline),
            Limit::After(span) => clock::whole_ms(span),
        };
        history.trail.number(until as u64).number(limit_ms).handles(promises);
        let timed_out = history.reach_wait();
        (history.replay_number(), timed_out)
    });
    if let Some(verdict) = replayed {
        return Poll::Ready(verdict);
    }
    let ended = match timed_out {
        Some(true) => Some(TIMED_OUT),
        Some(false) if promises.is_empty() => Some(TIMED_OUT),
        Some(false) if until == Until::All => Some(ALL_SETTLED),
        _ => verdict(promises, until),
    };
    if let Some(verdict) = ended {
        history::with(|history| history.record_number(verdict));
        return Poll::Ready(verdict);
    }
    let deadline = match limit {
        Limit::Never => None,
        Limit::At(deadline) => Some(deadline),
        Limit::After(span) => Some(clock::end_of(span).into()),
    };
    history::with(|history| {
        history.assert_replayable();
        history.stop(Stop::Wait { promises: promises.to_vec(), until, deadline });
    });
    Poll::Pending
}

#[inline(always)]
fn poll<W: Wait>(wait: &W, limit: Limit) -> Poll<Result<W::Output, Elapsed>> {
    poll_wait(&Asked { promises: wait.handles().as_ref(), until: W::UNTIL, limit }).map(|verdict| {
        match verdict {
            TIMED_OUT => Err(Elapsed),
            _ => Ok(wait.output(verdict.checked_sub(FIRST_DECIDER))),
        }
    })
}

/// The future of a [`Wait`] with no deadline.
pub struct Waiting<W>(W);

impl<W: Wait> Future for Waiting<W> {
    type Output = W::Output;

    #[inline(always)]
    fn poll(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<W::Output> {
        poll(&self.0, Limit::Never).map(|output| output.expect("a wait with no deadline cannot time out"))
    }
}

/// Waits, but for no longer than `span`, whatever the wall clock does.
pub fn timeout<W: Wait>(span: Duration, wait: W) -> impl Future<Output = Result<W::Output, Elapsed>> {
    std::future::poll_fn(move |_| poll(&wait, Limit::After(span)))
}

/// Waits, but not past `deadline`: a [`crate::Time`] by the wall clock, or a [`crate::Moment`].
pub fn timeout_at<W: Wait>(
    deadline: impl Into<Deadline>,
    wait: W,
) -> impl Future<Output = Result<W::Output, Elapsed>> {
    let limit = Limit::At(deadline.into());
    std::future::poll_fn(move |_| poll(&wait, limit))
}

/// Always ends the crank, so `sleep(Duration::ZERO)` commits what has been done and lets other work run.
pub fn sleep(span: Duration) -> impl Future<Output = ()> {
    sleep_for(Limit::After(span))
}

/// Sleeps until a [`crate::Time`] by the wall clock, or a [`crate::Moment`].
pub fn sleep_until(deadline: impl Into<Deadline>) -> impl Future<Output = ()> {
    sleep_for(Limit::At(deadline.into()))
}

fn sleep_for(limit: Limit) -> impl Future<Output = ()> {
    std::future::poll_fn(move |_| poll_wait(&Asked { promises: &[], until: Until::First, limit }).map(drop))
}

impl<T: DeserializeOwned> Wait for Promise<T> {
    type Output = Result<T>;
    const UNTIL: Until = Until::All;

    fn handles(&self) -> impl AsRef<[Handle]> {
        [self.handle()]
    }

    fn output(&self, _: Option<usize>) -> Result<T> {
        self.outcome()
    }
}

fn handles<T>(promises: &[Promise<T>]) -> &[Handle] {
    // SAFETY: a promise is a transparent handle.
    unsafe { slice::from_raw_parts(promises.as_ptr().cast(), promises.len()) }
}

pub struct Join<A, B>(Promise<A>, Promise<B>);

/// The outcomes of two promises, once both have settled.
pub fn join<A, B>(a: Promise<A>, b: Promise<B>) -> Join<A, B> {
    Join(a, b)
}

impl<A: DeserializeOwned, B: DeserializeOwned> Wait for Join<A, B> {
    type Output = (Result<A>, Result<B>);
    const UNTIL: Until = Until::All;

    fn handles(&self) -> impl AsRef<[Handle]> {
        [self.0.handle(), self.1.handle()]
    }

    fn output(&self, _: Option<usize>) -> Self::Output {
        (self.0.outcome(), self.1.outcome())
    }
}

pub struct JoinAll<'a, T>(&'a [Promise<T>]);

/// Every promise's outcome, once all have settled.
pub fn join_all<T>(promises: &[Promise<T>]) -> JoinAll<'_, T> {
    JoinAll(promises)
}

impl<T: DeserializeOwned> Wait for JoinAll<'_, T> {
    type Output = Vec<Result<T>>;
    const UNTIL: Until = Until::All;

    fn handles(&self) -> impl AsRef<[Handle]> {
        handles(self.0)
    }

    fn output(&self, _: Option<usize>) -> Self::Output {
        self.0.iter().map(Promise::outcome).collect()
    }
}

pub struct TryJoinAll<'a, T>(&'a [Promise<T>]);

/// Every promise's value, or the place and error of one that failed, as soon as one is rejected.
pub fn try_join_all<T>(promises: &[Promise<T>]) -> TryJoinAll<'_, T> {
    TryJoinAll(promises)
}

impl<T: DeserializeOwned> Wait for TryJoinAll<'_, T> {
    type Output = Result<Vec<T>, (usize, crate::Error)>;
    const UNTIL: Until = Until::AllOrRejection;

    fn handles(&self) -> impl AsRef<[Handle]> {
        handles(self.0)
    }

    fn output(&self, rejected: Option<usize>) -> Self::Output {
        // Starting at the rejected promise, if there is one, reads none that is still open.
        let promises = self.0.iter().enumerate().skip(rejected.unwrap_or(0));
        promises.map(|(place, promise)| promise.outcome().map_err(|error| (place, error))).collect()
    }
}

pub struct First<'a, T>(&'a [Promise<T>]);

/// Waits for any promise to settle. Gives the place and outcome of the first in the list that has by then.
#[track_caller]
pub fn first<T>(promises: &[Promise<T>]) -> First<'_, T> {
    assert!(!promises.is_empty(), "the first of no promises would never come");
    First(promises)
}

impl<T: DeserializeOwned> Wait for First<'_, T> {
    type Output = (usize, Result<T>);
    const UNTIL: Until = Until::First;

    fn handles(&self) -> impl AsRef<[Handle]> {
        handles(self.0)
    }

    fn output(&self, settled: Option<usize>) -> Self::Output {
        let place = settled.expect("one promise ends this wait");
        (place, self.0[place].outcome())
    }
}

macro_rules! awaitable {
    ($($wait:ty where $($value:ident)+),+) => {$(
        impl<$($value: DeserializeOwned),+> IntoFuture for $wait {
            type Output = <Self as Wait>::Output;
            type IntoFuture = Waiting<Self>;

            fn into_future(self) -> Waiting<Self> {
                Waiting(self)
            }
        }
    )+};
}

awaitable!(
    Promise<T> where T,
    Join<A, B> where A B,
    JoinAll<'_, T> where T,
    TryJoinAll<'_, T> where T,
    First<'_, T> where T
);
