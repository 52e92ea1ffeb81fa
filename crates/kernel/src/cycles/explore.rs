//! Describing our part of a trace's graph, in slices, and later saying what has changed since.
//!
//! A node is watched from when an edge to it is first described, not from when it is itself. Otherwise that edge
//! could vanish unseen, and be counted in place of a live hold. So an edge to a node that there is no room to watch
//! leads to [`BEYOND`] instead.

use std::{
    borrow::Cow,
    collections::{BTreeSet, VecDeque},
    hash::Hasher,
};

use siphasher::sip::SipHasher24;
use vatkeep_abi::Until;
use vatkeep_wire::{
    Export,
    trace::{Fact, MAX_CHANGED, Seed, Trace},
};

use super::{
    CollectorStep, Quarry, Reach,
    answer::{Question, Slice},
    lanes::Lane,
    relay::Asker,
    rooted::Rooted,
};
use crate::{
    Lookup, Output,
    graph::Watch,
    schedule::Source,
    state::{
        Counts, Decider, Kind, MapKey, Object, ObjectId, PairId, PromiseId, Scope, Slot, Stage,
        first_map_key, key_slot,
    },
    waits::Probing,
};

/// How many other kernels' whole traces we take part in at once.
const MAX_WHOLE_SESSIONS: usize = 2;
/// Each time that a path comes back from another kernel, there is room for this share of a batch's nodes, however much was
/// explored meanwhile.
const SPARE_SHARE: usize = 64;
/// About what a trace keeps in memory.
const BYTES_PER_NODE: usize = 200;
const BYTES_PER_FACT: usize = 24;
/// Whatever the budget, a whole trace may take this much for each node of a batch.
const LEAST_BYTES_PER_BATCH_NODE: usize = 2048;
pub(super) const SESSION_US: u64 = 30_000_000;
/// Stands for all that lies past the limit. It is never described, so whatever leads to it stays undecided.
const BEYOND: u64 = 0;

pub(super) struct Session {
    /// `None` for our own trace.
    pub tracer: Option<Asker>,
    pub id: u64,
    pub question: Option<Question>,
    /// Those that have yet to be looked up.
    seeds: Vec<Seed>,
    pub quarry: Quarry,
    lane: Lane,
    reach: Reach,
    /// How many nodes it may explore.
    limit: usize,
    /// Only a whole trace for garbage marks what our roots reach.
    rooted: Option<Rooted>,
    /// What its answers have come to, by [`weight`].
    said: usize,
    /// The part of that which our store bounds. A tracer can send a seed again, or ask when there is nothing to say.
    described: usize,
    /// How many facts it has given about nodes.
    kept: usize,
    pub expires_us: u64,
    pub seen: Watch,
    anchored: Lookup<Slot, ()>,
    /// Nodes yet to be described. A batch takes the newest first, so that its limit cuts off few whole cycles. A
    /// suspect that is tried alone takes the nearest first, so that nothing large beside its cycle uses up the limit.
    frontier: VecDeque<Slot>,
    /// The nodes at which a whole trace came in.
    entrances: BTreeSet<Slot>,
    /// Where to go on in large maps, which come last for the same reason.
    maps: Vec<MapKey>,
    holders: BTreeSet<PairId>,
}

impl Session {
    pub fn comes_by(&self, pair: PairId) -> bool {
        self.tracer.as_ref().is_some_and(|asker| asker.pair == pair)
    }

    pub fn has_promise(&self, id: PromiseId) -> bool {
        self.seen.has(id.into())
    }

    fn is_whole(&self) -> bool {
        matches!(self.reach, Reach::Whole { .. })
    }

    pub fn has_more(&self) -> bool {
        !self.seeds.is_empty() || !self.maps.is_empty() || !self.frontier.is_empty()
    }

    /// What it counts for against the room that all traces share.
    pub fn load(&self) -> usize {
        self.seeds.len() + if self.is_whole() { 0 } else { self.seen.len() }
    }

    pub fn due_us(&self) -> u64 {
        if self.question.is_some() { 0 } else { self.expires_us }
    }

    pub fn asked(self, question: Question) -> Self {
        Self { question: Some(question), ..self }
    }

