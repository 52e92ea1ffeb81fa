//! Fills an empty store with rows, and then with any length of records. Until that is finished the store counts as empty.
//!
//! Each range of keys may have been read from a different checkpoint. A record changes only the ranges that were read
//! before it, so every key sees each of its changes once, and the rows are whole from the last of those checkpoints on.

use std::sync::Arc;

use bytes::Bytes;
use vatkeep_wire::record::{self, Change};

use super::{Rows, State, Store};
use crate::{Disk, Error, Options, Position, Result, pace::Pace};

pub struct Restoring {
    store: Store,
    /// Where each range starts, and the index of the checkpoint that it was read from.
    ranges: Vec<(Vec<u8>, u64)>,
    newest_range: u64,
    has_all_rows: bool,
    /// The entry before the first of `records`.
    index: u64,
    records: Vec<Bytes>,
    record_bytes: u64,
}

impl Restoring {
    /// The first record will be the entry after `index`.
    pub fn begin(disk: Arc<dyn Disk>, options: Options, index: u64) -> Result<Self> {
        let store = Store::open(disk, options)?;
        if !store.is_empty() {
            return Err(Error::NotEmpty);
        }
        store.begin_install()?;
        let (ranges, records) = (vec![(Vec::new(), index)], Vec::new());
        Ok(Self { store, ranges, newest_range: index, has_all_rows: false, index, records, record_bytes: 0 })
    }

    /// To that of the store which the rows and records are from.
    pub fn raise_format(&self, format: u32) -> Result<()> {
        self.store.raise_format(format)
    }

    /// `chunk` has the next rows, from the key `from` on, as they were at `index`.
    pub fn add_rows(&mut self, chunk: &[u8], from: &[u8], index: u64) -> Result<()> {
        if self.has_all_rows || index < self.index {
            return Err(Error::BadBackup("its parts are out of order"));
        }
        if self.ranges.last().is_none_or(|last| last.1 != index) {
            self.ranges.push((from.into(), index));
        }
        self.newest_range = self.newest_range.max(index);
        self.store.install_chunk(chunk)
    }

    /// An entry that is no record must be given as an empty one.
    pub fn add_record(&mut self, record: Bytes) -> Result<()> {
        self.end_rows()?;
        let index = self.index + self.records.len() as u64 + 1;
        let record = if index > self.newest_range { record } else { self.unseen(&record, index)? };
        self.record_bytes += (record.len() + size_of::<Bytes>()) as u64;
        let is_due = record::ends_epoch(&record) && self.record_bytes >= self.store.0.options.net_bytes;
        self.records.push(record);
        if is_due { self.checkpoint() } else { Ok(()) }
    }

    /// The result [is known for a copy](Store::is_copied).
    pub fn finish(mut self) -> Result<()> {
        self.end_rows()?;
        self.checkpoint()?;
        if self.index < self.newest_range {
            return Err(Error::BadBackup("its records end before its rows"));
        }
        for record in self.records {
            self.store.append_record(record.into());
        }
        self.store.0.log.sync(true)?;
        self.store.change_state(|state| state.restoring = false)
    }

    fn position(&self) -> Position {
        Position { index: self.index, term: self.index.min(1) }
    }

    fn end_rows(&mut self) -> Result<()> {
        if std::mem::replace(&mut self.has_all_rows, true) {
            return Ok(());
        }
        // A ballot would make the backup part of the history that this store was waiting to be filled with.
        self.store
            .change_state(|state| *state = State { identity: 0, restoring: true, ballot: Bytes::new() })?;
        self.store.finish_install(self.position(), 0, Bytes::new())
    }

    /// The changes of the record at `index` that the rows lack.
    fn unseen(&self, record: &[u8], index: u64) -> Result<Bytes> {
        let mut unseen = record::Writer::with_capacity(record.len());
        for change in record::changes(record) {
            let change = change.map_err(|_| Error::BadBackup("it has a malformed record"))?;
            let first = self.ranges.partition_point(|(from, _)| **from <= *change.key()) - 1;
            let Change::DeleteRange { from, to } = change else {
                (self.ranges[first].1 < index).then(|| unseen.push(change));
                continue;
            };
            let starts = self.ranges[first..].iter().take_while(|(start, _)| **start < *to);
            let ends = starts.clone().skip(1).map(|(end, _)| &end[..]).chain([to]);
            for ((start, _), to) in
                starts.zip(ends).filter(|((start, read_at), end)| *read_at < index && **start < **end)
            {
                unseen.push(Change::DeleteRange { from: from.max(start), to });
            }
        }
        Ok(unseen.finish(record::ends_epoch(record)).into_boxed_slice().into())
    }

    /// Nets the whole epochs among `records` into the rows. They are never written to the log.
    fn checkpoint(&mut self) -> Result<()> {
        let Some(last) = self.records.iter().rposition(|record| record::ends_epoch(record)) else {
            return Ok(());
        };
        (self.index, self.record_bytes) = (self.index + last as u64 + 1, 0);
        let (store, position, mut pace) = (&self.store, self.position(), Pace::flat_out());
        let mut rows = store.0.rows.lock();
        let Rows { tree, net, .. } = &mut *rows;
        self.records.drain(..=last).rev().try_for_each(|record| net.add_earlier(&record, &mut pace))?;
        net.list_deleted(&tree.version(), &mut pace)?;
        net.sort(&mut pace);
        let mut draft = tree.draft(pace)?;
        draft.checkpoint(net, &store.0.options, false)?;
        net.clear();
        let end = store.0.log.end();
        store.publish(tree, draft, position, end, Bytes::new(), || store.0.log.restart(position, 0, end))?;
        drop(rows);
        let is_behind = || {
            let version = store.0.latest.lock();
            version.arrears() > 0 || version.is_overdue()
        };
        while is_behind() && store.merge()? {}
        Ok(())
    }
}
