//! A follower's replay of the committed log, which leaves its kernel only the last few records to read if it is elected.
//!
//! It is a boot that has begun early, and runs no vat. It is given up at each checkpoint, and on any error: a boot
//! from nothing then meets that error, if it lasts.

use vatkeep_kernel::Recovery;
use vatkeep_store::{Kind, Reader, Store};

use super::{Runner, begin_recovery, unless_unreadable};
use crate::shared::Shared;

pub(crate) struct Standby {
    recovery: Recovery,
    reader: Reader,
    checkpoint: u64,
    /// The last entry that has been replayed.
    pub(super) through: u64,
}

fn checkpoint_of(store: &Store) -> u64 {
    store.snapshot().position().index
}

impl Standby {
    /// Replays the log up to `through`, which must be committed, going on from `last` if that is still of use.
    pub fn follow(last: Option<Self>, shared: &Shared, store: &Store, through: u64) -> Option<Self> {
        let checkpoint = checkpoint_of(store);
        let begin = || {
            let (reader, key) = (store.recover().0, shared.members().lasting_secret);
            let runner = Runner::new(shared, true);
            let recovery = begin_recovery(&shared.config, runner, &reader, key);
            Self { recovery, reader, checkpoint, through: checkpoint }
        };
        let last = last.filter(|last| last.checkpoint == checkpoint);
        last.or_else(|| unless_unreadable(begin).ok())?.replay(store, through)
    }

    /// Replays the rest of the log, for a copy that has been elected.
    pub(super) fn finish(self, store: &Store) -> Option<(Recovery, Reader)> {
        self.replay(store, store.last().index).map(|done| (done.recovery, done.reader))
    }

    fn replay(mut self, store: &Store, through: u64) -> Option<Self> {
        (checkpoint_of(store) == self.checkpoint).then_some(())?;
        for entry in store.entries(self.through + 1, through, u64::MAX)? {
            let entry = entry.ok()?;
            if entry.kind == Kind::Record && !entry.data.is_empty() {
                self.recovery.replay(&entry.data).ok()?;
            }
            self.through = entry.position.index;
        }
        Some(self)
    }
}
