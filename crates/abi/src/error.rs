//! Rejections. Only a kernel makes one: a program can only throw, which is always [`Code::Threw`].

use std::fmt;

use serde::{Deserialize, Serialize};

/// Why a promise was rejected. Names and order are part of the stored and wire formats: add only at the end.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Debug, Serialize, Deserialize)]
pub enum Code {
    /// The program returned an error, or rejected a promise that it had left open.
    Threw,
    /// The program panicked, overflowed its stack or misused the host.
    Trapped,
    OutOfFuel,
    OutOfMemory,
    NoSuchMethod,
    BadArguments,
    /// The name was forged, its object is gone, or its home is not on the roster.
    NoSuchObject,
    /// The call was sent to a promise that was rejected, or fulfilled with something other than an object.
    BadTarget,
    /// The object's vat revoked it.
    Revoked,
    VatTerminated,
    /// The promise was left open past its deadline. With [`Effect::DidNotRun`], the call expired before it had left.
    Overdue,
    /// The promise's resolver was dropped.
    Abandoned,
    /// The promise waits on itself.
    Cycle,
    /// The deciding kernel restarted. `state_lost` means that its incarnation has ended.
    PeerRestarted {
        state_lost: bool,
    },
    /// An operator retired the peer.
    PeerRetired,
    /// The outbox to the target's kernel is full, or too far behind for the call's expiry. Try again later.
    OutboxFull,
    /// The queue of the target's vat or promise is full. Try again later.
    QueueFull,
}

impl Code {
    /// The stable name that clients and operators see.
    pub fn name(self) -> &'static str {
        match self {
            Self::Threw => "Threw",
            Self::Trapped => "Trapped",
            Self::OutOfFuel => "OutOfFuel",
            Self::OutOfMemory => "OutOfMemory",
            Self::NoSuchMethod => "NoSuchMethod",
            Self::BadArguments => "BadArguments",
            Self::NoSuchObject => "NoSuchObject",
            Self::BadTarget => "BadTarget",
            Self::Revoked => "Revoked",
            Self::VatTerminated => "VatTerminated",
            Self::Overdue => "Overdue",
            Self::Abandoned => "Abandoned",
            Self::Cycle => "Cycle",
            Self::PeerRestarted { .. } => "PeerRestarted",
            Self::PeerRetired => "PeerRetired",
            Self::OutboxFull => "OutboxFull",
            Self::QueueFull => "QueueFull",
        }
    }

    /// Whether this is backpressure, which passes.
    pub fn is_backpressure(self) -> bool {
        matches!(self, Self::OutboxFull | Self::QueueFull)
    }
}

/// What became of the call whose result was rejected.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Effect {
    /// It changed nothing: it was never delivered, or its first crank was rolled back.
    DidNotRun,
    /// At least one of its cranks committed.
    Ran,
    /// It may have run, and the kernel that knows is gone.
    InDoubt,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Rejection {
    pub code: Code,
    pub effect: Effect,
    pub message: String,
    /// CBOR that a program threw, with no references; otherwise empty.
    #[serde(with = "serde_bytes")]
    pub data: Vec<u8>,
}

impl Rejection {
    pub fn new(code: Code, effect: Effect, message: impl Into<String>) -> Self {
        Self { code, effect, message: message.into(), data: Vec::new() }
    }
}

impl fmt::Display for Effect {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::DidNotRun => "did not run",
            Self::Ran => "ran",
            Self::InDoubt => "in doubt",
        })
    }
}

impl fmt::Display for Rejection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({}): {}", self.code.name(), self.effect, self.message)
    }
}

impl std::error::Error for Rejection {}
