//! What waits for one peer's outbox to drain, since the disk has no [room](crate::room) for another long message.
//!
//! It waits as a short row, before the copy is made: an answer is not sent yet, a promise does not take its leader's value yet,
//! or a call that has woken does not resume yet. None of these has an order to keep, and everything else goes on. The peer's own
//! entries are always taken, so two kernels never wait for each other.

use std::collections::{BTreeMap, BTreeSet};

use vatkeep_wire::{Entry, Question};

use crate::{
    Kernel,
    schedule::Source,
    state::{CallId, Consequence, Listener, Outcome, PairId, PromiseId, ReplyTo, Task},
};

/// How many promises and calls a value is followed through, to find the peer that it is for.
const MAX_LINKS: usize = 8;

#[derive(Default)]
pub(crate) struct Withheld {
    /// The pairs that have such rows, each with the call that it has let go and that has yet to resume.
    pairs: BTreeMap<PairId, Option<CallId>>,
    /// Each pair whose next entry is a long value for another.
    streams: BTreeSet<(PairId, PairId)>,
}

impl Kernel {
    /// The peer that the answer is for, if no one else is waiting for it.
    pub(crate) fn destination(&mut self, mut reply: ReplyTo) -> Option<PairId> {
        for _ in 0..MAX_LINKS {
            let pending = match reply {
                ReplyTo::Asker(pair, _) => return Some(pair),
                ReplyTo::Promise(id) => self.graph.pending(id)?,
                ReplyTo::OneWay { .. } | ReplyTo::Nobody => return None,
            };
            reply =
                match pending.listener.filter(|_| pending.more_listeners == 0 && pending.report.is_none())? {
                    Listener::Result(pair, _) | Listener::Passed(pair, _) => return Some(pair),
                    Listener::Follower(follower) => ReplyTo::Promise(follower),
                    Listener::Call(call) => self.db.suspended.get(&call)?.reply,
                    Listener::Embargo(_) => return None,
                };
        }
        None
    }

    /// Returns whether the listener must be told of this outcome later.
    #[inline]
    pub(crate) fn withholds(&mut self, listener: Listener, outcome: &Outcome) -> bool {
        let pair = match listener {
            _ if !self.is_crammed() => None,
            Listener::Result(pair, _) | Listener::Passed(pair, _) => Some(pair),
            Listener::Follower(follower) => self.destination(ReplyTo::Promise(follower)),
            Listener::Call(_) | Listener::Embargo(_) => None,
        };
        let Some(pair) = pair else { return false };
        let bytes = self.weigh_outcome(outcome);
        self.lacks_room(pair, bytes) && {
            self.withhold(pair, listener);
            true
        }
    }

    pub(crate) fn withhold(&mut self, pair: PairId, listener: Listener) {
        self.db.withheld.put((pair, listener), ());
        self.withheld.pairs.entry(pair).or_default();
        // Only a peer that has entries waiting is sure to be dialled.
        if self.peers[pair].outbox().entries == 0 {
            self.send(pair, &Entry::Ping);
        }
    }

    /// Whether a long value that `source` has sent for this promise must stay in its buffers, since it is for another peer.
    pub(crate) fn withholds_stream(&mut self, source: PairId, id: PromiseId, bytes: u64) -> bool {
        let onward = self.destination(ReplyTo::Promise(id));
        let onward = onward.filter(|onward| *onward != source && self.lacks_room(*onward, bytes));
        self.withheld.streams.extend(onward.map(|onward| (source, onward)));
        onward.is_some()
    }

    pub(crate) fn recall_withheld(&mut self) {
        for pair in (0..self.peers.pairs.len() as u32).map(PairId) {
            if !self.db.withheld.is_empty() && self.first_withheld(pair).is_some() {
                self.withheld.pairs.insert(pair, None);
            }
        }
    }

    fn first_withheld(&mut self, pair: PairId) -> Option<Listener> {
        self.db.withheld.keys(&(pair, Listener::FIRST), 1, |key| key.0 == pair).pop().map(|key| key.1)
    }

    fn pair_with_room(&self) -> Option<PairId> {
        let mut pairs = self.withheld.pairs.iter();
        pairs.find(|(pair, call)| call.is_none() && self.has_room_for_long(**pair)).map(|(pair, _)| *pair)
    }

    pub(crate) fn wake_withheld(&mut self) {
        if self.pair_with_room().is_some() && !self.is_waiting(Source::Withheld) {
            self.scheduler.wake(Source::Withheld);
        }
        for (source, onward) in self.withheld.streams.clone() {
            if self.has_room_for_long(onward) {
                self.withheld.streams.remove(&(source, onward));
                self.scheduler.wake(Source::Peer(source));
            }
        }
    }

    /// The call has had its turn.
    #[inline]
    pub(crate) fn note_resumed(&mut self, id: CallId) {
        if self.withheld.pairs.values_mut().any(|call| call.take_if(|call| *call == id).is_some()) {
            self.wake_withheld();
        }
    }

    /// Lets one go. Returns false if none may.
    pub(crate) fn release_withheld(&mut self) -> bool {
        let Some(pair) = self.pair_with_room() else { return false };
        let mut first = None;
        if !self.is_at_hand(Source::Withheld, |kernel| {
            first = kernel.first_withheld(pair);
            first.inspect(|listener| kernel.need_withheld(pair, *listener));
        }) {
            return false;
        }
        let Some(listener) = first else { return self.withheld.pairs.remove(&pair).is_some() };
        self.db.withheld.remove(&(pair, listener));
        match listener {
            Listener::Follower(id) => self.consequences.push_back(Consequence::Follow(id)),
            Listener::Call(id) => {
                if let Some(vat) = self.db.suspended.get(&id).map(|call| call.vat) {
                    self.withheld.pairs.insert(pair, Some(id));
                    self.enqueue(vat, Task::Resume(id));
                }
            }
            _ => {
                let outcome = self.answer_for(listener).and_then(|id| self.graph.outcome(id).cloned());
                outcome.inspect(|outcome| self.notify(listener, outcome));
            }
        }
        true
    }

    /// The end of its pair may have swept it away.
    fn answer_for(&mut self, listener: Listener) -> Option<PromiseId> {
        let key = match listener {
            Listener::Result(pair, number) => (pair, Question::Result(number)),
            Listener::Passed(pair, number) => (pair, Question::Passed(number)),
            _ => return None,
        };
        self.db.answers.get(&key)?.promise()
    }

    fn need_withheld(&mut self, pair: PairId, listener: Listener) {
        self.db.withheld.get(&(pair, listener));
        match listener {
            Listener::Follower(id) => self.need_consequence(&Consequence::Follow(id)),
            Listener::Call(id) => _ = self.db.suspended.get(&id),
            _ => _ = self.answer_for(listener).inspect(|id| self.need_to_pass(pair, &[(*id).into()])),
        }
    }
}
