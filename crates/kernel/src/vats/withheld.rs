//! Calls that have woken and do not resume yet, since the disk has no [room](crate::room) for the long value that they make.
//!
//! Such a crank has not committed, so it has no order to keep, and everything else goes on. What has committed is never withheld:
//! later entries would overtake it.

use std::collections::BTreeMap;

use super::VatStep;
use crate::{
    graph::Graph,
    mail::ToPairs,
    policy::Want,
    schedule::Source,
    state::{CallId, Listener, PairId, ReplyTo, Task, VatId, VatTables},
    waits::{Probing, Reason},
};

/// How many promises and calls a value is followed through, to find the peer that it is for.
const MAX_LINKS: usize = 8;

/// In place of a pair, for calls that wait for the store itself.
const STORE: PairId = PairId(u32::MAX);

#[derive(Default)]
pub(crate) struct Withheld {
    /// What the last call to wait for the store needed.
    store_bytes: u64,
    /// The pairs that have such rows, each with the call that it has let go and that has yet to resume, and its vat.
    pairs: BTreeMap<PairId, Option<(CallId, VatId)>>,
}

impl VatStep<'_> {
    /// Brings up to date what the policy knows of them.
    fn note_withheld(&mut self) {
        self.vats.withholds_for_store =
            !self.db.withheld.is_empty() && self.vats.withheld.pairs.contains_key(&STORE);
    }

    pub(crate) fn withhold(&mut self, want: Want, call: CallId) {
        let pair = match want {
            Want::Outbox(pair) => pair,
            Want::Store(bytes) => {
                self.vats.withheld.store_bytes = bytes;
                STORE
            }
        };
        self.db.withheld.put((pair, Listener::Call(call)), ());
        self.vats.withheld.pairs.entry(pair).or_default();
        self.note_withheld();
        if pair != STORE {
            self.mail.post(ToPairs::Dial(pair));
        }
    }

    pub(crate) fn recall_withheld(&mut self) {
        for pair in (0..self.peers.pairs.len() as u32).map(PairId).chain([STORE]) {
            if !self.db.withheld.is_empty() && self.first_withheld(pair).is_some() {
                self.vats.withheld.pairs.insert(pair, None);
            }
        }
        self.note_withheld();
    }

    fn first_withheld(&mut self, pair: PairId) -> Option<Listener> {
        self.db.withheld.keys(&(pair, Listener::FIRST), 1, |key| key.0 == pair).pop().map(|key| key.1)
    }

    fn pair_with_room(&self) -> Option<PairId> {
        let has_room = |pair| match pair {
            STORE => self.policy().has_room_to_store(self.vats.withheld.store_bytes),
            pair => self.policy().has_room_for_long(pair),
        };
        let mut pairs = self.vats.withheld.pairs.iter();
        // One whose vat is halted may never resume, so the next does not wait for it.
        pairs
            .find(|(pair, call)| {
                call.is_none_or(|(_, vat)| self.waits.parked(vat).is_some_and(Reason::may_never_end))
                    && has_room(**pair)
            })
            .map(|(pair, _)| *pair)
    }

    #[inline]
    pub(crate) fn wake_withheld(&mut self) {
        if !self.vats.withheld.pairs.is_empty()
            && self.pair_with_room().is_some()
            && !self.waits.is_waiting(Source::Withheld)
        {
            self.waits.wake(Source::Withheld);
        }
    }

    /// The call has had its turn.
    #[inline]
    pub(crate) fn note_resumed(&mut self, id: CallId) {
        if self.vats.withheld.pairs.values_mut().any(|call| call.take_if(|(call, _)| *call == id).is_some()) {
            self.wake_withheld();
        }
    }

    /// Lets one go. Returns false if none may.
    pub(crate) fn release_withheld(&mut self) -> bool {
        let Some(pair) = self.pair_with_room() else { return false };
        let mut first = None;
        if !self.is_at_hand(Source::Withheld, |step| {
            first = step.first_withheld(pair);
            first.inspect(|listener| step.need_withheld(pair, *listener));
        }) {
            return false;
        }
        let Some(listener) = first else {
            self.vats.withheld.pairs.remove(&pair);
            self.note_withheld();
            return true;
        };
        self.db.withheld.remove(&(pair, listener));
        self.note_withheld();
        if let Listener::Call(id) = listener
            && let Some(vat) = self.db.suspended.get(&id).map(|call| call.vat)
        {
            self.vats.withheld.pairs.insert(pair, Some((id, vat)));
            self.enqueue(vat, Task::Resume(id));
        }
        true
    }

    fn need_withheld(&mut self, pair: PairId, listener: Listener) {
        self.db.withheld.get(&(pair, listener));
        if let Listener::Call(id) = listener {
            self.db.suspended.get(&id);
        }
    }

    /// As [`super::VatPart::destination`].
    pub(crate) fn destination(&mut self, reply: ReplyTo) -> Option<PairId> {
        destination(self.graph, self.db, reply)
    }
}

pub(super) fn destination(graph: &mut Graph, db: &VatTables, mut reply: ReplyTo) -> Option<PairId> {
    for _ in 0..MAX_LINKS {
        let pending = match reply {
            ReplyTo::Asker(pair, _) => return Some(pair),
            ReplyTo::Promise(id) => graph.pending(id)?,
            ReplyTo::OneWay { .. } | ReplyTo::Nobody => return None,
        };
        reply = match pending.listener.filter(|_| pending.more_listeners == 0 && pending.report.is_none())? {
            Listener::Result(pair, _) | Listener::Passed(pair, _) => return Some(pair),
            Listener::Follower(follower) => ReplyTo::Promise(follower),
            Listener::Call(call) => db.suspended.peek(&call).ok()??.reply,
            Listener::Embargo(_) => return None,
        };
    }
    None
}
