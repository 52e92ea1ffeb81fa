//! The outbox: one numbered stream for each pair, stored in chunks of encoded entries.
//!
//! An entry is numbered and stored in the commit that causes it. Nothing but the peer's acknowledgement, or the end
//! of the pair, removes one. Limits refuse new sends before they are made, and never apply here.
//!
//! An acknowledgement comes before the answers to its entries, and is saved no later than they are. So an entry that
//! has been answered is never taken for lost. The trim, which removes its chunk, may have to wait for a read.

use bytes::Bytes;
use smallvec::SmallVec;
use vatkeep_wire::{Ack, Batch, Entry, KernelId, record};

use super::{PairStep, Peers, expiry::withdraw};
use crate::{
    LinkError,
    room::long_part,
    state::{Borrower, Chunk, Load, Loan, PairId, Reader, VatId},
};

const CHUNK_BYTES: usize = 32 << 10;
/// So that any chunk fits in a batch.
pub(crate) const MAX_ENTRY_BYTES: usize = Batch::MAX_BYTES - 2 * CHUNK_BYTES;
/// How much a batch may ask the peer for, however narrow its window.
const LEAST_LOAN_BYTES: usize = 4 << 10;
/// How long a trim waits for a record to ride in. It is not worth a sync of its own.
const TRIM_DELAY_US: u64 = 20_000;

/// What is left of a chunk after its first `count` entries.
pub(crate) fn skip_entries(mut entries: &[u8], count: u64) -> &[u8] {
    for _ in 0..count {
        record::take_sized(&mut entries).expect("a chunk holds whole entries");
    }
    entries
}

