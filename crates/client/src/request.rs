//! One request to a kernel, and what it may answer.

use std::borrow::Cow;

use serde::de::DeserializeOwned;
use vatkeep_api::{
    Code, Effect, Error, Json, Ref,
    stream::{Op, RequestLine, Text},
};

#[derive(Clone, PartialEq, Eq, Debug)]
pub enum Request {
    /// Answered once the call's result settles. `args` is an array; `null`, which `()` becomes, means none.
    Call { target: Ref, method: String, args: Json, key: Option<String> },
    /// The outcome of the call that had this key. Unless `wait`, an open call is [`Reply::Pending`].
    Outcome { target: Ref, key: String, wait: bool },
    /// The outcome of a promise that a result held.
    Promise { promise: Ref, wait: bool },
    /// Keeps a URL until it is revoked.
    Pin(Ref),
    /// Ends a URL, and lets go of its reference.
    Revoke(Ref),
}

impl Request {
    pub fn call(target: Ref, method: impl Into<String>, args: Json, key: Option<String>) -> Self {
        Self::Call { target, method: method.into(), args, key }
    }

    pub(crate) fn is_look_up(&self) -> bool {
        matches!(self, Self::Outcome { .. } | Self::Promise { .. })
    }

    /// Whether a look-up has found that backpressure turned its call back.
    pub(crate) fn found_refusal(&self, error: &Error) -> bool {
        self.is_look_up() && error.is_backpressure() && error.effect == Effect::DidNotRun
    }

    /// Whether it asks after a call that another request may have begun.
    pub(crate) fn may_be_repeat(&self) -> bool {
        self.is_look_up() || matches!(self, Self::Call { key: Some(_), .. })
    }

    /// A look-up or a repeat that was never sent has learned nothing about its call.
    pub(crate) fn not_sent(&self, error: Error) -> Error {
        if self.may_be_repeat() { error.in_doubt() } else { error }
    }

    pub(crate) fn line<'a>(
        &'a self,
        id: u64,
        traceparent: Option<&'a str>,
        age_ms: Option<u64>,
    ) -> RequestLine<'a> {
        fn text(text: &str) -> Option<Text<'_>> {
            Some(Text(Cow::Borrowed(text)))
        }
        let to = |op, target: &Ref| RequestLine {
            target: Some(Text(target.0.to_string().into())),
            ..RequestLine::bare(id, op)
        };
        match self {
            Self::Call { target, method, args, key } => RequestLine {
                method: text(method),
                key: key.as_deref().and_then(text),
                age_ms: age_ms.filter(|_| key.is_some()),
                traceparent: traceparent.and_then(text),
                ..to(Op::Call, target)
            }
            .with_args(args),
            Self::Outcome { target, key, wait } => {
                RequestLine { key: text(key), wait: *wait, ..to(Op::Outcome, target) }
            }
            Self::Promise { promise, wait } => RequestLine { wait: *wait, ..to(Op::Outcome, promise) },
            Self::Pin(target) => to(Op::Pin, target),
            Self::Revoke(target) => to(Op::Revoke, target),
        }
    }
}

#[derive(Clone, PartialEq, Eq, Debug)]
pub enum Reply {
    /// The call or promise was fulfilled with this.
    Value(Json),
    /// The call or promise is still open.
    Pending,
    /// The URL was pinned or revoked.
    Done,
}

impl Reply {
    /// The value, as a `T`.
    pub fn decode<T: DeserializeOwned>(self) -> Result<T, Error> {
        match self {
            Self::Value(json) => json.decode(),
            other => Err(Error::new(
                Code::Unknown,
                Effect::InDoubt,
                format!("expected a value, and got {other:?}"),
            )),
        }
    }

    pub(crate) fn decode_if_settled<T: DeserializeOwned>(self) -> Result<Option<T>, Error> {
        if self == Self::Pending { Ok(None) } else { self.decode().map(Some) }
    }
}
