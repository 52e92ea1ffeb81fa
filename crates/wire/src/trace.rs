//! Tracing cycles across kernels.
//!
//! One kernel, the tracer, asks each kernel on the path for its part of a graph, judges the whole, and acts only on
//! what it owns itself. An answer that comes by way of other kernels counts only where those could have brought about
//! the same result without lying.
//! A graph has numbers and edges, but no tag, class, method or body.

use serde::{Deserialize, Serialize};

use crate::{Incarnation, KernelId, Question, bounded::cut_after};

/// No list in a trace is longer. One that is counts as [`Trace::Lost`].
pub const MAX_SEEDS: usize = 4096;
pub const MAX_FOUND: usize = 250_000;
pub const MAX_CHANGED: usize = 1 << 18;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Debug, Serialize, Deserialize)]
pub struct Party {
    pub id: KernelId,
    pub incarnation: Incarnation,
}

/// Where to start exploring.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Debug, Serialize, Deserialize)]
pub enum Seed {
    /// One of the receiver's objects. `proof` is a one-way hash of its tag and the trace's ID, from an importer.
    Object { number: u64, proof: u64 },
    /// The promise that the receiver owes to `asker`.
    Promise { asker: Party, question: Question },
}

/// One fact about the sender's part of a graph. Nodes are numbered by the sender.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub enum Fact {
    /// The seed is this node.
    Is {
        seed: Seed,
        node: u64,
    },
    /// An object or settled promise with this many holds, not counting exports.
    Held {
        node: u64,
        holds: u64,
    },
    /// Held by a root, or a promise that can settle by itself. Not explored further.
    Anchored {
        node: u64,
    },
    /// A promise that can settle once all of its edges' ends have, or with `any`, once one has.
    Waits {
        node: u64,
        any: bool,
    },
    Edge {
        from: u64,
        to: u64,
    },
    /// The node is exported to `holder`, and was last mentioned in entry `mention`.
    Exported {
        node: u64,
        holder: Party,
        mention: u64,
    },
    /// The node stands for `seed` at `home`. The sender had sent and taken entries up to these numbers.
    Remote {
        node: u64,
        home: Party,
        seed: Seed,
        sent: u64,
        received: u64,
    },
    /// The exploration reached its limit, so some edges end in nodes that are not described.
    Truncated,
}

/// A kernel takes part in one trace of each lane, for each tracer, route and kind.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Lane {
    Patient,
    /// It runs beside an overdue patient one, and stops asking any peer that is slow.
    Hasty,
}

/// An optional lane as one byte, of which the first two values are version 2's.
mod begins {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    use super::Lane;

    pub fn serialize<S: Serializer>(lane: &Option<Lane>, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_u8(lane.map_or(0, |lane| 1 + lane as u8))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Lane>, D::Error> {
        let lanes = [None, Some(Lane::Patient), Some(Lane::Hasty)];
        lanes.get(usize::from(u8::deserialize(from)?)).copied().ok_or_else(|| Error::custom("no such lane"))
    }
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub enum Trace {
    /// The first pass. One that `begins` a trace ends the tracer's previous one of that kind and lane, by that route.
    /// Each gets one `Found` or `Lost`. A `limit` up to 2^18 counts nodes. A greater one counts facts, and asks for
    /// everything that the receiver's own roots do not reach.
    Explore {
        id: u64,
        #[serde(with = "begins")]
        begins: Option<Lane>,
        limit: u32,
        #[serde(deserialize_with = "cut_after::<MAX_SEEDS, _, _>")]
        seeds: Vec<Seed>,
    },
    /// With `more`, the tracer asks again.
    Found {
        id: u64,
        #[serde(deserialize_with = "cut_after::<MAX_FOUND, _, _>")]
        facts: Vec<Fact>,
        more: bool,
    },
    /// The second pass, once the first has finished everywhere. It ends the trace.
    Confirm { id: u64 },
    /// `changed` nodes were changed or used since they were described, and are not anchored now. `received` is how
    /// far the sender has taken the streams of the kernels that hold its nodes.
    Confirmed {
        id: u64,
        #[serde(deserialize_with = "cut_after::<MAX_CHANGED, _, _>")]
        changed: Vec<u64>,
        received: Vec<(Party, u64)>,
    },
    /// The sender has forgotten the trace, or has no room for it.
    Lost { id: u64 },
}

impl Trace {
    /// What a receiver takes it for. A list that was cut short as it was read must not be believed.
    #[must_use]
    pub fn as_received(&self) -> Self {
        match *self {
            Self::Explore { id, ref seeds, .. } if seeds.len() > MAX_SEEDS => Self::Lost { id },
            Self::Found { id, ref facts, .. } if facts.len() > MAX_FOUND => Self::Lost { id },
            Self::Confirmed { id, ref changed, .. } if changed.len() > MAX_CHANGED => Self::Lost { id },
            _ => self.clone(),
        }
    }
}
