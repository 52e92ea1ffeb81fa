//! What clients and operators ask of a kernel, and its replies. The kernel and the client libraries share these, and
//! nothing else.

pub mod admin;
mod key;
mod record;

pub use key::{folded_key, is_one_key, plain_key};
pub use record::without_secrets;
mod waits;

use serde::{Deserialize, Serialize};
use vatkeep_abi::{Code, Rejection, Time};
use vatkeep_wire::Token;

use crate::admin::{AdminError, Answer, Command};

/// A CBOR body whose `{"$ref": n}` entries index `refs`.
#[derive(Clone, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
pub struct ClientValue {
    #[serde(with = "serde_bytes")]
    pub body: Vec<u8>,
    pub refs: Vec<Token>,
}

pub type ClientOutcome = Result<ClientValue, Rejection>;

/// The most bytes in an idempotency key.
pub const MAX_IDEMPOTENCY_KEY_BYTES: usize = 256;

#[derive(Clone, Debug)]
pub enum Request {
    /// Answered by [`Reply::Outcome`] once the call's result settles. Arguments are a CBOR array.
    Call {
        target: Token,
        method: String,
        args: ClientValue,
        key: Option<String>,
        /// It repeats a try from before the last restore, so it must not run as a first one.
        predates_restore: bool,
    },
    /// The outcome of the call that had this key. Unless `wait`, an open call is answered by [`Reply::Pending`].
    Outcome { target: Token, key: String, wait: bool },
    /// The outcome of a promise that a result held.
    Promise { promise: Token, wait: bool },
    /// Keeps a URL until it is revoked.
    Pin(Token),
    /// Ends one URL, and lets go of its reference.
    Revoke(Token),
    /// Only the owner's socket may send these.
    Admin(Box<Command>),
    /// A request of the operator with this name, which the record of actions gives.
    By(Box<(String, Request)>),
}

impl Request {
    /// The URL on whose authority a client asks.
    pub fn target(&self) -> Token {
        match *self {
            Self::Call { target, .. } | Self::Outcome { target, .. } => target,
            Self::Promise { promise: url, .. } | Self::Pin(url) | Self::Revoke(url) => url,
            Self::By(ref by) => by.1.target(),
            Self::Admin(_) => unreachable!("a command has the socket's authority"),
        }
    }
}

#[derive(Clone, Debug)]
pub enum Reply {
    Outcome(ClientOutcome),
    Pending,
    Done,
    /// Nothing was changed or recorded, unless it is [`Refusal::InDoubt`] or [`Refusal::Evicted`].
    Refused(Refusal),
    Admin(Box<Result<Answer, AdminError>>),
}

#[derive(Clone, PartialEq, Eq, Debug, thiserror::Error)]
pub enum Refusal {
    #[error(
        "no such URL: it never existed, belongs to another kernel, its lease has ended, or it was revoked long ago"
    )]
    UnknownUrl,
    /// In place of [`Refusal::UnknownUrl`], once the kernel has been restored. `from` is unknown if it had no backup, or
    /// that does not say.
    #[error(
        "no such URL: this kernel was last restored at {}, and may lack any URL given since {}, even a pinned one. If that \
         is so of this URL, or of one in the arguments, ask whoever gave it for a new one. Otherwise it never existed, \
         belongs to another kernel, its lease has ended, or it was revoked long ago",
        date(*at),
        from.map_or_else(|| "its backup, if it had one".into(), date)
    )]
    UrlMayBeLost { from: Option<Time>, at: Time },
    #[error("this URL was revoked")]
    UrlRevoked,
    #[error("no call has this idempotency key")]
    UnknownKey,
    /// In place of [`Refusal::UnknownKey`], for as long as a history that was lost could have known the key.
    #[error(
        "no call has this idempotency key, but the store was restored {restored_s} s ago, and lacks any key that first came \
         in the {lost_s} s before that"
    )]
    KeyMayBeLost { restored_s: u64, lost_s: u64 },
    /// For a repeat that would otherwise run as a first try.
    #[error(
        "this call was first tried before the kernel was restored, and the backup lacks its idempotency key. It may have \
         run, and was not run now. If it is safe to repeat, as a payment with an ID is, repeat it under a new key. \
         Otherwise first find out from those whom it concerns whether it ran"
    )]
    KeyLost,
    #[error("this idempotency key was used with another method or other arguments")]
    KeyReused,
    /// Backpressure. No call has the request's key, or the one that had was turned back before it ran.
    #[error("{0}; try again later")]
    Busy(Busy),
    /// The request has given up its place. Its call, if it has begun, carries on.
    #[error("too many requests are waiting, and this one gave up its place; ask again under the same key")]
    Evicted,
    #[error("{0}")]
    Invalid(String),
    /// The kernel is fenced, or its store is a copy that has not been confirmed.
    #[error("{0}")]
    Unavailable(String),
    /// The kernel was fenced after it had admitted the call. The call may have run.
    #[error("{0}")]
    InDoubt(String),
}

fn date(time: Time) -> String {
    let instant = i64::try_from(time.0).ok().and_then(|ms| jiff::Timestamp::from_millisecond(ms).ok());
    format!("{:.0}", instant.unwrap_or(jiff::Timestamp::MAX))
}

#[derive(Clone, PartialEq, Eq, Debug, thiserror::Error)]
#[error("{message}")]
pub struct Busy {
    pub cause: Shortage,
    pub message: String,
}

impl Busy {
    pub fn new(cause: Shortage, message: &str) -> Self {
        Self { cause, message: message.to_owned() }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Shortage {
    /// Calls wait for their turn with a standing delay.
    Overload,
    /// As many calls wait for their turn as may.
    DoorFull,
    DiskFull,
    OutboxFull,
    QueueFull,
}

impl Shortage {
    pub fn name(self) -> &'static str {
        match self {
            Self::Overload => "Overload",
            Self::DoorFull => "DoorFull",
            Self::DiskFull => "DiskFull",
            Self::OutboxFull => "OutboxFull",
            Self::QueueFull => "QueueFull",
        }
    }
}

/// How much the kernel needs a connection to a peer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Want {
    Nothing,
    /// Only references remain: dial slowly, to learn of a new incarnation.
    Table,
    /// Entries or resolutions are owed, either way: dial at once, and keep the link open.
    Owed,
}

/// The call was undone, or never delivered, because a queue on its way had no room.
impl From<Rejection> for Busy {
    fn from(Rejection { code, message, .. }: Rejection) -> Self {
        let cause = if code == Code::OutboxFull { Shortage::OutboxFull } else { Shortage::QueueFull };
        Self { cause, message }
    }
}

impl From<Refusal> for AdminError {
    fn from(refusal: Refusal) -> Self {
        Self(refusal.to_string())
    }
}
