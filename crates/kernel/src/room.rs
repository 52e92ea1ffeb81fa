//! Logging no more than the disk can take.
//!
//! The store's reserve follows what has been logged, and a burst can outrun it. So epochs shrink with the room that is left, and
//! all that the kernel logs before it stalls can still be checkpointed.
//!
//! Nor can a reserve hold the long values that begun work may yet bring. So in the last of the room a long value is stored only
//! [once](crate::loans), and is judged before it is stored at all. If it does not fit, a call is declined, a suspended call is
//! [withheld](crate::withheld), a notice parks its vat, and a peer's answer waits in its stream. None of those has changed anything yet, so no order is lost.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    Kernel,
    crank::Parked,
    schedule::Source,
    state::{Chunk, Growth, Message, PairId, PromiseState, Slot, VatId, outcome_bytes},
};

/// A kernel may log twelve epochs' bytes before it stalls.
const EPOCHS_PER_ROOM: u64 = 16;
const LEAST_EPOCH_BYTES: u64 = 512 << 10;
const LAST_ROOM_BYTES: u64 = 8 << 20;
/// What long messages may hold of the outboxes in that last room.
const LAST_LONG_BYTES: u64 = 1 << 20;
/// Past their share, so many connected peers at a time may each be sent this much, so that one that is away holds up no other.
const DRAINING_PEERS: usize = 2;
const DRAINING_BYTES: u64 = 64 << 10;
/// How much the store may grow in the last room before no other peer is sent even a little, and the outboxes before the kernel stalls.
const FINISHING_BYTES: u64 = 2 << 20;
const STALL_BYTES: u64 = 3 << 20;
/// The room that no long value may take, so that short work goes on.
const FLOOR_BYTES: u64 = 1 << 20;
/// Spare segments count for no room, so a store that seems to have none may still grow by this much.
const GRACE_BYTES: u64 = 256 << 10;
/// A value of this size is paid for by the reserve.
pub(crate) const SHORT_BYTES: u64 = 512;
/// What a crank may add if it finishes something.
pub(crate) const LITTLE_BYTES: u64 = 16 << 10;
/// The promises in a value are weighed only so far.
const WEIGHED_BYTES: u64 = 64 << 10;
/// No one tells the kernel that the disk has more space, so it looks this often while only the last is left.
const LOOK_US: u64 = 1_000_000;

pub(crate) struct Room {
    bytes: u64,
    looked_at_us: u64,
    growth: Growth,
    /// The pairs whose next entry is an answer that does not fit, with its bytes and the peer that it goes on to.
    answers: BTreeMap<PairId, (u64, Option<PairId>)>,
    /// The vats that were parked for a notice that does not fit.
    pub vats: BTreeSet<VatId>,
}

impl Room {
    pub fn new(bytes: u64) -> Self {
        Self {
            bytes,
            looked_at_us: 0,
            growth: Growth::default(),
            answers: BTreeMap::new(),
            vats: BTreeSet::new(),
        }
    }

    #[inline]
    pub fn is_last(&self) -> bool {
        self.bytes < LAST_ROOM_BYTES
    }

    /// Rows of so many bytes have replaced others.
    #[inline]
    pub fn note_rows(&mut self, added: u64, freed: u64) {
        if self.is_last() && added.abs_diff(freed) > SHORT_BYTES {
            self.growth.row_bytes = (self.growth.row_bytes + added).saturating_sub(freed);
        }
    }

    #[inline]
    pub fn add_chunk(&mut self, chunk: &Chunk) {
        if self.is_last() {
            self.growth.outbox_bytes += long_part(chunk.entries.len() as u64, chunk.count.into());
        }
    }

    #[inline]
    pub fn remove_chunk(&mut self, chunk: &Chunk) {
        self.forget_outbox_bytes(long_part(chunk.entries.len() as u64, chunk.count.into()));
    }

