//! The one error that clients see. Codes are stable: add new ones, and never rename one.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use vatkeep_abi::{Effect, Rejection};
use vatkeep_requests::{Refusal, Shortage};

use crate::{Json, transcode};

macro_rules! codes {
    ($($(#[$doc:meta])* $name:ident = $status:literal,)*) => {
        /// Why a call or request failed. The codes from `Threw` to `QueueFull` are the kernel's rejections.
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Debug)]
        #[non_exhaustive]
        pub enum Code { $($(#[$doc])* $name,)* }

        impl Code {
            pub const ALL: &[Code] = &[$(Self::$name,)*];

            pub fn name(self) -> &'static str {
                match self { $(Self::$name => stringify!($name),)* }
            }

            pub fn http_status(self) -> u16 {
                match self { $(Self::$name => $status,)* }
            }

            fn named(name: &str) -> Self {
                match name { $(stringify!($name) => Self::$name,)* _ => Self::Unknown }
            }
        }
    };
}

// A rejection is a call's final outcome, so none has a 5xx status, which proxies and HTTP libraries would retry.
codes! {
    Threw = 422,
    Trapped = 422,
    OutOfFuel = 422,
    OutOfMemory = 422,
    NoSuchMethod = 422,
    BadArguments = 422,
    NoSuchObject = 422,
    BadTarget = 422,
    Revoked = 422,
    VatTerminated = 422,
    Overdue = 422,
    Abandoned = 422,
    Cycle = 422,
    PeerRestarted = 422,
    PeerRetired = 422,
    OutboxFull = 422,
    QueueFull = 422,
    /// The call returned a value that has no JSON form, or that does not fit the type asked for.
    BadResult = 422,
    BadRequest = 400,
    TooLarge = 413,
    TooDeep = 400,
    /// Nothing is served at this path with this HTTP method.
    NoSuchRoute = 404,
    UnknownUrl = 404,
    UrlRevoked = 410,
    UnknownKey = 404,
    /// The idempotency key was used with another method or other arguments.
    KeyReused = 409,
    /// The call was first tried before a restore, whose backup lacks its key. It may have run, and was not run again.
    KeyLost = 409,
    /// Backpressure.
    Busy = 429,
    /// This copy follows another, named in [`Error::leader`].
    NotLeader = 307,
    /// The kernel is starting, fenced or without a leader, or cannot be reached.
    Unavailable = 503,
    /// The connection or the kernel stopped before the answer came.
    Interrupted = 503,
    /// The client's own time limit passed.
    TimedOut = 504,
    /// The kernel or node refused an admin command.
    AdminRefused = 400,
    /// A code from a later version.
    Unknown = 500,
}

impl fmt::Display for Code {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl Serialize for Code {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(self.name())
    }
}

impl<'de> Deserialize<'de> for Code {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        String::deserialize(from).map(|name| Self::named(&name))
    }
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize, thiserror::Error)]
#[error("{code} ({effect}): {message}")]
pub struct Error {
    pub code: Code,
    /// What became of the call, by any try under its key. Whoever has not seen the key says [`Effect::InDoubt`].
    pub effect: Effect,
    pub message: String,
    /// Whether the same request, under the same key, may get another answer later.
    pub retry: bool,
    /// What the program threw, besides its message.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub data: Option<Json>,
    /// With [`Code::PeerRestarted`]: whether that kernel's incarnation has ended.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub state_lost: Option<bool>,
    /// With [`Code::NotLeader`]: the leader's address.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub leader: Option<String>,
}

impl Error {
    pub fn new(code: Code, effect: Effect, message: impl Into<String>) -> Self {
        let retry = matches!(
            code,
            Code::Busy | Code::NotLeader | Code::Unavailable | Code::Interrupted | Code::TimedOut
        );
        Self { code, effect, message: message.into(), retry, data: None, state_lost: None, leader: None }
    }

    /// A request that changed nothing.
    pub fn refused(code: Code, message: impl Into<String>) -> Self {
        Self::new(code, Effect::DidNotRun, message)
    }

    /// A request that may or may not have reached the kernel's log.
    pub fn interrupted(message: impl Into<String>) -> Self {
        Self::new(Code::Interrupted, Effect::InDoubt, message)
    }

    pub fn in_doubt(self) -> Self {
        Self { effect: Effect::InDoubt, ..self }
    }

    /// Whether this is the call's own final outcome, and not a failure to submit it or to learn of it.
    pub fn is_outcome(&self) -> bool {
        self.code <= Code::BadResult && !self.retry
    }

    /// Whether this try was turned away before it was admitted. It changed nothing, but an earlier one may have.
    pub fn is_turned_away(&self) -> bool {
        use Code::*;
        matches!(
            self.code,
            NotLeader | Unavailable | UnknownUrl | UrlRevoked | BadRequest | TooLarge | TooDeep | NoSuchRoute
        )
    }

    /// Whether the kernel turned the request away because something was full.
    pub fn is_backpressure(&self) -> bool {
        self.retry && matches!(self.code, Code::Busy | Code::OutboxFull | Code::QueueFull)
    }

    pub fn http_status(&self) -> u16 {
        if self.is_backpressure() { 429 } else { self.code.http_status() }
    }
}

/// A vat says with `repeat` that its error is not the last word, and that the work may have been done.
fn says_to_repeat(data: &Json) -> bool {
    #[derive(Deserialize)]
    struct Advice {
        repeat: bool,
    }
    // Serde would also read it from a list.
    data.as_str().starts_with('{') && serde_json::from_str(data.as_str()).is_ok_and(|it: Advice| it.repeat)
}

impl From<Rejection> for Error {
    fn from(rejection: Rejection) -> Self {
        let Rejection { code, effect, message, data } = rejection;
        // Data is truncated at the text limit, which may leave it unreadable; the message still stands.
        let data = if data.is_empty() { None } else { transcode::to_json(&data, &[]).ok() };
        let effect = if data.as_ref().is_some_and(says_to_repeat) { Effect::InDoubt } else { effect };
        Self {
            retry: code.is_backpressure() && effect == Effect::DidNotRun,
            data,
            state_lost: match code {
                vatkeep_abi::Code::PeerRestarted { state_lost } => Some(state_lost),
                _ => None,
            },
            ..Self::new(Code::named(code.name()), effect, message)
        }
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        let code = match &refusal {
            Refusal::UnknownUrl | Refusal::UrlMayBeLost { .. } => Code::UnknownUrl,
            Refusal::UrlRevoked => Code::UrlRevoked,
            Refusal::UnknownKey | Refusal::KeyMayBeLost { .. } => Code::UnknownKey,
            Refusal::KeyReused => Code::KeyReused,
            Refusal::KeyLost => return Self::new(Code::KeyLost, Effect::InDoubt, refusal.to_string()),
            Refusal::Busy(busy) => {
                let code = match busy.cause {
                    Shortage::Overload | Shortage::DoorFull | Shortage::DiskFull => Code::Busy,
                    Shortage::OutboxFull => Code::OutboxFull,
                    Shortage::QueueFull => Code::QueueFull,
                };
                return Self { retry: true, ..Self::refused(code, refusal.to_string()) };
            }
            Refusal::Evicted => return Self::new(Code::Busy, Effect::InDoubt, refusal.to_string()),
            Refusal::Invalid(_) => Code::BadRequest,
            Refusal::Unavailable(_) => Code::Unavailable,
            Refusal::InDoubt(why) => return Self::interrupted(why),
        };
        Self::refused(code, refusal.to_string())
    }
}
