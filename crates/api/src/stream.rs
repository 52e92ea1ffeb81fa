//! The pipelined form. After an HTTP upgrade, each side writes one JSON object a line.
//!
//! Requests reach the kernel in line order. Each gets one answer, with its `id`, in the order in which they settle.

use std::{borrow::Cow, time::Duration};

use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::RawValue;

use crate::{Error, Json};

pub const PATH: &str = "/v1/stream";
/// The value of the `Upgrade` header.
pub const PROTOCOL: &str = "vatkeep-stream/1";
/// The header of the 101 that gives the term in which the copy serves.
pub const TERM_HEADER: &str = "vatkeep-term";
/// A stream that is opened with `method` in this header keeps the order only of calls to the same method.
pub const ORDER_HEADER: &str = "vatkeep-order";
/// With this header, any request that a follower would redirect is passed on to the leader.
pub const RELAY_HEADER: &str = "vatkeep-relay";
/// A stream that is opened with this header gets a space every [`PULSE`] or two while its bytes are coming, or wait for room,
/// and there is nothing to answer. So silence means a cut, even if pings are queued behind requests.
pub const PULSE_HEADER: &str = "vatkeep-pulse";
pub const PULSE: Duration = Duration::from_millis(100);
/// In a request, the ID of the only kernel that may serve it, or [`ANY_KERNEL`]. The answer of a kernel that has copies
/// then gives its ID and their addresses, apart by spaces.
pub const COPIES_HEADER: &str = "vatkeep-copies";
pub const ANY_KERNEL: &str = "*";
/// A process that serves also answers [`COPIES_HEADER`] with this, which is new each time that it starts.
pub const START_HEADER: &str = "vatkeep-start";
/// In a call over HTTP, the milliseconds since the first try under its key that may have reached a kernel. In a 101, it says
/// that the stream takes [`RequestLine::age_ms`], which one before 0.8 would refuse.
pub const AGE_HEADER: &str = "vatkeep-age";
/// How long a request with `after=TERM` waits for its copy to serve in a later term.
pub const STANDBY: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Op {
    Call,
    /// The outcome of the call that had `key`, or with no key, of the promise `ref`.
    Outcome,
    Pin,
    Revoke,
    /// Stops waiting for the request that has this `id`, which may then get no answer. Its call carries on.
    Cancel,
    /// Answered at once by the gateway.
    Ping,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RequestLine<'a> {
    /// Chosen by the client, and unique among its unanswered requests on this stream.
    pub id: u64,
    pub op: Op,
    #[serde(rename = "ref", borrow, default, skip_serializing_if = "Option::is_none")]
    pub target: Option<Text<'a>>,
    #[serde(borrow, default, skip_serializing_if = "Option::is_none")]
    pub method: Option<Text<'a>>,
    #[serde(borrow, default, skip_serializing_if = "Option::is_none")]
    pub key: Option<Text<'a>>,
    /// How long before this stream was opened the first try under `key` was sent, if it may have reached a kernel. Counted
    /// to the opening, it is true however long the line is held up.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub age_ms: Option<u64>,
    /// With [`Op::Outcome`]: answer only once it has settled.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub wait: bool,
    /// As the HTTP header of that name.
    #[serde(borrow, default, skip_serializing_if = "Option::is_none")]
    pub traceparent: Option<Text<'a>>,
    /// Last, so that a refusal need not read it.
    #[serde(borrow, default, skip_serializing_if = "Option::is_none")]
    pub args: Option<&'a RawValue>,
}

/// A string that is borrowed from the line unless it has escapes. (`serde` never borrows an `Option<Cow>`.)
#[derive(Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Text<'a>(#[serde(borrow)] pub Cow<'a, str>);

impl<'a> RequestLine<'a> {
    pub fn bare(id: u64, op: Op) -> Self {
        Self {
            id,
            op,
            target: None,
            method: None,
            key: None,
            age_ms: None,
            wait: false,
            args: None,
            traceparent: None,
        }
    }

    pub fn with_args(self, args: &'a Json) -> Self {
        Self { args: Some(&args.0), ..self }
    }
}

/// An HTTP response's body is the same object without `id`. With no `result`, `error` or `pending`, it is `done`.
#[derive(Debug, Deserialize)]
pub struct AnswerLine {
    /// Absent when the request's line could not be read, after which the gateway closes the stream.
    pub id: Option<u64>,
    #[serde(default, deserialize_with = "even_if_null")]
    pub result: Option<Json>,
    pub error: Option<Error>,
    #[serde(default)]
    pub pending: bool,
    /// The kernel was restored lately, and may have lost an earlier try under this key.
    pub restored: Option<Restored>,
}

/// A kernel has lost the keys that were first used between these times, which are milliseconds since 1970.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Restored {
    pub from: u64,
    pub at: u64,
}

fn even_if_null<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Json>, D::Error> {
    Json::deserialize(from).map(Some)
}
