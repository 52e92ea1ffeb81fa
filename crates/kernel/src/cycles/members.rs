//! Whom a trace asks, and by which route.
//!
//! A kernel that cannot be reached is asked by way of the member that named it. Each kernel on that route could forge
//! the answer, so it counts only for members whose own routes have those kernels too. One kernel may therefore be
//! several members, each with its own copy of its part of the graph.
//!
//! That gives a relay no new power. A promise is followed forwards, so the relay is one that it waits on, and could
//! hold it up anyway. An object's holders are followed backwards, so the relay holds it for them, and could drop it.

use std::collections::{BTreeMap, BTreeSet};

use vatkeep_wire::{
    Entry,
    trace::{Party, Seed},
};

use super::{CollectorStep, Quarry, relay::MAX_RELAYS};
use crate::{mail::ToPairs, state::PairId};

/// A member's place in its trace.
pub(super) type Place = usize;
pub(super) const US: Place = 0;

const MAX_MEMBERS: usize = 4096;
/// There is always room for this many whose routes begin with one pair, whatever another has invented.
const PAIRS_SHARE: usize = 16;
/// All members' routes together may be as long as those round one ring of the greatest length.
const MAX_ROUTED: usize = (MAX_RELAYS + 2) * (MAX_RELAYS + 2) / 2;
/// Each mention of an object is sown and judged once for each route to its home, and a relay can invent both. This is
/// how many such copies a trace may make, beyond two for each mention.
const SPARE_COPIES: usize = 1 << 20;
/// A route shorter than this is quicker than finding out that a dial will not work.
const SHORT_ROUTE: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Part {
    /// Not asked yet.
    New,
    /// Has more to describe.
    More,
    Asked {
        until_us: u64,
        /// How many times that has been set.
        waits: u8,
    },
    /// Its answer has come, and has yet to be read.
    Answered,
    Described {
        at_us: u64,
    },
    Confirmed,
    Silent,
}

pub(super) struct Member {
    pub party: Party,
    /// The kernels that a question passes to get to it, itself last. Empty for ourselves.
    pub route: Vec<Party>,
    /// The pair with the first of them, if that can be asked.
    pub pair: Option<PairId>,
    pub part: Part,
    /// The trace has run out of time for it. What it has described of its waits still counts, once it confirms that.
    pub is_cut_short: bool,
    pub sown: BTreeSet<Seed>,
    /// Those of them that it has not been sent.
    pub unsent: Vec<Seed>,
}

impl Member {
    fn new(party: Party, route: Vec<Party>, pair: Option<PairId>, part: Part) -> Self {
        Self { party, route, pair, part, is_cut_short: false, sown: BTreeSet::new(), unsent: Vec::new() }
    }

    pub fn needs_asking(&self) -> bool {
        match self.part {
            _ if self.is_cut_short => false,
            Part::New | Part::More => true,
            Part::Described { .. } => !self.unsent.is_empty(),
            Part::Asked { .. } | Part::Answered | Part::Confirmed | Part::Silent => false,
        }
    }

    /// Asks it no more in the first pass. A cycle of waits can be judged from a part of the graph.
    pub fn cut_short(&mut self, quarry: Quarry, now_us: u64) -> Part {
        self.is_cut_short = true;
        match (quarry, self.part) {
            (Quarry::Deadlock, Part::More | Part::Described { .. }) => Part::Described { at_us: now_us },
            _ => Part::Silent,
        }
    }

    pub fn sow(&mut self, seed: Seed) {
        if self.sown.insert(seed) {
            self.unsent.push(seed);
        }
    }

    fn may_answer_to(&self, others_route: &BTreeSet<Party>) -> bool {
        let can_be_asked = self.pair.is_some() || self.route.is_empty();
        can_be_asked
            && self.route.iter().rev().all(|relay| *relay == self.party || others_route.contains(relay))
    }
}

pub(super) struct Members {
    pub all: Vec<Member>,
    by_party: BTreeMap<Party, Vec<Place>>,
    by_pair: BTreeMap<Option<PairId>, usize>,
    /// Which member speaks for a kernel that another member has named.
    spokesmen: BTreeMap<(Place, Party), Place>,
    /// How often each kernel's objects have been mentioned, and all of them, in a trace for garbage.
    mentions: BTreeMap<Party, usize>,
    all_mentions: usize,
    copies: usize,
    routed: usize,
    /// Those that the pairs have been asked to meet, and on whose word.
    introduced: BTreeSet<(Party, Option<PairId>)>,
}

