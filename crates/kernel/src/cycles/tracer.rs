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
    relay::MAX_RELAYS,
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
/// A route shorter than this is quicker than finding out that a dial will not work.
const SHORT_ROUTE: usize = 16;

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
    /// The kernels that a question passes to get to it, itself last. Empty for ourselves.
    route: Vec<Party>,
    /// The pair with the first of them, if that can be asked.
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
    /// A path led to a kernel that was already being asked by way of others.
    is_misrouted: bool,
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
            members: [(
                self.own_party(),
                Member { route: Vec::new(), pair: None, part: Part::More, seeds: Vec::new() },
            )]
            .into(),
            sown: BTreeSet::new(),
            graph: Graph::default(),
            facts: 0,
            truncated: false,
            is_misrouted: false,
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
                let pair = member.pair?;
                member.part = Part::Asked { until_us: now + ANSWER_US };
                Some((pair, member.route[1..].to_vec()))
            });
            let (asked, id): (Vec<_>, _) = (asked.collect(), trace.id);
            for (pair, ahead) in asked {
                self.send_trace(pair, ahead, Trace::Confirm { id });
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
            let ahead = member.route[1..].to_vec();
            self.send_trace(pair, ahead, Trace::Explore { id, first, limit, seeds });
        } else {
            let answer = self.explore(None, id, &seeds);
            self.hear_answer(&[], answer);
        }
    }

    /// A new member, silent from the start if its answer could not come in time.
    fn enlist(&mut self, party: Party, named_by: &Member, quarry: Quarry) -> Member {
        let direct = self.pair_with(party, named_by.pair).ok().filter(|pair| {
            let pair = &self.peers[*pair];
            pair.outbox().entries <= if pair.link.is_some() { MAX_BACKLOG } else { 0 }
        });
        let may_relay = quarry == Quarry::Deadlock && named_by.route.len() <= MAX_RELAYS;
        let is_connected = direct.is_some_and(|pair| self.peers[pair].link.is_some());
        let is_better = direct.is_none() || !is_connected && (1..SHORT_ROUTE).contains(&named_by.route.len());
        let (route, pair) = if may_relay && is_better {
            // This has it dialled, for the next trace.
            if let Some(pair) = direct {
                self.send(pair, &Entry::Ping);
            }
            ([&named_by.route[..], &[party]].concat(), named_by.pair)
        } else {
            (vec![party], direct)
        };
        Member { route, pair, part: if pair.is_some() { Part::New } else { Part::Silent }, seeds: Vec::new() }
    }

    /// `route` leads from us to the kernel that has answered.
    pub(super) fn hear_answer(&mut self, route: &[Party], answer: Trace) {
        let from = route.last().copied().unwrap_or(self.own_party());
        let (Trace::Found { id, .. } | Trace::Confirmed { id, .. } | Trace::Lost { id }) = answer else {
            return;
        };
        let asked = |trace: &mut Tracer| {
            trace
                .members
                .get(&from)
                .is_some_and(|member| member.route == route && matches!(member.part, Part::Asked { .. }))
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
        match fact {
            Fact::Is { seed, .. } if !trace.sown.contains(&(from, seed)) => return,
            Fact::Remote { home, seed, .. } => self.sow_at(trace, home, seed, from),
            _ => {}
        }
        trace.graph.add(from, fact);
    }

    fn sow_at(&mut self, trace: &mut Tracer, home: Party, seed: Seed, named_by: Party) {
        // One that could not be asked may yet be, by way of another. Not about garbage: it would seem to have
        // answered for the seeds that it missed.
        let is_new = |member: &Member| {
            trace.pile != Pile::Garbage && member.part == Part::Silent && member.pair.is_none()
        };
        if trace.members.get(&home).is_none_or(is_new) {
            let member = self.enlist(home, &trace.members[&named_by], trace.pile.quarry());
            trace.members.insert(home, member);
        }
        let (member, trusted) = (&trace.members[&home], &trace.members[&named_by].route);
        let adds_no_relay = member.route.iter().all(|relay| *relay == home || trusted.contains(relay));
        trace.is_misrouted |= !adds_no_relay;
        if adds_no_relay && !is_new(member) && trace.sown.insert((home, seed)) {
            trace.members.get_mut(&home).expect("it was enlisted").seeds.push(seed);
        }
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
            if is_promise {
                self.disown_promise(PromiseId(number));
            }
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
        let (before, mut is_incomplete) = (self.counters.promise_cycles, trace.is_misrouted);
        for member in trace.members.values().filter(|member| member.part == Part::Silent) {
            // One that was asked may answer next time, or be reached another way.
            is_incomplete |= member.pair.is_some() && member.route.len() == 1;
            self.cycles.rounds.has_missed_a_peer = true;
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
