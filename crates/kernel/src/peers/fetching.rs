//! Fetching the rows that a peer's entries need, and the chunks that it is owed.

use bytes::Bytes;
use vatkeep_wire::{Entry, record};

use super::{Pair, PairStep};
use crate::{
    limits::SHORT_BYTES,
    schedule::Source,
    state::{Borrower, Load, PairId, REF_BYTES, ReplyTo, VatId},
    waits::{Probing, Reason, Waiter},
};

/// How much of a peer's inbox is probed while its first entry waits, so that their reads run at once.
const ENTRIES_AHEAD: u64 = 128;
const BYTES_AHEAD: usize = 128 << 10;

impl PairStep<'_> {
    /// Why the pair's next entry cannot be taken now, although its rows are at hand. `vat` is the one that it calls.
    #[inline]
    pub fn reason_to_wait(&mut self, pair: PairId, entry: &Entry<'_>, vat: Option<VatId>) -> Option<Reason> {
        vat.and_then(|vat| self.policy().holds_back(vat, Source::Peer(pair)))
            .or_else(|| self.past_its_bounds(pair, entry))
            .or_else(|| self.lack_of_room(pair, entry))
            .or_else(|| self.would_overtake_calls_by_name(pair, entry).then_some(Reason::Rumour))
    }

    /// A probe for the entries behind one that has missed. `rest` is what follows it in its batch.
    #[cold]
    pub fn need_entries_ahead(&mut self, pair: PairId, rest: &[u8]) {
        // A second miss is of a row that the first led to, and the entries behind it will have such rows too.
        let (received, is_deeper) =
            (self.peers[pair].row.received, self.waits.tries(Source::Peer(pair).into()).all > 1);
        let Some(link) = &self.peers[pair].link else { return };
        if self.waits.probed.get(&pair) > Some(&(received + ENTRIES_AHEAD / 2)) && !is_deeper {
            return;
        }
        let later: Vec<Bytes> =
            link.inbox.iter().take(ENTRIES_AHEAD as usize).map(|batch| batch.entries.clone()).collect();
        let (mut entries, mut bytes) = (0, 0);
        'inbox: for mut batch in [rest].into_iter().chain(later.iter().map(|batch| &batch[..])) {
            while let Ok(entry) = record::take_sized(&mut batch) {
                (entries, bytes) = (entries + 1, bytes + entry.len());
                if entries > ENTRIES_AHEAD || bytes > BYTES_AHEAD {
                    break 'inbox;
                }
                Entry::decode(entry).and_then(|entry| self.need_entry(pair, &entry));
            }
        }
        self.waits.probed.insert(pair, received + entries);
    }

    /// A call that does not fit is declined. An answer cannot be.
    #[inline]
    fn lack_of_room(&mut self, pair: PairId, entry: &Entry<'_>) -> Option<Reason> {
        let Entry::Resolve { question, outcome, .. } = entry else { return None };
        let bytes = match outcome {
            Ok(value) => value.body.len() + REF_BYTES * value.refs.len(),
            Err(error) => error.message.len() + error.data.len(),
        } as u64;
        if bytes <= SHORT_BYTES || !self.log.room.is_last() {
            return None;
        }
        let onward = self
            .asked(pair, *question)
            .and_then(|id| self.vats.destination(self.graph, ReplyTo::Promise(id)));
        (!self.policy().has_room_for_answer(bytes, onward)).then_some(Reason::RoomForAnswer { bytes, onward })
    }

    /// [`Self::chunk_holding`], if the way to it is at hand.
    #[cold]
    pub(super) fn find_chunk(&mut self, pair: PairId, number: u64) -> Option<u64> {
        let mut key = 0;
        self.is_at_hand(Waiter::Outbox(pair), |step| {
            key = step.peers.chunk_holding(step.db.outbox.reader(), pair, number)
        })
        .then_some(key)
    }

    /// A probe for sending or removing it. Returns what it holds as it is sent, if it is at hand.
    pub(crate) fn need_chunk(&mut self, pair: PairId, key: u64) -> Option<Load> {
        let chunk = self.db.outbox.get(&(pair, key))?;
        let (entries, stored_bytes) = (chunk.count.into(), chunk.entries.len() as u64);
        let bytes = stored_bytes + self.graph.need_loan(Borrower::Entry(pair, key));
        (!self.waits.misses().any()).then_some(Load { entries, bytes })
    }

    /// How far the link's outbox can be read now, towards `room_bytes`: the number of the first entry that cannot.
    pub(super) fn outbox_at_hand(
        &mut self,
        pair: PairId,
        mut chunk: u64,
        sealed: u64,
        room_bytes: usize,
    ) -> u64 {
        if self.are_outboxes_at_hand() {
            return sealed + 1;
        }
        let mut bytes = 0;
        let first = chunk;
        let is_whole = self.is_at_hand(Waiter::Outbox(pair), |step| {
            // The first may be partly sent, and the last is read only to see that it does not fit.
            while chunk <= sealed
                && bytes <= room_bytes
                && let Some(found) = step.need_chunk(pair, chunk)
            {
                bytes += if chunk == first { 0 } else { found.bytes as usize };
                chunk += found.entries;
            }
        });
        if !is_whole && chunk > first {
            self.waits.note_headway(Waiter::Outbox(pair));
        }
        if is_whole { sealed + 1 } else { chunk }
    }

    /// Whether the chunks that the peer has acknowledged are at hand, and the first that it has not.
    pub(super) fn may_trim(&mut self, pair: PairId) -> bool {
        let Pair { row, tail_count, .. } = &self.peers[pair];
        let (mut chunk, last) =
            (row.first_chunk, (row.acknowledged + 1).min(row.sent - u64::from(*tail_count)));
        self.are_outboxes_at_hand()
            || self.is_at_hand(Waiter::Trim(pair), |step| {
                while let Some(found) = (chunk <= last).then(|| step.need_chunk(pair, chunk)).flatten() {
                    chunk += found.entries;
                }
            })
    }

    pub(crate) fn announce(&mut self, pair: PairId) {
        self.peers.announced.push(self.peers[pair].row.peer);
    }

    /// As they are while every link keeps up.
    #[inline]
    fn are_outboxes_at_hand(&mut self) -> bool {
        self.db.outbox.is_in_memory() && self.graph.loans().len() == 0 && !self.waits.has_waiters()
    }
}
