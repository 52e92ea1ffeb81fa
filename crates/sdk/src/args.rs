//! A call's arguments, which are a CBOR array. Those left off its end count as `null`.

use serde::{Serialize, de::DeserializeOwned};
use vatkeep_abi::{Handle, NULL_BODY, Value, ValueBuf};

use crate::{
    Error, Result,
    cbor::{self, Decoder, Encoder},
};

/// Reads arguments in order.
pub struct Args<'a> {
    decoder: Decoder<'a>,
    refs: &'a [Handle],
    /// `None` for an array of unstated length.
    left: Option<usize>,
}

impl<'a> Args<'a> {
    pub(crate) fn new(args: Value<'a>) -> Result<Self> {
        let body = if args.body.is_empty() || args.body == NULL_BODY { b"\x80" } else { args.body };
        let mut decoder = Decoder::new(body);
        let left = decoder.list().map_err(|error| Error::bad_arguments(format!("arguments: {error}")))?;
        Ok(Self { decoder, refs: args.refs, left })
    }

    /// The next argument. `name` is for the caller's error message. An `Option` may be left out.
    pub fn take<T: DeserializeOwned>(&mut self, name: &str) -> Result<T> {
        let present = self.advance();
        let mut absent = Decoder::new(NULL_BODY);
        let decoder = if present { &mut self.decoder } else { &mut absent };
        decoder.read(self.refs).map_err(|error| bad_argument(name, present, &error))
    }

    /// Fails if the caller gave more arguments than have been taken.
    pub fn finish(mut self) -> Result<()> {
        if self.advance() { Err(Error::bad_arguments("too many arguments".to_owned())) } else { Ok(()) }
    }

    fn advance(&mut self) -> bool {
        self.decoder.has_next(&mut self.left)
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
    fn encode(&self) -> ValueBuf;
}

macro_rules! tuples {
    () => {
        impl Arguments for () {
            fn encode(&self) -> ValueBuf {
                Encoder::new().finish(&[(); 0])
            }
        }
    };
    ($first:ident $($rest:ident)*) => {
        impl<$first: Serialize $(, $rest: Serialize)*> Arguments for ($first, $($rest),*) {
            fn encode(&self) -> ValueBuf {
                cbor::encode(self)
            }
        }
        tuples!($($rest)*);
    };
}

tuples!(A B C D E F G H I J K L);
