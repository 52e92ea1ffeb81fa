//! Finding garbage cycles and promises that wait on themselves, across kernels.
//!
//! Both start from suspects, which stay on disk until they are decided. A trace explores forward from a batch of
//! them ([`explore`]), asks every kernel on the path a second time whether anything changed ([`tracer`]), and judges
//! the graph ([`judge`]). All observations of the first pass come before all of the second, so there is one moment at
//! which every unchanged node was as described. Any doubt leaves a node alive and its suspect on disk.

mod answer;
mod explore;
mod judge;
mod lanes;
mod members;
mod needs;
mod relay;
mod rooted;
mod rounds;
mod tracer;

use std::collections::BTreeSet;

use crate::{
    Kernel,
    graph::{Quarry, Watch, broken},
    schedule::Source,
    state::{PromiseId, Slot},
    vats::VatStep,
    waits::Probing,
};

pub(crate) const BATCH_NODES: usize = 1 << 16;

/// How far a trace goes in each kernel. A suspect that one leaves undecided for lack of room is tried with the next.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
enum Reach {
    Batch,
    /// One suspect.
    Alone,
    /// One suspect, and all that it leads to and no local root does; or some waits, and all that they lead to. The tracer takes this many facts from each peer.
    Whole {
        facts: usize,
    },
}

impl Reach {
    fn nodes(self, batch_nodes: usize) -> usize {
        match self {
            Self::Batch => batch_nodes,
            Self::Alone => 4 * batch_nodes,
            Self::Whole { .. } => usize::MAX,
        }
    }

    /// As a question states it.
    fn limit(self) -> u32 {
        let limit = if let Self::Whole { facts } = self { facts } else { self.nodes(BATCH_NODES) };
        limit.try_into().unwrap_or(u32::MAX)
    }
}

impl From<u32> for Reach {
    fn from(limit: u32) -> Self {
        let mut bounded = [Self::Batch, Self::Alone].into_iter();
        bounded.find(|reach| limit <= reach.limit()).unwrap_or(Self::Whole { facts: limit as usize })
    }
}

#[derive(Default)]
pub(crate) struct Cycles {
    /// Our parts of traces: at most one for each tracer, route, quarry and lane.
    sessions: Vec<explore::Session>,
    traces: lanes::Lanes,
    rounds: rounds::Rounds,
    /// By the peer that it came from, and the pair that it went to.
    relayed: crate::Lookup<(vatkeep_wire::KernelId, crate::state::PairId), relay::Relayed>,
    /// A suspect to try again, with a longer reach.
    retry: Option<(Slot, Reach)>,
    /// The most that we have described in one whole trace. No peer can raise it past what our own store holds, so it
    /// bounds what we take from each of them.
    largest_part: usize,
    /// Our objects and promises that were found to be garbage, and have yet to be emptied.
    condemned: Vec<Slot>,
    /// The promises among them whose rows do not say so yet. Nothing is emptied while there are any, so a restart that
    /// forgets the verdict cannot let a mention bring back a promise that holds something emptied.
    to_disown: BTreeSet<PromiseId>,
    /// Our suspects that were found alive and have yet to be cleared, and the watch that says if one changes first.
    acquitted: Option<(Vec<Slot>, Watch)>,
}

impl Cycles {
    /// Whether it is garbage, although its row would still let a mention bring it back.
    pub fn is_disowning(&self, id: PromiseId) -> bool {
        self.to_disown.contains(&id)
    }

    fn has_verdict(&self) -> bool {
        !self.condemned.is_empty() || self.acquitted.is_some()
    }
}

impl Kernel {
    pub(crate) fn next_trace_us(&self) -> Option<u64> {
        let cycles = &self.cycles;
        let own = [cycles.has_verdict().then_some(0), self.next_pile().map(|(due_us, _)| due_us)];
        let running = cycles.traces.all().map(tracer::Tracer::due_us);
        let sessions = cycles.sessions.iter().map(explore::Session::due_us);
        own.into_iter()
            .flatten()
            .chain(running)
            .chain(sessions)
            .min()
            .filter(|_| !self.waits.is_waiting(Source::Cycles))
    }

    pub(crate) fn advance_trace(&mut self) -> bool {
        let now = self.clock.now.steady_us;
        self.cycles.sessions.retain(|session| session.question.is_some() || session.expires_us > now);
        let has_answered = !self.waits.is_waiting(Source::Cycles) && self.advance_answer();
        !self.waits.is_waiting(Source::Cycles) && self.advance_own_traces() | has_answered
    }

    fn advance_own_traces(&mut self) -> bool {
        let now = self.clock.now.steady_us;
        if self.advance_tracers(Quarry::Deadlock) {
            return true;
        }
        if let Some((_, pile)) = self.next_pile().filter(|(due_us, _)| *due_us <= now) {
            if !self.is_at_hand(Source::Cycles, |kernel| kernel.need_suspects(pile)) {
                return false;
            }
            self.begin_trace(pile);
        } else if !self.cycles.to_disown.is_empty() {
            return self.disown_condemned();
        } else if self.cycles.has_verdict() {
            let mut count = 0;
            if !self.is_at_hand(Source::Cycles, |kernel| count = kernel.need_verdicts()) {
                return false;
            }
            self.empty_condemned(count);
            self.clear_acquitted();
        } else {
            return self.advance_tracers(Quarry::Garbage);
        }
        true
    }

    fn clear_acquitted(&mut self) {
        let rows = self.limits.step_rows();
        let Some((slots, watch)) = &mut self.cycles.acquitted else { return };
        for slot in slots.drain(slots.len().saturating_sub(rows)..).filter(|slot| !watch.has_changed(*slot)) {
            self.graph.acquit(slot);
        }
        self.cycles.acquitted.take_if(|(slots, _)| slots.is_empty());
    }

    /// Each is logged again with its value, so a step takes only what it has room for. Returns false if they are cold.
    fn disown_condemned(&mut self) -> bool {
        let mut ids = Vec::from_iter(self.cycles.to_disown.iter().copied().take(self.limits.step_rows()));
        let needs = |kernel: &mut Self| {
            ids.truncate(kernel.need_some(&ids, |kernel, node| VatStep::of(kernel).need_to_disown(node)))
        };
        if !self.is_at_hand(Source::Cycles, needs) {
            return false;
        }
        for id in ids {
            self.cycles.to_disown.remove(&id);
            self.disown_promise(id);
            if self.log.is_step_full() {
                break;
            }
        }
        true
    }

    /// Breaks our own part of a garbage cycle. Ordinary counting and drops do the rest.
    fn empty_condemned(&mut self, count: usize) {
        for _ in 0..count {
            let slot = self.cycles.condemned.pop().expect("they were just counted");
            self.counters.cycle_objects_collected += u64::from(self.empty(slot).is_some());
            // A promise may have left its body to its keys.
            if self.log.is_step_full() {
                break;
            }
        }
    }

    fn empty(&mut self, slot: Slot) -> Option<()> {
        use crate::state::{Kind, PromiseState};
        let code = vatkeep_abi::Code::NoSuchObject;
        match slot {
            Slot::Object(id) => matches!(self.graph.objects().get(&id)?.kind, Kind::Local(_))
                .then(|| self.with_vats(|vats| vats.empty_object(id, code))),
            Slot::Promise(id) => {
                self.graph.leave_body_to_keys(id, &mut self.log);
                let promise = self.graph.promise_mut(id)?;
                let slots = promise.slots().to_vec();
                promise.state = PromiseState::Settled(Err(broken(code)).into());
                self.graph.release_all(&slots, crate::graph::By::Node(slot));
                Some(())
            }
        }
    }
}