    pub fn add_seeds(&mut self, seeds: Vec<Seed>, batch_nodes: usize) {
        if !seeds.is_empty() {
            let most = Reach::Alone.nodes(batch_nodes) + batch_nodes;
            self.limit = self.limit.max((self.seen.len() + batch_nodes.div_ceil(SPARE_SHARE)).min(most));
            self.seeds.extend(seeds.into_iter().rev());
        }
    }

    fn reach(&mut self, slot: Slot, facts: &mut Vec<Fact>) {
        if self.seen.has(slot) {
            return;
        }
        if self.seen.len() < self.limit {
            self.seen.add(slot);
            self.frontier.push_back(slot);
        } else if std::mem::take(&mut self.limit) > 0 {
            facts.push(Fact::Truncated);
        }
    }

    fn edge(&mut self, from: Slot, to: Slot, facts: &mut Vec<Fact>) {
        self.reach(to, facts);
        let to = if self.seen.has(to) { to.number() } else { BEYOND };
        facts.push(Fact::Edge { from: from.number(), to });
    }

    fn anchor(&mut self, slot: Slot, facts: &mut Vec<Fact>) {
        self.anchored.insert(slot, ());
        facts.push(Fact::Anchored { node: slot.number() });
    }
}

/// Returns whether there is a place for a whole trace that comes by this pair. One that has every place gives one up to
/// another: that of a trace for garbage if it can, and otherwise a hasty one's.
fn make_place_for_whole(sessions: &mut Vec<Session>, pair: PairId) -> bool {
    let holder =
        |(place, it): (usize, &Session)| Some((place, it.tracer.as_ref().filter(|_| it.is_whole())?.pair));
    let held = Vec::from_iter(sessions.iter().enumerate().filter_map(holder));
    if held.len() < MAX_WHOLE_SESSIONS {
        return true;
    }
    let worth = |it: &Session| (it.quarry == Quarry::Deadlock, it.lane == Lane::Patient);
    let is_cornered = held.iter().all(|(_, by)| *by == held[0].1 && *by != pair);
    let least = held.iter().map(|(place, _)| *place).min_by_key(|place| worth(&sessions[*place]));
    least.filter(|_| is_cornered).map(|place| sessions.remove(place)).is_some()
}

/// What an answer counts for against a whole trace's limit. One with no facts has taken work too.
pub(super) fn weight(facts: &[Fact]) -> usize {
    facts.len() + 256
}

/// Shows that a seed came from a holder of the name, without being the name.
fn proof(name: Export, trace: u64) -> u64 {
    let mut hasher = SipHasher24::new_with_key(&name.tag.0);
    hasher.write(&trace.to_le_bytes());
    hasher.finish()
}

