//! What lets copies outlast one that silently goes back to an earlier state, its memory included.
//!
//! Any two quorums of two voters, or of four, share two copies, and one of those has not gone back. Those of three share
//! one, so there the third must not be behind. That is enough for a follower. But a
//! leader that goes back **forks** its term: it writes other entries with the same indexes and term, which Raft takes
//! for the same entries. So each of Raft's messages carries a [`Proof`], and:
//!
//! 1. Entries match only if the digests of the logs up to them do.
//! 2. A follower gives up no entry for the leader that wrote it.
//! 3. A leader that hears of an entry of its term that it lacks has gone back. It counts no such answer, and rejoins.
//! 4. A vote counts if the candidate holds the voter's log, or a later term. One from a rival branch counts only
//!    once that branch is known to have nothing confirmed: see [`rivals_count`].

#[cfg(test)]
mod model;

use serde::{Deserialize, Serialize};
use vatkeep_store::Position;

use crate::members::quorum;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Proof {
    /// See [`crate::members::Guard::since`].
    pub since: u64,
    /// The end of the sender's log.
    pub last: Position,
    pub last_digest: Option<u64>,
    /// The entry that the message rests on: the one before those that it brings, the last that was acknowledged, or in
    /// an election the last that is committed.
    pub index: u64,
    pub digest: Option<u64>,
    pub followed: Followed,
    /// The sender knows that the term of `last` has been forked.
    pub is_forked: bool,
}

/// Terms in which this copy followed another: the latest, and that of its last entry. It is a **witness** of those.
#[derive(Clone, Copy, PartialEq, Default, Serialize, Deserialize)]
pub(crate) struct Followed([u64; 2]);

impl Followed {
    pub fn has(self, term: u64) -> bool {
        self.0.contains(&term)
    }

    pub fn with(self, term: u64, last_term: impl FnOnce() -> u64) -> Self {
        if self.has(term) {
            return self;
        }
        Self([term, Some(last_term()).filter(|&last| self.has(last)).unwrap_or(0)])
    }
}

/// This copy's log beside another's, up to some index.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Likeness {
    Same,
    Differs,
    /// This one is shorter.
    Absent,
    /// One of the two no longer has that digest, so the index is committed there.
    Unknown,
}

impl Likeness {
    pub fn is_lacking(self) -> bool {
        matches!(self, Self::Differs | Self::Absent)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Vote {
    /// The candidate has all that the voter may have helped to confirm.
    Agrees,
    Rival,
    /// It was given to a state that the candidate has lost.
    Void,
}

/// `likeness` is the candidate's log beside the whole of the voter's.
pub(crate) fn weigh(candidate: Position, committed: u64, voter: Position, likeness: Likeness) -> Vote {
    if voter.term > candidate.term {
        Vote::Void
    } else if voter.term < candidate.term || voter.index <= committed || likeness == Likeness::Same {
        Vote::Agrees
    } else {
        Vote::Rival
    }
}

/// A fork shows that the copy which went back is that term's leader, so what its witnesses say is true. With this many
/// of them on the candidate's side, too few copies are left to have confirmed anything on another.
pub(crate) fn rivals_count(voters: usize, agreeing_witnesses: usize, is_forked: bool) -> bool {
    is_forked && agreeing_witnesses + quorum(voters) > voters
}
