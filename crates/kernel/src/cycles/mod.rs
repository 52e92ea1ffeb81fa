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

use smallvec::SmallVec;
use vatkeep_wire::Entry;

use crate::{
    Kernel, Limits,
    admin::Counters,
    clock::Clock,
    commit::Log,
    graph::{Graph, Quarry, Watch},
    history::Past,
    mail::{Mail, ToPairs},
    peers::{PairRows, Peers},
    schedule::Source,
    secrets::Secrets,
    state::{ExportRow, ObjectId, PairId, PromiseId, Slot, VatTables},
    step::ReadOnly,
    vats::Vats,
    waits::{Probing, Waits},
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
    /// The pair that the last search for an object's exports found one in.
    last_exporter: PairId,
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

    pub fn due_us(&self, graph: &Graph, limits: &Limits, clock: &Clock) -> Option<u64> {
        let own =
            [self.has_verdict().then_some(0), self.next_pile(graph, limits, clock).map(|(due_us, _)| due_us)];
        let running = self.traces.all().map(tracer::Tracer::due_us);
        let sessions = self.sessions.iter().map(explore::Session::due_us);
        own.into_iter().flatten().chain(running).chain(sessions).min()
    }

    /// The next of the promises that must be disowned before anything is emptied.
    pub fn next_to_disown(&self, most: usize) -> Vec<PromiseId> {
        self.to_disown.iter().copied().take(most).collect()
    }

    pub fn note_disowned(&mut self, id: PromiseId) {
        self.to_disown.remove(&id);
    }

    pub fn next_condemned(&self, most: usize) -> Vec<Slot> {
        self.condemned.iter().rev().take(most).copied().collect()
    }

    /// A probe for [`Self::advance_verdict`].
    pub fn need_acquitted(&self, most: usize, graph: &mut Graph) {
        self.acquitted
            .iter()
            .flat_map(|(slots, _)| slots.iter().rev().take(most))
            .for_each(|slot| graph.need(*slot));
    }

    /// The vats have emptied so many of the condemned. Also clears some of the suspects that were found alive.
    pub fn advance_verdict(&mut self, emptied: usize, most: usize, graph: &mut Graph) {
        self.condemned.truncate(self.condemned.len() - emptied);
        let Some((slots, watch)) = &mut self.acquitted else { return };
        for slot in slots.drain(slots.len().saturating_sub(most)..).filter(|slot| !watch.has_changed(*slot)) {
            graph.acquit(slot);
        }
        self.acquitted.take_if(|(slots, _)| slots.is_empty());
    }
}

/// What a step of our own traces has come to. The rest need other owners' rows, so the router takes them.
pub(crate) enum Advance {
    Done,
    /// A trace has heard all that it will, and may reject these promises.
    Finish(Finished, Vec<PromiseId>),
    Disown,
    Empty,
}

#[derive(Clone, Copy)]
pub(crate) struct Finished(Quarry, lanes::Lane);

/// All that a step of the collector can touch. It runs alone, and changes only the graph's lists of suspects.
pub(crate) struct CollectorStep<'a> {
    cycles: &'a mut Cycles,

    limits: &'a Limits,
    clock: &'a Clock,
    log: &'a Log,
    past: Past<'a>,
    vats: &'a Vats,
    vat_reader: ReadOnly<'a, VatTables>,
    peers: &'a Peers,
    pair_rows: PairRows<'a>,

    graph: &'a mut Graph,

    secrets: &'a mut Secrets,
    waits: &'a mut Waits,
    counters: &'a mut Counters,
    mail: &'a mut Mail,
    outputs: &'a mut Vec<crate::Output>,
}

impl Probing for CollectorStep<'_> {
    fn waits(&mut self) -> &mut Waits {
        self.waits
    }
}

impl<'a> CollectorStep<'a> {
    pub fn of(kernel: &'a mut Kernel) -> Self {
        let Kernel { cycles, limits, clock, log, peers, graph, secrets, waits, counters, mail, .. } = kernel;
        let (past, pair_rows) = (Past::new(&kernel.history), peers.rows());
        let (vats, vat_reader) = kernel.vats.read_only();
        Self {
            cycles,
            limits,
            clock,
            log,
            past,
            vats,
            vat_reader,
            peers,
            pair_rows,
            graph,
            secrets,
            waits,
            counters,
            mail,
            outputs: &mut kernel.outputs,
        }
    }

    /// Works on a question that any trace has asked of us. Returns false if there is none.
    pub fn answer_next(&mut self) -> bool {
        let now = self.clock.now.steady_us;
        self.cycles.sessions.retain(|session| session.question.is_some() || session.expires_us > now);
        !self.waits.is_waiting(Source::Cycles) && self.advance_answer()
    }

    /// Returns `None` if there is nothing to do.
    pub fn advance_own_traces(&mut self) -> Option<Advance> {
        if self.waits.is_waiting(Source::Cycles) {
            return None;
        }
        if let advance @ Some(_) = self.advance_tracers(Quarry::Deadlock) {
            return advance;
        }
        match self.cycles.next_pile(self.graph, self.limits, self.clock) {
            Some((due_us, pile)) if due_us <= self.clock.now.steady_us => {
                self.is_at_hand(Source::Cycles, |step| step.need_suspects(pile))
                    .then(|| self.begin_trace(pile))?;
                Some(Advance::Done)
            }
            _ if !self.cycles.to_disown.is_empty() => Some(Advance::Disown),
            _ if self.cycles.has_verdict() => Some(Advance::Empty),
            _ => self.advance_tracers(Quarry::Garbage),
        }
    }

    fn send(&mut self, pair: PairId, entry: Entry<'static>) {
        self.mail.post(ToPairs::Collector(pair, entry.into()));
    }

    fn find_exports(
        &mut self,
        id: ObjectId,
        count: u32,
        likeliest: Option<PairId>,
    ) -> SmallVec<[(PairId, ExportRow); 2]> {
        let found =
            self.pair_rows.exports(self.peers, id, count, likeliest.unwrap_or(self.cycles.last_exporter));
        found.last().inspect(|(pair, _)| self.cycles.last_exporter = *pair);
        found
    }
}
