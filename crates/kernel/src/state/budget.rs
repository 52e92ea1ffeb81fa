//! Which rows stay in memory once a checkpoint covers them.
//!
//! Most rows are used in one burst and never again, so by default a row stays only while it is used between each two
//! eviction passes. One that is read from the storage a second time has shown that it is in the working set, and
//! outlasts many.
//! Memory therefore grows with what is reused, and not with a backlog or a walk. All that stays must fit the budget.

use std::cell::{Cell, RefCell};

/// How many eviction passes a row of the working set outlasts without being used.
const REUSED_PASSES: u8 = 32;
/// Recent reads are remembered as one bit each, until an eighth of the bits are set.
const READ_BITS: u64 = 1 << 23;
const DEFAULT_BYTES: usize = 64 << 20;
/// As many smaller rows as one message can name take about the default budget.
pub(super) const HEAVY_ROW_BYTES: usize = 4 << 10;

pub(crate) struct Budget {
    pub most_bytes: Cell<usize>,
    /// What the pass in progress has kept, or else the last.
    kept_bytes: Cell<usize>,
    /// The heavy rows that have been read since the last whole pass began, and how many of them before this one did.
    pub(super) heavy_bytes: Cell<usize>,
    earlier_heavy_bytes: Cell<usize>,
    /// Unused rows must make room.
    is_tight: Cell<bool>,
    reads: RefCell<Vec<u64>>,
    bits_set: Cell<u64>,
}

impl Default for Budget {
    fn default() -> Self {
        let (kept_bytes, heavy_bytes, earlier_heavy_bytes, is_tight, reads, bits_set) = Default::default();
        Self {
            most_bytes: DEFAULT_BYTES.into(),
            kept_bytes,
            heavy_bytes,
            earlier_heavy_bytes,
            is_tight,
            reads,
            bits_set,
        }
    }
}

impl Budget {
    pub fn kept_bytes(&self) -> usize {
        self.kept_bytes.get()
    }

    /// Whether heavy rows have filled the budget before an eviction pass could judge them, as they can within one step.
    pub fn is_overrun(&self) -> bool {
        self.heavy_bytes.get() > self.most_bytes.get()
    }

    /// Whether the row with this hash has been read lately.
    fn is_reread(&self, hash: u64) -> bool {
        let mut reads = self.reads.borrow_mut();
        if reads.is_empty() || self.bits_set.get() == READ_BITS / 8 {
            *reads = vec![0; (READ_BITS / 64) as usize];
            self.bits_set.set(0);
        }
        let (word, bit) = (&mut reads[(hash % READ_BITS / 64) as usize], 1 << (hash % 64));
        let was_set = std::mem::replace(word, *word | bit) & bit != 0;
        self.bits_set.update(|set| set + u64::from(!was_set));
        was_set
    }

    /// `loaded_bytes` have been read since the last. A pass of `all` rows also forgets the reads.
    pub fn begin_eviction(&self, loaded_bytes: usize, all: bool) {
        self.is_tight.set(self.kept_bytes.take() + loaded_bytes > self.most_bytes.get());
        self.earlier_heavy_bytes.set(self.heavy_bytes.get());
        if all {
            self.reads.take();
        }
    }

    /// Whether unused rows must make room, and how much more the pass may keep.
    pub(super) fn allowance(&self) -> (bool, usize) {
        (self.is_tight.get(), self.most_bytes.get().saturating_sub(self.kept_bytes.get()))
    }

    /// For part of a pass, on another thread.
    pub(super) fn allow(&self, (is_tight, bytes): (bool, usize)) {
        self.is_tight.set(is_tight);
        self.most_bytes.set(self.kept_bytes.get() + bytes);
    }

    pub(super) fn note_kept(&self, bytes: usize) {
        self.kept_bytes.update(|kept| kept + bytes);
    }

    pub fn end_eviction(&self) {
        self.heavy_bytes.update(|heavy| heavy - self.earlier_heavy_bytes.take());
    }

    /// Whether a row stays. `life` is zero unless it is of the working set, and then counts its passes down.
    #[inline]
    pub(super) fn keeps(&self, used: bool, life: &mut u8, bytes: usize) -> bool {
        *life = match *life {
            1.. if used => REUSED_PASSES,
            life => life.saturating_sub(if self.is_tight.get() { REUSED_PASSES / 2 } else { 1 }),
        };
        let keeps = (used || *life > 0) && self.kept_bytes.get() + bytes <= self.most_bytes.get();
        self.kept_bytes.update(|kept| kept + if keeps { bytes } else { 0 });
        keeps
    }

    /// For a row that has just been read from the storage.
    pub(super) fn first_life(&self, hash: u64) -> u8 {
        if self.is_reread(hash) { REUSED_PASSES } else { 0 }
    }
}
