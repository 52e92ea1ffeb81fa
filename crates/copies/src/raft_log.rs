//! The store, as the `raft` crate reads it.

use std::cell::RefCell;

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
        let entries = self.store.entries(low, high - 1, max_size.into().unwrap_or(u64::MAX));
        let entries = entries.ok_or(StorageError::Compacted)?.map(|entry| entry.map(to_raft));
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
