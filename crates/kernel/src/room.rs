//! Logging no more than the disk can take.
//!
//! The store's reserve follows what has been logged, and a burst can outrun it. So epochs shrink with the room that is left, and
//! all that the kernel logs before it stalls can still be checkpointed.
//!
//! Nor can a reserve hold the long values that begun work may yet bring. So in the last of the room a long value is stored only
//! [once](crate::graph::loans), and is judged before it is stored at all. If it does not fit, a call is declined, a suspended call is
//! [withheld](crate::vats::withheld), a notice parks its vat, and a peer's answer waits in its stream. None of those has changed anything yet, so no order is lost.

use crate::{
    Kernel,
    state::{Chunk, Growth},
};

/// A kernel may log twelve epochs' bytes before it stalls.
const EPOCHS_PER_ROOM: u64 = 16;
const LEAST_EPOCH_BYTES: u64 = 512 << 10;
const LAST_ROOM_BYTES: u64 = 8 << 20;
/// A value of this size is paid for by the reserve.
pub(crate) const SHORT_BYTES: u64 = 512;
/// What a crank may add if it finishes something.
pub(crate) const LITTLE_BYTES: u64 = 16 << 10;
/// No one tells the kernel that the disk has more space, so it looks this often while only the last is left.
const LOOK_US: u64 = 1_000_000;

pub(crate) struct Room {
    pub bytes: u64,
    /// As the store last said.
    pub is_on_reserve: bool,
    looked_at_us: u64,
    pub growth: Growth,
}

impl Room {
    pub fn new(bytes: u64) -> Self {
        Self { bytes, is_on_reserve: false, looked_at_us: 0, growth: Growth::default() }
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

    pub fn grown_bytes(&self) -> u64 {
        self.growth.outbox_bytes + self.growth.row_bytes
    }

    #[inline]
    pub fn most_epoch_bytes(&self) -> u64 {
        (self.bytes / EPOCHS_PER_ROOM).max(LEAST_EPOCH_BYTES)
    }
}

pub(crate) fn long_part(bytes: u64, entries: u64) -> u64 {
    bytes.saturating_sub(entries * SHORT_BYTES)
}

impl Kernel {
    pub(crate) fn look_at_room(&mut self) {
        let bytes = self.log.backing().storage.borrow().room_bytes();
        (self.log.room.bytes, self.log.room.looked_at_us) = (bytes, self.clock.now.steady_us);
        if !self.log.room.is_last() {
            self.log.room.growth = Growth::default();
        }
        self.with_vats(|vats| vats.wake_withheld());
        let have_room =
            self.waits.for_room().filter(|(source, reason)| self.policy().has_room_for(*source, *reason));
        Vec::from_iter(have_room).into_iter().for_each(|(source, _)| self.waits.unblock(source));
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
        self.with_vats(|vats| vats.recall_withheld());
        self.look_at_room();
    }

    /// The store is living on its reserve, which is for finishing what has begun.
    pub fn set_space_low(&mut self, is_low: bool) {
        self.log.room.is_on_reserve = is_low;
    }

    pub fn is_space_low(&self) -> bool {
        self.policy().is_space_low()
    }
}
