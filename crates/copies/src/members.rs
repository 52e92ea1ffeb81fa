//! Who the copies are. Each change is one entry of the log that holds the whole new membership.
//!
//! A change takes effect once it is known to be committed, and only one is uncommitted at a time. So a copy that
//! restarts knows that all but the last change in its log are committed, with no commit index on disk. Each change
//! is followed by a repeat of itself, so that the last one soon changes nothing.
//!
//! One of three voters that is long absent is **voted out**: it becomes a learner, and so votes again once it is ready.

use std::collections::{BTreeSet, VecDeque};

use raft::eraftpb::{ConfChange, ConfChangeType, ConfState};
use serde::{Deserialize, Serialize};
use vatkeep_store::{Entry, Error, Kind, Position, Result, SHARED_FORMAT, Store};

#[derive(Clone, PartialEq, Eq, Default, Serialize, Deserialize)]
pub(crate) struct Members {
    pub voters: BTreeSet<u64>,
    /// They are sent the log, and do not vote.
    pub learners: BTreeSet<u64>,
    /// This entry repeats the one before.
    pub repeat: bool,
    /// There for good, from the first change that this release makes. See [`crate::forks`].
    pub guard: Option<Guard>,
    /// The format that is in force from this entry on. Earlier programs write none.
    pub format: u32,
    pub tokens: Tokens,
}

/// Whether two voters may leave [tokens](crate::Core::stop_token), and whether any that they have left may be good.
#[derive(Clone, Copy, PartialEq, Eq, Default, Serialize, Deserialize)]
pub(crate) enum Tokens {
    #[default]
    None,
    Allowed,
    /// From this entry on.
    Lapsing(Position),
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Guard {
    /// The first entry that had one. Copies need not agree on the digests of earlier entries.
    pub since: u64,
    /// Of the log before this entry, at which the store's begins anew.
    pub digest: Option<u64>,
}

/// So many voters lose nothing with a disk. No change leaves fewer.
pub(crate) const PAIR: usize = 2;
/// So many may vote one of their number out.
pub(crate) const THREE: usize = 3;
/// So many voters outlast two faults.
pub(crate) const FOUR: usize = 4;

pub(crate) fn quorum(voters: usize) -> usize {
    voters / 2 + 1
}

/// Whether a log leaves just two voters, and how surely.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Pairing {
    None,
    /// It holds the repeat of that change, which may not be committed.
    Repeated,
    /// That is committed, so both have had it, and no other copy can be elected.
    Settled,
}

impl Members {
    pub fn decode(data: &[u8]) -> Result<Self> {
        // Earlier releases wrote up to three fields fewer.
        postcard::from_bytes(&[data, &[0; 3]].concat())
            .map_err(|_| Error::Damaged("its list of copies is malformed".into()))
    }

    pub fn all(&self) -> impl Iterator<Item = u64> {
        self.voters.iter().chain(&self.learners).copied()
    }

    /// How many followers a commit needs.
    pub fn helpers(&self) -> usize {
        quorum(self.voters.len()) - 1
    }

    pub fn conf_state(&self) -> ConfState {
        ConfState::from((self.voters.iter().copied(), self.learners.iter().copied()))
    }

    /// The one step, if any, that leads from these members to `next`.
    pub fn change_to(&self, next: &Self) -> Option<ConfChange> {
        let step = |change_type, node_id: Option<u64>| {
            Some(ConfChange { change_type, node_id: node_id?, ..Default::default() })
        };
        step(ConfChangeType::AddNode, next.voters.difference(&self.voters).next().copied())
            .or(step(
                ConfChangeType::AddLearnerNode,
                next.learners.difference(&self.learners).next().copied(),
            ))
            .or(step(
                ConfChangeType::RemoveNode,
                self.all().find(|&copy| !next.all().any(|kept| kept == copy)),
            ))
    }

    /// The leader's next step towards `wanted`. A copy votes only once every newcomer is `ready`, so that the voters
    /// soon reach their number. A dead copy is removed first, because a newcomer must hear from every member.
    pub fn next(
        &self,
        leader: u64,
        wanted: &[u64],
        reachable: impl Fn(u64) -> bool,
        ready: impl Fn(u64) -> bool,
    ) -> Option<Self> {
        let mut next = Self { repeat: false, ..self.clone() };
        let unwanted = |&copy: &u64| copy != leader && !wanted.contains(&copy);
        let complete = wanted.iter().all(|copy| self.voters.contains(copy));
        let others_answer =
            || self.voters.iter().all(|&copy| copy == leader || unwanted(&copy) || reachable(copy));
        let may_shrink = wanted.len() >= PAIR && self.voters.len() > PAIR;
        let removable = |&copy: &u64| {
            self.learners.contains(&copy) || (may_shrink && others_answer() && (complete || !reachable(copy)))
        };
        if !self.repeat {
            next.repeat = true;
        } else if let Some(copy) = self.all().filter(unwanted).find(removable) {
            next.voters.remove(&copy);
            next.learners.remove(&copy);
        } else if let Some(&copy) = wanted.iter().find(|&&copy| !self.all().any(|member| member == copy)) {
            next.learners.insert(copy);
        } else if self.learners.iter().all(|&copy| ready(copy)) {
            next.voters.insert(next.learners.pop_first()?);
        } else {
            return None;
        }
        Some(next)
    }

