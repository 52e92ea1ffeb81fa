//! Running a trace: choosing suspects, asking each kernel on the path, and acting on the verdict.
//!
//! A kernel that does not answer only makes its own nodes doubtful, so one cut does not stop other cycles from
//! being collected.

use std::collections::{BTreeMap, BTreeSet};

use vatkeep_abi::{Code, Effect, Rejection};
use vatkeep_wire::{
    Entry,
    trace::{Fact, Party, Seed, Trace},
};

use super::{
    Quarry,
    explore::MAX_NODES,
    judge::{Fate, Graph},
    rounds::Pile,
};
use crate::{
    Kernel,
    state::{Decider, PairId, PromiseId, Slot},
};

pub(super) const MAX_SEEDS: usize = 4096;
const MAX_FACTS: usize = 1 << 21;
const BATCH_NODES: usize = 1 << 16;
const ANSWER_US: u64 = 5_000_000;
/// A peer with more entries than this waiting for it would not answer in time.
const MAX_BACKLOG: u64 = 200_000;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Part {
    /// Not asked yet.
    New,
    /// Has more to describe.
    More,
    Asked {
        until_us: u64,
    },
    Described,
    Confirmed,
    Silent,
}

struct Member {
    /// `None` is ourselves.
    pair: Option<PairId>,
    part: Part,
    seeds: Vec<Seed>,
}

pub(super) struct Tracer {
    id: u64,
    pile: Pile,
    suspects: Vec<Slot>,
    limit: usize,
    members: BTreeMap<Party, Member>,
    sown: BTreeSet<(Party, Seed)>,
    graph: Graph,
    facts: usize,
    truncated: bool,
    confirming: bool,
}

impl Member {
    fn needs_asking(&self) -> bool {
        matches!(self.part, Part::New | Part::More) || self.part == Part::Described && !self.seeds.is_empty()
    }
}

impl Tracer {
    /// When there is next something to do.
    pub fn due_us(&self) -> u64 {
        let until = |member: &Member| match member.part {
            Part::Asked { until_us } => Some(until_us),
            _ => member.needs_asking().then_some(0),
        };
        self.members.values().filter_map(until).min().unwrap_or(0)
    }
}

impl Kernel {
    pub(super) fn begin_trace(&mut self, pile: Pile) {
        let quarry = pile.quarry();
        let alone = self.cycles.alone.take_if(|_| quarry == Quarry::Garbage);
        let mut suspects = alone.map_or_else(|| self.next_suspects(pile), |slot| vec![slot]);
        let looked_at = suspects.len();
        if quarry == Quarry::Garbage {
            suspects.retain(|slot| {
                !self.is_anchored(*slot) || {
                    self.acquit(*slot);
                    false
                }
            });
        }
        if suspects.is_empty() {
            // Acquitting on sight finds no garbage either.
            return self.rest_pile(pile, looked_at, false);
        }
        let (id, limit) = (self.secrets.random(), if alone.is_some() { MAX_NODES } else { BATCH_NODES });
        self.begin_session(None, id, quarry, limit, &suspects);
        self.cycles.trace = Some(Tracer {
            id,
            pile,
            suspects,
            limit,
            members: [(self.own_party(), Member { pair: None, part: Part::More, seeds: Vec::new() })].into(),
            sown: BTreeSet::new(),
            graph: Graph::default(),
            facts: 0,
            truncated: false,
            confirming: false,
        });
    }

    pub(super) fn advance_tracer(&mut self) -> bool {
        let now = self.clock.now.steady_us;
        let trace = self.cycles.trace.as_mut().expect("the caller checked");
        for member in trace.members.values_mut() {
            if matches!(member.part, Part::Asked { until_us } if until_us <= now) {
                member.part = Part::Silent;
            }
        }
        // Peers first, so that they work while we do.
        let askable = trace.members.iter().filter(|(_, member)| member.needs_asking());
        if let Some((&party, _)) = askable.max_by_key(|(_, member)| member.pair) {
            self.ask(party);
        } else if trace.members.values().any(|member| matches!(member.part, Part::Asked { .. })) {
            return false;
        } else if std::mem::replace(&mut trace.confirming, true) {
            self.finish_trace();
        } else {
            let described = trace.members.values_mut().filter(|member| member.part == Part::Described);
            let asked = described.filter_map(|member| {
                member.pair.inspect(|_| member.part = Part::Asked { until_us: now + ANSWER_US })
            });
            let (pairs, id): (Vec<_>, _) = (asked.collect(), trace.id);
            for pair in pairs {
                self.send(pair, &Entry::Trace(Trace::Confirm { id }));
            }
        }
        true
    }

    fn ask(&mut self, party: Party) {
        let until_us = self.clock.now.steady_us + ANSWER_US;
        let trace = self.cycles.trace.as_mut().expect("a trace is running");
        let (id, limit) = (trace.id, trace.limit as u32);
        let member = trace.members.get_mut(&party).expect("it is a member");
        let first = std::mem::replace(&mut member.part, Part::Asked { until_us }) == Part::New;
        let seeds = member.seeds.split_off(member.seeds.len().saturating_sub(MAX_SEEDS));
        if let Some(pair) = member.pair {
            self.send(pair, &Entry::Trace(Trace::Explore { id, first, limit, seeds }));
        } else {
            let answer = self.explore(None, id, &seeds);
            self.hear_answer(party, answer);
        }
    }

