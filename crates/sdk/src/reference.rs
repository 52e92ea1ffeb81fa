//! References to objects, and the three ways to send to one: directly, through a promise, and one-way.
//!
//! A reference's type is a claim that only its object's own vat can check. It is checked before any state is lent
//! or deleted.

use std::{marker::PhantomData, panic::Location, time::Duration};

use serde::{Deserialize, Serialize, de::IgnoredAny};
use vatkeep_abi::{Handle, Value};

use crate::{
    Arguments, Data, Error, Object, Promise, Result,
    args::sending,
    cbor::{self, AnyValue, Form},
    clock, crank, history, lending, step, stored,
    vat::Methods,
};

/// The type of an object or value that this vat knows nothing about. It reads as any value, and writes as `null`.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize)]
pub struct Any;

impl<'de> Deserialize<'de> for Any {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        IgnoredAny::deserialize(from).map(|_| Self)
    }
}

/// Defines a typed handle that can be copied, compared, stored and sent.
macro_rules! handle_type {
    ($(#[$attribute:meta])* $name:ident $(, $check:path, $otherwise:literal)?) => {
        $(#[$attribute])*
        #[repr(transparent)]
        pub struct $name<T = crate::Any>(vatkeep_abi::Handle, std::marker::PhantomData<fn() -> T>);

        impl<T> $name<T> {
            pub(crate) fn from_handle(handle: vatkeep_abi::Handle) -> Self {
                Self(handle, std::marker::PhantomData)
            }

            pub(crate) fn handle(&self) -> vatkeep_abi::Handle {
                self.0
            }

            /// The same reference under another type.
            pub fn cast<U>(self) -> $name<U> {
                $name::from_handle(self.0)
            }
        }

        impl<T> Clone for $name<T> {
            fn clone(&self) -> Self {
                *self
            }
        }

        impl<T> Copy for $name<T> {}

        impl<T> PartialEq for $name<T> {
            fn eq(&self, other: &Self) -> bool {
                self.0 == other.0
            }
        }

        impl<T> Eq for $name<T> {}

        // A handle's number differs from crank to crank, so it is neither shown, ordered nor hashed.
        impl<T> std::fmt::Debug for $name<T> {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str(stringify!($name))
            }
        }

        impl<T> serde::Serialize for $name<T> {
            #[inline(always)]
            fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                crate::cbor::write_reference(self.0, stringify!($name), to)
            }
        }

        impl<'de, T> serde::Deserialize<'de> for $name<T> {
            #[inline(always)]
            fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                let handle = crate::cbor::read_reference(from)?;
                $(if !$check(handle) {
                    return Err(serde::de::Error::custom($otherwise));
                })?
                Ok(Self::from_handle(handle))
            }
        }

        impl<T> crate::Stored for $name<T> {}
    };
}
pub(crate) use handle_type;

handle_type!(
    /// An object, in this vat or any other. Two are equal exactly when they are the same object, by whatever route
    /// they came. An object lives for as long as a record, map, message or suspended call holds its reference.
    Ref
);

impl<T> Ref<T> {
    /// A number by which this vat can recognise the reference later, without keeping its object alive. It may change
    /// when the reference breaks, and a promise in an object's place has one of its own. A restore may give the
    /// number of what it lost to something new, so use `random` for a name that must be unique outside the vat.
    pub fn fingerprint(self) -> u64 {
        trace_use(self.0, 0);
        history::own_step(|| crank::host(|host| host.fingerprint(self.0)))
    }

    /// Calls the `#[on_broken]` method of `watcher`, an object of this vat, once this reference breaks. The watch
    /// lasts for as long as this kernel holds the reference.
    pub fn watch<W: Object>(self, watcher: Ref<W>) {
        history::trace(|trail| _ = trail.handles(&[self.0, watcher.0]));
        history::unit_step(|| crank::host(|host| host.watch(self.0, watcher.0)));
    }
}

/// `how` tells one use of the reference from another.
#[inline(never)]
pub(crate) fn trace_use(reference: Handle, how: u32) {
    history::trace(|trail| _ = trail.handles(&[reference]).number(how.into()));
}

impl<T: Object> Ref<T> {
    /// Makes an object of this vat.
    #[track_caller]
    pub fn new(state: T) -> Self {
        let listed = crank::host(|_| Ok(crate::vat::find(T::CLASS).is_some()));
        assert!(listed, "`{}` is not listed in `vat!`", T::NAME);
        state.assert_bound(crate::map::Owner::Nobody);
        let (at, is_step) = (Location::caller(), crank::with(|crank| crank.is_recording()));
        if is_step {
            history::trace(|trail| _ = trail.number(T::CLASS.into()));
            cbor::with_encoded(Form::Plain, &&state, history::trace_given);
        }
        let create: &mut dyn FnMut() -> Handle =
            &mut || stored::store(&state, None, |record| crank::host(|host| host.create(T::CLASS, record)));
        Self::from_handle(history::reference_step(|| {
            if is_step { history::sealed(at, create) } else { create() }
        }))
    }

