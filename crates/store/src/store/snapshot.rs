//! A whole checkpoint on its way out of one store and into another, for a backup or to refill a copy.

use std::{
    collections::VecDeque,
    sync::{Arc, atomic::Ordering::Relaxed, mpsc},
};

use bytes::Bytes;
use vatkeep_wire::record::{self, Change};

use super::{Rows, Store};
use crate::{
    Error, Position, Result,
    keys::compare,
    log::Entries,
    pace::PIECE_BYTES,
    spawn,
    tree::{Version, View},
};

/// Each has a thread, which may hold this much.
const RANGES_AHEAD: usize = 4;
const BYTES_AHEAD: usize = 2 << 20;

/// One checkpoint's rows, read in pieces. Its space is not reused until it is dropped.
pub struct Snapshot {
    store: Store,
    version: Arc<Version>,
    next_key: Option<Vec<u8>>,
    /// The ranges from `next_key` on that other threads are reading, by where they end.
    ahead: VecDeque<(Vec<u8>, mpsc::Receiver<Result<Chunk>>)>,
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
        self.ahead.clear();
    }

    /// Where the next chunk would start. `None` after the last.
    pub fn into_next_key(self) -> Option<Vec<u8>> {
        self.next_key
    }

    /// A record that puts the next rows: up to about `bytes` of them, or one longer row. `None` after the last.
    pub fn next_chunk(&mut self, bytes: usize) -> Result<Option<Vec<u8>>> {
        let Some(from) = self.next_key.take() else { return Ok(None) };
        let read = match self.ahead.front() {
            Some((_, chunks)) => chunks.recv().expect("its thread reads to the end of the range"),
            None => read_chunk(&mut View::bulk(self.version.clone()), &from, None, bytes),
        };
        // What looks like damage may be the next store's doing.
        let (chunk, next_key) = self.store.guard(|| Ok(())).and(read)?;
        self.ahead.pop_front_if(|(end, _)| Some(&*end) == next_key.as_ref());
        self.next_key = next_key;
        Ok(Some(chunk))
    }

    /// Has other threads read the next few megabytes, in chunks of `bytes`. It is for a store with no traffic to give way to.
    pub fn read_ahead(&mut self, bytes: usize) -> Result<()> {
        while self.ahead.len() < RANGES_AHEAD
            && let Some(mut from) = self.ahead.back().map(|(end, _)| end).or(self.next_key.as_ref()).cloned()
            && let found = self.version.end_of_range(&from)
            && let Some(end) = self.store.guard(|| Ok(())).and(found)?
        {
            let ((sender, chunks), version) =
                (mpsc::sync_channel(BYTES_AHEAD / bytes.max(PIECE_BYTES)), self.version.clone());
            self.ahead.push_back((end.clone(), chunks));
            spawn("rows", move || {
                let mut view = View::bulk(version);
                while from < end {
                    let read = read_chunk(&mut view, &from, Some(&end), bytes);
                    from.clone_from(read.as_ref().ok().and_then(|(_, next)| next.as_ref()).unwrap_or(&end));
                    if sender.send(read).is_err() {
                        return;
                    }
                }
            });
        }
        Ok(())
    }

    pub fn has_read_ahead(&self) -> bool {
        !self.ahead.is_empty()
    }
}

/// A record of rows, and where the next starts.
type Chunk = (Vec<u8>, Option<Vec<u8>>);

fn read_chunk(view: &mut View, from: &[u8], end: Option<&[u8]>, bytes: usize) -> Result<Chunk> {
    let (mut chunk, mut next_key) = (record::Writer::with_capacity(bytes + bytes / 8), None);
    view.scan(from, true, &mut |key, value| {
        if end.is_some_and(|end| compare(key, end).is_ge()) {
            return false;
        }
        chunk.push(Change::Put { key, value });
        next_key = (chunk.size_bytes() >= bytes).then(|| [key, &[0]].concat());
        next_key.is_none()
    })?;
    Ok((chunk.finish(false), next_key.or(end.map(Into::into))))
}

impl Store {
    pub fn snapshot(&self) -> Snapshot {
        Snapshot {
            store: self.clone(),
            version: self.0.latest.lock().clone(),
            next_key: Some(Vec::new()),
            ahead: VecDeque::new(),
        }
    }

    /// The checkpoint, and the committed entries after it.
    pub(crate) fn snapshot_and_log(&self) -> (Snapshot, Entries) {
        let (version, entries) = self.version_and_log(self.confirmed());
        (
            Snapshot { store: self.clone(), version, next_key: Some(Vec::new()), ahead: VecDeque::new() },
            entries,
        )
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
        self.guard(|| {
            let applied = draft.extend(chunk);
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
            draft.end_extension()?;
            draft.digest = digest;
            let end = self.0.log.end();
            self.publish(tree, draft, position, end, members, || self.0.log.restart(position, digest, end))
        })
    }
}
