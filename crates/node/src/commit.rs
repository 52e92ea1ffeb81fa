//! When to seal, and which thread syncs. There is no batching timer: a batch ends as soon as the log is free, so
//! batches are as small as one call on an idle kernel and grow by themselves under load.

use std::{collections::VecDeque, time::Duration};

use vatkeep_engine::Record;
use vatkeep_store::Append;

/// While the log is busy, cranks gather in one record for this long. Rows that change twice in it are logged once.
const LONGEST_BATCH_US: u64 = 1000;

/// A kernel with nothing more to run syncs on its own thread, which saves two wake-ups, unless the record is larger
/// or the disk slower than this. Then input that arrives meanwhile is worth running at once.
const INLINE_BYTES: usize = 32 << 10;
const INLINE_SYNC_TIME: Duration = Duration::from_millis(1);

pub(crate) struct Committer {
    log: Box<dyn Append>,
    /// The log's ticket and the engine's number for each record that is not yet durable.
    unsynced: VecDeque<(u64, u64)>,
    durable_ticket: u64,
    sealed_at_us: u64,
    recent_sync_time: Duration,
}

impl Committer {
    pub fn new(log: Box<dyn Append>) -> Self {
        Self {
            log,
            unsynced: VecDeque::new(),
            durable_ticket: 0,
            sealed_at_us: 0,
            recent_sync_time: Duration::ZERO,
        }
    }

    /// If not, a sync is in progress, and its end is the time to ask again.
    pub fn wants_seal(&self, now_us: u64) -> bool {
        self.unsynced.is_empty() || now_us >= self.sealed_at_us + LONGEST_BATCH_US
    }

    /// `is_idle` says that the kernel has nothing more to run.
    pub fn append(&mut self, record: Record, now_us: u64, is_idle: bool) {
        self.sealed_at_us = now_us;
        let is_cheap = record.bytes.len() <= INLINE_BYTES && self.recent_sync_time <= INLINE_SYNC_TIME;
        let ticket = if record.bytes.is_empty() {
            self.log.barrier()
        } else if is_idle && is_cheap && self.unsynced.is_empty() {
            self.log.append_here(record.bytes)
        } else {
            self.log.append(record.bytes)
        };
        self.unsynced.push_back((ticket, record.number));
    }

    pub fn synced(&mut self, ticket: u64, time: Duration) {
        self.recent_sync_time = (self.recent_sync_time * 7 + time) / 8;
        self.durable_ticket = ticket;
    }

    /// The newest record that has become durable since the last call.
    pub fn take_durable(&mut self) -> Option<u64> {
        let durable = || self.unsynced.pop_front_if(|(ticket, _)| *ticket <= self.durable_ticket);
        std::iter::from_fn(durable).last().map(|(_, number)| number)
    }

    pub fn fail(&mut self, error: vatkeep_store::Error) {
        self.log.fail(error);
    }
}