    /// Whether this is an unrevoked `T` of this vat. Check a reference from a caller before reading or updating it.
    pub fn is_own(self) -> bool {
        trace_use(self.0, T::CLASS);
        history::number_step(|| stored::is_own(self.0, T::CLASS).into()) == 1
    }

    /// Looks at an object of this vat. In an `async` method, the result is saved and `look` is skipped on replay.
    #[track_caller]
    pub fn read<R: Data>(self, look: impl Fn(&T) -> R + Sync) -> R {
        step::take::<false, T, R>(self, move |state| look(state))
    }

    /// Changes an object of this vat. In an `async` method, the result is saved and `change` is skipped on replay;
    /// that is why it cannot change the method's own variables. Doing so through an atomic or a lock traps at the next wait, and through a
    /// `Cell` does not compile:
    ///
    /// ```compile_fail,E0277
    /// # fn step<T: vatkeep_sdk::Object>(this: vatkeep_sdk::Ref<T>) {
    /// let paid = std::cell::Cell::new(false);
    /// this.update(|_| paid.set(true));
    /// # }
    /// ```
    #[track_caller]
    pub fn update<R: Data>(self, change: impl Fn(&mut T) -> R + Sync) -> R {
        step::take::<true, T, R>(self, change)
    }

    /// Has the `#[on_group_end]` method of this object, which is of this vat, run once the other cranks that share this one's
    /// sync have. However many of them ask, it runs once, so it can send one message for them all.
    pub fn wake_at_group_end(self)
    where
        T: Methods,
    {
        const { assert!(T::GROUP_END.is_some(), "this object has no #[on_group_end] method") };
        trace_use(self.0, T::CLASS);
        history::unit_step(|| crank::host(|host| host.wake_at_group_end(self.0)));
    }

    /// Deletes an object of this vat, with its maps. Calls to it are rejected as `Revoked` from now on. Traps unless
    /// it [is a `T` of this vat](Self::is_own).
    #[track_caller]
    pub fn revoke(self) {
        let (at, is_step) = (Location::caller(), crank::with(|crank| crank.is_recording()));
        trace_use(self.0, T::CLASS);
        history::unit_step(|| {
            if !stored::is_own(self.0, T::CLASS) {
                stored::not_own(T::NAME, at);
            }
            if stored::is_old_code() {
                let record = crank::host(|host| host.read(self.0).map(Value::to_buf));
                let note = &mut || stored::note_removal::<T>(record.as_value());
                if is_step { history::sealed(at, note) } else { note() }
            }
            lending::cancel_writes(self.0);
            crank::host(|host| host.revoke(self.0));
        });
    }
}

/// Where calls to a `T` can be sent. `#[methods]` gives each of these the methods of `T`.
pub trait Target<T>: Copy {
    /// What sending a call whose result is an `R` gives.
    type Sent<R>;

    /// Sends a call by name: `target.call::<u64>("add", (1,))`.
    fn call<R>(self, method: &str, args: impl Arguments) -> Self::Sent<R>;

    #[doc(hidden)]
    fn __reference(self) -> Ref<T>;

    /// Sends a call that is not wanted after `span`: `target.with_expiry(span).add(1)`.
    ///
    /// A call that is still in an outbox by then is withdrawn, and rejected as `Overdue` once the peer has confirmed
    /// that it did not run. One that has left may run late. If the outbox is already too far behind for `span`, the
    /// call is refused at once as `OutboxFull`. An expiry ends no wait: use [`crate::timeout`] for that.
    fn with_expiry(self, span: Duration) -> Expiring<T> {
        Expiring { target: self.__reference(), span_ms: clock::whole_ms(span) }
    }

    /// Sends with no result: `target.notify().add(1)?`. The error is a refusal by backpressure. Any later failure
    /// goes to [`crate::Vat::send_failed`].
    fn notify(self) -> OneWay<T> {
        self.notify_as(0)
    }

    /// Like [`Target::notify`], with a label that comes back in a failure report.
    fn notify_as(self, label: u64) -> OneWay<T> {
        OneWay { target: self.__reference().0, label, object: PhantomData }
    }
}