impl Members {
    pub fn new(us: Party) -> Self {
        let all = vec![Member::new(us, Vec::new(), None, Part::More)];
        Self {
            all,
            by_party: [(us, vec![US])].into(),
            by_pair: BTreeMap::new(),
            spokesmen: BTreeMap::new(),
            mentions: BTreeMap::new(),
            all_mentions: 0,
            copies: 0,
            routed: 0,
            introduced: BTreeSet::new(),
        }
    }

    pub fn of(&self, party: Party) -> &[Place] {
        self.by_party.get(&party).map_or(&[], Vec::as_slice)
    }

    pub fn at_end_of(&self, route: &[Party]) -> Option<Place> {
        let Some(last) = route.last() else { return Some(US) };
        self.of(*last).iter().copied().find(|place| self.all[*place].route == route)
    }

    pub fn spokesman(&self, named_by: Place, party: Party) -> Option<Place> {
        self.spokesmen.get(&(named_by, party)).copied()
    }

    /// Every member of a kernel is asked about all its objects, since any of them may turn out to be the one believed.
    pub fn sow_everywhere(&mut self, party: Party, seed: Seed) {
        let Some(places) = self.by_party.get(&party) else { return };
        places.iter().for_each(|place| self.all[*place].sow(seed));
        *self.mentions.entry(party).or_default() += 1;
        self.all_mentions += 1;
        self.copies += places.len() - 1;
    }

    /// Whether the trace must take no more facts.
    pub fn is_full(&self) -> bool {
        self.copies > 2 * self.all_mentions + SPARE_COPIES
    }

    fn add(&mut self, mut member: Member, quarry: Quarry) -> Option<Place> {
        let is_crowded = self.all.len() >= MAX_MEMBERS || self.routed + member.route.len() > MAX_ROUTED;
        let of_its_pair = self.by_pair.entry(member.pair).or_default();
        if is_crowded && *of_its_pair >= PAIRS_SHARE {
            return None;
        }
        *of_its_pair += 1;
        self.routed += member.route.len();
        if self.is_full() {
            member.part = Part::Silent;
        } else if let (Some(first), Quarry::Garbage) = (self.of(member.party).first(), quarry) {
            self.all[*first].sown.iter().for_each(|seed| member.sow(*seed));
            self.copies += self.mentions.get(&member.party).unwrap_or(&0);
        }
        self.by_party.entry(member.party).or_default().push(self.all.len());
        self.all.push(member);
        Some(self.all.len() - 1)
    }
}

impl CollectorStep<'_> {
    /// Has the pairs meet a kernel that [`Self::enlist`] would want a pair with. Returns whether to let them, and come back.
    pub(super) fn introduce(&mut self, members: &mut Members, named_by: Place, party: Party) -> bool {
        let source = members.all[named_by].pair;
        let is_new = members.spokesman(named_by, party).is_none()
            && self.past.is_member(party.id)
            && self.peers.find(party).is_none()
            && members.introduced.insert((party, source));
        if is_new {
            self.mail.post(ToPairs::Meet { party, source });
        }
        is_new
    }

    /// The member that speaks for `party` to the one that named it, which is added if there is none.
    pub(super) fn enlist(
        &mut self,
        members: &mut Members,
        named_by: Place,
        party: Party,
        quarry: Quarry,
    ) -> Option<Place> {
        if let Some(place) = members.spokesman(named_by, party) {
            return Some(place);
        }
        let namer = &members.all[named_by];
        let route = BTreeSet::from_iter(namer.route.iter().copied());
        let place = match members.of(party).iter().find(|place| members.all[**place].may_answer_to(&route)) {
            Some(place) => *place,
            None => {
                let member = self.find_route(party, namer, quarry);
                members.at_end_of(&member.route).or_else(|| members.add(member, quarry))?
            }
        };
        members.spokesmen.insert((named_by, party), place);
        Some(place)
    }

    /// A new member, silent from the start if its answer could not come in time.
    fn find_route(&mut self, party: Party, named_by: &Member, quarry: Quarry) -> Member {
        let direct = self.peers.find(party).filter(|pair| self.can_ask(*pair));
        let is_connected = direct.is_some_and(|pair| self.peers[pair].link.is_some());
        let is_quicker =
            quarry == Quarry::Deadlock && !is_connected && (1..SHORT_ROUTE).contains(&named_by.route.len());
        let (route, pair) = if (direct.is_none() || is_quicker) && named_by.route.len() <= MAX_RELAYS {
            // This has it dialled, for the next trace.
            if let Some(pair) = direct {
                self.send(pair, Entry::Ping);
            }
            ([&named_by.route[..], &[party]].concat(), named_by.pair)
        } else {
            (vec![party], direct)
        };
        Member::new(party, route, pair, if pair.is_some() { Part::New } else { Part::Silent })
    }
}
