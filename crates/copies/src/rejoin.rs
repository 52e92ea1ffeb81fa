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
//!
//! A copy that has a [`Pledge`] knows its own past promises, and need hear from only one other. It has one from its
//! own memory if it lost its store to damage, or from another copy's if its last process stopped cleanly.
//!
//! Step 1 rests on the other disks. So an empty voter does not go on beside a second one, unless that has a pledge.
//!
//! Beyond that, a copy stands in for one that is not heard only by what is in memory, and never by what a disk says.
//!
//! With four voters, two others have all that this copy helped to do. So any two that have joined will do in step 1.
//!
//! With two voters, the other has all of it, and any change of the voters too. So it alone will do, if the more recent of
//! the two logs leaves those two, and it [vouches](Rejoin::vouches_to), or either has the [token](crate::Core::stop_token)
//! of its last stop. Otherwise both may have gone back to before the third voted again, so they wait for it.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
};

use vatkeep_store::Position;

use crate::{
    Config,
    members::Pairing,
    message::{Lineage, Pledge, Report},
};

/// One of four that has been heard, and is then silent for this long, has gone.
const GONE_TICKS: u64 = 60;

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
    /// The part of the floor that comes from pledges.
    pledged: (u64, u64),
    /// See [`crate::forks`]. The longest log of that term may be one that cannot be elected, so it is no floor.
    pub forked_term: Option<u64>,
    /// The other voters, if listening found that there are three.
    other_three: BTreeSet<u64>,
}

/// What this copy knows of itself.
pub(crate) struct Own<'a> {
    pub config: &'a Config,
    /// See [`Report::members`].
    pub members: (Position, BTreeSet<u64>),
    pub last: Position,
    pub pledge: Option<Pledge>,
    pub has_four_voters: bool,
    pub pairing: Pairing,
    /// See [`crate::Core::stop_token`].
    pub is_as_left: bool,
    /// Those of the members that may vote.
    pub voters: BTreeSet<u64>,
}

struct Heard {
    latest: Report,
    /// That of the last entries that it reported. The positions below mean nothing in any other.
    lineage: Option<Lineage>,
    /// Any one report would do as a floor. The lowest stays put while a leader runs on, and falls if entries that
    /// were never synced are lost with their only holder.
    lowest_last: (u64, u64),
    /// The floor never falls below this, so a second lost disk stops the kernel rather than rewinding it.
    first_committed: (u64, u64),
}

/// What the others said, once enough have spoken.
pub(crate) struct Findings {
    pub term: u64,
    /// Of the copies that have entries.
    pub lineages: Vec<Lineage>,
    pub floor: (u64, u64),
    /// This copy may vote, and so may another whose store is empty or marked.
    pub has_doubtful_partner: bool,
}

impl Rejoin {
    pub fn new(trusted: bool) -> Self {
        Self {
            phase: if trusted { Phase::Joined } else { Phase::Listening },
            overridden: false,
            heard: BTreeMap::new(),
            pledged: (0, 0),
            forked_term: None,
            other_three: BTreeSet::new(),
        }
    }

    /// `lineage` is that of its entries, if it has any.
    pub fn hear(&mut self, from: u64, report: &Report, lineage: Option<Lineage>) {
        if self.phase == Phase::Listening
            || self.heard.contains_key(&from)
            || self.other_three.contains(&from)
        {
            let before = self.heard.get(&from);
            let is_another = |before: &Heard| before.lineage.zip(lineage).is_some_and(|(was, is)| was != is);
            let before = before.filter(|before| self.phase != Phase::Listening || !is_another(before));
            // What one of four said before it had joined is not what makes it a stand-in for the last.
            let may_stand_in = report.outlook.is_some_and(|it| it.has_four_voters) && report.has_joined();
            let lowest = before.filter(|before| before.latest.has_joined() || !may_stand_in);
            let heard = Heard {
                latest: report.clone(),
                lineage: lineage.or(before.and_then(|heard| heard.lineage)),
                lowest_last: recency(report.last)
                    .min(lowest.map_or((u64::MAX, 0), |heard| heard.lowest_last)),
                first_committed: before.map_or(recency(report.committed), |heard| heard.first_committed),
            };
            self.heard.insert(from, heard);
        }
    }

