//! What a link carries between two kernels. Each direction is one stream of entries, numbered from 1, that belongs
//! to a pair of incarnations and outlives every connection.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Incarnation, Tag};

/// A point in the sender's history that only the sender can have made. The receiver saves the newest one and hands
/// it back in its next [`Hello`]. A kernel that is handed a true mark from outside its own history has been rolled
/// back or copied, and fences itself.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Mark {
    /// Each boot starts a branch. Its number is random, but for a part by which earlier incarnations know it.
    /// It may differ for each receiver.
    pub branch: u64,
    /// It rises with the records that the sender has committed.
    pub position: u64,
    pub proof: Tag,
}

/// The first message each way on a connection. Neither side waits for the other's.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Hello {
    pub incarnation: Incarnation,
    /// The receiver's incarnation, as the sender last met it. The fields below are about that one.
    pub knows: Incarnation,
    /// The last entry that the sender has durably taken from the receiver's stream.
    pub received: u64,
    /// The last entry of the sender's own stream that the receiver has acknowledged.
    pub acknowledged: u64,
    pub mark: Option<Mark>,
    /// The sender is fenced, or its store is a copy that its peers have not all answered yet. It wants only the reply, and will carry
    /// no traffic on this connection, so the receiver changes nothing.
    pub probe: bool,
}

/// The sender has retired the receiver.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Retirement {
    /// The sender's incarnation.
    pub by: Incarnation,
}

/// Two stores of one kernel are rivals. The first to have a mark saved by `arbiter` wins.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Contest {
    pub id: u64,
    pub arbiter: crate::KernelId,
}

/// Consecutive entries of a stream. `first` must be the next number that the connection has not yet carried.
#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Batch {
    pub first: u64,
    pub count: u32,
    pub mark: Mark,
    /// Each entry is its length as a varint, then its postcard encoding.
    pub entries: Bytes,
}

impl Batch {
    /// No entry is longer, so no batch need be.
    pub const MAX_BYTES: usize = 4 << 20;
}

/// Every entry up to `received` has been run, rejected or durably queued. Repeats are harmless.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Ack {
    pub received: u64,
    pub mark: Mark,
}
