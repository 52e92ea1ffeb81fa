//! Logging no more than the disk can take.
//!
//! The store's reserve follows what has been logged, and a burst can outrun it. So epochs shrink with the room that is left, and
//! all that the kernel logs before it stalls can still be checkpointed.
//!
//! Nor can a reserve hold the long values that begun work may yet bring. So in the last of the room a long value is stored only
//! [once](crate::graph::loans), and is judged before it is stored at all. If it does not fit, a call is declined, a suspended call is
//! [withheld](crate::vats::withheld), a notice parks its vat, and a peer's answer waits in its stream. None of those has changed anything yet, so no order is lost.

use crate::{
    limits::{EPOCHS_PER_ROOM, LAST_ROOM_BYTES, LEAST_EPOCH_BYTES, SHORT_BYTES},
    state::{Chunk, Growth},
};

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

    pub fn look(&mut self, bytes: u64, now_us: u64) {
        (self.bytes, self.looked_at_us) = (bytes, now_us);
        if !self.is_last() {
            self.growth = Growth::default();
        }
    }

    #[inline]
    pub fn next_look_us(&self) -> Option<u64> {
        self.is_last().then_some(self.looked_at_us + LOOK_US)
    }
}

pub(crate) fn long_part(bytes: u64, entries: u64) -> u64 {
    bytes.saturating_sub(entries * SHORT_BYTES)
}
