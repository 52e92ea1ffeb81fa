//! Blocks that have passed their checksums, shared by every thread that reads one store.
//!
//! The cache grows only with the working set. A block starts on trial, in a part of fixed size, and is kept in the
//! rest only if it is asked for again after it has left. So a scan, or a pass over a backlog, takes no more than the
//! trial part. Blocks also go when a checkpoint frees their pages, and when a whole period passes without their use.

use std::{cell::Cell, collections::VecDeque, sync::Arc};

use foldhash::HashMap;

use super::block::{Block, Pointer};

const MOST_TRIAL_BYTES: usize = 16 << 20;
/// So many blocks that left are remembered, in 1 MiB.
const MOST_GHOSTS: usize = 256 << 10;
/// What a block costs beyond its bytes.
const SLOT_BYTES: usize = 128;

/// What becomes of a block that had to be read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Keep {
    Never,
    OnTrial,
    IfRepeated,
    Always,
}

pub(crate) struct Cache {
    /// By offset. A pointer holds its block's checksum, so they stay right from one checkpoint to the next.
    slots: HashMap<u64, Slot>,
    /// The blocks on trial, and those that are kept.
    parts: [Part; 2],
    /// Bits of the checksums of blocks that have left.
    ghosts: Vec<u32>,
    next_serial: u64,
    /// Out of the part that is kept.
    lent_bytes: usize,
}

struct Slot {
    pointer: Pointer,
    block: Arc<Block>,
    serial: u64,
    is_kept: bool,
    is_used: Cell<bool>,
}

/// A block that has been used since it last came to the front goes round again.
struct Part {
    /// Offsets and serials. Some are of blocks that have gone.
    queue: VecDeque<(u64, u64)>,
    count: usize,
    bytes: usize,
    most_bytes: usize,
}

fn cost(pointer: Pointer) -> usize {
    pointer.bytes as usize + SLOT_BYTES.min(pointer.bytes as usize / 16)
}

impl Cache {
    pub fn new(bytes: usize) -> Self {
        let trial_bytes = (bytes / 2).min(MOST_TRIAL_BYTES);
        let part = |most_bytes| Part { queue: VecDeque::new(), count: 0, bytes: 0, most_bytes };
        let parts = [trial_bytes, bytes - trial_bytes].map(part);
        Self { slots: HashMap::default(), parts, ghosts: Vec::new(), next_serial: 0, lent_bytes: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.lent_bytes + self.parts.iter().map(|part| part.bytes).sum::<usize>()
    }

    /// No more than half of the whole.
    pub(super) fn set_lent(&mut self, bytes: usize) {
        self.parts[1].most_bytes = self.parts[1].most_bytes + self.lent_bytes - bytes;
        self.lent_bytes = bytes;
    }

    /// One step towards fitting in what is not lent. Returns whether one was needed.
    pub(super) fn shed(&mut self) -> bool {
        let is_over = self.parts[1].bytes > self.parts[1].most_bytes;
        if is_over {
            self.turn(true);
        }
        is_over
    }

    #[inline]
    pub(super) fn get(&self, pointer: Pointer) -> Option<&Arc<Block>> {
        let slot = self.slots.get(&pointer.offset).filter(|slot| slot.pointer == pointer)?;
        slot.is_used.set(true);
        Some(&slot.block)
    }

    pub(super) fn insert(&mut self, pointer: Pointer, block: &Arc<Block>, keep: Keep) {
        let is_kept = match keep {
            Keep::Never => return,
            Keep::OnTrial => false,
            Keep::IfRepeated => self.has_ghost(pointer),
            Keep::Always => true,
        };
        let Some(room) = self.parts[usize::from(is_kept)].most_bytes.checked_sub(cost(pointer)) else {
            return;
        };
        self.remove(pointer.offset);
        while self.parts[usize::from(is_kept)].bytes > room {
            self.turn(is_kept);
        }
        let (part, serial) = (&mut self.parts[usize::from(is_kept)], self.next_serial);
        // One at a time, so that no read pays for thousands.
        if part.queue.len() > 2 * part.count {
            for _ in 0..2 {
                let is_live =
                    |(offset, serial): &_| self.slots.get(offset).is_some_and(|it| it.serial == *serial);
                let first = part.queue.pop_front().filter(is_live);
                part.queue.extend(first);
            }
        }
        part.queue.push_back((pointer.offset, serial));
        (part.count, part.bytes, self.next_serial) = (part.count + 1, part.bytes + cost(pointer), serial + 1);
        self.slots.insert(
            pointer.offset,
            Slot { pointer, block: block.clone(), serial, is_kept, is_used: false.into() },
        );
    }

    pub(super) fn remove(&mut self, offset: u64) {
        if let Some(slot) = self.slots.remove(&offset) {
            let part = &mut self.parts[usize::from(slot.is_kept)];
            (part.count, part.bytes) = (part.count - 1, part.bytes - cost(slot.pointer));
        }
    }

    pub(super) fn end_trial(&mut self, pointer: Pointer) {
        if self.slots.get(&pointer.offset).is_some_and(|slot| !slot.is_kept) {
            self.remove(pointer.offset);
        }
    }

    /// So many turns of a part drop every block that is not used between two rounds of them.
    pub(super) fn round(&self, is_kept: bool) -> usize {
        self.parts[usize::from(is_kept)].queue.len()
    }

    /// Drops the block at the front of a part, unless it has been used.
    pub(super) fn turn(&mut self, is_kept: bool) {
        let queue = &mut self.parts[usize::from(is_kept)].queue;
        let Some((offset, serial)) = queue.pop_front() else { return };
        let Some(slot) = self.slots.get(&offset).filter(|slot| slot.serial == serial) else { return };
        if slot.is_used.take() {
            return queue.push_back((offset, serial));
        }
        let sum = slot.pointer.sum;
        self.remove(offset);
        if self.ghosts.is_empty() {
            self.ghosts = vec![0; (self.parts[1].most_bytes / 4096).clamp(64, MOST_GHOSTS)];
        }
        let place = (sum >> 32) as usize % self.ghosts.len();
        self.ghosts[place] = sum as u32;
    }

    fn has_ghost(&self, Pointer { sum, .. }: Pointer) -> bool {
        ((sum >> 32) as usize).checked_rem(self.ghosts.len()).is_some_and(|at| self.ghosts[at] == sum as u32)
    }
}
