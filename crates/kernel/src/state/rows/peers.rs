//! Peers, their streams and tables, and what broke when one ended.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use vatkeep_abi::{Code, Time};
use vatkeep_wire::{Incarnation, KernelId, Mark, reconcile::Digest};

use crate::state::{ObjectId, PairId, PromiseId, Slot, VatId};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PeerRow {
    /// The latest incarnation that the peer itself has shown us.
    pub latest: Incarnation,
    pub retired: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ContestRow {
    pub contest: vatkeep_wire::Contest,
    /// The start of the peer that made the reservation.
    pub boot: u64,
    pub incarnation: Incarnation,
    /// That of the peer's mark which was saved here by then.
    pub saved_branch: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub(crate) enum Standing {
    /// Only a third party has named this incarnation. It never existed if the live one acknowledges entry `ping`.
    Rumoured {
        ping: Option<u64>,
    },
    Live,
    Ended(Code),
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Load {
    pub entries: u64,
    pub bytes: u64,
}

impl Load {
    pub fn fits(self, entries: u64, bytes: u64) -> bool {
        self.entries <= entries && self.bytes <= bytes
    }

    /// How much it takes of whichever limit it is nearer to.
    pub fn percent_of(self, entries: u64, bytes: u64) -> u64 {
        let percent = |used: u64, limit: u64| used.saturating_mul(100) / limit.max(1);
        percent(self.entries, entries).max(percent(self.bytes, bytes))
    }
}

impl std::ops::Add for Load {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Self { entries: self.entries + other.entries, bytes: self.bytes + other.bytes }
    }
}

impl std::ops::Sub for Load {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        Self { entries: self.entries - other.entries, bytes: self.bytes - other.bytes }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PairRow {
    pub peer: KernelId,
    pub incarnation: Incarnation,
    pub standing: Standing,
    pub sent: u64,
    pub acknowledged: u64,
    /// The key of the outbox's first chunk.
    pub first_chunk: u64,
    pub outbox_bytes: u64,
    /// No later entry has left, unless `open`: then a connection is or was up, and any may have.
    pub left: u64,
    pub open: bool,
    pub received: u64,
    pub mark: Option<Mark>,
    /// No import has had a greater number, which saves looking up new ones.
    pub highest_import: u64,
    pub imports: Digest,
    pub exports: Digest,
    /// Pending promises that the peer decides.
    pub awaited: u64,
    /// Our claims that the peer has not answered.
    pub claims: u64,
    /// Answers, passed promises and pins, all of which only the peer or its end can let go.
    pub held: u64,
    /// What each vat has sent past the limit since the outbox last had room.
    pub overdrafts: Vec<(VatId, Load)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SavedPair {
    pub row: PairRow,
    /// While it is connected, the marks that it was given since the peer was last heard. Rows before format 5 end without it.
    #[serde(deserialize_with = "super::unless_ended")]
    pub given: Option<Given>,
    /// How many earlier pairs with its party have ended. With none given, its imports go by the pair, as in 0.7.
    #[serde(deserialize_with = "super::unless_ended")]
    pub generation: Option<u32>,
}

/// What a pair can drain in time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Drainable {
    /// Bytes, at one window in each round trip.
    pub by_window: u64,
    /// Bytes, at the rate that it showed when it was last full. Rows of 0.6 end before this.
    #[serde(deserialize_with = "super::unless_ended")]
    pub by_line: Option<u64>,
    /// Entries at their cost, by its earlier backlogs.
    #[serde(deserialize_with = "super::unless_ended")]
    pub entries: Option<u64>,
    /// What `entries` was until the last backlog, and the uptime when that drained. Rows of 0.7 end before these.
    #[serde(deserialize_with = "super::unless_ended")]
    pub earlier_entries: Option<u64>,
    #[serde(deserialize_with = "super::unless_ended")]
    pub drained_at_s: u32,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub(crate) struct ExportRow {
    /// The last entry that mentioned it; zero if only a claim made the row.
    pub mention: u64,
    /// As in the object's row, so that comparing tables reads no object.
    pub born: u32,
}

/// Where a peer's calls to one of its questions go: to a promise, or straight to the object that the call returned as it
/// arrived. It is stored as the ID, with the top bit set for an object's.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(from = "u64", into = "u64")]
pub(crate) struct Answer(pub Slot);

impl Answer {
    const OBJECT: u64 = 1 << 63;

    pub fn promise(self) -> Option<PromiseId> {
        if let Slot::Promise(id) = self.0 { Some(id) } else { None }
    }
}

impl From<u64> for Answer {
    fn from(stored: u64) -> Self {
        Self(stored.checked_sub(Self::OBJECT).map_or(PromiseId(stored).into(), |id| ObjectId(id).into()))
    }
}

impl From<Answer> for u64 {
    fn from(answer: Answer) -> Self {
        answer.promise().map_or(answer.0.number() | Answer::OBJECT, |id| id.0)
    }
}

/// The newest marks that a peer was given on one connection. A machine that is rolled back with its memory writes the
/// same positions again, in the same branch, and only their nonces differ.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Given {
    /// Every mark from this position on is listed.
    since: u64,
    marks: VecDeque<(u64, u32)>,
}

impl Given {
    /// More than are sent down a dead connection before its silence or its credit stops them.
    const MOST: usize = 1024;

    pub fn since(since: u64) -> Self {
        Self { since, marks: VecDeque::new() }
    }

    pub fn note(&mut self, position: u64, nonce: u32) {
        if self.marks.back() != Some(&(position, nonce)) {
            if self.marks.len() == Self::MOST {
                self.since = self.marks.pop_front().map_or(self.since, |(oldest, _)| oldest + 1);
            }
            self.marks.push_back((position, nonce));
        }
    }

    pub fn newest(&self) -> Option<(u64, u32)> {
        self.marks.back().copied()
    }

    /// Becomes the part of `all` from `position` on.
    pub fn copy(&mut self, all: &Self, position: u64) {
        self.since = all.since.max(position);
        self.marks.clear();
        for mark in all.marks.iter().rev().take_while(|(other, _)| *other >= position) {
            self.marks.push_front(*mark);
        }
    }

    pub fn rules_out(&self, position: u64, nonce: u32) -> bool {
        position >= self.since && !self.marks.contains(&(position, nonce))
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub import: ObjectId,
    /// The giver and pin to release.
    pub giver: Option<(PairId, u64)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Unconfirmed {
    /// The key of its first claim.
    pub claim: (PairId, u64),
    /// Each of these has a pin on it that waits for a claim.
    pub givers: Vec<PairId>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Missing {
    /// The entry that reported it, which was its last mention.
    pub entry: u64,
    pub reported: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Letter {
    pub at: Time,
    pub pair: PairId,
    pub number: u64,
    #[serde(with = "serde_bytes")]
    pub entry: Vec<u8>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum BreakKind {
    Import,
    Export,
    Promise,
}

/// One slice's worth of what broke when a pair ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Breaks {
    pub at: Time,
    pub pair: PairId,
    pub kind: BreakKind,
    pub locals: Vec<u64>,
}
