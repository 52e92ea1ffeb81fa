//! Calls that their programs want only for a while: admitting them, and withdrawing those that waited too long.
//!
//! Only the sender's steady clock is used. The outbox keeps the whole call, and the sender undoes nothing: an earlier
//! connection may have delivered it, so only the receiver's answer says that it did not run.

use bytes::Bytes;
use vatkeep_abi::{Code, Effect, Moment, Rejection};
use vatkeep_wire::{Entry, ReplyTo, record};

use crate::{
    Kernel,
    route::Way,
    state::{Chunk, PairId, Slot},
};

/// Acknowledgements are delayed and links are redialled, so a shorter wait than this says nothing about a peer.
const LEAST_PATIENCE_MS: u64 = 1000;
/// A peer that is connected may keep an entry waiting for only this share of a call's span. Were it the whole span, an
/// overload would settle where every call is taken and none is answered in time.
const CONNECTED_SHARE: u64 = 4;

pub(super) fn expired() -> Rejection {
    Rejection::new(Code::Overdue, Effect::DidNotRun, "the call expired before it had left")
}

impl Kernel {
    pub(crate) fn oldest_entry_ms(&self, id: PairId) -> Option<u64> {
        let pair = &self.peers[id];
        (pair.outbox().entries > 0).then(|| self.clock.ms_since(pair.oldest))
    }

    /// Admission for a call that expires after `span_ms`. A cut that is shorter than the span only delays it.
    pub(crate) fn refuse_if_late(&mut self, id: PairId, span_ms: u64) -> Option<Rejection> {
        // Our own downtime is no sign of the peer's.
        let waited_ms = self.oldest_entry_ms(id)?.min(self.clock.since_boot_ms());
        let link = self.peers[id].link.as_ref();
        let connected_ms = link.map_or(0, |link| waited_ms.min(self.clock.ms_since(link.since)));
        if waited_ms <= span_ms.max(LEAST_PATIENCE_MS)
            && connected_ms <= (span_ms / CONNECTED_SHARE).max(LEAST_PATIENCE_MS)
        {
            return None;
        }
        self.counters.sends_refused += 1;
        self.counters.sends_refused_as_late += 1;
        let state = if link.is_some() { "is behind" } else { "cannot be reached" };
        let text = format!("the target's kernel {state}, and an entry has waited {waited_ms} ms for it");
        Some(Rejection::new(Code::OutboxFull, Effect::DidNotRun, text))
    }

    /// The call to `target` that is routed next expires, if it goes straight into an outbox.
    pub(crate) fn expire_next_call(&mut self, target: Slot, span_ms: u64) {
        // A span too long to be stored is over 49 days, and such a call is never withdrawn.
        if let (Way::Peer(id, ..), Ok(span_ms)) = (self.way(target), u32::try_from(span_ms)) {
            let pair = &mut self.peers[id];
            pair.tail_expiries.push((pair.tail_count, span_ms));
        }
    }
}

/// `entries` are those of the chunk from place `first` on, or some of them. If any has expired, returns them with
/// each such call replaced, and how many those were.
pub(super) fn withdraw(chunk: &Chunk, first: u32, mut entries: &[u8], now: Moment) -> Option<(Bytes, u64)> {
    let is_due =
        |&&(place, span_ms): &&(u32, u32)| place >= first && chunk.made.0 + u64::from(span_ms) < now.0;
    let mut due = chunk.expiries.iter().filter(is_due).map(|&(place, _)| place).peekable();
    due.peek()?;
    let (mut rewritten, mut withdrawn) = (Vec::with_capacity(entries.len()), 0);
    for place in first.. {
        let Ok(entry) = record::take_sized(&mut entries) else { break };
        if due.next_if_eq(&place).is_none() {
            record::put_sized(&mut rewritten, entry);
            continue;
        }
        let Some(Entry::Call { args, reply: ReplyTo::Result(result), .. }) = Entry::decode(entry) else {
            unreachable!("only a call with a result has an expiry")
        };
        record::write_sized(&mut rewritten, |out| {
            record::append(out, &Entry::Expired { result, refs: args.refs })
        });
        withdrawn += 1;
    }
    Some((rewritten.into(), withdrawn))
}
