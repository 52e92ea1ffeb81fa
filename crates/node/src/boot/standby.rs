//! A follower's replay of the committed log, which leaves its kernel only the last few records to read if it is elected.
//!
//! It is a boot that has begun early, and runs no vat. It moves from checkpoint to checkpoint as a kernel does, so it
//! reads each record once. It is given up on any error: a boot from nothing then meets that error, if it lasts.

use vatkeep_kernel::Recovery;
use vatkeep_store::{Kind, Reader, Store};

use super::{Runner, begin_recovery, unless_unreadable};
use crate::shared::Shared;

/// At each step. A step replays far fewer rows, so an eviction pass ends well before the next checkpoint.
const EVICTED_AT_ONCE: usize = 16_384;
/// At each step too. A long log is caught up with over many, since the loop must also redirect clients.
const STEP_BYTES: u64 = 4 << 20;

pub(crate) struct Standby {
    /// It is about 50 KB, and a standby is moved several times at each step.
    recovery: Box<Recovery>,
    reader: Reader,
    /// The last entry that has been replayed.
    pub(super) through: u64,
}

fn checkpoint_of(store: &Store) -> u64 {
    store.snapshot().position().index
}

impl Standby {
    /// Replays the log towards `through`, which must be committed, going on from `last` if that is still of use.
    pub fn follow(last: Option<Self>, shared: &Shared, store: &Store, through: u64) -> Option<Self> {
        let begin = || Self::begin(shared, store);
        let step = || last.or_else(begin)?.replay(store, through, STEP_BYTES)?.follow_checkpoints(store);
        unless_unreadable(step).ok()?
    }

    /// Inlined, its large stack frame would be probed page by page at every turn of the event loop.
    #[inline(never)]
    fn begin(shared: &Shared, store: &Store) -> Option<Self> {
        let (through, reader) = (checkpoint_of(store), store.recover().0);
        let (runner, key) = (Runner::new(shared, true), shared.members().lasting_secret);
        let recovery = Box::new(begin_recovery(&shared.config, runner, &reader, key));
        (checkpoint_of(store) == through).then_some(Self { recovery, reader, through })
    }

    fn follow_checkpoints(mut self, store: &Store) -> Option<Self> {
        if self.reader.advance() {
            (checkpoint_of(store) <= self.through).then_some(())?;
            self.recovery.checkpointed();
        }
        self.recovery.evict(EVICTED_AT_ONCE);
        Some(self)
    }

    /// Replays the rest of the log, for a copy that has been elected.
    pub(super) fn finish(self, store: &Store) -> Option<(Recovery, Reader)> {
        self.replay(store, store.last().index, u64::MAX)?
            .follow_checkpoints(store)
            .map(|done| (*done.recovery, done.reader))
    }

    fn replay(mut self, store: &Store, through: u64, most_bytes: u64) -> Option<Self> {
        for entry in store.entries(self.through + 1, through, most_bytes)? {
            let entry = entry.ok()?;
            if entry.kind == Kind::Record && !entry.data.is_empty() {
                self.recovery.replay(&entry.data).ok()?;
            }
            self.through = entry.position.index;
        }
        Some(self)
    }
}