    pub fn forget(&mut self, copy: u64) {
        self.heard.remove(&copy);
    }

    /// The other copies: those that are wanted, and the members by the most recent log. An old disk may name members
    /// that have since left, or lack those that have joined.
    fn others(&self, own: &Own) -> BTreeSet<u64> {
        let known = self.heard.values().map(|heard| &heard.latest.members).chain([&own.members]);
        let (_, members) = known.max_by_key(|(position, _)| recency(*position)).expect("our own is there");
        members.iter().chain(&own.config.wanted).copied().filter(|&copy| copy != own.config.this).collect()
    }

    fn heard_of_others(&self, own: &Own) -> impl Iterator<Item = &Heard> {
        self.others(own).into_iter().filter_map(|copy| self.heard.get(&copy))
    }

    fn most_recent(&self) -> Option<&Report> {
        let reports = self.heard.values().map(|heard| &heard.latest);
        reports.max_by_key(|report| (recency(report.members.0), recency(report.last)))
    }

    /// By the most recent log among the others.
    fn voters(&self) -> Option<&BTreeSet<u64>> {
        Some(&self.most_recent()?.vitals.voters)
    }

    /// The voters, if this copy is known to be one of four.
    fn four(&self, own: &Own) -> Option<&BTreeSet<u64>> {
        let report = self.most_recent().filter(|it| it.outlook.is_some_and(|it| it.has_four_voters))?;
        let voters = &report.vitals.voters;
        let knows_no_better = recency(own.members.0) <= recency(report.members.0)
            || (own.has_four_voters && own.members.1 == *voters);
        (knows_no_better && voters.contains(&own.config.this)).then_some(voters)
    }

    /// The reports of those that have stores.
    fn holders<'a>(&'a self, copies: &'a BTreeSet<u64>) -> impl Iterator<Item = &'a Report> {
        let reports = copies.iter().filter_map(|copy| Some(&self.heard.get(copy)?.latest));
        reports.filter(|report| report.last.index > 0)
    }

    fn has_two_intact(&self, copies: &BTreeSet<u64>) -> bool {
        self.holders(copies).filter(|report| report.is_intact()).count() >= 2
    }

    fn has_two_sound_of_four(&self, own: &Own) -> bool {
        self.four(own).is_some_and(|four| self.has_two_intact(four))
    }

    fn has_heard_enough_of_four(&self, own: &Own) -> bool {
        let Some(four) = self.four(own) else { return false };
        let has_heard_all = four.iter().all(|copy| *copy == own.config.this || self.heard.contains_key(copy));
        self.has_two_intact(four) || (has_heard_all && self.holders(four).count() >= 2)
    }

    /// The other voter, if its report and this copy's log show between them that there is just one.
    fn partner(&self, own: &Own) -> Option<(u64, &Report)> {
        let mut reports = self.heard.iter().map(|(&copy, heard)| (copy, &heard.latest));
        reports.find(|&(copy, report)| {
            let pair = BTreeSet::from([own.config.this, copy]);
            let ours = Some(own.pairing).filter(|_| own.voters == pair);
            let theirs = report.past.map(|past| past.pairing).filter(|_| report.vitals.voters == pair);
            match recency(own.members.0).cmp(&recency(report.members.0)) {
                Ordering::Greater => ours == Some(Pairing::Settled),
                Ordering::Less => theirs == Some(Pairing::Settled),
                Ordering::Equal => [ours, theirs].iter().all(|it| it.is_some_and(|it| it != Pairing::None)),
            }
        })
    }

