//! A whole checkpoint on its way out of one store and into another, for a backup or to refill a copy.

use std::{
    collections::VecDeque,
    sync::{Arc, atomic::Ordering::Relaxed, mpsc},
};

use bytes::Bytes;
use vatkeep_wire::record::{self, Change};

use super::{Rows, Store};
use crate::{
    Error, Position, Result, Share,
    keys::compare,
    log::Entries,
    pace::PIECE_BYTES,
    packing::pack,
    spawn,
    tree::{Draft, Tree, Version, View},
};

/// Each has a thread, which may hold this much.
const RANGES_AHEAD: usize = 4;
const BYTES_AHEAD: usize = 2 << 20;

/// One checkpoint's rows, read in pieces. Its space is not reused until it is dropped.
pub struct Snapshot {
    store: Store,
    version: Arc<Version>,
    next_key: Option<Vec<u8>>,
    is_packing: bool,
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

    /// Whether its chunks must be [unpacked](crate::unpack). Set it before any is read.
    pub fn set_packing(&mut self, is_packing: bool) {
        self.is_packing = is_packing;
    }

    pub fn skip_to(&mut self, key: Vec<u8>) {
        self.next_key = Some(key);
        self.ahead.clear();
    }

    /// About how much of it has been read.
    pub fn share(&self) -> Result<Share> {
        let share = self.next_key.as_ref().map_or(Ok(Share::of(1.0)), |key| self.version.share_before(key));
        self.store.guard(|| Ok(())).and(share)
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
            None => read_chunk(&mut View::bulk(self.version.clone()), &from, None, bytes, self.is_packing),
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
            let is_packing = self.is_packing;
            spawn("rows", move || {
                let mut view = View::bulk(version);
                while from < end {
                    let read = read_chunk(&mut view, &from, Some(&end), bytes, is_packing);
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

fn read_chunk(
    view: &mut View,
    from: &[u8],
    end: Option<&[u8]>,
    bytes: usize,
    is_packing: bool,
) -> Result<Chunk> {
    let (mut chunk, mut next_key) = (record::Writer::with_capacity(bytes + bytes / 8), None);
    view.scan(from, true, &mut |key, value| {
        if end.is_some_and(|end| compare(key, end).is_ge()) {
            return false;
        }
        chunk.push(Change::Put { key, value });
        next_key = (chunk.size_bytes() >= bytes).then(|| [key, &[0]].concat());
        next_key.is_none()
    })?;
    let chunk = chunk.finish(false);
    Ok((if is_packing { pack(&chunk) } else { chunk }, next_key.or(end.map(Into::into))))
}

/// The record as it must be applied to rows that may already have later changes: it takes no key to be absent.
pub(super) fn blind(record: &[u8]) -> Result<Bytes> {
    let mut blind = record::Writer::with_capacity(record.len());
    for change in record::changes(record) {
        blind.push(match change.map_err(|_| Error::Damaged("its log has a malformed record".into()))? {
            Change::Create { key, value } => Change::Put { key, value },
            change => change,
        });
    }
    Ok(blind.finish(record::ends_epoch(record)).into())
}

impl Store {
    /// Unless it is, some of its rows are from later than its checkpoint's position, so they may not be read or sent.
    /// It becomes so with the checkpoint that covers [`Store::whole_from`].
    pub fn is_whole(&self) -> bool {
        let header = &self.0.latest.lock().header;
        header.position.index >= header.whole_from
    }

    pub fn whole_from(&self) -> u64 {
        self.0.latest.lock().header.whole_from
    }

    pub fn snapshot(&self) -> Snapshot {
        Snapshot {
            store: self.clone(),
            version: self.0.latest.lock().clone(),
            next_key: Some(Vec::new()),
            is_packing: false,
            ahead: VecDeque::new(),
        }
    }

    /// The checkpoint, and the committed entries after it.
    pub(crate) fn snapshot_and_log(&self) -> (Snapshot, Entries) {
        let (version, entries) = self.version_and_log(self.confirmed());
        (
            Snapshot {
                store: self.clone(),
                version,
                next_key: Some(Vec::new()),
                is_packing: false,
                ahead: VecDeque::new(),
            },
            entries,
        )
    }

    /// Starts to take in another store's [`Snapshot`], in place of any that was arriving. Until
    /// [`Store::finish_install`] returns, the store is as it was.
    pub fn begin_install(&self) -> Result<()> {
        let rows = &mut *self.0.rows.lock();
        let draft = self.guard(|| rows.tree.empty_draft())?;
        self.set_arriving(rows, Some(draft));
        Ok(())
    }

    fn set_arriving(&self, rows: &mut Rows, draft: Option<Draft>) {
        self.0.is_installing.store(draft.is_some(), Relaxed);
        self.0.has_merges.store(draft.is_none() && rows.tree.version().has_merges(), Relaxed);
        rows.arriving = draft;
    }

    /// Makes what has arrived durable, with a note of the caller's.
    pub fn bookmark_install(&self, note: Bytes) -> Result<()> {
        self.install(|tree, draft| tree.save_bookmark(draft, note))
    }

    /// Goes on from the last bookmark, if there is one, and returns its note. It must come before any maintenance.
    pub fn resume_install(&self) -> Result<Option<Bytes>> {
        let rows = &mut *self.0.rows.lock();
        let (draft, note) = self.guard(|| rows.tree.bookmarked_draft())?.unzip();
        self.set_arriving(rows, draft);
        Ok(note)
    }

    /// Where the next chunk must start.
    pub fn next_installed_key(&self) -> Vec<u8> {
        self.0.rows.lock().arriving.as_ref().map(Draft::next_key).unwrap_or_default()
    }

    pub fn install_chunk(&self, chunk: &[u8]) -> Result<()> {
        self.install(|_, draft| draft.extend(chunk))
    }

    /// If the disk fills, the space that the install has taken is given back.
    fn install(&self, step: impl FnOnce(&mut Tree, &mut Draft) -> Result<()>) -> Result<()> {
        let Rows { tree, arriving, .. } = &mut *self.0.rows.lock();
        self.guard(|| {
            let done = step(tree, arriving.as_mut().expect("an install has begun"));
            if done.as_ref().is_err_and(Error::is_disk_full) {
                let file = &self.0.pages.file;
                tree.drop_bookmark()?;
                file.truncate(tree.file_bytes().min(file.size()?))?;
            }
            done
        })
    }

    pub fn cancel_install(&self) {
        self.set_arriving(&mut self.0.rows.lock(), None);
    }

    /// Atomically replaces the rows and the whole log. Nothing may be appended meanwhile.
    pub fn finish_install(&self, position: Position, digest: u64, members: Bytes) -> Result<()> {
        self.finish_mixed_install(position, digest, members, 0)
    }

    /// For rows from several checkpoints, of which this is the oldest. The newest is at `whole_from`.
    pub fn finish_mixed_install(
        &self,
        position: Position,
        digest: u64,
        members: Bytes,
        whole_from: u64,
    ) -> Result<()> {
        self.guard(|| {
            self.0.log.sync(self.ballot().is_empty())?;
            let Rows { tree, arriving, .. } = &mut *self.0.rows.lock();
            let mut draft = arriving.take().expect("an install has begun");
            self.0.is_installing.store(false, Relaxed);
            draft.end_extension()?;
            tree.end_bookmarks(&mut draft);
            (draft.digest, draft.whole_from) = (digest, whole_from);
            let end = self.0.log.end();
            self.publish(tree, draft, position, end, members, || self.0.log.restart(position, digest, end))
        })
    }
}