    #[inline]
    pub fn forget_outbox_bytes(&mut self, bytes: u64) {
        self.growth.outbox_bytes = self.growth.outbox_bytes.saturating_sub(bytes);
        self.growth.copied_bytes = self.growth.copied_bytes.saturating_sub(bytes);
    }

    /// A promise's outcome has added an entry of this size, which nothing has judged.
    #[inline]
    pub fn note_copy(&mut self, entry_bytes: u64) {
        if self.is_last() {
            self.growth.copied_bytes += long_part(entry_bytes, 1);
        }
    }

    fn grown_bytes(&self) -> u64 {
        self.growth.outbox_bytes + self.growth.row_bytes
    }
}

fn long_part(bytes: u64, entries: u64) -> u64 {
    bytes.saturating_sub(entries * SHORT_BYTES)
}

impl Kernel {
    #[inline]
    pub(crate) fn epoch_bytes(&self) -> usize {
        let most_bytes = (self.log.room.bytes / EPOCHS_PER_ROOM).max(LEAST_EPOCH_BYTES);
        most_bytes.min(self.limits.checkpoint_bytes as u64) as usize
    }

    #[inline]
    pub(crate) fn is_short_of_room(&self) -> bool {
        self.log.room.is_last() || self.is_space_low()
    }

    pub(crate) fn look_at_room(&mut self) {
        let bytes = self.log.backing().storage.borrow().room_bytes();
        (self.log.room.bytes, self.log.room.looked_at_us) = (bytes, self.clock.now.steady_us);
        if !self.log.room.is_last() {
            self.log.room.growth = Growth::default();
        }
        self.wake_withheld();
        for vat in std::mem::take(&mut self.log.room.vats) {
            match self.vats[vat].parked {
                Some(Parked::NoRoom(bytes)) if self.log.room.is_last() && !self.has_room_to_store(bytes) => {
                    self.log.room.vats.insert(vat);
                }
                Some(Parked::NoRoom(_)) => self.unpark(vat),
                _ => {}
            }
        }
        for (pair, (bytes, onward)) in std::mem::take(&mut self.log.room.answers) {
            if !self.peers[pair].has_ended() && self.has_room_for_answer(pair, bytes, onward) {
                self.scheduler.wake(Source::Peer(pair));
            }
        }
    }

    /// When to set the time even with nothing to do, and even while stalled.
    #[inline]
    pub fn look_at_room_at_us(&self) -> Option<u64> {
        self.log.room.is_last().then_some(self.log.room.looked_at_us + LOOK_US)
    }

    /// The growth is stored, or each restart would give it a new share of the room.
    pub(crate) fn save_room(&mut self) {
        if self.db.growth.get(&0).copied().unwrap_or_default() != self.log.room.growth {
            self.db.growth.put(0, self.log.room.growth);
        }
    }

    pub(crate) fn recall_room(&mut self) {
        self.db.growth.keep_resident(&0);
        self.log.room.growth = self.db.growth.get(&0).copied().unwrap_or_default();
        for pair in &mut self.peers.pairs {
            let outbox = pair.outbox();
            pair.long_bytes = long_part(outbox.bytes, outbox.entries);
        }
        self.recall_withheld();
        self.look_at_room();
    }

    /// References and errors are not lent, and nothing may overtake a resolution that has them. So the kernel stalls if those outgrow the room.
    /// Other long entries were judged as they were made, and stall it only if the room runs out all the same.
    #[inline]
    pub(crate) fn must_drain(&self) -> bool {
        let Room { bytes, growth, .. } = &self.log.room;
        growth.outbox_bytes >= STALL_BYTES && (growth.copied_bytes >= STALL_BYTES || *bytes < FLOOR_BYTES / 2)
    }

    /// Whether a crank may still store a little that does not fit, or send it to a peer with no room for long messages.
    pub(crate) fn has_room_to_finish(&self) -> bool {
        self.log.room.grown_bytes() < FINISHING_BYTES
    }

