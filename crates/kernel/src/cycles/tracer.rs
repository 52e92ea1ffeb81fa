//! Running a trace: choosing suspects, asking each kernel on the path, and acting on the verdict.
//!
//! A kernel that does not answer only makes its own nodes doubtful, so one cut does not stop other cycles from
//! being collected.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use vatkeep_wire::trace::{Fact, MAX_SEEDS, Party, Seed, Trace};

use super::{
    Advance, CollectorStep, Finished, Quarry, Reach,
    explore::{SESSION_US, Session, weight},
    judge::{Fate, Graph, Wait},
    lanes::{HASTE_US, Lane, WHOLE_HASTE_US},
    members::{Member, Members, Part, Place, US},
    rounds::{Pile, backoff_us},
};
use crate::{
    mail::ToVats,
    schedule::Source,
    state::{Decider, ObjectId, PairId, PromiseId, Slot},
};

/// The most that a trace takes in all or, if it is whole, the least that it takes from each peer.
const MAX_FACTS: usize = 1 << 21;
pub(super) const ANSWER_US: u64 = 5_000_000;
/// A question and its answer queue in their streams, so a peer whose link is up gets this many such waits. Any more, and the
/// others would have to be asked again meanwhile.
const MOST_WAITS: u8 = 3;
/// A relayed question gets one more wait for this many kernels on its route.
const RELAYS_PER_WAIT: usize = 400;

pub(super) struct Tracer {
    id: u64,
    pub pile: Pile,
    pub lane: Lane,
    pub began_us: u64,
    suspects: Vec<Slot>,
    /// A hasty trace may take its suspects, and none has yet. From then on that one sees to the waits that stay undecided.
    pub is_unshared: bool,
    laggards: BTreeSet<PairId>,
    reach: Reach,
    members: Members,
    /// A member, and a kernel that it exports to.
    holders: BTreeSet<(Place, Party)>,
    graph: Graph,
    /// Whose each is, the facts that are left of it, and whether there are more to ask for.
    unread: VecDeque<(Place, std::vec::IntoIter<Fact>, bool)>,
    facts: usize,
    /// What has come by each pair, if the trace is whole.
    taken: BTreeMap<PairId, usize>,
    truncated: bool,
    confirming: bool,
}

impl Tracer {
    /// When there is next something to do.
    pub fn due_us(&self) -> u64 {
        let until = |member: &Member| match member.part {
            Part::Asked { until_us, .. } => Some(until_us),
            Part::Answered => Some(0),
            _ => member.needs_asking().then_some(0),
        };
        self.members.all.iter().filter_map(until).min().unwrap_or(0)
    }

    /// An older kernel keeps one session for routes that end alike, and must not take two members for one. It relays
    /// no trace for garbage, whose seeds need a single ID.
    fn id_at(&self, place: Place) -> u64 {
        if self.pile.quarry() == Quarry::Garbage { self.id } else { self.id.wrapping_add(place as u64) }
    }

    /// The pairs by which the first pass has yet to hear something.
    fn awaited_pairs(&self) -> BTreeSet<PairId> {
        let is_awaited =
            |it: &&Member| !matches!(it.part, Part::Described { .. } | Part::Confirmed | Part::Silent);
        self.members.all.iter().filter(is_awaited).filter_map(|member| member.pair).collect()
    }

    fn has_room_for(&mut self, place: Place, facts: &[Fact]) -> bool {
        match (self.reach, self.members.all[place].pair) {
            (Reach::Whole { .. }, None) => true,
            (Reach::Whole { facts: limit }, Some(pair)) => {
                let taken = self.taken.entry(pair).or_default();
                *taken += weight(facts);
                *taken <= 2 * limit
            }
            _ => self.facts + facts.len() < MAX_FACTS,
        }
    }

