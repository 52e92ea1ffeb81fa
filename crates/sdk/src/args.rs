//! A call's arguments, which are a CBOR array. Those left off its end count as `null`.

use serde::{Serialize, de::DeserializeOwned};
use vatkeep_abi::{Handle, NULL_BODY, Value, ValueBuf};

use crate::{
    Error, Result,
    cbor::{self, Decoder, Encoder},
    crank,
};

/// Reads arguments in order.
pub struct Args<'a> {
    decoder: Decoder<'a>,
    refs: &'a [Handle],
    /// `None` for an array of unstated length.
    left: Option<usize>,
    /// Rather than from the vat's own tail call.
    from_message: bool,
}

impl<'a> Args<'a> {
    pub(crate) fn new(args: Value<'a>) -> Result<Self> {
        Self::read(args, true)
    }

    pub(crate) fn read(args: Value<'a>, from_message: bool) -> Result<Self> {
        let body = if args.body.is_empty() || args.body == NULL_BODY { b"\x80" } else { args.body };
        let mut decoder = Decoder::new(body);
        let left = decoder.list().map_err(|error| Error::bad_arguments(format!("arguments: {error}")))?;
        Ok(Self { decoder, refs: args.refs, left, from_message })
    }

    /// The next argument. `name` is for the caller's error message. An `Option` may be left out.
    pub fn take<T: DeserializeOwned>(&mut self, name: &str) -> Result<T> {
        let present = self.begin();
        let argument = self.decoder.read(self.refs);
        crank::with(|crank| crank.reading_message.set(false));
        argument.map_err(|error| bad_argument(name, present, &error))
    }

    /// Fails if the caller gave more arguments than have been taken.
    pub fn finish(mut self) -> Result<()> {
        if self.decoder.has_next(&mut self.left) {
            Err(Error::bad_arguments("too many arguments".to_owned()))
        } else {
            Ok(())
        }
    }

    /// Moves to the next argument, or to a `null` in its place, and returns whether there was one.
    #[inline(never)]
    fn begin(&mut self) -> bool {
        crank::with(|crank| crank.reading_message.set(self.from_message));
        let present = self.decoder.has_next(&mut self.left);
        if !present {
            self.decoder = Decoder::new(NULL_BODY);
        }
        present
    }
}

#[cold]
fn bad_argument(name: &str, present: bool, error: &cbor::Error) -> Error {
    Error::bad_arguments(if present {
        format!("argument `{name}`: {error}")
    } else {
        format!("argument `{name}` is missing")
    })
}

/// A tuple of up to twelve arguments: `()`, `(a,)`, `(a, b)`.
pub trait Arguments {
    #[doc(hidden)]
    fn write(&self, encoder: Encoder) -> ValueBuf;

    #[doc(hidden)]
    fn encode(&self) -> ValueBuf {
        self.write(Encoder::new())
    }
}

macro_rules! tuples {
    () => {
        impl Arguments for () {
            fn write(&self, encoder: Encoder) -> ValueBuf { encoder.finish(&[(); 0])
            }
        }
    };
    ($first:ident $($rest:ident)*) => {
        impl<$first: Serialize $(, $rest: Serialize)*> Arguments for ($first, $($rest),*) {
            fn write(&self, encoder: Encoder) -> ValueBuf { encoder.finish(self)
            }
        }
        tuples!($($rest)*);
    };
}

tuples!(A B C D E F G H I J K L);
