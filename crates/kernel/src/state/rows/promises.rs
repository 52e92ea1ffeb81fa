//! Promises: who decides each, and who listens.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vatkeep_abi::{Deadline, Moment, Time};
use vatkeep_wire::{Name, Question, Tag};

use super::{Call, Counts, Holds, LARGE_BYTES, Node, Outcome, ReplyTo, outcome_bytes};
use crate::state::{CallId, ObjectId, OutcomeKey, PairId, PromiseId, Slot, VatId, key_via};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Promise {
    holds: Holds,
    pub state: PromiseState,
    pub relay: Option<Box<Relay>>,
    /// The result of the last call that was sent to it at its decider. It may be gone. Rows of 0.7 end before it.
    #[serde(deserialize_with = "super::unless_ended", skip_serializing_if = "Option::is_none")]
    pub last_call: Option<PromiseId>,
}

impl Promise {
    pub fn new(pending: Pending) -> Self {
        Self { holds: Holds::default(), state: PromiseState::Pending(pending), relay: None, last_call: None }
    }
}

impl Node for Promise {
    #[inline]
    fn is_large(&self) -> bool {
        matches!(&self.state, PromiseState::Settled(outcome) if outcome_bytes(outcome) > LARGE_BYTES)
    }

    #[inline]
    fn written_counts(&self) -> Counts {
        Counts { holds: self.holds, ..Counts::default() }
    }

    #[inline]
    fn write_counts(&mut self, counts: Counts) {
        self.holds = counts.holds;
    }
}

/// Something that a step has yet to do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Consequence {
    /// If the value is just another promise, it follows that one.
    Settle(PromiseId, Arc<Outcome>),
    /// The promise that it follows has settled.
    Follow(PromiseId),
    /// The promise has a new decider, so the calls queued on it can move on.
    Forward(PromiseId),
    /// The promise has settled, and has stored listeners.
    Tell(PromiseId),
    /// Peers are to forget the sequels that they have been sent.
    Sequels,
    /// A crank's send, and when it expires.
    Send {
        target: Slot,
        call: Call,
        expiry: Option<Moment>,
        /// That of the call. Rows of 0.6 end before it.
        #[serde(deserialize_with = "super::unless_ended")]
        sender: Option<VatId>,
    },
    Revoke(ObjectId),
    /// The calls at these places of the promise's queue have yet to move on.
    Move(PromiseId, std::ops::Range<u32>),
    /// The outcome of a dormant promise is wanted.
    Rouse(PromiseId),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Debug)]
pub(crate) enum SequelStage {
    Owed,
    /// The peer keeps it under its number until it is told to forget it.
    Sent,
}

key_via!(SequelStage, |stage: SequelStage| stage as u8, |stored: u8| match stored {
    0 => SequelStage::Owed,
    _ => SequelStage::Sent,
});

/// Where a promise that a peer passed came from.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Relay {
    pub origin: Name,
    pub hops: u8,
    /// Its row among the relays.
    pub key: Option<(PairId, Tag)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum PromiseState {
    /// It stays until it settles, held or not.
    Pending(Pending),
    /// If the value is just another promise, it [borrows](crate::graph::loans) that one's.
    Settled(Arc<Outcome>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Pending {
    pub decider: Decider,
    /// The kernel's uptime when it was made.
    pub since_s: u32,
    pub listener: Option<Listener>,
    pub more_listeners: u32,
    pub queued_calls: u32,
    pub queued_bytes: u32,
    /// It has a row among the waiters.
    pub waiter: bool,
    pub report: Option<Box<Report>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Decider {
    /// Its call is with this kernel's scheduler.
    Queued,
    /// Its call waits for that promise.
    Behind(PromiseId),
    Suspended(CallId),
    Open {
        vat: VatId,
        expiry: Expiry,
    },
    /// `entry` is the number of its call in our stream, or zero for a passed promise. `pipelined` means that calls
    /// have been sent to it.
    Peer {
        pair: PairId,
        question: Question,
        entry: u64,
        pipelined: bool,
    },
    Follows(PromiseId),
    /// It has resolved to this object, which it holds, and waits for earlier calls to drain from the old path.
    Embargo(ObjectId),
    /// It holds this import of a [parcel](super::Kind::Parcel), and no one has asked for its outcome. Unlike other pending
    /// promises it is not counted as open, and is collected like a settled one.
    Dormant(Slot),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Expiry {
    Stated(Time),
    /// It also ends with the branch that opened it.
    Default {
        uptime_ms: u64,
        branch: u32,
    },
    Span(Moment),
}

impl Expiry {
    /// Whether it never comes. A module cannot state `u64::MAX`, which means none there.
    pub fn is_endless(self) -> bool {
        matches!(self, Self::Stated(time) if time.0 >= u64::MAX - 1)
    }

    pub fn deadline(self) -> Option<Deadline> {
        match self {
            Self::Stated(time) => Some(Deadline::Wall(time)),
            Self::Span(moment) => Some(Deadline::Steady(moment)),
            Self::Default { .. } => None,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Debug, Serialize, Deserialize)]
pub(crate) enum Listener {
    Call(CallId),
    Follower(PromiseId),
    /// The promise whose embargo ends with this flush, or with this last call before it.
    Embargo(PromiseId),
    Result(PairId, u64),
    Passed(PairId, u64),
}

impl Listener {
    pub const FIRST: Self = Self::Call(CallId(0));

    pub fn peer(pair: PairId, question: Question) -> Self {
        match question {
            Question::Result(number) => Self::Result(pair, number),
            Question::Passed(number) => Self::Passed(pair, number),
        }
    }
}

key_via!(
    Listener,
    |listener| match listener {
        Listener::Call(id) => (0u8, PairId(0), id.0),
        Listener::Follower(id) => (1, PairId(0), id.0),
        Listener::Embargo(id) => (2, PairId(0), id.0),
        Listener::Result(pair, number) => (3, pair, number),
        Listener::Passed(pair, number) => (4, pair, number),
    },
    |(kind, pair, number): (u8, PairId, u64)| match kind {
        0 => Listener::Call(CallId(number)),
        1 => Listener::Follower(PromiseId(number)),
        2 => Listener::Embargo(PromiseId(number)),
        3 => Listener::Result(pair, number),
        _ => Listener::Passed(pair, number),
    }
);

/// Where a result goes besides its listeners.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Report {
    Client(OutcomeKey),
    /// A one-way send to a promise or to a peer has a result like any call, so that it is forwarded and lost like one.
    Sender {
        vat: VatId,
        label: u64,
        method: String,
    },
    /// A one-way call has returned this promise, or it is the rest of a batch's call. So the call fails if the promise does.
    Returned {
        reply: ReplyTo,
        method: String,
    },
    /// It is the result of a [batch](crate::vats::batches), and so of each item whose bit is set.
    Batch {
        open: u128,
    },
}

impl Report {
    /// That of a client's call. With no key it goes to no one, and only tells the call from a vat's, in a form that 0.7 reads.
    pub fn of_client(key: Option<OutcomeKey>) -> Self {
        key.map_or(Self::Returned { reply: ReplyTo::Nobody, method: String::new() }, Self::Client)
    }

    /// Whether a call that has yet to run is a client's, or a batch of those.
    pub fn is_clients(&self) -> bool {
        match self {
            // The empty key is the kernel's own.
            Self::Client((_, key)) => !key.is_empty(),
            Self::Returned { reply: ReplyTo::Nobody, .. } | Self::Batch { .. } => true,
            Self::Returned { .. } | Self::Sender { .. } => false,
        }
    }
}
