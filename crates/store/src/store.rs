//! The log and the checkpoint as one store.
//!
//! A checkpoint covers only entries that are both committed and durable here, and ends at a cut. After a failure
//! that leaves the disk's contents unknown, every later step fails too, so nothing is confirmed until the store has
//! been opened again.

use std::{
    cell::Cell,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use vatkeep_wire::record::{self, Change};

use crate::{
    Disk, Entry, Error, FORMAT_VERSION, Identity, Kind, Options, Position, Reader, Result, Tail,
    log::{Cursor, Entries, Log},
    net::Net,
    pace::Pace,
    reserve::Reserve,
    tree::{Draft, Header, Latest, Pages, ROWS_FILE, Tree, Version, View},
    twin::{Saved, Twin},
    upkeep::{SLICE_BYTES, Upkeep},
};

pub(crate) const STATE_FILE: &str = "state";
/// A log that has grown by this share of [`Options::net_bytes`] during a checkpoint has another coming: that much is
/// enough for a kernel to cut even if it goes idle.
const BUSY_SHARE: u64 = 32;
const MERGE_RETRY_US: u64 = 5_000_000;

/// Clones share one store. One thread may append, a second sync and a third maintain, all at once.
#[derive(Clone)]
pub struct Store(Arc<Shared>);

struct Shared {
    options: Options,
    log: Log,
    rows: Mutex<Rows>,
    /// Held while the log is trimmed, so that a checkpoint and its tail can be taken together.
    latest: Latest,
    pages: Arc<Pages>,
    upkeep: Mutex<Upkeep>,
    has_merges: AtomicBool,
    /// A merge that found the disk full is not tried again until then.
    merge_at_us: AtomicU64,
    /// What a check of the only copy has found.
    damage: Mutex<Option<Error>>,
    state: Mutex<(Twin, State)>,
    identity: u128,
    copied: AtomicBool,
    /// `state` has a former identity, or a format's number that would let an earlier program try to read the log.
    is_outdated: AtomicBool,
    confirmed: AtomicU64,
    reserve: Reserve,
    space_low: AtomicBool,
    failure: OnceLock<Error>,
    counters: Counters,
}

struct Rows {
    tree: Tree,
    /// Empty. It holds memory only while another checkpoint is on its way.
    net: Net,
    /// A checkpoint that is arriving from elsewhere. The store makes none of its own meanwhile.
    arriving: Option<Draft>,
    /// Steps of merging that come before the next checkpoint.
    arrears: usize,
}

#[derive(Serialize, Deserialize)]
struct State {
    /// The disk that the store was last written on, or zero for a restored backup.
    identity: u128,
    /// A restore is under way, so the store counts as empty.
    restoring: bool,
    ballot: Bytes,
}

#[derive(Default)]
struct Counters {
    syncs: AtomicU64,
    log_bytes: AtomicU64,
    checkpoints: AtomicU64,
    checkpoint_bytes: AtomicU64,
    rows_file_bytes: AtomicU64,
    checked_bytes: AtomicU64,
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
    /// Opening cut a torn tail from the log.
    pub torn_tail: bool,
}

impl Store {
    /// An empty disk becomes an empty store.
    pub fn open(disk: Arc<dyn Disk>, options: Options) -> Result<Self> {
        let (twin, saved) = Twin::open(disk.open(STATE_FILE)?, STATE_FILE)?;
        let state = saved.as_ref().map(Saved::decode::<State>).transpose()?;
        disk.open(ROWS_FILE)?;
        let Identity { present: identity, former } = disk.identity()?;
        let copied = state.as_ref().is_some_and(|state| ![identity, former].contains(&state.identity));
        // A copy made of hard links would write to the store that it was made from.
        if copied && disk.unshare()? {
            return Self::open(disk, options);
        }
        if state.as_ref().is_some_and(|state| state.restoring) {
            Self::erase(&*disk)?;
            return Self::open(disk, options);
        }
        let tree = Tree::open(&*disk, &options)?;
        let version = tree.version();
        let log = Log::open(disk.clone(), options, version.header.position, version.header.log_start)?;
        let is_outdated = saved.is_some_and(|saved| saved.version < FORMAT_VERSION)
            || state.as_ref().is_some_and(|state| !copied && state.identity != identity);
        let state = match state {
            Some(state) if copied => state,
            Some(state) => State { identity, ..state },
            None if log.last().index > 0 => return Err(Error::Damaged(format!("`{STATE_FILE}` is missing"))),
            None => {
                let state = State { identity, restoring: false, ballot: Bytes::new() };
                twin.save(&state)?;
                state
            }
        };
        Ok(Self(Arc::new(Shared {
            options,
            log,
            latest: tree.latest.clone(),
            pages: version.pages.clone(),
            upkeep: Mutex::new(Upkeep::new(&options)),
            damage: Mutex::default(),
            counters: Counters { rows_file_bytes: tree.file_bytes().into(), ..Counters::default() },
            rows: Mutex::new(Rows { tree, net: Net::default(), arriving: None, arrears: 0 }),
            has_merges: version.has_merges().into(),
            merge_at_us: 0.into(),
            copied: copied.into(),
            is_outdated: is_outdated.into(),
            confirmed: 0.into(),
            state: Mutex::new((twin, state)),
            identity,
            reserve: Reserve::open(&*disk, options.reserve_bytes)?,
            space_low: false.into(),
            failure: OnceLock::new(),
        })))
    }

    /// Throws away whatever store is on the disk. If it is interrupted, what is left is damaged or unchanged, and
    /// never an older store that looks whole.
    pub fn erase(disk: &dyn Disk) -> Result<()> {
        let mut names = disk.names()?;
        names.retain(|name| name == ROWS_FILE || name == STATE_FILE || name.starts_with("log."));
        names.sort_by_key(|name| (name != ROWS_FILE, name == STATE_FILE, name.clone()));
        for name in names {
            let file = disk.open(&name)?;
            file.truncate(0)?;
            file.sync()?;
        }
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.last().index == 0
    }

    /// The store is a restored backup, or its files were copied. That holds until a record with content, appended
    /// since it was opened, is durable. So the first such record should save the fact.
    pub fn is_copied(&self) -> bool {
        self.0.copied.load(Relaxed)
    }

    /// The checkpoint, and every record after it.
    pub fn recover(&self) -> (Reader, Tail) {
        let (version, entries) = self.version_and_log(u64::MAX - 1);
        (Reader::new(version, self.0.latest.clone()), Tail(entries))
    }

    fn version_and_log(&self, last: u64) -> (Arc<Version>, Entries) {
        let version = self.0.latest.lock();
        let entries = self.0.log.entries(version.header.position.index + 1, last, u64::MAX);
        (version.clone(), entries.expect("the log holds all that follows the checkpoint"))
    }

    /// Adds a record in the last entry's term, and returns its index. Nothing is written until [`Store::sync`].
    pub fn append_record(&self, record: Vec<u8>) -> u64 {
        self.0.log.append(|last| Entry {
            position: Position { index: last.index + 1, term: last.term.max(1) },
            kind: Kind::Record,
            data: record.into(),
        })
    }

    /// Adds an entry in place of any with that index or a later one, none of which may be committed.
    pub fn append(&self, entry: Entry) {
        self.0.log.append(|_| entry);
    }

    /// Makes all that was appended durable with one write and one sync, and returns the last durable index.
    pub fn sync(&self) -> Result<u64> {
        self.guard(|| {
            if self.0.is_outdated.swap(false, Relaxed) {
                self.change_state(|_| {})?;
            }
            let (bytes, has_content) = self.0.log.sync()?;
            if bytes > 0 {
                self.0.counters.syncs.fetch_add(1, Relaxed);
                self.0.counters.log_bytes.fetch_add(bytes, Relaxed);
                if has_content && self.is_copied() {
                    self.change_state(|state| state.identity = self.0.identity)?;
                }
            }
            Ok(self.0.log.durable())
        })
    }

    /// Entries up to `index` will never be replaced, so a checkpoint may cover them.
    pub fn commit(&self, index: u64) {
        self.0.log.commit(index);
    }

    /// While space is low this stays true, so pause between tries.
    pub fn needs_maintenance(&self) -> bool {
        self.is_space_low()
            || self.0.log.wants_segment()
            || self.0.log.ready_cuts() > 0
            || self.0.has_merges.load(Relaxed)
            || self.upkeep_due_in_us() == 0
    }

    /// Lets time pass, by any steady clock. Without it, stored pages are not checked.
    pub fn set_time(&self, now_us: u64) {
        self.0.upkeep.lock().set_time(now_us);
    }

    /// How long after the last [`Store::set_time`] the store will need maintenance, even if nothing is appended.
    pub fn upkeep_due_in_us(&self) -> u64 {
        self.0.upkeep.lock().due_in_us()
    }

    /// Damage in a page that no call has needed yet. The only copy serves on until one does. One of several fails at
    /// once, since the others can refill it.
    pub fn damage(&self) -> Option<Error> {
        self.0.damage.lock().clone()
    }

    fn keep_up(&self) -> Result<()> {
        let mut upkeep = self.0.upkeep.lock();
        let (ages, progress) = (upkeep.take_ageing(), upkeep.is_check_due().then(|| upkeep.progress.clone()));
        drop(upkeep);
        if ages {
            self.0.pages.age();
        }
        let Some(progress) = progress else { return Ok(()) };
        let version = self.0.latest.lock().clone();
        let (bytes, next) = match version.check(&progress, SLICE_BYTES) {
            Ok((bytes, None)) => {
                *self.0.damage.lock() = None;
                (bytes, None)
            }
            Err(error) if self.ballot().is_empty() => {
                *self.0.damage.lock() = Some(error);
                (0, None)
            }
            checked => checked?,
        };
        self.0.counters.checked_bytes.fetch_add(bytes, Relaxed);
        self.0.upkeep.lock().checked(bytes, next);
        Ok(())
    }

    /// One round of background work: a checkpoint or a step of a merge, then segments and the reserve. Returns whether
    /// readers should advance. A full disk is no failure here; see [`Store::is_space_low`].
    pub fn maintain(&self) -> Result<bool> {
        self.0.log.leisure.begin_round();
        self.guard(|| {
            let short = Cell::new(false);
            let unless_full = |result: Result<bool>| match result {
                Err(error) if error.is_disk_full() && self.0.failure.get().is_none() => {
                    short.set(true);
                    self.0.reserve.release().map(|()| false)
                }
                result => result,
            };
            let rows_bytes = || self.0.counters.rows_file_bytes.load(Relaxed);
            let prepare_segments = || {
                // Only a large store can have much to drain. Space given back to a full disk may never return.
                let is_short = short.get() || self.is_space_low();
                let idle_bytes = if is_short { u64::MAX } else { rows_bytes() };
                unless_full(self.0.log.prepare_segments(idle_bytes, is_short).map(|()| false))
            };
            // Space that the reserve has given up goes to the checkpoint first, since that frees segments.
            if !self.is_space_low() {
                prepare_segments()?;
            }
            // The rest of a round can take a second, and the disk may have room again by then.
            let is_newly_short = || short.get() && !self.0.space_low.swap(true, Relaxed);
            if is_newly_short() {
                return Ok(false);
            }
            let merged = match self.merge() {
                Err(error) if error.is_disk_full() && self.is_space_low() => Ok(false),
                merged => merged,
            };
            let moved = unless_full(merged)?;
            if is_newly_short() {
                return Ok(false);
            }
            let moved = moved || unless_full(self.checkpoint())?;
            if is_newly_short() {
                return Ok(moved);
            }
            prepare_segments()?;
            if !short.get() {
                let needed_bytes = rows_bytes() + self.0.log.bytes_to_drain();
                unless_full(self.0.reserve.fill(needed_bytes, self.is_space_low()).map(|()| false))?;
            }
            if is_newly_short() {
                return Ok(moved);
            }
            self.0.space_low.store(short.get(), Relaxed);
            if short.get() || self.0.log.ready_cuts() == 0 {
                self.keep_up()?;
            }
            Ok(moved)
        })
    }

    /// The disk has filled, and the reserve has been given up to let the kernel drain. Refuse new work.
    pub fn is_space_low(&self) -> bool {
        self.0.space_low.load(Relaxed)
    }

    fn checkpoint(&self) -> Result<bool> {
        let Rows { tree, net: spare, arriving: None, arrears } = &mut *self.0.rows.lock() else {
            return Ok(false);
        };
        let header = tree.version().header.clone();
        let Some((entries, log_start)) = self.0.log.next_cut(header.position.index) else { return Ok(false) };
        let (mut net, mut position, mut members) = (std::mem::take(spare), None, None);
        let mut pace = Pace::new(self.0.log.ready_cuts() - 1);
        for entry in entries.newest_first() {
            let entry = entry?;
            position.get_or_insert(entry.position);
            match entry.kind {
                Kind::Record => net.add_earlier(&entry.data, &mut pace)?,
                Kind::Members => _ = members.get_or_insert_with(|| entry.data.to_vec().into()),
            }
        }
        let (position, members) = (position.expect("the cut is an entry"), members.unwrap_or(header.members));
        net.sort(&mut pace);
        let mut draft = tree.draft(self.0.log.pace(self.0.log.ready_cuts() - 1))?;
        draft.checkpoint(&mut net, &self.0.options)?;
        let most_kept_bytes = self.0.options.kept_log_bytes.max(tree.file_bytes());
        let trim = || self.0.log.trim(position.index, log_start, most_kept_bytes);
        self.publish(tree, draft, position, log_start, members, trim)?;
        *arrears = tree.version().arrears();
        if self.0.log.bytes_after(position.index) > self.0.options.net_bytes / BUSY_SHARE {
            net.clear();
            *spare = net;
        }
        Ok(true)
    }

    /// A checkpoint that is ready goes first, unless merges are falling behind.
    fn merge(&self) -> Result<bool> {
        let Rows { tree, arriving: None, arrears, .. } = &mut *self.0.rows.lock() else { return Ok(false) };
        let (cuts, now_us) = (self.0.log.ready_cuts(), self.0.upkeep.lock().now_us);
        let must_wait = self.is_space_low() && now_us < self.0.merge_at_us.load(Relaxed);
        if !self.0.has_merges.load(Relaxed) || (cuts > 0 && *arrears == 0) || must_wait {
            return Ok(false);
        }
        *arrears = arrears.saturating_sub(1);
        self.0.merge_at_us.store(now_us + MERGE_RETRY_US, Relaxed);
        let Header { position, log_start, members, .. } = tree.version().header.clone();
        let mut draft = tree.draft(self.0.log.pace(cuts + tree.version().arrears()))?;
        if self.is_space_low() {
            // What the reserve gave up is for checkpoints and the log.
            draft.most_file_bytes = self.0.pages.file.size()?;
        }
        draft.merge(&self.0.options)?;
        self.publish(tree, draft, position, log_start, members, || {})?;
        self.0.merge_at_us.store(0, Relaxed);
        Ok(true)
    }

    fn publish(
        &self,
        tree: &mut Tree,
        mut draft: Draft,
        position: Position,
        log_start: Cursor,
        members: Bytes,
        move_log: impl FnOnce(),
    ) -> Result<()> {
        let header = tree.seal(&mut draft, position, log_start, members)?;
        self.guard(|| tree.save(&header))?;
        let is_checkpoint = position != tree.version().header.position;
        let written = tree.publish(draft, header, move_log);
        self.0.has_merges.store(tree.version().has_merges(), Relaxed);
        self.0.counters.checkpoints.fetch_add(is_checkpoint.into(), Relaxed);
        self.0.counters.checkpoint_bytes.fetch_add(written, Relaxed);
        self.0.counters.rows_file_bytes.store(tree.file_bytes(), Relaxed);
        Ok(())
    }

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

    /// Runs a step whose failure leaves the disk's contents unknown.
    fn guard<T>(&self, step: impl FnOnce() -> Result<T>) -> Result<T> {
        if let Some(failure) = self.0.failure.get() {
            return Err(failure.clone());
        }
        step().map_err(|error| {
            if error.is_disk_full() {
                // The next opening needs the space. There is nothing more to do if even this fails.
                let _ = self.0.reserve.release();
            }
            self.0.failure.get_or_init(|| error).clone()
        })
    }

    fn change_state(&self, change: impl FnOnce(&mut State)) -> Result<()> {
        let (twin, state) = &mut *self.0.state.lock();
        change(state);
        self.guard(|| twin.save(state))?;
        self.0.copied.store(state.identity != self.0.identity, Relaxed);
        Ok(())
    }

    /// Ends an install into an empty store. The rows must end at a cut, so the records after it go in the log.
    pub(crate) fn finish_restore(&self, tail: Vec<Bytes>) -> Result<()> {
        self.change_state(|state| (state.identity, state.restoring) = (0, true))?;
        self.finish_install(Position { index: 1, term: 1 }, Bytes::new())?;
        for record in tail {
            self.append_record(record.into());
        }
        self.0.log.sync()?;
        self.change_state(|state| state.restoring = false)
    }
}

/// What a kernel's copies need beyond the above.
impl Store {
    pub fn last(&self) -> Position {
        self.0.log.last()
    }

    /// Two copies have synced the entries up to `index`, so a backup holds them even if this copy has not.
    pub fn confirm(&self, index: u64) {
        self.0.confirmed.fetch_max(index, Relaxed);
    }

    /// See [`Disk::identity`].
    pub fn identity(&self) -> u128 {
        self.0.identity
    }

    /// The entry before the first that the log still holds.
    pub fn log_base(&self) -> Position {
        self.0.log.base()
    }

    /// Known from the log's base to its last entry.
    pub fn term_at(&self, index: u64) -> Option<u64> {
        self.0.log.term_at(index)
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

    /// What [`Store::save_ballot`] last saved.
    pub fn ballot(&self) -> Bytes {
        self.0.state.lock().1.ballot.clone()
    }

    /// Durably replaces a copy's term and vote.
    pub fn save_ballot(&self, ballot: Bytes) -> Result<()> {
        self.change_state(|state| state.ballot = ballot)
    }

    pub fn snapshot(&self) -> Snapshot {
        Snapshot { version: self.0.latest.lock().clone(), next_key: Some(Vec::new()) }
    }

    /// The checkpoint, and the committed entries after it.
    pub(crate) fn snapshot_and_log(&self) -> (Snapshot, Entries) {
        let (version, entries) =
            self.version_and_log(self.0.log.committed().max(self.0.confirmed.load(Relaxed)));
        (Snapshot { version, next_key: Some(Vec::new()) }, entries)
    }

    /// Starts to take in another store's [`Snapshot`], in place of any that was arriving. Until
    /// [`Store::finish_install`] returns, the store is as it was.
    pub fn begin_install(&self) -> Result<()> {
        let rows = &mut *self.0.rows.lock();
        rows.arriving = Some(self.guard(|| rows.tree.empty_draft())?);
        self.0.has_merges.store(false, Relaxed);
        Ok(())
    }

    pub fn install_chunk(&self, chunk: &[u8]) -> Result<()> {
        let rows = &mut *self.0.rows.lock();
        let draft = rows.arriving.as_mut().expect("an install has begun");
        let (mut net, pace) = (Net::default(), &mut Pace::new(1));
        self.guard(|| net.add_earlier(chunk, pace).and_then(|()| draft.apply(net.sort(pace).sorted())))
    }

    pub fn cancel_install(&self) {
        let rows = &mut *self.0.rows.lock();
        rows.arriving = None;
        self.0.has_merges.store(rows.tree.version().has_merges(), Relaxed);
    }

    /// Atomically replaces the rows and the whole log. Nothing may be appended meanwhile.
    pub fn finish_install(&self, position: Position, members: Bytes) -> Result<()> {
        self.guard(|| {
            self.0.log.sync()?;
            let Rows { tree, arriving, .. } = &mut *self.0.rows.lock();
            let draft = arriving.take().expect("an install has begun");
            let end = self.0.log.end();
            self.publish(tree, draft, position, end, members, || self.0.log.restart(position, end))
        })
    }
}

/// One checkpoint's rows, read in pieces. Its space is not reused until it is dropped.
pub struct Snapshot {
    version: Arc<Version>,
    next_key: Option<Vec<u8>>,
}

impl Snapshot {
    pub fn position(&self) -> Position {
        self.version.header.position
    }

    /// The last [`Kind::Members`] entry that it covers, or nothing.
    pub fn members(&self) -> Bytes {
        self.version.header.members.clone()
    }

    /// A record that puts the next rows: about `bytes` of them, or one longer row. `None` after the last.
    pub fn next_chunk(&mut self, bytes: usize) -> Result<Option<Vec<u8>>> {
        let Some(from) = self.next_key.take() else { return Ok(None) };
        let mut chunk = record::Writer::with_capacity(bytes + bytes / 8);
        View::bulk(self.version.clone()).scan(&from, true, &mut |key, value| {
            chunk.push(Change::Put { key, value });
            self.next_key = (chunk.size_bytes() >= bytes).then(|| [key, &[0]].concat());
            self.next_key.is_none()
        })?;
        Ok(Some(chunk.finish(false)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SimDisk;

    #[test]
    fn memory_for_netting_is_kept_only_while_the_log_grows_fast() {
        let store = Store::open(Arc::new(SimDisk::new(1)), Options::tiny()).unwrap();
        let append = |bytes, cut| {
            let mut writer = record::Writer::with_capacity(0);
            writer.push(Change::Put { key: b"key", value: &vec![1; bytes] });
            store.append_record(writer.finish(cut));
        };
        for (bytes_meanwhile, is_kept) in [(1000, true), (10, false)] {
            append(1000, true);
            append(bytes_meanwhile, false);
            store.commit(store.sync().unwrap());
            assert!(store.maintain().unwrap());
            assert_eq!(store.0.rows.lock().net.holds_memory(), is_kept);
        }
    }
}