    fn has_heard_enough_of_pair(&self, own: &Own) -> bool {
        self.partner(own).is_some_and(|(_, report)| {
            let is_kept = |pledge: Pledge| recency(own.last) >= recency(pledge.last);
            own.is_as_left
                || report.is_intact()
                || report.vouches
                || report.vitals.own_pledge.is_some_and(is_kept)
        })
    }

    /// No change leaves one voter, so this copy has never been one. Nor will it be until every newcomer is ready.
    fn is_joining_the_only_voter(&self, own: &Own) -> bool {
        let is_alone =
            |copy: u64, it: &Report| it.vitals.leads && it.is_intact() && it.vitals.voters == [copy].into();
        let is_sole =
            |(&copy, heard): (_, &Heard)| is_alone(copy, &heard.latest) && heard.latest.last.index > 0;
        own.voters.iter().all(|voter| self.heard.get_key_value(voter).is_some_and(is_sole))
            && self.heard.iter().any(is_sole)
    }

    /// One of four takes its floor from the other two if the third has gone, perhaps with entries that only it had.
    pub fn tick(&mut self, is_heard_within: impl Fn(u64, u64) -> bool) {
        let present = self.other_three.iter().copied().filter(|&copy| is_heard_within(copy, GONE_TICKS));
        let present = BTreeSet::from_iter(present);
        if self.has_two_intact(&present) {
            self.heard
                .iter_mut()
                .filter(|(copy, _)| !present.contains(copy))
                .for_each(|(_, it)| it.lowest_last = (0, 0));
        }
    }

    /// Whether this copy's disk, or a sound copy's, holds all that was pledged. A floor that none could reach would
    /// keep this copy out for good.
    fn is_kept(&self, own: &Own, pledge: &Pledge) -> bool {
        let sound = self.heard_of_others(own).filter(|heard| heard.latest.is_intact());
        let durable = sound.map(|heard| heard.latest.vitals.durable);
        durable.chain([own.last]).any(|last| recency(last) >= recency(pledge.last))
    }

    fn usable_pledge(&self, own: &Own) -> Option<Pledge> {
        let kept = self.heard_of_others(own).filter_map(|heard| heard.latest.vitals.kept_pledge);
        let has_company = self.heard_of_others(own).any(|heard| heard.latest.is_intact());
        kept.chain(own.pledge).find(|pledge| has_company && self.is_kept(own, pledge))
    }

    pub fn unheard(&self, own: &Own) -> Vec<u64> {
        let has_heard_enough = self.has_heard_enough_of_four(own)
            || self.has_heard_enough_of_pair(own)
            || self.is_joining_the_only_voter(own);
        let waits = self.phase == Phase::Listening && !self.overridden && !has_heard_enough;
        let unheard = |copy: &u64| waits && !self.heard.contains_key(copy);
        self.others(own).into_iter().filter(unheard).collect()
    }

    /// If this is an empty voter, the other empty voters.
    fn also_empty(&self, own: &Own) -> impl Iterator<Item = (u64, Option<Pledge>)> {
        let voters = self.voters().filter(|voters| own.last.index == 0 && voters.contains(&own.config.this));
        let voters =
            voters.filter(|_| self.phase == Phase::Listening && !self.overridden).into_iter().flatten();
        let empty =
            voters.filter_map(|copy| self.heard.get_key_value(copy).filter(|it| it.1.latest.last.index == 0));
        empty.map(|(&copy, heard)| (copy, heard.latest.vitals.own_pledge))
    }

    /// The copies that may have shared a confirmed entry with this one alone, and have lost their stores too.
    pub fn also_lost(&self, own: &Own) -> Vec<u64> {
        let is_lost =
            |(_, pledge): &(u64, Option<Pledge>)| pledge.is_none_or(|pledge| !self.is_kept(own, &pledge));
        let lost = self.also_empty(own).filter(is_lost).filter(|_| !self.has_heard_enough_of_four(own));
        lost.map(|(copy, _)| copy).collect()
    }

