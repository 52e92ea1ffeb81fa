//! What a store has done since it was opened, and how large it is.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};

use super::{Shared, Store};

#[derive(Default)]
pub(super) struct Counters {
    pub syncs: AtomicU64,
    pub log_bytes: AtomicU64,
    pub checkpoints: AtomicU64,
    pub checkpoint_bytes: AtomicU64,
    pub rows_file_bytes: AtomicU64,
    pub checked_bytes: AtomicU64,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
pub struct Stats {
    /// These count from when the store was opened.
    pub syncs: u64,
    pub log_bytes_written: u64,
    pub checkpoints: u64,
    pub checkpoint_bytes_written: u64,
    /// Stored pages that were read only to find damage.
    pub checked_bytes: u64,
    /// Blocks that a [`crate::Miss`] fetched.
    pub fetches: u64,
    /// Reads in which a [`Reader`] waited for the disk, and how long they took in all.
    pub waits: u64,
    pub waited_us: u64,

    pub cache_bytes: u64,
    pub runs: u64,
    /// Entries that are still in the log.
    pub log_bytes_held: u64,
    /// The space that the log and the checkpoint take up.
    pub disk_bytes: u64,
    /// Opening truncated a torn tail from the log.
    pub torn_tail: bool,
}

impl Store {
    pub fn stats(&self) -> Stats {
        let Shared { counters, log, pages, .. } = &*self.0;
        let runs = self.0.latest.lock().runs() as u64;
        let cache_bytes = pages.cache.lock().bytes() as u64;
        Stats {
            syncs: counters.syncs.load(Relaxed),
            log_bytes_written: counters.log_bytes.load(Relaxed),
            checkpoints: counters.checkpoints.load(Relaxed),
            checkpoint_bytes_written: counters.checkpoint_bytes.load(Relaxed),
            checked_bytes: counters.checked_bytes.load(Relaxed),
            fetches: pages.fetches.load(Relaxed),
            waits: pages.waits.load(Relaxed),
            waited_us: pages.waited_us.load(Relaxed),
            cache_bytes,
            runs,
            log_bytes_held: log.held_bytes(),
            disk_bytes: log.file_bytes() + counters.rows_file_bytes.load(Relaxed),
            torn_tail: log.was_torn,
        }
    }
}
