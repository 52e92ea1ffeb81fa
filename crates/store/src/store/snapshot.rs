//! A whole checkpoint on its way out of one store and into another, for a backup or to refill a copy.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use bytes::Bytes;
use vatkeep_wire::record::{self, Change};

use super::{Rows, Store};
use crate::{
    Error, Position, Result,
    log::Entries,
    net::Net,
    pace::Pace,
    tree::{Version, View},
};

/// One checkpoint's rows, read in pieces. Its space is not reused until it is dropped.
pub struct Snapshot {
    store: Store,
    version: Arc<Version>,
    next_key: Option<Vec<u8>>,
}

impl Snapshot {
    pub fn position(&self) -> Position {
        self.version.header.position
    }

    /// See [`Store::digest_at`].
    pub fn digest(&self) -> u64 {
        self.version.header.digest
    }

    /// The last [`Kind::Members`] entry that it covers, or nothing.
    pub fn members(&self) -> Bytes {
        self.version.header.members.clone()
    }

    pub fn skip_to(&mut self, key: Vec<u8>) {
        self.next_key = Some(key);
    }

    /// Where the next chunk would start. `None` after the last.
    pub fn into_next_key(self) -> Option<Vec<u8>> {
        self.next_key
    }

    /// A record that puts the next rows: about `bytes` of them, or one longer row. `None` after the last.
    pub fn next_chunk(&mut self, bytes: usize) -> Result<Option<Vec<u8>>> {
        let Some(from) = self.next_key.take() else { return Ok(None) };
        let mut chunk = record::Writer::with_capacity(bytes + bytes / 8);
        let read = View::bulk(self.version.clone()).scan(&from, true, &mut |key, value| {
            chunk.push(Change::Put { key, value });
            self.next_key = (chunk.size_bytes() >= bytes).then(|| [key, &[0]].concat());
            self.next_key.is_none()
        });
        // What looks like damage may be the next store's doing.
        self.store.guard(|| Ok(())).and(read)?;
        Ok(Some(chunk.finish(false)))
    }
}

impl Store {
    pub fn snapshot(&self) -> Snapshot {
        Snapshot { store: self.clone(), version: self.0.latest.lock().clone(), next_key: Some(Vec::new()) }
    }

    /// The checkpoint, and the committed entries after it.
    pub(crate) fn snapshot_and_log(&self) -> (Snapshot, Entries) {
        let (version, entries) = self.version_and_log(self.confirmed());
        (Snapshot { store: self.clone(), version, next_key: Some(Vec::new()) }, entries)
    }

    /// Starts to take in another store's [`Snapshot`], in place of any that was arriving. Until
    /// [`Store::finish_install`] returns, the store is as it was.
    pub fn begin_install(&self) -> Result<()> {
        let rows = &mut *self.0.rows.lock();
        rows.arriving = Some(self.guard(|| rows.tree.empty_draft())?);
        self.0.has_merges.store(false, Relaxed);
        Ok(())
    }

    /// If the disk fills, the space that the install has taken is given back.
    pub fn install_chunk(&self, chunk: &[u8]) -> Result<()> {
        let rows = &mut *self.0.rows.lock();
        let draft = rows.arriving.as_mut().expect("an install has begun");
        let (mut net, pace) = (Net::default(), &mut Pace::new(1));
        self.guard(|| {
            let applied = net.add_earlier(chunk, pace).and_then(|()| draft.apply(net.sort(pace).sorted()));
            if applied.as_ref().is_err_and(Error::is_disk_full) {
                let file = &self.0.pages.file;
                file.truncate(rows.tree.file_bytes().min(file.size()?))?;
            }
            applied
        })
    }

    pub fn cancel_install(&self) {
        let rows = &mut *self.0.rows.lock();
        rows.arriving = None;
        self.0.has_merges.store(rows.tree.version().has_merges(), Relaxed);
    }

    /// Atomically replaces the rows and the whole log. Nothing may be appended meanwhile.
    pub fn finish_install(&self, position: Position, digest: u64, members: Bytes) -> Result<()> {
        self.guard(|| {
            self.0.log.sync(self.ballot().is_empty())?;
            let Rows { tree, arriving, .. } = &mut *self.0.rows.lock();
            let mut draft = arriving.take().expect("an install has begun");
            draft.digest = digest;
            let end = self.0.log.end();
            self.publish(tree, draft, position, end, members, || self.0.log.restart(position, digest, end))
        })
    }
}