    /// A new member, silent from the start if its answer could not come in time.
    fn enlist(&mut self, party: Party, named_by: Party) -> Member {
        let pair = self.pair_with(party, self.peers.find(named_by)).ok().filter(|pair| {
            let pair = &self.peers[*pair];
            pair.outbox().entries <= if pair.link.is_some() { MAX_BACKLOG } else { 0 }
        });
        Member { pair, part: if pair.is_some() { Part::New } else { Part::Silent }, seeds: Vec::new() }
    }

    pub(super) fn hear_answer(&mut self, from: Party, answer: Trace) {
        let (Trace::Found { id, .. } | Trace::Confirmed { id, .. } | Trace::Lost { id }) = answer else {
            return;
        };
        let asked = |trace: &mut Tracer| {
            trace.members.get(&from).is_some_and(|member| matches!(member.part, Part::Asked { .. }))
        };
        let Some(mut trace) = self.cycles.trace.take_if(|trace| trace.id == id && asked(trace)) else {
            return;
        };
        let part = match answer {
            Trace::Found { facts, more, .. }
                if !trace.confirming && trace.facts + facts.len() < MAX_FACTS =>
            {
                trace.facts += facts.len() + self.limits.slice_rows;
                self.scheduler.spend_rows(facts.len() / 2);
                facts.into_iter().for_each(|fact| self.learn(&mut trace, from, fact));
                if more { Part::More } else { Part::Described }
            }
            Trace::Confirmed { changed, received, .. } if trace.confirming => {
                trace.graph.confirm(from, &changed, received);
                Part::Confirmed
            }
            _ => Part::Silent,
        };
        trace.members.get_mut(&from).expect("it was asked").part = part;
        self.cycles.trace = Some(trace);
    }

    fn learn(&mut self, trace: &mut Tracer, from: Party, fact: Fact) {
        trace.truncated |= fact == Fact::Truncated;
        if let Fact::Remote { home, seed, .. } = fact
            && trace.sown.insert((home, seed))
        {
            trace.members.entry(home).or_insert_with(|| self.enlist(home, from)).seeds.push(seed);
        }
        trace.graph.add(from, fact);
    }

    fn finish_trace(&mut self) {
        let mut trace = self.cycles.trace.take().expect("a trace is running");
        let us = self.own_party();
        // Our own second pass comes last, in the step that acts on it.
        if let Trace::Confirmed { changed, received, .. } = self.confirm(None, trace.id) {
            trace.graph.confirm(us, &changed, received);
        }
        self.scheduler.spend_rows(trace.facts / 2);
        let graph = std::mem::take(&mut trace.graph);
        let fruitful = match trace.pile.quarry() {
            Quarry::Garbage => self.condemn(&trace, &graph.judge_garbage(us)),
            Quarry::Deadlock => self.break_deadlocks(&trace, &graph.deadlocked(us)),
        };
        self.rest_pile(trace.pile, trace.facts, fruitful);
    }

    fn condemn(&mut self, trace: &Tracer, fates: &BTreeMap<u64, Fate>) -> bool {
        let mut undecided = Vec::new();
        for slot in &trace.suspects {
            match fates.get(&slot.number()) {
                Some(Fate::Alive) => self.acquit(*slot),
                Some(Fate::Garbage) => {}
                Some(Fate::Doubtful) | None => undecided.push(*slot),
            }
        }
        self.counters.cycle_traces_cancelled += u64::from(!undecided.is_empty());
        // At random, so that one which is too large even alone does not take every turn.
        let chosen = undecided.get(trace.id as usize % undecided.len().max(1)).copied();
        self.cycles.alone = chosen.filter(|_| trace.truncated && trace.limit < MAX_NODES);
        for (&number, _) in fates.iter().filter(|(_, fate)| **fate == Fate::Garbage) {
            let is_promise = self.db.promises.get(&PromiseId(number)).is_some();
            self.cycles.condemned.push(if is_promise {
                PromiseId(number).into()
            } else {
                crate::state::ObjectId(number).into()
            });
        }
        !self.cycles.condemned.is_empty()
    }

    /// Only a promise's decider settles it, and every cycle has a suspect that some kernel decides.
    fn break_deadlocks(&mut self, trace: &Tracer, on_cycles: &BTreeMap<u64, bool>) -> bool {
        let (before, mut is_incomplete) = (self.counters.promise_cycles, false);
        for (party, _) in trace.members.iter().filter(|(_, member)| member.part == Part::Silent) {
            let is_connected = self.peers.find(*party).is_some_and(|pair| self.peers[pair].link.is_some());
            is_incomplete |= is_connected;
            self.cycles.rounds.has_missed_a_peer |= !is_connected;
        }
        for id in trace.suspects.iter().map(|slot| PromiseId(slot.number())) {
            let is_stuck = on_cycles.get(&id.0).copied();
            if is_stuck != Some(true) {
                // A cycle that has a way out, or that changed as we looked, can become stuck with no new wait.
                if is_stuck.is_some() || is_incomplete && trace.pile == Pile::NewWaits {
                    self.note_new_wait(id);
                }
                continue;
            }
            let effect = match self.decider(id) {
                Some(Decider::Behind(_)) => Effect::DidNotRun,
                Some(Decider::Suspended(_) | Decider::Follows(_)) => Effect::Ran,
                _ => continue,
            };
            self.counters.promise_cycles += 1;
            self.reject(id, Rejection::new(Code::Cycle, effect, "the promise was waiting on itself"));
        }
        self.counters.promise_cycles > before
    }
}
