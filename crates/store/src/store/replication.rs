//! What a kernel's copies need of the log, beyond appending and syncing.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

use super::Store;
use crate::{Entry, Kind, Position, Result, log::Entries};

impl Store {
    pub fn last(&self) -> Position {
        self.0.log.last()
    }

    /// Enough copies have synced the entries up to `index`, so a backup holds them even if this copy has not.
    pub fn confirm(&self, index: u64) {
        self.0.confirmed.fetch_max(index, Relaxed);
    }

    /// The entry before the first that the log still holds.
    pub fn log_base(&self) -> Position {
        self.0.log.base()
    }

    /// Known from the log's base to its last entry.
    pub fn term_at(&self, index: u64) -> Option<u64> {
        self.0.log.term_at(index)
    }

    /// A digest of the entries from the last of [`Kind::Members`] up to this one. It is known from the checkpoint on, and
    /// mostly from the log's base. It means nothing until such an entry has been appended in format 3.
    pub fn digest_at(&self, index: u64) -> Option<u64> {
        self.0.log.digest_at(index)
    }

    /// An entry without its data, which costs no read.
    pub fn outline(&self, index: u64) -> Option<Entry> {
        self.0.log.outline(index)
    }

    /// The entries after the checkpoint that are of [`Kind::Members`].
    pub fn later_members(&self) -> Result<Vec<Entry>> {
        let after = self.snapshot().position().index;
        let indexes = self.0.log.indexes_of(Kind::Members).into_iter().filter(|&index| index > after);
        indexes.filter_map(|index| self.entries(index, index, 0)?.next()).collect()
    }

    /// Entries `first` to `last`, stopping once they pass `most_bytes`. `None` if `first` has left the log.
    pub fn entries(&self, first: u64, last: u64, most_bytes: u64) -> Option<Entries> {
        self.0.log.entries(first, last, most_bytes)
    }

    /// Asks later checkpoints to leave the entries from `index` on in the log; see [`Options::kept_log_bytes`].
    pub fn keep_log_from(&self, index: u64) {
        self.0.log.keep_from(index);
    }

    pub fn is_log_smaller_than_checkpoint(&self) -> bool {
        self.0.log.held_bytes() < self.0.counters.rows_file_bytes.load(Relaxed)
    }

    /// What [`Store::save_ballot`] last saved.
    pub fn ballot(&self) -> Bytes {
        self.0.state.lock().1.ballot.clone()
    }

    /// Durably replaces a copy's term and vote.
    pub fn save_ballot(&self, ballot: Bytes) -> Result<()> {
        self.change_state(|state| state.ballot = ballot)
    }
}
