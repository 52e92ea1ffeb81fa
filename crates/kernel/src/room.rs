//! Logging no more than the disk can take.
//!
//! The store's reserve follows what has been logged, and a burst can outrun it. So epochs shrink with the room that is left, and
//! all that the kernel logs before it stalls can still be checkpointed.
//!
//! Nor can a reserve hold all that is owed, since one long value may go to any number of callers. So the last of the room is
//! kept for draining outboxes, and more such copies wait for that.

use crate::Kernel;

/// A kernel may log twelve epochs' bytes before it stalls.
const EPOCHS_PER_ROOM: u64 = 16;
const LEAST_EPOCH_BYTES: u64 = 512 << 10;
const LAST_ROOM_BYTES: u64 = 8 << 20;
/// What long messages may add to the outboxes in that last room.
const LAST_LONG_BYTES: u64 = 1 << 20;
/// An entry of this size is paid for by the reserve.
const SHORT_ENTRY_BYTES: u64 = 512;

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
        let (bytes, long_bytes) = (self.log.backing().storage.borrow().room_bytes(), self.long_bytes());
        let least = self.log.room.least_long_bytes.map_or(long_bytes, |least| least.min(long_bytes));
        self.log.room = Room { bytes, least_long_bytes: (bytes < LAST_ROOM_BYTES).then_some(least) };
    }

    /// At a boot. Work that was put off may have had its share of the last room, and must not get one for each restart.
    pub(crate) fn recall_room(&mut self) {
        self.log.room.least_long_bytes = self.has_put_off().then_some(0);
        self.look_at_room();
    }

    /// If so the kernel is stalled, and its disk counts as full.
    #[inline]
    pub(crate) fn must_drain(&self) -> bool {
        self.log.room.least_long_bytes.is_some_and(|least| self.long_bytes() >= least + LAST_LONG_BYTES)
    }

    fn long_bytes(&self) -> u64 {
        self.peers.outbox.bytes.saturating_sub(self.peers.outbox.entries * SHORT_ENTRY_BYTES)
    }
}