impl PairStep<'_> {
    /// Adds an entry to the pair's stream and returns its number. Does nothing if the pair has ended.
    pub(crate) fn send(&mut self, id: PairId, entry: &Entry<'_>) -> u64 {
        if self.peers[id].has_ended() { 0 } else { self.append(id, entry, 0) }
    }

    /// Adds a resolution that lacks its body. Limits count it as it will be sent.
    pub(super) fn send_on_loan(&mut self, id: PairId, entry: &Entry<'_>, loan: Loan) {
        if !self.peers[id].has_ended() {
            self.close_chunk(id);
            let number = self.append(id, entry, loan.bytes);
            self.close_chunk(id);
            self.graph.lend(Borrower::Entry(id, number), loan);
        }
    }

    fn append(&mut self, id: PairId, entry: &Entry<'_>, borrowed_bytes: u64) -> u64 {
        let now = self.clock.moment();
        let pair = self.pair_mut(id);
        if pair.row.sent == pair.row.acknowledged {
            pair.oldest = now;
        }
        let before = pair.tail.len();
        let length = record::write_sized(&mut pair.tail, |out| record::append(out, entry));
        assert!(length <= MAX_ENTRY_BYTES, "limits on values keep entries short");
        let bytes = (pair.tail.len() - before) as u64 + borrowed_bytes;
        pair.tail_count += 1;
        pair.row.sent += 1;
        pair.row.outbox_bytes += bytes;
        let number = pair.row.sent;
        if !matches!(entry, Entry::Finish(_) | Entry::Forget(_)) {
            pair.last_urgent = number;
        }
        pair.has_messages |= matches!(
            entry,
            Entry::Call { .. } | Entry::CallGrant { .. } | Entry::Resolve { .. } | Entry::Failed { .. }
        );
        if pair.tail.len() >= CHUNK_BYTES {
            self.close_chunk(id);
        }
        if self.peers[id].link.is_some() {
            let is_drop = matches!(entry, Entry::Drop { .. });
            self.pacers.sent(id, number, is_drop, self.clock.now.steady_us);
        }
        if !matches!(entry, Entry::Call { .. } | Entry::CallGrant { .. }) {
            self.charge_answer(id, bytes);
        }
        self.log.count_written(bytes - borrowed_bytes);
        self.peers[id].long_bytes += long_part(bytes, 1);
        self.peers.outbox = self.peers.outbox + Load { entries: 1, bytes };
        number
    }

    pub(super) fn close_chunk(&mut self, id: PairId) {
        let pair = &mut self.peers[id];
        let count = std::mem::take(&mut pair.tail_count);
        if count > 0 {
            let chunk = Chunk {
                count,
                entries: Bytes::copy_from_slice(&pair.tail),
                made: self.clock.moment(),
                expiries: std::mem::take(&mut pair.tail_expiries),
            };
            // The next batch will most likely be as long.
            pair.tail.clear();
            pair.tail.shrink_to((4 * chunk.entries.len()).clamp(4096, 2 * CHUNK_BYTES));
            self.log.room.add_chunk(&chunk);
            self.db.outbox.create_new((id, pair.row.sent + 1 - u64::from(count)), chunk);
        }
    }

    pub(crate) fn overdraw(&mut self, id: PairId, vat: VatId, load: Load) {
        let overdrafts = &mut self.pair_mut(id).row.overdrafts;
        match overdrafts.iter_mut().find(|(other, _)| *other == vat) {
            Some((_, drawn)) => *drawn = *drawn + load,
            None => overdrafts.push((vat, load)),
        }
    }

    /// Gives the newest entries rows, so that a listing finds them.
    pub(crate) fn close_chunks(&mut self) {
        (0..self.peers.pairs.len() as u32).for_each(|id| self.close_chunk(PairId(id)));
    }

    pub fn outgoing(&mut self, peer: KernelId, room_bytes: usize) -> Option<Batch> {
        let id = self.peers.live(peer)?;
        let link = self.peers[id].link.as_ref()?;
        let (first, (sealed, mark)) = (link.next, link.sealed.filter(|(sealed, _)| link.next <= *sealed)?);
        let mut key = link.next_chunk.or_else(|| self.find_chunk(id, first))?;
        let sealed = self.outbox_at_hand(id, key, sealed, room_bytes.max(LEAST_LOAN_BYTES)) - 1;
        let mut next = first;
        let (mut parts, mut room_bytes) =
            (smallvec::SmallVec::<[Bytes; 1]>::new(), room_bytes.min(Batch::MAX_BYTES));
        while next <= sealed {
            let whole = self.whole_chunk(id, key);
            let chunk = whole
                .as_ref()
                .or_else(|| self.db.outbox.get(&(id, key)))
                .expect("unacknowledged entries are stored");
            let place = next - key;
            let entries = skip_entries(&chunk.entries, place);
            if entries.len() > room_bytes && !parts.is_empty() {
                break;
            }
            if entries.len() - skip_entries(entries, 1).len() > room_bytes {
                // It must wait for credit anyway, and a narrow window would otherwise pass one entry a round trip.
                room_bytes = room_bytes.max(LEAST_LOAN_BYTES);
            }
            let (mut rest, end) = (entries, key + u64::from(chunk.count));
            if entries.len() <= room_bytes {
                (rest, next) = (&[], end);
            }
            while !rest.is_empty()
                && (next == first || entries.len() - skip_entries(rest, 1).len() <= room_bytes)
            {
                (rest, next) = (skip_entries(rest, 1), next + 1);
            }
            let part = &entries[..entries.len() - rest.len()];
            let (part, withdrawn) = withdraw(chunk, place as u32, part, self.clock.moment())
                .unwrap_or_else(|| (chunk.entries.slice_ref(part), 0));
            self.counters.calls_expired += withdrawn;
            parts.push(part);
            if next < end {
                break;
            }
            (key, room_bytes) = (end, room_bytes.saturating_sub(entries.len()));
        }
        let link = self.peers[id].link.as_mut()?;
        (link.next, link.next_chunk) = (next, Some(key));
        let count = (next - first) as u32;
        let entries = if parts.len() > 1 { parts.concat().into() } else { parts.pop()? };
        Some(Batch { first, count, mark, entries })
    }

    /// Returns whether the peer has saved a mark of this connection.
    pub fn acknowledge(&mut self, peer: KernelId, ack: Ack) -> Result<bool, LinkError> {
        let Some(id) = self.peers.live(peer) else { return Ok(false) };
        let pair = &mut self.peers[id];
        let Some(link) = &mut pair.link else { return Ok(false) };
        link.heard_at = self.meta.position;
        if ack.received >= link.next {
            return Err(LinkError::Violation(format!(
                "it acknowledged entry {}, which was not sent",
                ack.received
            )));
        }
        // With an entry of this connection it has saved that batch's mark.
        let is_bound = ack.received >= link.first;
        if ack.received > pair.heard.map_or(pair.row.acknowledged, |heard| heard.received) {
            pair.heard = Some(ack);
            self.pacers.acknowledged(id, ack.received, self.clock.now.steady_us);
            self.trim_soon(id);
            self.note_repayment(id);
        }
        Ok(is_bound)
    }

    pub(super) fn trim_soon(&mut self, id: PairId) {
        if !std::mem::replace(&mut self.peers[id].awaits_trim, true) {
            self.peers.to_trim.push(id);
        }
        self.peers.trim_at.get_or_insert(self.clock.now.steady_us + TRIM_DELAY_US);
    }

    /// Until the trim `is_due`, a pair that the next record would not otherwise have is left for a later one.
    pub(crate) fn trim_outboxes(&mut self, is_due: bool) {
        self.sample_drain_rate();
        let Peers { to_trim, pairs, trim_at, .. } = &mut *self.peers;
        let ripe = SmallVec::<[PairId; 8]>::from_iter(
            to_trim.extract_if(.., |id| is_due || pairs[id.0 as usize].changed),
        );
        trim_at.take_if(|_| to_trim.is_empty());
        for &id in ripe.iter().rev() {
            self.peers[id].awaits_trim = false;
            // The sweep of an ended pair removes its chunks.
            if self.peers[id].has_ended() {
                continue;
            }
            self.save_acknowledgement(id);
            if self.may_trim(id) {
                self.trim(id)
            } else {
                self.trim_soon(id)
            }
            self.note_repayment(id);
            self.refute_rumours(id);
        }
    }

    /// It reads no row, so that nothing can put it off.
    pub(super) fn save_acknowledgement(&mut self, id: PairId) {
        let Some(ack) = self.peers[id].heard.take() else { return };
        let now = self.clock.moment();
        let pair = self.pair_mut(id);
        pair.save_mark(ack.mark);
        let entries = ack.received - std::mem::replace(&mut pair.row.acknowledged, ack.received);
        pair.note_wait(now);
        let left = pair.outbox().entries;
        if let Some(link) = &mut pair.link {
            link.shortest_outbox = link.shortest_outbox.min(left);
        }
        self.peers.outbox.entries -= entries;
        self.peers.drained += entries;
    }

    /// Removes it. If its entry had borrowed a body, that is gone.
    pub(super) fn take_first_chunk(&mut self, id: PairId) -> Option<Chunk> {
        let first = self.peers[id].row.first_chunk;
        let chunk = self.db.outbox.remove(&(id, first))?;
        let borrowed_bytes = self.graph.end_loan(Borrower::Entry(id, first), self.log);
        let row = &mut self.pair_mut(id).row;
        row.first_chunk += u64::from(chunk.count);
        row.outbox_bytes -= chunk.entries.len() as u64 + borrowed_bytes;
        Some(chunk)
    }

    /// Removes the chunks that hold only acknowledged entries.
    fn trim(&mut self, id: PairId) {
        let before_bytes = self.pair_mut(id).row.outbox_bytes;
        // Whatever is left after the last chunk is in the tail, and new.
        self.peers[id].oldest = self.clock.moment();
        while let pair = &mut self.peers[id]
            && pair.row.first_chunk + u64::from(pair.tail_count) <= pair.row.sent
        {
            let key = (id, pair.row.first_chunk);
            let chunk = self.db.outbox.get(&key).expect("unacknowledged entries are stored");
            if key.1 + u64::from(chunk.count) > pair.row.acknowledged + 1 {
                pair.oldest = chunk.made;
                break;
            }
            self.log.room.remove_chunk(chunk);
            self.take_first_chunk(id);
        }
        let pair = &mut self.peers[id];
        pair.long_bytes = pair.long_bytes.min(pair.row.outbox_bytes);
        self.peers.outbox.bytes -= before_bytes - self.peers[id].row.outbox_bytes;
        if self.peers[id].outbox().entries == 0 {
            self.peers[id].refused_bytes.take();
        }
        let one = Load { entries: 1, bytes: 0 };
        if !self.peers[id].row.overdrafts.is_empty() && self.policy().outbox_fits(id, one, one) {
            self.peers[id].row.overdrafts.clear();
        }
    }

    /// Whether the entry's dead letter may have a copy of what it borrowed: there is room, or nothing else has that value.
    pub(crate) fn may_keep_body(&mut self, pair: PairId, number: u64) -> bool {
        let Some(&Loan { owner, .. }) = self.graph.loans().get(&Borrower::Entry(pair, number)) else {
            return false;
        };
        !self.policy().is_short_of_room()
            || self.graph.holds(owner.into()).is_some_and(|holds| holds.all == 1)
    }

    /// The chunk as it is sent, if that is not how it is stored.
    #[inline]
    pub(crate) fn whole_chunk(&mut self, pair: PairId, key: u64) -> Option<Chunk> {
        let body = self.graph.borrowed_body(Borrower::Entry(pair, key))?;
        let chunk = self.db.outbox.get(&(pair, key)).expect("a loan ends with its chunk");
        let stored = record::take_sized(&mut &chunk.entries[..]).ok().and_then(Entry::decode);
        let Some(Entry::Resolve { question, outcome: Ok(mut value), keep }) = stored else {
            unreachable!("only a resolution borrows")
        };
        value.body = &body;
        let (entry, mut entries) = (Entry::Resolve { question, outcome: Ok(value), keep }, Vec::new());
        record::write_sized(&mut entries, |out| record::append(out, &entry));
        Some(Chunk { entries: entries.into(), ..chunk.clone() })
    }
}

impl Peers {
    pub fn backlog(&self, peer: KernelId) -> u64 {
        self.link(peer).map_or(0, |link| link.sealed.map_or(0, |(sealed, _)| sealed + 1 - link.next))
    }

    pub fn last_urgent(&self, peer: KernelId) -> u64 {
        self.live(peer).map_or(0, |id| self[id].last_urgent)
    }

    /// The key of the chunk that holds entry `number`, or that will. The pair's newest chunk must be closed.
    pub fn chunk_holding(&self, outbox: Reader<'_, (PairId, u64), Chunk>, id: PairId, number: u64) -> u64 {
        let row = &self[id].row;
        if number > row.sent {
            return row.sent + 1;
        }
        // No chunk has more entries than bytes, so the one that we want starts no further back than this.
        let mut key = row.first_chunk;
        outbox.scan(&(id, number.saturating_sub(CHUNK_BYTES as u64).max(key)), |found, _| {
            let starts_in_time = *found <= (id, number);
            if starts_in_time {
                key = found.1;
            }
            starts_in_time
        });
        key
    }
}
