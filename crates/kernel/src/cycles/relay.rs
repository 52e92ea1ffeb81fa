//! Carrying a trace's questions and answers, directly or through other kernels.
//!
//! A cycle needs only the links that it runs along, so neither does its trace. [`super::members`] says how far a
//! relayed answer is believed.

use std::collections::VecDeque;

use vatkeep_wire::{
    Entry,
    trace::{Party, Seed, Trace},
};

use super::{CollectorStep, Quarry, members::Member};
use crate::{
    peers::MAX_ENTRY_BYTES,
    policy::Policy,
    state::{Load, PairId},
};

/// More than any network that has been tested has kernels.
pub(super) const MAX_RELAYS: usize = 1024;
/// How many traces one peer may relay to us at once.
const MAX_RELAYED_SESSIONS: usize = 64;
/// A peer with more entries than this waiting for it would not answer in time.
const MAX_BACKLOG: u64 = 200_000;

/// One peer's traces are passed on to another only while less than this of them is unacknowledged.
const MAX_RELAYED_BYTES: u64 = 1 << 20;
/// What each of them counts for besides its bytes.
const RELAY_OVERHEAD_BYTES: u64 = 256;

/// What is left of an entry beside the longest route.
const MAX_TRACE_BYTES: usize = MAX_ENTRY_BYTES - 32 * (MAX_RELAYS + 2);

/// The trace, or `Lost` if no entry could hold it. Nothing else bounds what a peer relays, or one slice of an answer.
fn carried(trace: Trace) -> Trace {
    if postcard::experimental::serialized_size(&trace).is_ok_and(|bytes| bytes <= MAX_TRACE_BYTES) {
        return trace;
    }
    let (Trace::Explore { id, .. }
    | Trace::Found { id, .. }
    | Trace::Confirm { id }
    | Trace::Confirmed { id, .. }
    | Trace::Lost { id }) = trace;
    Trace::Lost { id }
}

/// The way back to a tracer: the pair that its questions come by, and the kernels beyond that, itself last.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Asker {
    pub pair: PairId,
    pub beyond: Vec<Party>,
}

/// The number and weight of each entry that was passed on from one peer to another, and may be unacknowledged.
#[derive(Default)]
pub(super) struct Relayed(VecDeque<(u64, u64)>);

impl Relayed {
    fn has_room(&mut self, acknowledged: u64) -> bool {
        while self.0.pop_front_if(|(number, _)| *number <= acknowledged).is_some() {}
        self.0.iter().map(|(_, bytes)| bytes).sum::<u64>() < MAX_RELAYED_BYTES
    }
}

impl CollectorStep<'_> {
    /// Whether an answer could come in time. A peer that is away is sent one entry, which has it dialled.
    pub(super) fn can_ask(&self, pair: PairId) -> bool {
        let pair = &self.peers[pair];
        pair.outbox().entries <= if pair.link.is_some() { MAX_BACKLOG } else { 0 }
    }

    pub(super) fn is_a_peer_too_busy(&self) -> bool {
        self.peers.pairs.iter().any(|pair| pair.link.is_some() && pair.outbox().entries > MAX_BACKLOG)
    }

    pub(super) fn send_question(&mut self, pair: PairId, member: &Member, question: Trace) {
        self.send_trace(pair, member.route[1..].to_vec(), Vec::new(), question);
    }

    /// Sends to the pair's peer, which passes it on along `ahead`.
    pub(super) fn send_trace(&mut self, pair: PairId, ahead: Vec<Party>, behind: Vec<Party>, trace: Trace) {
        let trace = carried(trace);
        match ahead.is_empty() && behind.is_empty() {
            true => self.send(pair, Entry::Trace(trace)),
            false => self.send(pair, Entry::Relay { ahead, behind, trace }),
        };
    }

    /// `behind` are the kernels that it passed before the pair's peer, its author first.
    pub(crate) fn take_trace(&mut self, pair: PairId, ahead: &[Party], mut behind: Vec<Party>, trace: Trace) {
        if ahead.len() + behind.len() > MAX_RELAYS {
            return;
        }
        if !ahead.is_empty() {
            return self.relay(pair, ahead, behind, trace);
        }
        behind.reverse();
        let asker = Asker { pair, beyond: behind };
        match trace {
            Trace::Explore { id, begins, limit, seeds } => {
                let relayed = self.cycles.sessions.iter().filter(|session| session.comes_by(pair)).count();
                if let Some(lane) = begins
                    && (asker.beyond.is_empty() || relayed < MAX_RELAYED_SESSIONS)
                {
                    let is_for_promises = matches!(seeds.first(), Some(Seed::Promise { .. }));
                    let quarry = if is_for_promises { Quarry::Deadlock } else { Quarry::Garbage };
                    self.begin_session(Some(asker.clone()), id, (quarry, lane), limit.into(), &[]);
                }
                self.ask_to_explore(Some(&asker), id, seeds);
            }
            Trace::Confirm { id } => self.ask_to_confirm(&asker, id),
            answer => {
                let route = [&[self.peers[pair].party()][..], &asker.beyond].concat();
                self.hear_answer(&route, answer);
            }
        }
    }

    fn relay(&mut self, pair: PairId, ahead: &[Party], mut behind: Vec<Party>, trace: Trace) {
        let load = Load { entries: 1, bytes: 0 };
        let Self { limits, clock, log, waits, vats, peers, .. } = &*self;
        let policy = Policy { limits, clock, log, waits, vats, peers };
        let is_open = |onward: &PairId| self.can_ask(*onward) && policy.outbox_has_room(*onward, load, load);
        let source = self.peers[pair].row.peer;
        if let Some(onward) = self.peers.find(ahead[0]).filter(is_open)
            && let row = &self.peers[onward].row
            && self.cycles.relayed.entry((source, onward)).or_default().has_room(row.acknowledged)
        {
            behind.push(self.peers[pair].party());
            let (number, entry) =
                (row.sent + 1, Entry::Relay { ahead: ahead[1..].to_vec(), behind, trace: carried(trace) });
            let bytes = postcard::experimental::serialized_size(&entry).expect("an entry encodes") as u64
                + RELAY_OVERHEAD_BYTES;
            self.send(onward, entry);
            self.cycles.relayed.entry((source, onward)).or_default().0.push_back((number, bytes));
        } else if let Trace::Explore { id, .. } | Trace::Confirm { id } = trace {
            // Answered for the kernel that cannot be reached, so that the tracer does not wait for it.
            behind.reverse();
            let unreached = ahead.iter().rev().copied().collect();
            self.send(pair, Entry::Relay { ahead: behind, behind: unreached, trace: Trace::Lost { id } });
        }
    }
}
