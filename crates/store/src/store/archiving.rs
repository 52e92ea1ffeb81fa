//! What an archive needs of the store.
//!
//! An index and a term do not name an entry once a store has been restored or has gone back in time. So the first
//! record of each tenure adds a row: its index, and a random number. The rows travel wherever the store's contents do.

use std::{collections::BTreeMap, sync::atomic::Ordering::Relaxed};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatkeep_wire::record::{self, Change, TENURE_PREFIX};

use super::Store;
use crate::{Result, Tail, tree::View};

/// The tenures that made a log, by their first indexes.
#[derive(Clone, Default, Debug, Serialize, Deserialize)]
pub struct Lineage(BTreeMap<u64, u128>);

fn key(index: u64) -> Vec<u8> {
    [TENURE_PREFIX, &index.to_be_bytes()].concat()
}

fn add_row(record: &mut Vec<u8>, key: &[u8], value: &[u8]) {
    let mut row = record::Writer::with_capacity(32);
    row.push(Change::Put { key, value });
    record.extend(&row.finish(false)[1..]);
}

/// Makes a record unlike any with another `stamp`. The row sorts after the tenures', and nothing reads it.
pub fn stamp(record: &mut Vec<u8>, stamp: u64) {
    add_row(record, &[TENURE_PREFIX, &[0xff]].concat(), &stamp.to_le_bytes());
}

/// It sorts after the tenures' rows too.
fn archived_key() -> Vec<u8> {
    [TENURE_PREFIX, &[0xfe]].concat()
}

/// See [`Store::is_archived`].
pub fn set_archived(record: &mut Vec<u8>, is_archived: bool) {
    add_row(record, &archived_key(), &[is_archived.into()]);
}

impl Lineage {
    /// Adds the row to the first `record` of a tenure that began at `index`.
    pub fn mark(record: &mut Vec<u8>, index: u64, random: [u8; 16]) {
        add_row(record, &key(index), &random);
    }

    /// Whether two logs that both reach `index` were made by the same tenure there, and so by the same ones before.
    pub fn agrees_at(&self, other: &Self, index: u64) -> bool {
        let tenure = |lineage: &Self| lineage.0.range(..=index).next_back().map(|(&first, &id)| (first, id));
        tenure(self).is_some() && tenure(self) == tenure(other)
    }

    /// The first index of the latest tenure.
    pub fn last_start(&self) -> u64 {
        self.0.keys().next_back().copied().unwrap_or(0)
    }

    pub fn latest(self, count: usize) -> Self {
        Self(self.0.into_iter().rev().take(count).collect())
    }

    /// A record that deletes the rows, for a store whose indexes will be others.
    pub(crate) fn erasure(&self) -> Option<Bytes> {
        let mut erasure = record::Writer::with_capacity(0);
        self.0.keys().for_each(|&index| erasure.push(Change::Delete { key: &key(index) }));
        (!self.0.is_empty()).then(|| erasure.finish(false).into())
    }

    /// Returns whether the row is one of its own.
    fn note(&mut self, key: &[u8], value: &[u8]) -> bool {
        let Some(Ok(index)) = key.strip_prefix(TENURE_PREFIX).map(TryInto::try_into) else { return false };
        match value.try_into() {
            Ok(id) => self.0.insert(u64::from_be_bytes(index), u128::from_le_bytes(id)),
            Err(_) => self.0.remove(&u64::from_be_bytes(index)),
        };
        true
    }
}

impl Store {
    /// The last entry that is known never to be replaced. No one has been told of a later one.
    pub fn confirmed(&self) -> u64 {
        self.0.log.committed().max(self.0.confirmed.load(Relaxed))
    }

    /// Of the confirmed entries. It reads all the log after the checkpoint.
    pub fn lineage(&self) -> Result<Lineage> {
        let mut lineage = Lineage::default();
        self.visit_confirmed(TENURE_PREFIX, &mut |key, value| lineage.note(key, value))?;
        Ok(lineage)
    }

    /// Whether the kernel should have an archive, as [`set_archived`] last said. It reads as much.
    pub fn is_archived(&self) -> Result<bool> {
        let (wanted, mut is_archived) = (archived_key(), false);
        self.visit_confirmed(&wanted, &mut |key, value| {
            if key == wanted {
                is_archived = value == [1];
            }
            false
        })?;
        Ok(is_archived)
    }

    /// The checkpoint's rows from `from` on, while `visit` returns true; and then every confirmed change since.
    fn visit_confirmed(&self, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<()> {
        let (version, entries) = self.version_and_log(self.confirmed());
        View::bulk(version).scan(from, true, visit)?;
        for record in Tail(entries) {
            for change in record::changes(&record?).flatten() {
                match change {
                    Change::Put { key, value } | Change::Create { key, value } => visit(key, value),
                    Change::Delete { key } => visit(key, &[]),
                    // None has the store's own rows.
                    Change::DeleteRange { .. } => true,
                };
            }
        }
        Ok(())
    }

    /// The last entry that checkpoints will cover, even if no more are appended.
    pub fn coming_checkpoint(&self) -> u64 {
        let coming = self.0.log.last_ready_epoch_end().filter(|_| !self.is_space_low());
        coming.unwrap_or_else(|| self.snapshot().position().index)
    }

    /// Like [`Store::keep_log_from`], but never with more than a third of the disk's spare room. For `None`, see
    /// [`crate::Options::archive_log_bytes`].
    pub fn keep_for_archive(&self, from: Option<u64>) {
        self.0.log.keep_for_archive(from);
    }
}