    /// Whether the store can take so many bytes more.
    #[inline]
    pub(crate) fn has_room_to_store(&self, bytes: u64) -> bool {
        self.has_room_above(FLOOR_BYTES, bytes)
    }

    #[inline]
    fn has_room_above(&self, floor_bytes: u64, bytes: u64) -> bool {
        let room = &self.log.room;
        // The store may have measured its room before any of what it has yet to checkpoint was logged.
        room.grown_bytes() < GRACE_BYTES && bytes <= room.bytes.max(GRACE_BYTES)
            || room.bytes >= floor_bytes + self.log.unsettled_bytes() + bytes
    }

    /// Whether the pair's next entry, an answer of this size, can be taken now. If not, its stream is woken once it can.
    pub(crate) fn has_room_for_answer(&mut self, pair: PairId, bytes: u64, onward: Option<PairId>) -> bool {
        let may_go_on = || self.has_room_to_finish() || onward.is_none_or(|it| self.has_room_for_long(it));
        // A large one leaves room for the crank that will use it up.
        let fits = match bytes {
            ..=LITTLE_BYTES => self.has_room_to_store(bytes),
            _ => self.has_room_above(2 * FLOOR_BYTES, bytes) && may_go_on(),
        };
        if !fits {
            self.log.room.answers.insert(pair, (bytes, onward));
        }
        fits
    }

    pub(crate) fn waits_for_room(&self, pair: PairId) -> bool {
        self.log.room.answers.contains_key(&pair)
    }

    /// Whether work that has begun waits for the last room, or has had its share. If so the disk counts as full.
    #[inline]
    pub(crate) fn is_out_of_room(&self) -> bool {
        let room = &self.log.room;
        room.is_last()
            && (!room.answers.is_empty()
                || !room.vats.is_empty()
                || self.withholds_for_store()
                || self.is_crammed())
    }

    /// Whether long messages have had their share of the last room.
    #[inline]
    pub(crate) fn is_crammed(&self) -> bool {
        self.log.room.is_last() && self.long_bytes() >= LAST_LONG_BYTES
    }

    fn long_bytes(&self) -> u64 {
        self.peers.pairs.iter().filter(|pair| !pair.has_ended()).map(|pair| pair.long_bytes).sum()
    }

    #[inline]
    pub(crate) fn note_entry(&mut self, pair: PairId, entry_bytes: u64) {
        self.peers[pair].long_bytes += long_part(entry_bytes, 1);
    }

    pub(crate) fn has_room_for_long(&self, id: PairId) -> bool {
        let (pair, pairs) = (&self.peers[id], &self.peers.pairs);
        let draining = pairs.iter().filter(|it| it.link.is_some() && it.long_bytes >= DRAINING_BYTES);
        let may_drain =
            || pair.link.is_some() && pair.long_bytes < DRAINING_BYTES && draining.count() < DRAINING_PEERS;
        pair.has_ended() || !self.owes_too_many_answers(id) && (!self.is_crammed() || may_drain())
    }

    pub(crate) fn lacks_room(&self, pair: PairId, entry_bytes: u64) -> bool {
        entry_bytes > SHORT_BYTES && !self.has_room_for_long(pair)
    }

    /// What sending it adds to an outbox, with the values of the settled promises in it.
    pub(crate) fn weigh(&mut self, message: &Message) -> u64 {
        let (mut bytes, mut slots) = (message.size_bytes(), message.slots.to_vec());
        while bytes < WEIGHED_BYTES
            && let Some(slot) = slots.pop()
        {
            if let Slot::Promise(id) = slot
                && let Some(promise) = self.graph.promises().get(&id)
                && let PromiseState::Settled(outcome) = &promise.state
            {
                bytes += outcome_bytes(outcome);
                slots.extend_from_slice(promise.slots());
            }
        }
        bytes
    }
}