#[inline(always)]
fn traced<R>(target: Handle, method: &str, args: &dyn AnyValue, send: impl FnOnce(Value<'_>) -> R) -> R {
    cbor::with_encoded(Form::Plain, args, |args| {
        history::trace(|trail| _ = trail.handles(&[target]).bytes(method.as_bytes()));
        history::trace_given(args);
        send(args)
    })
}

#[inline(never)]
fn send(target: Handle, method: &str, args: &dyn AnyValue) -> Handle {
    traced(target, method, args, |args| {
        history::reference_step(|| crank::host(|host| host.call(target, method, args)))
    })
}

impl<T> Target<T> for Ref<T> {
    type Sent<R> = Promise<R>;

    fn call<R>(self, method: &str, args: impl Arguments) -> Promise<R> {
        Promise::from_handle(sending(&args, |args| send(self.0, method, args)))
    }

    fn __reference(self) -> Self {
        self
    }
}

/// Pipelining: the call leaves at once, and runs when the promise has been fulfilled with an object.
impl<T> Target<T> for Promise<Ref<T>> {
    type Sent<R> = Promise<R>;

    fn call<R>(self, method: &str, args: impl Arguments) -> Promise<R> {
        self.pipeline().call(method, args)
    }

    fn __reference(self) -> Ref<T> {
        self.pipeline()
    }
}

/// What [`Target::with_expiry`] gives. A one-way call can have none:
///
/// ```compile_fail,E0080
/// # use vatkeep_sdk::prelude::*;
/// std::hint::black_box::<fn(Ref)>(|to| _ = to.with_expiry(Duration::ZERO).notify());
/// ```
///
/// ```compile_fail,E0080
/// # use vatkeep_sdk::prelude::*;
/// std::hint::black_box::<fn(Ref)>(|to| _ = to.notify().with_expiry(Duration::ZERO));
/// ```
pub struct Expiring<T> {
    target: Ref<T>,
    span_ms: u64,
}

impl<T> Clone for Expiring<T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for Expiring<T> {}

impl<T> Expiring<T> {
    /// Fails as a call would, if the way to the target's kernel is full, or too far behind for its span. It sends nothing, so work
    /// that needs several kernels can be refused before any of them has heard of it.
    pub fn check(self) -> crate::Result<()> {
        trace_use(self.target.0, 0);
        let refusal: Option<Promise<()>> = history::own_step(|| {
            crank::host(|host| host.refusal_if_late(self.target.0, self.span_ms)).map(Promise::from_handle)
        });
        refusal.map_or(Ok(()), |refusal| refusal.outcome())
    }
}

#[inline(never)]
fn send_expiring(target: Handle, span_ms: u64, method: &str, args: &dyn AnyValue) -> Handle {
    traced(target, method, args, |args| {
        history::reference_step(|| crank::host(|host| host.call_expiring(target, method, args, span_ms)))
    })
}

impl<T> Target<T> for Expiring<T> {
    type Sent<R> = Promise<R>;

    fn call<R>(self, method: &str, args: impl Arguments) -> Promise<R> {
        Promise::from_handle(sending(&args, |args| send_expiring(self.target.0, self.span_ms, method, args)))
    }

    fn __reference(self) -> Ref<T> {
        self.target
    }

    fn notify_as(self, _: u64) -> OneWay<T> {
        OneWay::WITH_EXPIRY
    }
}

/// What [`Target::notify`] gives.
pub struct OneWay<T> {
    target: Handle,
    label: u64,
    object: PhantomData<fn() -> T>,
}

impl<T> OneWay<T> {
    /// Code that reaches this does not build. It mentions `T`, or it would be evaluated even if none did.
    const WITH_EXPIRY: Self = {
        assert!(
            size_of::<T>() == usize::MAX,
            "a one-way call cannot have an expiry; notify a method of this vat that returns the call with one"
        );
        Self { target: Handle(0), label: 0, object: PhantomData }
    };
}

impl<T> Clone for OneWay<T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for OneWay<T> {}

#[inline(never)]
fn notify(target: Handle, label: u64, method: &str, args: &dyn AnyValue) -> Result<()> {
    let refusal = traced(target, method, args, |args| {
        history::own_step(|| crank::host(|host| host.notify(target, method, args, label)))
    });
    refusal.map_or(Ok(()), |code| Err(Error::refused(code)))
}

impl<T> Target<T> for OneWay<T> {
    type Sent<R> = Result<()>;

    fn call<R>(self, method: &str, args: impl Arguments) -> Result<()> {
        sending(&args, |args| notify(self.target, self.label, method, args))
    }

    fn __reference(self) -> Ref<T> {
        Ref::from_handle(self.target)
    }

    fn with_expiry(self, span: Duration) -> Expiring<T> {
        Self::WITH_EXPIRY.__reference().with_expiry(span)
    }
}
