//! Carrying a trace's questions and answers, directly or through other kernels.
//!
//! A promise cycle needs only the links that it runs along, so a tracer that cannot reach a kernel asks by way of
//! those that led to it. They could forge its answers, so it is believed only about promises that are reached through
//! them, which they could hold up anyway. Traces for garbage are never relayed.

use vatkeep_wire::{
    Entry,
    trace::{Party, Seed, Trace},
};

use super::Quarry;
use crate::{
    Kernel,
    state::{Load, PairId},
};

pub(super) const MAX_RELAYS: usize = 64;
/// How many other kernels' traces one peer may relay to us at once.
const MAX_RELAYED_SESSIONS: usize = 16;

/// The pair that a trace's questions come by and, if that peer only relays them, the kernel that asks.
pub(super) type Asker = (PairId, Option<Party>);

impl Kernel {
    /// Sends to the pair's peer, which passes it on along `ahead`.
    pub(super) fn send_trace(&mut self, pair: PairId, ahead: Vec<Party>, trace: Trace) {
        match ahead.is_empty() {
            true => self.send(pair, &Entry::Trace(trace)),
            false => self.send(pair, &Entry::Relay { ahead, behind: Vec::new(), trace }),
        };
    }

    /// `behind` are the kernels that it passed before the pair's peer, its author first.
    pub(crate) fn take_trace(&mut self, pair: PairId, ahead: &[Party], mut behind: Vec<Party>, trace: Trace) {
        if ahead.len() + behind.len() > MAX_RELAYS {
            return;
        }
        if let Some((next, ahead)) = ahead.split_first() {
            let load = Load { entries: 1, bytes: 0 };
            let is_open = |onward: &PairId| {
                self.peers[*onward].link.is_some() && self.outbox_has_room(*onward, load, load)
            };
            if let Some(onward) = self.peers.find(*next).filter(is_open) {
                behind.push(self.peers[pair].party());
                self.send(onward, &Entry::Relay { ahead: ahead.to_vec(), behind, trace });
            }
            return;
        }
        let asker = (pair, behind.first().copied());
        behind.reverse();
        let answer = match trace {
            Trace::Explore { id, first, limit, seeds } => {
                let is_for_promises = matches!(seeds.first(), Some(Seed::Promise { .. }));
                let relayed = self.cycles.sessions.iter().filter(|session| session.comes_by(pair)).count();
                if first && (behind.is_empty() || is_for_promises && relayed < MAX_RELAYED_SESSIONS) {
                    let quarry = if is_for_promises { Quarry::Deadlock } else { Quarry::Garbage };
                    self.begin_session(Some(asker), id, quarry, limit as usize, &[]);
                }
                self.explore(Some(asker), id, &seeds)
            }
            Trace::Confirm { id } => self.confirm(Some(asker), id),
            answer => {
                behind.insert(0, self.peers[pair].party());
                return self.hear_answer(&behind, answer);
            }
        };
        self.send_trace(pair, behind, answer);
    }
}
