//! Logging no more than the disk can take.
//!
//! The store's reserve follows what has been logged, and a burst can outrun it. So epochs shrink with the room that is left, and
//! all that the kernel logs before it stalls can still be checkpointed.
//!
//! Nor can a reserve hold all that is owed, since one long value may go to any number of callers. So the last of the room is
//! kept for draining outboxes, and cranks that would make more such copies are declined or [withheld](crate::withheld).
//! Copies that are owed already keep their order, so the kernel stalls if those outgrow it.

use crate::{
    Kernel,
    state::{Message, PairId, PromiseState, Slot, outcome_bytes},
};

/// A kernel may log twelve epochs' bytes before it stalls.
const EPOCHS_PER_ROOM: u64 = 16;
const LEAST_EPOCH_BYTES: u64 = 512 << 10;
const LAST_ROOM_BYTES: u64 = 8 << 20;
/// What long messages may hold of the outboxes in that last room.
const LAST_LONG_BYTES: u64 = 1 << 20;
/// What they may add to that before a call that has begun must wait, and before the kernel stalls.
const FINISHING_LONG_BYTES: u64 = 1 << 20;
const OWED_LONG_BYTES: u64 = 2 << 20;
/// Past their share, so many connected peers at a time may each be sent this much, so that one that is away holds up no other.
const DRAINING_PEERS: usize = 2;
const DRAINING_BYTES: u64 = 64 << 10;
/// An entry of this size is paid for by the reserve.
const SHORT_ENTRY_BYTES: u64 = 512;
/// The promises in a value are weighed only so far.
const WEIGHED_BYTES: u64 = 64 << 10;

pub(crate) struct Room {
    bytes: u64,
    /// While only the last is left, the least that long messages have held of the outboxes.
    least_long_bytes: Option<u64>,
}

impl Room {
    pub fn new(bytes: u64) -> Self {
        Self { bytes, least_long_bytes: None }
    }
}

impl Kernel {
    #[inline]
    pub(crate) fn epoch_bytes(&self) -> usize {
        let most_bytes = (self.log.room.bytes / EPOCHS_PER_ROOM).max(LEAST_EPOCH_BYTES);
        most_bytes.min(self.limits.checkpoint_bytes as u64) as usize
    }

    pub(crate) fn look_at_room(&mut self) {
        let (bytes, least) =
            (self.log.backing().storage.borrow().room_bytes(), self.log.room.least_long_bytes);
        let least_long_bytes =
            (bytes < LAST_ROOM_BYTES).then(|| self.long_bytes().min(least.unwrap_or(u64::MAX)));
        self.log.room = Room { bytes, least_long_bytes };
        self.wake_withheld();
    }

    /// At a boot. Work that was put off may have had its share of the last room, and must not get one for each restart.
    pub(crate) fn recall_room(&mut self) {
        self.log.room.least_long_bytes = self.has_put_off().then_some(0);
        for pair in &mut self.peers.pairs {
            let outbox = pair.outbox();
            pair.long_bytes = outbox.bytes.saturating_sub(outbox.entries * SHORT_ENTRY_BYTES);
        }
        self.recall_withheld();
        self.look_at_room();
    }

    /// Nothing may overtake a resolution, or the values that follow an entry. So these cannot be withheld, and the kernel stalls instead.
    #[inline]
    pub(crate) fn must_drain(&self) -> bool {
        self.has_outgrown_share_by(OWED_LONG_BYTES)
    }

    pub(crate) fn has_room_to_finish(&self) -> bool {
        !self.has_outgrown_share_by(FINISHING_LONG_BYTES)
    }

    #[inline]
    fn has_outgrown_share_by(&self, bytes: u64) -> bool {
        let least = self.log.room.least_long_bytes;
        least.is_some_and(|least| self.long_bytes() >= least.max(LAST_LONG_BYTES) + bytes)
    }

    /// Whether long messages have had their share of the last room. If so the disk counts as full.
    #[inline]
    pub(crate) fn is_crammed(&self) -> bool {
        self.log.room.bytes < LAST_ROOM_BYTES && self.long_bytes() >= LAST_LONG_BYTES
    }

    fn long_bytes(&self) -> u64 {
        self.peers.pairs.iter().filter(|pair| !pair.has_ended()).map(|pair| pair.long_bytes).sum()
    }

    #[inline]
    pub(crate) fn note_entry(&mut self, pair: PairId, entry_bytes: u64) {
        self.peers[pair].long_bytes += entry_bytes.saturating_sub(SHORT_ENTRY_BYTES);
    }

    pub(crate) fn has_room_for_long(&self, id: PairId) -> bool {
        let (pair, pairs) = (&self.peers[id], &self.peers.pairs);
        let draining = pairs.iter().filter(|it| it.link.is_some() && it.long_bytes >= DRAINING_BYTES);
        !self.is_crammed()
            || pair.has_ended()
            || pair.link.is_some() && pair.long_bytes < DRAINING_BYTES && draining.count() < DRAINING_PEERS
    }

    pub(crate) fn lacks_room(&self, pair: PairId, entry_bytes: u64) -> bool {
        entry_bytes > SHORT_ENTRY_BYTES && !self.has_room_for_long(pair)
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
