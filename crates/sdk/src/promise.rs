//! Promises, and the resolvers of those that a program leaves open.

use std::{borrow::Borrow, time::Duration};

use serde::de::DeserializeOwned;
use vatkeep_abi::{Deadline, Handle, Settled, ValueBuf};

use crate::{
    Error, Moment, Ref, Result,
    buffer::{Draft, Room},
    cbor::{self, AnySlot, Slot},
    clock, crank,
    data::{AsData, Data},
    history,
    reference::{handle_type, trace_use},
    returns::Unfollowed,
};

handle_type!(
    /// A result to come. It can be awaited, stored, sent and returned; dropping it cancels nothing. If its value is
    /// a [`Ref`], it takes that object's calls before it settles.
    Promise,
    crank::may_be_promise,
    "expected a promise, found an object"
);

handle_type!(
    /// The right to settle an open promise, which only the vat that opened it can use. When nothing holds it any
    /// more, the promise is rejected as `Abandoned`.
    Resolver
);

impl<T> Promise<T> {
    /// Opens a promise for a short while. It is rejected as `Overdue` after 30 s, and as `PeerRestarted` if this
    /// kernel restarts first.
    pub fn open() -> (Self, Resolver<T>) {
        Self::open_with(None)
    }

    /// Opens a promise that survives restarts, and is rejected as `Overdue` at `deadline`: a [`crate::Time`] by the
    /// wall clock, or a [`Moment`].
    pub fn open_until(deadline: impl Into<Deadline>) -> (Self, Resolver<T>) {
        Self::open_with(Some(deadline.into()))
    }

    /// Opens a promise that survives restarts, and is rejected as `Overdue` after `span`, whatever the wall clock does.
    pub fn open_for(span: Duration) -> (Self, Resolver<T>) {
        Self::open_until(Moment::now() + span)
    }

    fn open_with(deadline: Option<Deadline>) -> (Self, Resolver<T>) {
        history::trace(|trail| _ = trail.number(deadline.map_or(0, clock::deadline_ms)));
        history::own_step(|| {
            let (promise, resolver) = crank::host(|host| host.open(deadline));
            (Self::from_handle(promise), Resolver::from_handle(resolver))
        })
    }

    /// Returning this fails a call but, unlike returning an error, keeps what its crank did.
    pub fn rejected(error: impl Into<Error>) -> Self {
        let (promise, resolver) = Self::open();
        resolver.reject(error);
        promise
    }
}

impl<T: DeserializeOwned> Promise<T> {
    /// The outcome, without waiting, if the promise had settled before this crank or was refused in it.
    pub fn settled(self) -> Option<Result<T>> {
        if crank::with(|crank| crank.is_recording()) {
            has_settled(self.0).then(|| self.outcome())
        } else {
            self.peek()
        }
    }

    /// Not a step: a settled promise never changes.
    pub(crate) fn outcome(&self) -> Result<T> {
        self.peek().expect(history::DIVERGED)
    }

    #[inline]
    fn peek(&self) -> Option<Result<T>> {
        let mut value = Slot::EMPTY;
        Some(read_outcome(self.0, &mut value)?.map(|()| value.into_value()))
    }
}

#[inline(never)]
fn has_settled(promise: Handle) -> bool {
    trace_use(promise, 0);
    history::number_step(|| crank::host(|host| Ok(host.outcome(promise)?.is_some().into()))) == 1
}

#[inline(never)]
fn read_outcome(promise: Handle, slot: &mut impl AnySlot) -> Option<Result<()>> {
    // A default may use the host.
    let mut room = Room::new();
    let mut value = Draft::within(&mut room);
    let outcome = crank::host(|host| {
        Ok(host.outcome(promise)?.map(|outcome| match outcome {
            Settled::Fulfilled(given) => {
                value.extend(given);
                Ok(())
            }
            Settled::Rejected(rejection) => Err(Error::from(rejection)),
        }))
    })?;
    history::trace(|trail| trail.meet(&value.refs));
    Some(outcome.and_then(|()| {
        cbor::decode_to(slot, value.as_value(), cbor::Writer::Anyone).map_err(Error::bad_result)
    }))
}

impl<T> Promise<Ref<T>> {
    /// The promise in the place of its object, for code that only sends calls. It never equals that object.
    pub fn pipeline(self) -> Ref<T> {
        Ref::from_handle(self.0)
    }
}

impl<T> Ref<T> {
    /// The object itself, if this is a promise in its place that has been fulfilled, or is no promise.
    pub fn object(self) -> Option<Self> {
        trace_use(self.handle(), 0);
        let is_promise = history::own_step(|| crank::host(|host| host.is_promise(self.handle())));
        if is_promise { Promise::<Self>::from_handle(self.handle()).settled()?.ok() } else { Some(self) }
    }
}

impl<T> Resolver<T> {
    /// Returns false if it is too late: the promise has been resolved, or has expired.
    pub fn fulfil(self, value: impl Borrow<T>) -> bool
    where
        T: Data,
    {
        AsData.assert_arrives::<T>(value.borrow());
        self.resolve(&cbor::encode(&Unfollowed::<T>(value.borrow())))
    }

    fn resolve(self, value: &ValueBuf) -> bool {
        history::trace(|trail| _ = trail.handles(&[self.0]));
        history::trace_given(value.as_value());
        let fulfilled =
            history::number_step(|| crank::host(|host| host.fulfil(self.handle(), value.as_value())).into());
        fulfilled == 1
    }

    /// Settles the promise as `other` does. Returns false if it is too late.
    pub fn follow(self, other: Promise<T>) -> bool {
        self.resolve(&cbor::encode(&other))
    }

    /// Rejects the promise as `Threw`. Returns false if it is too late.
    pub fn reject(self, error: impl Into<Error>) -> bool {
        let error = error.into();
        let message = error.to_string();
        history::trace(|trail| _ = trail.handles(&[self.0]).bytes(message.as_bytes()));
        history::number_step(|| crank::host(|host| host.reject(self.0, &message, error.raw_data())).into())
            == 1
    }
}