    /// With one of three voters made a learner, if just those three are wanted.
    pub fn voting_out(&self, absent: u64, wanted: &[u64]) -> Option<Self> {
        let are_three = self.voters.len() == THREE && self.voters == wanted.iter().copied().collect();
        let mut next = Self { repeat: false, learners: [absent].into(), ..self.clone() };
        (are_three && self.repeat && self.learners.is_empty() && next.voters.remove(&absent)).then_some(next)
    }
}

/// The members in force, and the changes to them that the log holds.
pub(crate) struct History {
    pub current: Members,
    pub since: Position,
    pending: VecDeque<(Position, Members)>,
}

impl History {
    /// `committed` is an entry that is known to be so.
    pub fn read(store: &Store, founder: Option<u64>, committed: Position) -> Result<Self> {
        let checkpoint = store.snapshot();
        let current = match &checkpoint.members()[..] {
            [] => Members { voters: founder.into_iter().collect(), repeat: true, ..Members::default() },
            data => Members::decode(data)?,
        };
        let mut history = Self { current, since: checkpoint.position(), pending: VecDeque::new() };
        store.later_members()?.iter().try_for_each(|entry| history.note(entry))?;
        while history.pending.len() > 1 || history.pending.front().is_some_and(|(at, _)| *at == committed) {
            history.apply_next(u64::MAX);
        }
        Ok(history)
    }

    /// Call for each entry that is appended.
    pub fn note(&mut self, entry: &Entry) -> Result<()> {
        while self.pending.pop_back_if(|(position, _)| position.index >= entry.position.index).is_some() {}
        if entry.kind == Kind::Members {
            self.pending.push_back((entry.position, Members::decode(&entry.data)?));
        }
        Ok(())
    }

    /// Puts the next change in force, if it is at or before `committed`. Returns the members that it replaced.
    pub fn apply_next(&mut self, committed: u64) -> Option<Members> {
        let (since, next) = self.pending.pop_front_if(|(position, _)| position.index <= committed)?;
        self.since = since;
        Some(std::mem::replace(&mut self.current, next))
    }

    fn last(&self) -> &Members {
        self.pending.back().map_or(&self.current, |(_, members)| members)
    }

    pub fn guarded_since(&self) -> Option<u64> {
        Some(self.last().guard?.since)
    }

    /// At the end of the log.
    pub fn format(&self) -> u32 {
        self.last().format.max(SHARED_FORMAT)
    }

    /// At the end of the log.
    pub fn tokens(&self) -> Tokens {
        self.last().tokens
    }

    /// And the log holds no change to them.
    pub fn has_four_voters(&self) -> bool {
        let voters = &self.current.voters;
        voters.len() == FOUR && self.pending.iter().all(|(_, members)| members.voters == *voters)
    }

    pub fn pairing(&self) -> Pairing {
        let voters = &self.current.voters;
        let mut pending = self.pending.iter().map(|(_, members)| members);
        if voters.len() != PAIR || pending.clone().any(|members| members.voters != *voters) {
            Pairing::None
        } else if self.current.repeat {
            Pairing::Settled
        } else if pending.any(|members| members.repeat) {
            Pairing::Repeated
        } else {
            Pairing::None
        }
    }

    pub fn is_being_voted_out(&self, copy: u64) -> bool {
        self.current.voters.contains(&copy)
            && self.pending.iter().any(|(_, next)| next.learners.contains(&copy))
    }

    /// Whether the log leaves two voters, now or soon, and this copy is not one of them.
    pub fn is_outside_pair(&self, copy: u64) -> bool {
        let mut all = self.pending.iter().map(|(_, members)| members).chain([&self.current]);
        all.any(|members| members.voters.len() == PAIR && !members.voters.contains(&copy))
    }

    pub fn possible_voters(&self) -> BTreeSet<u64> {
        self.pending
            .iter()
            .flat_map(|(_, members)| &members.voters)
            .chain(&self.current.voters)
            .copied()
            .collect()
    }

    /// Every copy that may be a member, and a position up to which the log bears that out.
    pub fn possible(&self) -> (Position, BTreeSet<u64>) {
        let pending = self.pending.iter().flat_map(|(_, members)| members.all());
        let position = self.pending.back().map_or(self.since, |&(position, _)| position);
        (position, self.current.all().chain(pending).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pair_never_shrinks_to_one_voter() {
        let pair = Members { voters: [1, 2].into(), repeat: true, ..Members::default() };
        let next = pair.next(1, &[1, 3, 4], |_| false, |_| false).unwrap();
        assert_eq!((next.voters, next.learners), ([1, 2].into(), [3].into()));
    }
}
