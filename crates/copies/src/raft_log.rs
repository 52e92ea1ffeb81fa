//! The store, as the `raft` crate reads it.

use std::{cell::RefCell, collections::BTreeSet};

use raft::{
    GetEntriesContext, RaftState, StorageError,
    eraftpb::{self, EntryType},
};
use vatkeep_store::{Entry, Error, Kind, Position, Store};

pub(crate) struct RaftLog {
    pub store: Store,
    pub initial: RaftState,
    /// The crate panics on a failed read, so the error waits here for the step to end.
    pub failure: RefCell<Option<Error>>,
    /// Entries up to here may have left the operating system's cache. Heartbeats would wait for a read of them.
    pub cold_through: u64,
    /// So a job reads them: from each of these indexes, and with this last result.
    pub wanted: RefCell<BTreeSet<u64>>,
    pub fetched: Vec<Entry>,
}

impl RaftLog {
    pub fn new(store: Store, initial: RaftState) -> Self {
        let (failure, cold_through, wanted, fetched) = Default::default();
        Self { store, initial, failure, cold_through, wanted, fetched }
    }

    fn fetched_entries(&self, first: u64, count: usize) -> raft::Result<Vec<eraftpb::Entry>> {
        let Ok(place) = self.fetched.binary_search_by_key(&first, |entry| entry.position.index) else {
            self.wanted.borrow_mut().insert(first);
            return Err(StorageError::LogTemporarilyUnavailable.into());
        };
        Ok(self.fetched[place..].iter().take(count).cloned().map(to_raft).collect())
    }
}

/// A change of members travels in the entry's context, because the crate owns the data of such an entry.
pub(crate) fn to_raft(Entry { position, kind, data }: Entry) -> eraftpb::Entry {
    let entry = eraftpb::Entry { index: position.index, term: position.term, ..Default::default() };
    match kind {
        Kind::Record => eraftpb::Entry { data, ..entry },
        Kind::Members => eraftpb::Entry { entry_type: EntryType::EntryConfChange, context: data, ..entry },
    }
}

pub(crate) fn from_raft(entry: &eraftpb::Entry) -> Entry {
    let position = Position { index: entry.index, term: entry.term };
    match entry.entry_type {
        EntryType::EntryNormal => Entry { position, kind: Kind::Record, data: entry.data.clone() },
        _ => Entry { position, kind: Kind::Members, data: entry.context.clone() },
    }
}

impl raft::Storage for RaftLog {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        // Only reads for sending may be asynchronous. The rest look for changes of members, or hand us committed
        // entries, which we leave to the checkpoint. Neither needs the data.
        if !context.can_async() {
            let outline =
                |index| self.store.outline(index).map(to_raft).ok_or(StorageError::Compacted.into());
            return (low..high).map(outline).collect();
        }
        let most_bytes = max_size.into().unwrap_or(u64::MAX);
        let entries = self.store.entries(low, high - 1, most_bytes).ok_or(StorageError::Compacted)?;
        if low <= self.cold_through {
            return self.fetched_entries(low, entries.len());
        }
        let entries = entries.map(|entry| entry.map(to_raft));
        entries.collect::<Result<_, _>>().map_err(|error| {
            self.failure.replace(Some(error));
            StorageError::LogTemporarilyUnavailable.into()
        })
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        self.store.term_at(index).ok_or(StorageError::Compacted.into())
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.store.log_base().index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.store.last().index)
    }

    /// Only a signal. The message that carries it is replaced by a `transfer`.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<eraftpb::Snapshot> {
        let mut snapshot = eraftpb::Snapshot::default();
        snapshot.mut_metadata().index = self.store.log_base().index;
        Ok(snapshot)
    }
}
