//! Calls that their programs want only for a while: admitting them, and withdrawing those that waited too long.
//!
//! Only the sender's steady clock is used. The outbox keeps the whole call, and the sender undoes nothing: an earlier
//! connection may have delivered it, so only the receiver's answer says that it did not run.

use bytes::Bytes;
use vatkeep_abi::{Code, Effect, Moment, Rejection};
use vatkeep_wire::{Entry, ReplyTo, record};

use super::{Pair, PairStep};
use crate::state::{Chunk, PairId};

/// Acknowledgements are delayed and links are redialled, so a shorter wait than this says nothing about a peer.
pub(crate) const LEAST_PATIENCE_MS: u64 = 1000;
/// A long wait is forgotten once no entry has had one for this long.
const WARY_MS: u64 = 10_000;

/// The longest that an entry of one outbox has waited lately.
#[derive(Default)]
pub(super) struct LongestWait {
    ms: u64,
    last_seen: Moment,
}

impl LongestWait {
    fn ms(&self, now: Moment) -> u64 {
        if now.0 - self.last_seen.0 <= WARY_MS { self.ms } else { 0 }
    }
}

/// An entry that has been acknowledged still waits while its answer is in the peer's backlog. One at a time is followed.
#[derive(Default)]
pub(super) struct Unread {
    made: Moment,
    /// The last entry that the peer had for us when it acknowledged that one.
    through: u64,
}

impl Pair {
    /// The outbox's oldest entry has been acknowledged.
    pub(super) fn note_wait(&mut self, now: Moment) {
        let waited_ms = now.0.saturating_sub(self.oldest.0);
        let was_long = waited_ms > LEAST_PATIENCE_MS;
        if was_long {
            self.longest_wait = LongestWait { ms: waited_ms.max(self.longest_wait.ms(now)), last_seen: now };
        }
        let unread = Unread { made: self.oldest, through: self.row.received + self.inbound_entries() };
        if let Some(link) = &mut self.link
            && (was_long || link.unread.through <= self.row.received)
        {
            link.unread = unread;
        }
    }

    /// When the oldest entry was made that is unacknowledged, or whose answer is unread.
    fn waiting_since(&self) -> Option<Moment> {
        let unread = self.link.as_ref().map(|link| &link.unread).filter(|it| it.through > self.row.received);
        unread.map(|it| it.made).or((self.outbox().entries > 0).then_some(self.oldest))
    }

    /// Since when the peer has kept an entry or a dial waiting.
    pub fn silent_since(&self) -> Option<Moment> {
        self.waiting_since().into_iter().chain(self.down_since).min()
    }

    pub fn longest_wait_ms(&self, now: Moment) -> u64 {
        self.longest_wait.ms(now)
    }
}

pub(crate) fn expired() -> Rejection {
    Rejection::new(Code::Overdue, Effect::DidNotRun, "the call expired before it had left")
}

impl PairStep<'_> {
    pub(super) fn expire_next_call(&mut self, id: PairId, span_ms: u64) {
        // A span too long to be stored is over 49 days, and such a call is never withdrawn.
        if let Ok(span_ms) = u32::try_from(span_ms) {
            let pair = &mut self.peers[id];
            pair.tail_expiries.push((pair.tail_count, span_ms));
            if !std::mem::replace(&mut pair.is_watched, true) {
                self.db.watched.put(id, ());
            }
        }
    }

    pub(super) fn note_outage(&mut self, id: PairId) {
        let is_down =
            self.peers[id].link.is_none() && self.peers.is_watching(self.history, self.peers[id].row.peer);
        let since = &mut self.peers[id].down_since;
        *since = is_down.then(|| since.unwrap_or(self.clock.moment()));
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
        let Some(
            Entry::Call { args, reply: ReplyTo::Result(result), .. } | Entry::CallGrant { args, result, .. },
        ) = Entry::decode(entry)
        else {
            unreachable!("only a call with a result has an expiry")
        };
        record::write_sized(&mut rewritten, |out| {
            record::append(out, &Entry::Expired { result, refs: args.refs })
        });
        withdrawn += 1;
    }
    Some((rewritten.into(), withdrawn))
}