    /// An answer counts for `overhead` facts besides its own.
    fn take_answer(&mut self, from: Place, answer: Trace, overhead: usize) {
        self.members.all[from].part = match answer {
            Trace::Found { facts, .. } if self.confirming || !self.has_room_for(from, &facts) => {
                self.truncated = true;
                Part::Silent
            }
            Trace::Found { facts, more, .. } => {
                self.facts += facts.len() + overhead;
                self.unread.push_back((from, facts.into_iter(), more));
                Part::Answered
            }
            Trace::Confirmed { changed, received, .. } if self.confirming => {
                self.graph.confirm(from, &changed, received);
                Part::Confirmed
            }
            _ => Part::Silent,
        };
    }

    /// The promises that its verdict may reject.
    fn at_risk(&self) -> Vec<PromiseId> {
        if self.pile.quarry() != Quarry::Deadlock {
            return Vec::new();
        }
        let awaited = self.graph.own_with_edges_in();
        self.suspects
            .iter()
            .map(|slot| PromiseId(slot.number()))
            .filter(|id| awaited.contains(&id.0))
            .collect()
    }
}

impl CollectorStep<'_> {
    pub(super) fn begin_trace(&mut self, pile: Pile) {
        let quarry = pile.quarry();
        let patient = self.cycles.traces.at(quarry, Lane::Patient).as_mut();
        let lane = if patient.is_some() { Lane::Hasty } else { Lane::Patient };
        let laggards = patient.as_ref().map(|it| it.awaited_pairs()).unwrap_or_default();
        let repeated = patient
            .and_then(|it| std::mem::take(&mut it.is_unshared).then(|| (it.suspects.clone(), it.reach)));
        let retry = self.cycles.retry.take_if(|_| pile == Pile::Garbage && lane == Lane::Patient);
        let (suspects, reach) = match (repeated, retry) {
            (Some(repeated), _) => repeated,
            (_, Some((slot, reach))) => (vec![slot], reach),
            _ if pile == Pile::CutWaits => (self.next_suspects(pile), self.whole_reach()),
            _ => (self.next_suspects(pile), Reach::Batch),
        };
        if suspects.is_empty() {
            return;
        }
        // It leaves room to add a member's place.
        let id = self.secrets.random() >> 2;
        self.begin_session(None, id, (quarry, lane), reach, &suspects);
        self.cycles.traces.put(Tracer {
            id,
            pile,
            lane,
            began_us: self.clock.now.steady_us,
            suspects,
            is_unshared: reach == Reach::Batch || quarry == Quarry::Deadlock,
            laggards,
            reach,
            members: Members::new(self.past.party()),
            holders: BTreeSet::new(),
            graph: Graph::default(),
            unread: VecDeque::new(),
            facts: 0,
            taken: BTreeMap::new(),
            truncated: false,
            confirming: false,
        });
    }

    pub(super) fn advance_tracers(&mut self, quarry: Quarry) -> Option<Advance> {
        let hasty = self.advance_tracer(quarry, Lane::Hasty);
        if hasty.is_some() || self.waits.is_waiting(Source::Cycles) {
            return hasty;
        }
        self.advance_tracer(quarry, Lane::Patient)
    }

    /// Returns `None` if there is no such trace, or it is waiting for answers.
    fn advance_tracer(&mut self, quarry: Quarry, lane: Lane) -> Option<Advance> {
        let now = self.clock.now.steady_us;
        let mut trace = self.cycles.traces.at(quarry, lane).take()?;
        if self.read_answer(&mut trace) {
            self.cycles.traces.put(trace);
            return Some(Advance::Done);
        }
        let asked_us = if lane == Lane::Hasty && !trace.confirming { now - trace.began_us } else { 0 };
        for member in &mut trace.members.all {
            let is_laggard = || member.pair.is_some_and(|pair| trace.laggards.contains(&pair));
            let is_late = || {
                asked_us >= HASTE_US
                    && (trace.reach == Reach::Batch || asked_us >= WHOLE_HASTE_US || is_laggard())
            };
            member.part = match member.part {
                Part::Asked { until_us, waits } if until_us <= now => {
                    let is_up = member.route.len() == 1
                        && member.pair.is_some_and(|pair| self.peers[pair].link.is_some());
                    let most_waits =
                        if is_up { MOST_WAITS } else { 1 + (member.route.len() / RELAYS_PER_WAIT) as u8 };
                    match lane == Lane::Patient && waits < most_waits {
                        true => Part::Asked { until_us: until_us + ANSWER_US, waits: waits + 1 },
                        false => Part::Silent,
                    }
                }
                _ if member.pair.is_some() && member.needs_asking() && is_late() => {
                    trace.truncated |= quarry == Quarry::Deadlock && !is_laggard();
                    member.cut_short(quarry, now)
                }
                // It would forget the trace while it waited for the others.
                Part::Described { at_us }
                    if !trace.confirming && !member.is_cut_short && at_us + SESSION_US / 2 <= now =>
                {
                    Part::More
                }
                part => part,
            };
        }
        let members = &trace.members.all;
        let is_waiting = members.iter().any(|member| matches!(member.part, Part::Asked { .. }));
        // Peers first, so that they work while we do.
        let next = members.iter().rposition(Member::needs_asking).filter(|_| !trace.confirming);
        let advance = match next {
            Some(place) => {
                self.ask(trace, place);
                return Some(Advance::Done);
            }
            None if is_waiting => None,
            None if trace.confirming => Some(Advance::Finish(Finished(quarry, lane), trace.at_risk())),
            None => {
                self.end_first_pass(&mut trace);
                Some(Advance::Done)
            }
        };
        self.cycles.traces.put(trace);
        advance
    }

    fn ask(&mut self, mut trace: Tracer, place: Place) {
        let until_us = if place == US { u64::MAX } else { self.clock.now.steady_us + ANSWER_US };
        let (id, limit, member) = (trace.id_at(place), trace.reach.limit(), &mut trace.members.all[place]);
        let first = std::mem::replace(&mut member.part, Part::Asked { until_us, waits: 1 }) == Part::New;
        let seeds = member.unsent.split_off(member.unsent.len().saturating_sub(MAX_SEEDS));
        let begins = first.then_some(trace.lane);
        if let Some(pair) = member.pair {
            self.send_question(pair, member, Trace::Explore { id, begins, limit, seeds });
            return self.cycles.traces.put(trace);
        }
        // Our own answer may come at once.
        self.cycles.traces.put(trace);
        self.ask_to_explore(None, id, seeds);
    }

    /// Begins the second pass, unless a holder on the path has yet to be asked by a route that can be believed.
    fn end_first_pass(&mut self, trace: &mut Tracer) {
        let mut must_meet = false;
        for &(member, holder) in &trace.holders {
            must_meet |=
                !trace.members.of(holder).is_empty() && self.introduce(&mut trace.members, member, holder);
        }
        if must_meet {
            return;
        }
        for &(member, holder) in &trace.holders {
            if !trace.members.of(holder).is_empty() {
                self.enlist(&mut trace.members, member, holder, Quarry::Garbage);
            }
        }
        trace.confirming = !trace.members.all.iter().any(Member::needs_asking);
        for place in (0..trace.members.all.len()).filter(|_| trace.confirming) {
            let (id, member) = (trace.id_at(place), &mut trace.members.all[place]);
            if let (Part::Described { .. }, Some(pair)) = (member.part, member.pair) {
                member.part = Part::Asked { until_us: self.clock.now.steady_us + ANSWER_US, waits: 1 };
                self.send_question(pair, member, Trace::Confirm { id });
            }
        }
    }

    /// `route` leads from us to the kernel that has answered.
    pub(super) fn hear_answer(&mut self, route: &[Party], answer: Trace) {
        let (Trace::Found { id, .. } | Trace::Confirmed { id, .. } | Trace::Lost { id }) = answer else {
            return;
        };
        let asked = self.cycles.traces.all_mut().find_map(|trace| {
            let place = trace.members.at_end_of(route).filter(|place| trace.id_at(*place) == id)?;
            matches!(trace.members.all[place].part, Part::Asked { .. }).then_some((trace, place))
        });
        if let Some((trace, place)) = asked {
            trace.take_answer(place, answer, self.limits.slice_rows);
        }
    }

    /// Adds some of the facts that have come to the graph. Returns false if there are none.
    fn read_answer(&mut self, trace: &mut Tracer) -> bool {
        let Some((from, mut facts, more)) = trace.unread.pop_front() else { return false };
        for _ in 0..self.limits.slice_rows {
            if let Some(&Fact::Remote { home, .. }) = facts.as_slice().first()
                && self.introduce(&mut trace.members, from, home)
            {
                break;
            }
            let Some(fact) = facts.next() else { break };
            if trace.members.is_full() {
                (trace.truncated, trace.members.all[from].part) = (true, Part::Silent);
                return true;
            }
            self.learn(trace, from, fact);
        }
        match (facts.len(), more) {
            (1.., _) => trace.unread.push_front((from, facts, more)),
            (0, true) => trace.members.all[from].part = Part::More,
            (0, false) => trace.members.all[from].part = Part::Described { at_us: self.clock.now.steady_us },
        }
        true
    }

    fn learn(&mut self, trace: &mut Tracer, from: Place, fact: Fact) {
        let (quarry, members) = (trace.pile.quarry(), &mut trace.members);
        match fact {
            Fact::Truncated => trace.truncated = true,
            Fact::Is { seed, .. } if !members.all[from].sown.contains(&seed) => return,
            Fact::Exported { holder, .. } if quarry == Quarry::Garbage => {
                _ = trace.holders.insert((from, holder))
            }
            // A kernel can speak only of what is owed to itself.
            Fact::Remote { seed: Seed::Promise { asker, .. }, .. } if asker != members.all[from].party => {
                return;
            }
            Fact::Remote { home, seed, .. } => match (self.enlist(members, from, home, quarry), quarry) {
                (_, Quarry::Garbage) => members.sow_everywhere(home, seed),
                (Some(place), Quarry::Deadlock) => members.all[place].sow(seed),
                (None, Quarry::Deadlock) => {}
            },
            _ => {}
        }
        trace.graph.add(from, fact);
    }

    /// A probe for our own second pass.
    pub(crate) fn need_to_finish(&mut self, Finished(quarry, lane): Finished) {
        let id = self.cycles.traces.at(quarry, lane).as_ref().expect("it has just finished").id;
        let sessions = std::mem::take(&mut self.cycles.sessions);
        if let Some(ours) = sessions.iter().find(|it| it.tracer.is_none() && it.id == id) {
            self.changes(ours);
        }
        self.cycles.sessions = sessions;
    }

    pub(crate) fn finish_trace(&mut self, Finished(quarry, lane): Finished) {
        let mut trace = self.cycles.traces.at(quarry, lane).take().expect("it has just finished");
        // Our own second pass comes last, in the step that acts on it.
        let session = self.take_session(None, trace.id);
        if let Some(session) = session.as_ref().filter(|_| trace.members.all[US].part != Part::Silent) {
            trace.take_answer(US, self.changes(session), 0);
        }
        let graph = std::mem::take(&mut trace.graph);
        let wasted_facts = match (trace.pile.quarry(), session) {
            (Quarry::Garbage, Some(ours)) => {
                let undecided = self.condemn(&trace, ours, &graph.judge_garbage(&trace.members));
                // Verdicts change rows, and could outrun the checkpoints.
                let undecided =
                    if self.log.checkpoints_are_behind() { trace.suspects.len() } else { undecided };
                trace.facts * undecided / trace.suspects.len()
            }
            (Quarry::Deadlock, _) if self.break_deadlocks(&trace, &graph.judge_waits(&trace.members)) => 0,
            _ => trace.facts,
        };
        let wasted_facts = if self.cycles.condemned.is_empty() { wasted_facts } else { 0 };
        match trace.reach {
            // It reads every object, whatever it decides.
            Reach::Whole { .. } if trace.pile == Pile::Garbage && self.cycles.condemned.is_empty() => {
                self.cycles.rounds.whole_due_us = self.clock.now.steady_us + backoff_us(trace.facts);
            }
            _ => self.back_off(trace.pile, wasted_facts),
        }
    }

    /// Returns how many suspects it has left undecided.
    fn condemn(&mut self, trace: &Tracer, ours: Session, fates: &[(u64, Fate)]) -> usize {
        let (mut alive, mut undecided) = (Vec::new(), Vec::new());
        for slot in &trace.suspects {
            let found = fates.binary_search_by_key(&slot.number(), |(number, _)| *number);
            match found.map_or(Fate::Doubtful, |index| fates[index].1) {
                Fate::Alive => alive.push(*slot),
                Fate::Garbage => {}
                Fate::Doubtful => undecided.push(*slot),
            }
        }
        self.counters.cycle_traces_cancelled += u64::from(!undecided.is_empty());
        // At random, so that one which is never decided does not take every turn.
        let chosen = undecided.get(trace.id as usize % undecided.len().max(1)).copied();
        if trace.pile == Pile::Garbage && trace.lane == Lane::Patient {
            self.cycles.retry = chosen.filter(|_| trace.truncated).zip(self.longer_reach(trace.reach));
        } else if trace.pile == Pile::NewSuspects && trace.truncated {
            self.leave_flood_to_rounds();
        }
        for &(number, _) in fates.iter().filter(|(_, fate)| *fate == Fate::Garbage) {
            if ours.has_promise(PromiseId(number)) {
                self.cycles.to_disown.insert(PromiseId(number));
                self.cycles.condemned.push(PromiseId(number).into());
            } else {
                self.cycles.condemned.push(ObjectId(number).into());
            }
        }
        self.cycles.acquitted = Some((alive, ours.seen));
        undecided.len()
    }

    fn whole_reach(&self) -> Reach {
        Reach::Whole { facts: MAX_FACTS.max(2 * self.cycles.largest_part) }
    }

    fn longer_reach(&self, reach: Reach) -> Option<Reach> {
        match reach {
            Reach::Batch => Some(Reach::Alone),
            Reach::Alone if self.cycles.rounds.whole_due_us <= self.clock.now.steady_us => {
                Some(self.whole_reach())
            }
            Reach::Alone | Reach::Whole { .. } => None,
        }
    }

    /// Only a promise's decider settles it, and every cycle has a suspect that some kernel decides.
    fn break_deadlocks(&mut self, trace: &Tracer, waits: &BTreeMap<u64, Wait>) -> bool {
        let (mut has_broken, mut is_incomplete) = (false, false);
        let members = trace.members.all.iter().enumerate();
        for (place, member) in members.filter(|(_, it)| it.part == Part::Silent || it.is_cut_short) {
            // One that was asked may answer next time, and no link of ours need come up to say so.
            is_incomplete |= member.pair.is_some() || place == US;
            self.cycles.rounds.has_missed_a_peer = true;
            self.cycles.rounds.has_missed_a_busy_peer |= member.pair.is_none()
                && self.peers.find(member.party).is_some_and(|pair| self.peers[pair].link.is_some());
        }
        for id in trace.suspects.iter().map(|slot| PromiseId(slot.number())) {
            let wait = waits.get(&id.0).copied().unwrap_or(Wait::Unknown);
            if wait != Wait::Stuck {
                if !matches!(wait, Wait::OnNoCycle | Wait::InTransit)
                    && trace.truncated
                    && trace.reach == Reach::Batch
                {
                    // What seems a way out of a cycle may lead back to it, past the limit.
                    self.note_cut_wait(id);
                } else if trace.is_unshared
                    && (matches!(wait, Wait::OnCycle | Wait::InTransit)
                        || is_incomplete && wait == Wait::Unknown && !self.is_slow_round(trace.pile))
                {
                    // A cycle that has a way out, or that changed as we looked, can become stuck with no new wait.
                    self.note_new_wait(id);
                }
                continue;
            }
            if matches!(
                self.graph.decider(id),
                Some(Decider::Behind(_) | Decider::Suspended(_) | Decider::Follows(_))
            ) {
                self.mail.vats.push_back(ToVats::Stuck(id));
                has_broken = true;
            }
        }
        has_broken
    }
}