impl CollectorStep<'_> {
    /// Begins our part of a trace, in place of the same tracer's last one for that quarry and lane.
    pub(super) fn begin_session(
        &mut self,
        tracer: Option<Asker>,
        id: u64,
        (quarry, lane): (Quarry, Lane),
        reach: Reach,
        starts: &[Slot],
    ) {
        let sessions = &mut self.cycles.sessions;
        sessions.retain(|session| (&session.tracer, session.quarry, session.lane) != (&tracer, quarry, lane));
        let is_whole = matches!(reach, Reach::Whole { .. });
        if is_whole && tracer.as_ref().is_some_and(|asker| !make_place_for_whole(sessions, asker.pair)) {
            return;
        }
        let mut session = Session {
            tracer,
            id,
            question: None,
            seeds: Vec::new(),
            quarry,
            lane,
            reach,
            limit: reach.nodes(self.limits.trace_nodes),
            rooted: (is_whole && quarry == Quarry::Garbage).then(Rooted::new),
            said: 0,
            described: 0,
            kept: 0,
            expires_us: self.clock.now.steady_us + SESSION_US,
            seen: self.graph.watch(quarry),
            anchored: Lookup::default(),
            frontier: VecDeque::new(),
            entrances: BTreeSet::new(),
            maps: Vec::new(),
            holders: BTreeSet::new(),
        };
        starts.iter().for_each(|slot| session.reach(*slot, &mut Vec::new()));
        sessions.push(session);
    }

    pub(super) fn take_session(&mut self, tracer: Option<&Asker>, id: u64) -> Option<Session> {
        let is_it = |session: &Session| (session.tracer.as_ref(), session.id) == (tracer, id);
        let place = self.cycles.sessions.iter().position(is_it)?;
        Some(self.cycles.sessions.remove(place))
    }

    /// Adds one step's worth to the answer.
    pub(super) fn explore(&mut self, session: &mut Session, slice: &mut Slice) {
        let (rows, before) = (self.limits.step_rows(), slice.facts.len());
        if !session.seeds.is_empty() {
            let from = session.seeds.len().saturating_sub(rows);
            let needs = |step: &mut Self| session.seeds[from..].iter().for_each(|seed| step.need_seed(*seed));
            if !self.is_at_hand(Source::Cycles, needs) {
                return;
            }
            for seed in session.seeds.split_off(from).into_iter().rev() {
                self.sow(seed, session, &mut slice.facts);
            }
        } else if session.has_more() {
            let marked = session.rooted.as_mut().filter(|rooted| !rooted.is_done());
            let is_marking = marked.map(|rooted| self.mark_rooted(rooted, self.limits.slice_rows)).is_some();
            if !is_marking {
                self.describe_slice(session, rows, &mut slice.facts);
            }
            let described = slice.facts.len() - before;
            let least = if is_marking { self.limits.slice_rows } else { rows };
            slice.rows +=
                if self.waits.is_waiting(Source::Cycles) { described } else { described.max(least) };
            session.described += described;
            session.kept += described;
            self.stay_within_budget(session, &mut slice.facts);
        }
    }

    /// Cuts short a whole trace for garbage that takes more memory than the row cache may.
    fn stay_within_budget(&mut self, session: &mut Session, facts: &mut Vec<Fact>) {
        let most_bytes = self
            .log
            .backing()
            .budget
            .most_bytes
            .get()
            .max(LEAST_BYTES_PER_BATCH_NODE * self.limits.trace_nodes);
        if session.rooted.is_some()
            && session.seen.len() * BYTES_PER_NODE + session.kept * BYTES_PER_FACT > most_bytes
            && !(session.frontier.is_empty() && session.maps.is_empty())
        {
            (session.frontier, session.maps) = Default::default();
            facts.push(Fact::Truncated);
            if std::mem::take(&mut session.limit) == usize::MAX {
                let text = "objects that may be a garbage cycle are too many to trace, so they stay; raise memory_bytes";
                self.outputs.push(Output::Alarm(text.into()));
            }
        }
    }

    /// If our part is more than a whole trace's tracer can take, we take its place: what it came in by is suspected.
    pub(super) fn stays_within_reach(&mut self, session: &mut Session, slice: &Slice) -> bool {
        session.said += weight(&slice.facts);
        session.described += if slice.rows > 0 { weight(&[]) } else { 0 };
        let Reach::Whole { facts: limit } = session.reach else { return true };
        self.cycles.largest_part = self.cycles.largest_part.max(session.described);
        if session.tracer.is_none() {
            return true;
        }
        if let Some(rooted) = session.rooted.as_mut().filter(|_| session.said > limit / 2) {
            rooted.stop();
        }
        if session.said > limit {
            std::mem::take(&mut session.entrances).into_iter().for_each(|slot| self.graph.examine_soon(slot));
        }
        session.said <= limit
    }

    fn describe_slice(&mut self, session: &mut Session, count: usize, facts: &mut Vec<Fact>) {
        let end = facts.len() + count;
        while facts.len() < end && self.is_next_node_at_hand(session) {
            let next = match session.reach {
                Reach::Alone => session.frontier.pop_front(),
                Reach::Batch | Reach::Whole { .. } => session.frontier.pop_back(),
            };
            match (next, session.quarry) {
                (Some(slot), Quarry::Garbage) => self.describe_holder_node(session, slot, facts),
                (Some(Slot::Promise(id)), Quarry::Deadlock) => self.describe_wait(session, id, facts),
                _ => {
                    if let Some(from) = session.maps.pop() {
                        self.describe_maps(session, from, facts);
                    }
                    break;
                }
            }
        }
    }

    /// If it is not, those after it are fetched too.
    fn is_next_node_at_hand(&mut self, session: &Session) -> bool {
        let (frontier, likeliest) = (&session.frontier, session.tracer.as_ref().map(|asker| asker.pair));
        let need = |step: &mut Self, nth: usize| {
            let place = if session.reach == Reach::Alone { nth } else { frontier.len() - 1 - nth };
            step.need_node(frontier[place], session.quarry, likeliest);
        };
        self.is_at_hand(Source::Cycles, |step| {
            match (frontier.len(), session.maps.last()) {
                (1.., _) => need(step, 0),
                (0, Some(from)) => step.need_maps(from),
                (0, None) => {}
            }
            if step.waits.misses().any() {
                (1..frontier.len().min(step.limits.step_rows())).for_each(|nth| need(step, nth));
            }
        })
    }

    fn sow(&mut self, seed: Seed, session: &mut Session, facts: &mut Vec<Fact>) {
        let Some(slot) = self.find_seed(seed, session) else { return };
        facts.push(Fact::Is { seed, node: slot.number() });
        session.reach(slot, facts);
        if session.rooted.is_some() {
            session.entrances.insert(slot);
        }
        // Most seeds lead nowhere, and their rows are at hand now.
        if session.quarry == Quarry::Garbage
            && session.frontier.back() == Some(&slot)
            && self.is_dead_end(slot)
        {
            session.frontier.pop_back();
            session.anchor(slot, facts);
        }
    }

    fn find_seed(&mut self, seed: Seed, session: &Session) -> Option<Slot> {
        match (seed, session.quarry) {
            (Seed::Object { number, proof: shown }, Quarry::Garbage) => {
                let id = ObjectId(number);
                let born = self
                    .graph
                    .peek_counts(id.into())
                    .filter(|counts| counts.exports > 0)
                    .and(self.graph.objects().peek(&id))?
                    .born;
                (proof(self.past.export_name(self.secrets, id, born), session.id) == shown)
                    .then_some(id.into())
            }
            (Seed::Promise { asker, question }, Quarry::Deadlock) => {
                Some(self.pair_rows.answer(self.peers.find(asker)?, question)?.promise()?.into())
            }
            _ => None,
        }
    }

    /// Whether it is on no garbage cycle, because a root holds it or it holds nothing, so a trace need go no further.
    pub(super) fn is_dead_end(&mut self, slot: Slot) -> bool {
        let Some(counts) = self.graph.peek_counts(slot) else { return false };
        counts.holds.rooted > 0
            || match slot {
                Slot::Object(id) => self.graph.objects().peek(&id).is_some_and(|it| !it.has_edges(self.vats)),
                Slot::Promise(id) => self.graph.promises().peek(&id).is_some_and(|it| it.slots().is_empty()),
            }
    }

    fn describe_holder_node(&mut self, session: &mut Session, slot: Slot, facts: &mut Vec<Fact>) {
        if session.rooted.as_ref().is_some_and(|rooted| rooted.has(slot)) || self.is_dead_end(slot) {
            return session.anchor(slot, facts);
        }
        let Some(counts) = self.graph.peek_counts(slot) else { return };
        match slot {
            Slot::Object(id) => {
                let Some(object) = self.graph.objects().peek(&id).map(Cow::into_owned) else { return };
                self.describe_object(session, id, &object, counts, facts)
            }
            Slot::Promise(id) => {
                let Some(promise) = self.graph.promises().peek(&id) else { return };
                facts.push(Fact::Held { node: id.0, holds: counts.holds.all.into() });
                promise.slots().iter().for_each(|held| session.edge(slot, *held, facts));
            }
        }
    }

    fn describe_object(
        &mut self,
        session: &mut Session,
        id: ObjectId,
        object: &Object,
        counts: Counts,
        facts: &mut Vec<Fact>,
    ) {
        let (slot, node, mut holds) = (Slot::Object(id), id.0, u64::from(counts.holds.all));
        let likeliest = session.tracer.as_ref().map(|asker| asker.pair);
        for (pair, row) in self.find_exports(id, counts.exports, likeliest) {
            holds -= 1;
            session.holders.insert(pair);
            facts.push(Fact::Exported { node, holder: self.peers[pair].party(), mention: row.mention });
        }
        facts.push(Fact::Held { node, holds });
        match &object.kind {
            Kind::Local(local) => {
                local.state.slots.iter().for_each(|held| session.edge(slot, *held, facts));
                // Small maps are the usual case, and are described at once.
                if local.maps_hold {
                    self.describe_maps(session, first_map_key(id), facts);
                }
            }
            Kind::Parcel(promise) => session.edge(slot, *promise, facts),
            Kind::Import(import) if !self.peers[import.pair].has_ended() => {
                let seed =
                    Seed::Object { number: import.export.number, proof: proof(import.export, session.id) };
                let pair = import.pair;
                facts.push(self.remote(node, pair, seed));
            }
            _ => {}
        }
    }

    fn describe_maps(&mut self, session: &mut Session, from: MapKey, facts: &mut Vec<Fact>) {
        let (owner, mut left, first_fact) = (from.0, self.limits.slice_rows, facts.len());
        self.vat_reader.rows().maps.scan_within(Scope::Owner, &from, |key, value| {
            if left == 0 || facts.len() - first_fact > vatkeep_abi::MAX_REFS {
                // Past the limit, the rest of the map is one edge.
                match session.limit {
                    0 => facts.push(Fact::Edge { from: owner.0, to: BEYOND }),
                    _ => session.maps.push(key.clone()),
                }
                return false;
            }
            left -= 1;
            value
                .slots
                .iter()
                .copied()
                .chain(key_slot(key))
                .for_each(|held| session.edge(owner.into(), held, facts));
            true
        });
    }

    fn remote(&self, node: u64, pair: PairId, seed: Seed) -> Fact {
        let pair = &self.peers[pair];
        Fact::Remote { node, home: pair.party(), seed, sent: pair.row.sent, received: pair.row.received }
    }

    fn describe_wait(&mut self, session: &mut Session, id: PromiseId, facts: &mut Vec<Fact>) {
        let (slot, node) = (Slot::Promise(id), id.0);

        let (awaited, any) = match self.graph.decider(id).cloned() {
            Some(Decider::Behind(other) | Decider::Follows(other)) => (vec![other], false),
            Some(Decider::Peer { pair, question, .. }) if !self.peers[pair].has_ended() => {
                facts.push(Fact::Waits { node, any: true });
                return facts.push(self.remote(
                    node,
                    pair,
                    Seed::Promise { asker: self.past.party(), question },
                ));
            }
            Some(Decider::Suspended(call)) => match self.vat_reader.rows().suspended.get(&call) {
                // A join that a rejection would end can wake as long as any of its promises can settle.
                Some(call)
                    if call.stage == Stage::Waiting
                        && call.deadline.is_none()
                        && !self.vats[call.vat].row.terminated =>
                {
                    let (promises, until) = (call.promises.clone(), call.until);
                    // A promise that has settled but not yet told this call may be about to wake it.
                    let about_to_wake = promises.iter().any(|id| {
                        self.graph.verdict(*id).is_some_and(|outcome| {
                            until == Until::First || until == Until::AllOrRejection && outcome.is_err()
                        })
                    });
                    // Only a promise that is bound to settle is a way out.
                    let pending = promises.into_iter().filter(|id| {
                        !about_to_wake && self.graph.pending(*id).is_some() && !self.is_endless(*id)
                    });
                    (pending.collect(), until != Until::All)
                }
                _ => (Vec::new(), true),
            },
            _ => (Vec::new(), true),
        };
        if awaited.is_empty() {
            return session.anchor(slot, facts);
        }
        facts.push(Fact::Waits { node, any });
        awaited.into_iter().for_each(|other| session.edge(slot, other.into(), facts));
    }

    fn is_endless(&mut self, id: PromiseId) -> bool {
        matches!(self.graph.decider(id), Some(Decider::Open { expiry, .. }) if expiry.is_endless())
    }

    pub(super) fn changes(&mut self, session: &Session) -> Trace {
        let changed = session.seen.changed().into_iter();
        let changed =
            changed.filter(|slot| !(session.anchored.contains_key(slot) && self.is_dead_end(*slot)));
        let changed: Vec<_> = changed.map(Slot::number).collect();
        if changed.len() > MAX_CHANGED && session.tracer.is_some() {
            return Trace::Lost { id: session.id };
        }
        let received =
            session.holders.iter().map(|pair| (self.peers[*pair].party(), self.peers[*pair].row.received));
        Trace::Confirmed { id: session.id, changed, received: received.collect() }
    }
}
