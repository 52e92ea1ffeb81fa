//! A call's arguments, which are a CBOR array. Those left off its end count as `null`.

use std::cell::Cell;

use serde::{Serialize, de::DeserializeOwned};
use vatkeep_abi::{Handle, NULL_BODY, Value, ValueBuf};

use crate::{
    Any, Error, Result, Sendable,
    cbor::{self, AnySlot, AnyValue, Slot},
    crank,
    data::Claim,
};

/// Reads arguments in order.
pub struct Args<'a> {
    body: &'a [u8],
    refs: &'a [Handle],
    /// `None` for an array of unstated length.
    left: Option<usize>,
    /// Rather than from the vat's own tail call.
    from_message: bool,
    /// For a hook, which is given this and need not finish it.
    taken: Option<&'a Cell<usize>>,
}

impl<'a> Args<'a> {
    pub(crate) fn new(args: Value<'a>) -> Result<Self> {
        Self::read(args, true)
    }

    /// Gives the arguments to `hook`, and fails if it leaves any.
    pub(crate) fn for_hook<R>(args: Value<'_>, hook: impl FnOnce(Args<'_>) -> Result<R>) -> Result<R> {
        let taken = Cell::new(0);
        let result = hook(Args { taken: Some(&taken), ..Args::new(args)? })?;
        let mut rest = Args::new(args)?;
        (0..taken.get()).try_for_each(|_| rest.take::<Any>("").map(drop))?;
        rest.finish().map(|()| result)
    }

    #[inline(always)]
    pub(crate) fn read(args: Value<'a>, from_message: bool) -> Result<Self> {
        let (left, body) = cbor::open_list(args.body).map_err(not_a_list)?;
        Ok(Self { body, refs: args.refs, left, from_message, taken: None })
    }

    /// The next argument. `name` is for the caller's error message. An `Option` may be left out.
    #[inline(always)]
    pub fn take<T: DeserializeOwned>(&mut self, name: &str) -> Result<T> {
        let mut argument = Slot::EMPTY;
        self.take_to(&mut argument, name).map(|()| argument.into_value())
    }

    #[inline(never)]
    fn take_to(&mut self, slot: &mut impl AnySlot, name: &str) -> Result<()> {
        self.taken.inspect(|taken| taken.update(|count| count + 1));
        let present = cbor::has_next(&mut self.body, &mut self.left);
        if !present {
            self.body = NULL_BODY;
        }
        let mut rest = self.body;
        if !crank::reading(self.from_message, || slot.quickly(&mut rest, self.refs, 1)) {
            return self.take_carefully(slot, name, present);
        }
        self.body = rest;
        Ok(())
    }

    #[cold]
    #[inline(never)]
    fn take_carefully(&mut self, slot: &mut dyn AnySlot, name: &str, present: bool) -> Result<()> {
        let by = if self.from_message { cbor::Writer::Anyone } else { cbor::Writer::ThisVat };
        crank::reading(self.from_message, || cbor::take_carefully(slot, &mut self.body, self.refs, 1, by))
            .map_err(|error| bad_argument(name, present, error))
    }

    /// Fails if the caller gave more arguments than have been taken.
    #[inline(always)]
    pub fn finish(mut self) -> Result<()> {
        if cbor::has_next(&mut self.body, &mut self.left) { Err(too_many()) } else { Ok(()) }
    }
}

#[cold]
#[inline(never)]
fn not_a_list(error: cbor::Error) -> Error {
    Error::bad_arguments(format!("arguments: {error}"))
}

#[cold]
#[inline(never)]
fn too_many() -> Error {
    Error::bad_arguments("too many arguments".to_owned())
}

#[cold]
#[inline(never)]
fn bad_argument(name: &str, present: bool, error: cbor::Error) -> Error {
    Error::bad_arguments(if present {
        format!("argument `{name}`: {error}")
    } else {
        format!("argument `{name}` is missing")
    })
}

/// Checks a call's arguments, and gives them to `send`.
#[inline(always)]
pub(crate) fn sending<R>(args: &impl Arguments, send: impl FnOnce(&dyn AnyValue) -> R) -> R {
    args.assert_claim(Claim::Arrives);
    send(&args.as_list())
}

/// A tuple of up to twelve arguments: `()`, `(a,)`, `(a, b)`.
pub trait Arguments: Sendable {
    #[doc(hidden)]
    fn as_list(&self) -> &impl Serialize;

    #[doc(hidden)]
    fn encode(&self) -> ValueBuf {
        cbor::encode(self.as_list())
    }
}

macro_rules! tuples {
    () => {
        impl Arguments for () {
            fn as_list(&self) -> &impl Serialize {
                &[(); 0]
            }
        }
    };
    ($first:ident $($rest:ident)*) => {
        impl<$first: Sendable $(, $rest: Sendable)*> Arguments for ($first, $($rest),*) {
            fn as_list(&self) -> &impl Serialize {
                self
            }
        }
        tuples!($($rest)*);
    };
}

tuples!(A B C D E F G H I J K L);