    /// Whether this copy's store holds nothing confirmed that a sound one lacks. Learners have promised nothing.
    pub fn may_erase(&self, own: &Own) -> bool {
        let others = self.others(own);
        let mut voters = self.voters().unwrap_or(&others).intersection(&others).peekable();
        let is_sound = |copy| self.heard.get(copy).is_some_and(|heard: &Heard| heard.latest.is_intact());
        let has_company = voters.peek().is_some();
        has_company
            && (self.usable_pledge(own).is_some()
                || self.has_two_sound_of_four(own)
                || (self.unheard(own).is_empty() && voters.all(is_sound)))
    }

    pub fn findings(&mut self, own: &Own) -> Option<Findings> {
        let pledges: Vec<Pledge> = if self.unheard(own).is_empty() && self.also_lost(own).is_empty() {
            self.also_empty(own).filter_map(|(_, pledge)| pledge).collect()
        } else {
            vec![self.usable_pledge(own)?]
        };
        let others = self.others(own);
        self.heard.retain(|copy, _| others.contains(copy));
        // What only a learner has was never confirmed, and no leader may ever have it.
        if let Some((partner, _)) = self.partner(own) {
            let learners = self.heard.iter_mut().filter(|(copy, _)| **copy != partner);
            learners.for_each(|(_, heard)| heard.lowest_last = (0, 0));
        }
        self.other_three = self.four(own).map(|four| four & &others).unwrap_or_default();
        let terms = self.heard.values().map(|heard| heard.latest.term);
        let is_voter = |copy| self.voters().is_none_or(|voters| voters.contains(copy));
        Some(Findings {
            has_doubtful_partner: is_voter(&own.config.this)
                && self.heard.iter().any(|(copy, heard)| is_voter(copy) && !heard.latest.original),
            term: terms.chain(pledges.iter().map(|pledge| pledge.term)).max().unwrap_or(0),
            lineages: (self.heard.values().filter(|heard| heard.latest.last.index > 0))
                .filter_map(|heard| heard.lineage)
                .collect(),
            floor: pledges.iter().map(|pledge| recency(pledge.last)).max().unwrap_or_default(),
        })
    }

    pub fn catch_up(&mut self, pledged: (u64, u64), lineage: Option<Lineage>) {
        self.heard.retain(|_, heard| heard.lineage.is_none() || heard.lineage == lineage);
        (self.phase, self.pledged) = (Phase::CatchingUp, pledged);
    }

    /// Leaves out copies that no longer answer, and entries that no copy has any more.
    pub fn take_what_there_is(&mut self, reachable: impl Fn(u64) -> bool) {
        self.overridden = true;
        self.heard.retain(|&copy, _| reachable(copy));
        self.heard.values_mut().for_each(|heard| heard.first_committed = (0, 0));
        self.pledged = (0, 0);
        self.other_three.clear();
    }

    fn floor_by(&self, heard: &Heard) -> (u64, u64) {
        let (term, index) = heard.lowest_last;
        (term, if self.forked_term == Some(term) { 0 } else { index }).max(heard.first_committed)
    }

    fn floor(&self) -> (u64, u64) {
        self.heard.values().map(|heard| self.floor_by(heard)).fold(self.pledged, Ord::max)
    }

    fn reaches_floor(&self, last: Position) -> bool {
        recency(last) >= self.floor()
    }

    /// It has listened enough, and knows of nothing that neither it nor that copy has.
    pub fn vouches_to(&self, copy: u64, last: Position) -> bool {
        let theirs = self.heard.get(&copy).map_or((0, 0), |heard| recency(heard.latest.last));
        self.phase == Phase::Joined
            || (self.phase == Phase::CatchingUp && recency(last).max(theirs) >= self.floor())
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
            self.other_three.clear();
        }
        joins
    }
}
