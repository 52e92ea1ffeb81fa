//! What a copy may do between opening its store and knowing that the store is not behind its own past promises.
//!
//! It cannot tell a plain restart from an empty or rolled-back disk, so it treats every start as the worst.
//!
//! 1. It **listens** until every other copy has reported, and takes no part in Raft. Any term that it once voted in
//!    is on the candidate's disk, and any entry that it once helped to commit is on another copy's.
//! 2. It takes the highest term heard, as if it had voted in it. It now acknowledges entries, but votes only for a
//!    log as recent as the **floor**, the most recent one reported, and does not stand itself.
//! 3. It has **joined** once its own durable log reaches the floor.
//!
//! If all three restart together, the one with the most recent log joins at once, and the others may vote for it.

use std::collections::{BTreeMap, BTreeSet};

use vatkeep_store::Position;

use crate::message::{Lineage, Report};

/// Raft's order of logs.
pub(crate) fn recency(position: Position) -> (u64, u64) {
    (position.term, position.index)
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Phase {
    Listening,
    CatchingUp,
    Joined,
}

pub(crate) struct Rejoin {
    pub phase: Phase,
    /// The operator has said to go on with the copies that answer.
    pub overridden: bool,
    heard: BTreeMap<u64, Heard>,
}

struct Heard {
    latest: Report,
    lineage: Option<Lineage>,
    /// Any one report would do as a floor. The lowest stays put while a leader runs on, and falls if entries that
    /// were never synced are lost with their only holder.
    lowest_last: (u64, u64),
    /// The floor never falls below this, so a second lost disk stops the kernel rather than rewinding it.
    first_committed: (u64, u64),
}

/// What the others said, once all have spoken.
pub(crate) struct Findings {
    pub term: u64,
    pub lineages: Vec<Lineage>,
    pub all_joined: bool,
}

impl Rejoin {
    pub fn new(trusted: bool) -> Self {
        Self {
            phase: if trusted { Phase::Joined } else { Phase::Listening },
            overridden: false,
            heard: BTreeMap::new(),
        }
    }

    pub fn hear(&mut self, from: u64, report: &Report, lineage: Option<Lineage>) {
        if self.phase == Phase::Listening || self.heard.contains_key(&from) {
            let before = self.heard.get(&from);
            let heard = Heard {
                latest: report.clone(),
                lineage,
                lowest_last: recency(report.last)
                    .min(before.map_or((u64::MAX, 0), |heard| heard.lowest_last)),
                first_committed: before.map_or(recency(report.committed), |heard| heard.first_committed),
            };
            self.heard.insert(from, heard);
        }
    }

    /// The other copies: those that are wanted, and the members by the most recent log. An old disk may name members
    /// that have since left, or lack those that have joined.
    fn others(&self, this: u64, wanted: &[u64], own: (Position, BTreeSet<u64>)) -> BTreeSet<u64> {
        let known = self.heard.values().map(|heard| &heard.latest.members).chain([&own]);
        let (_, members) = known.max_by_key(|(position, _)| recency(*position)).expect("our own is there");
        members.iter().chain(wanted).copied().filter(|&copy| copy != this).collect()
    }

    pub fn waiting_for(&self, this: u64, wanted: &[u64], own: (Position, BTreeSet<u64>)) -> Vec<u64> {
        let unheard =
            |copy: &u64| self.phase == Phase::Listening && !self.overridden && !self.heard.contains_key(copy);
        self.others(this, wanted, own).into_iter().filter(unheard).collect()
    }

    pub fn findings(
        &mut self,
        this: u64,
        wanted: &[u64],
        own: (Position, BTreeSet<u64>),
    ) -> Option<Findings> {
        self.waiting_for(this, wanted, own.clone()).is_empty().then_some(())?;
        let others = self.others(this, wanted, own);
        self.heard.retain(|copy, _| others.contains(copy));
        Some(Findings {
            term: self.heard.values().map(|heard| heard.latest.term).max().unwrap_or(0),
            lineages: self.heard.values().filter_map(|heard| heard.lineage).collect(),
            all_joined: !self.heard.is_empty() && self.heard.values().all(|heard| heard.latest.joined),
        })
    }

    /// Leaves out copies that no longer answer, and entries that no copy has any more.
    pub fn take_what_there_is(&mut self, reachable: impl Fn(u64) -> bool) {
        self.overridden = true;
        self.heard.retain(|&copy, _| reachable(copy));
        self.heard.values_mut().for_each(|heard| heard.first_committed = (0, 0));
    }

    fn reaches_floor(&self, last: Position) -> bool {
        self.heard.values().all(|heard| recency(last) >= heard.lowest_last.max(heard.first_committed))
    }

    pub fn may_vote_for(&self, last: Position) -> bool {
        self.phase == Phase::Joined || (self.phase == Phase::CatchingUp && self.reaches_floor(last))
    }

    /// Returns whether this is the moment of joining.
    pub fn note_durable(&mut self, last: Position) -> bool {
        let joins = self.phase == Phase::CatchingUp && self.reaches_floor(last);
        if joins {
            self.phase = Phase::Joined;
            self.heard.clear();
        }
        joins
    }
}
