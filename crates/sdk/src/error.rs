//! One error type for what a method throws and for what an awaited promise was rejected with.

use std::{
    fmt,
    mem::{self, ManuallyDrop},
};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use vatkeep_abi::{Code, Effect, End, Rejection, Value};

use crate::{Bytes, Elapsed, Sendable, cbor, data::Claim};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Returning one from a method rolls back the crank. The caller then sees [`Code::Threw`], whatever its code was.
#[derive(Clone, PartialEq, Eq)]
pub struct Error(ManuallyDrop<Box<Inner>>);

// Nearly every function and result of a vat may have an error, so none of this is compiled into them.
impl Drop for Error {
    #[cold]
    #[inline(never)]
    fn drop(&mut self) {
        // SAFETY: it is not used again.
        unsafe { ManuallyDrop::drop(&mut self.0) }
    }
}

impl Serialize for Error {
    #[cold]
    #[inline(never)]
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(to)
    }
}

impl<'de> Deserialize<'de> for Error {
    #[cold]
    #[inline(never)]
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Box::deserialize(from).map(|inner| Self(ManuallyDrop::new(inner)))
    }
}

impl fmt::Debug for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Error").field(&*self.0).finish()
    }
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
struct Inner {
    origin: Origin,
    message: String,
    data: Bytes,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
enum Origin {
    Program,
    Arguments,
    /// A promise was fulfilled with a value of the wrong type.
    Result,
    Kernel(Code, Effect),
}

impl Error {
    pub fn new(message: impl Into<String>) -> Self {
        Self::from_origin(Origin::Program, message.into())
    }

    #[cold]
    #[inline(never)]
    fn from_origin(origin: Origin, message: String) -> Self {
        Self(ManuallyDrop::new(Box::new(Inner { origin, message, data: Bytes::new() })))
    }

    pub(crate) fn bad_arguments(message: String) -> Self {
        Self::from_origin(Origin::Arguments, message)
    }

    #[cold]
    #[inline(never)]
    pub(crate) fn bad_result(error: cbor::Error) -> Self {
        Self::from_origin(Origin::Result, format!("the result has the wrong type: {error}"))
    }

    pub(crate) fn refused(code: Code) -> Self {
        Self::from_origin(Origin::Kernel(code, Effect::DidNotRun), "the send was refused".to_owned())
    }

    /// Adds a value for the caller's program to read. It must hold no references.
    #[must_use]
    #[track_caller]
    pub fn with_data(mut self, data: &impl Sendable) -> Self {
        data.assert_claim(Claim::Arrives);
        let data = cbor::encode(data);
        assert!(data.refs.is_empty(), "an error's data cannot hold references");
        self.0.data = data.body.into();
        self
    }

    pub fn message(&self) -> &str {
        &self.0.message
    }

    /// What the thrower gave to [`Error::with_data`], if that was a `T`.
    pub fn data<T: DeserializeOwned>(&self) -> Option<T> {
        cbor::decode(Value { body: &self.0.data, refs: &[] }).ok()
    }

    /// The kernel's reason, if this is a rejection. No other vat can forge it.
    pub fn code(&self) -> Option<Code> {
        match self.0.origin {
            Origin::Kernel(code, _) => Some(code),
            _ => None,
        }
    }

    /// What became of the call, if this is the outcome of one.
    pub fn effect(&self) -> Option<Effect> {
        match self.0.origin {
            Origin::Kernel(_, effect) => Some(effect),
            Origin::Result => Some(Effect::Ran),
            Origin::Program | Origin::Arguments => None,
        }
    }

    /// Whether the call was refused for want of room and did not run, so it may be sent again later. It is false for
    /// a call that ran and returned the promise of one that was refused.
    pub fn is_backpressure(&self) -> bool {
        matches!(self.0.origin, Origin::Kernel(code, Effect::DidNotRun) if code.is_backpressure())
    }

    pub(crate) fn raw_data(&self) -> &[u8] {
        &self.0.data
    }

    #[cold]
    #[inline(never)]
    pub(crate) fn into_end(mut self) -> End {
        match self.0.origin {
            Origin::Arguments => End::BadArguments(mem::take(&mut self.0.message)),
            _ => End::Throw { message: self.to_string(), data: mem::take(&mut self.0.data).into_vec() },
        }
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0.origin {
            Origin::Kernel(code, effect) if code != Code::Threw => {
                write!(f, "{} ({effect}): {}", code.name(), self.0.message)
            }
            _ => f.write_str(&self.0.message),
        }
    }
}

impl std::error::Error for Error {}

impl From<&Rejection> for Error {
    fn from(rejection: &Rejection) -> Self {
        Self(ManuallyDrop::new(Box::new(Inner {
            origin: Origin::Kernel(rejection.code, rejection.effect),
            message: rejection.message.clone(),
            data: rejection.data.clone().into(),
        })))
    }
}

impl From<&str> for Error {
    fn from(message: &str) -> Self {
        Self::new(message)
    }
}

impl From<String> for Error {
    fn from(message: String) -> Self {
        Self::new(message)
    }
}

impl From<Elapsed> for Error {
    fn from(elapsed: Elapsed) -> Self {
        Self::new(elapsed.to_string())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_call_that_did_not_run_may_be_sent_again() {
        let full = |effect| Error::from_origin(Origin::Kernel(Code::OutboxFull, effect), String::new());
        let effects = [Effect::DidNotRun, Effect::Ran, Effect::InDoubt];
        assert_eq!(effects.map(|effect| full(effect).is_backpressure()), [true, false, false]);
    }
}
