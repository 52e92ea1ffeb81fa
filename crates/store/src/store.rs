//! The log and the checkpoint as one store.
//!
//! A checkpoint covers only entries that are both committed and durable here, and ends with an epoch. After a failure
//! that leaves the disk's contents unknown, every later step fails too, so nothing is confirmed until the store has
//! been opened again.

mod archiving;
mod checkpoints;
mod maintenance;
mod replication;
mod restoring;
mod room;
mod snapshot;
mod stats;

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

pub use archiving::{Lineage, set_archived, stamp};
use bytes::Bytes;
use parking_lot::Mutex;
pub use restoring::Restoring;
use serde::{Deserialize, Serialize};
pub use snapshot::Snapshot;
pub use stats::Stats;

use self::{checkpoints::Rows, stats::Counters};
use crate::{
    Disk, Entry, Error, FORMAT_VERSION, File, Identity, Kind, Options, Position, Reader, Result,
    SHARED_FORMAT, Tail,
    backup::Backups,
    log::{Entries, Log},
    net::Net,
    reach::Reach,
    reserve::Reserve,
    tree::{Latest, Pages, ROWS_FILE, Tree, Version},
    twin::{Saved, Twin},
    upkeep::Upkeep,
};

pub(crate) const STATE_FILE: &str = "state";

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
    /// A checkpoint is arriving, so the store makes none.
    is_installing: AtomicBool,
    /// A merge that found the disk full is not tried again until then.
    merge_at_us: AtomicU64,
    /// What a check of the only copy has found.
    damage: Mutex<Option<Error>>,
    lost_file: Mutex<Option<Error>>,
    state: Mutex<(Twin, State)>,
    state_file: Arc<dyn File>,
    identity: u128,
    copied: AtomicBool,
    /// `state` has a former identity, or a format's number that would let an earlier program try to read the log.
    is_outdated: AtomicBool,
    confirmed: AtomicU64,
    reserve: Reserve,
    space_low: AtomicBool,
    failure: OnceLock<Error>,
    counters: Counters,
    backups: Backups,
}

#[derive(Serialize, Deserialize)]
struct State {
    /// The disk that the store was last written on, or zero for a restored backup.
    identity: u128,
    /// A restore is under way, so the store counts as empty.
    restoring: bool,
    ballot: Bytes,
}

impl Store {
    /// An empty disk becomes an empty store.
    pub fn open(disk: Arc<dyn Disk>, options: Options) -> Result<Self> {
        disk.claim()?;
        let state_file = disk.open(STATE_FILE)?;
        let (twin, saved) = Twin::open(state_file.clone(), STATE_FILE)?;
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
        let (header, reach) = (&version.header, Reach(state_file.clone()));
        let base = (header.position, header.digest);
        let log = Log::open(disk.clone(), options, base, header.log_start, header.first_frame(), reach)?;
        let is_alone = state.as_ref().is_none_or(|state| state.ballot.is_empty());
        let least_format =
            if is_alone && (options.may_raise_format)() { FORMAT_VERSION } else { SHARED_FORMAT };
        // A store that nothing has used may yet be filled by copies of an earlier program.
        let used = saved.as_ref().filter(|_| !is_alone || log.last().index > 0);
        let format = used.map_or(least_format, |saved| saved.version.max(least_format));
        version.pages.format.store(format, Relaxed);
        let is_outdated = saved.is_some_and(|saved| saved.version != format)
            || state.as_ref().is_some_and(|state| !copied && state.identity != identity);
        let state = match state {
            Some(state) if copied => state,
            Some(state) => State { identity, ..state },
            None if log.last().index > 0 => return Err(Error::Damaged(format!("`{STATE_FILE}` is missing"))),
            None => {
                let state = State { identity, restoring: false, ballot: Bytes::new() };
                twin.save(format, &state)?;
                state
            }
        };
        let store = Self(Arc::new(Shared {
            options,
            log,
            latest: tree.latest.clone(),
            pages: version.pages.clone(),
            upkeep: Mutex::new(Upkeep::new(&options)),
            damage: Mutex::default(),
            lost_file: Mutex::default(),
            counters: Counters { rows_file_bytes: tree.file_bytes().into(), ..Counters::default() },
            rows: Mutex::new(Rows { tree, net: Net::default(), arriving: None, arrears: 0, deferred: 0 }),
            has_merges: version.has_merges().into(),
            is_installing: false.into(),
            merge_at_us: 0.into(),
            copied: copied.into(),
            is_outdated: is_outdated.into(),
            confirmed: 0.into(),
            state: Mutex::new((twin, state)),
            state_file,
            identity,
            reserve: Reserve::open(&*disk, &options)?,
            space_low: false.into(),
            failure: OnceLock::new(),
            backups: Backups::default(),
        }));
        store.measure_room()?;
        Ok(store)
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

    /// The store is a restored backup, or its files were copied. For a kernel's only copy that holds until a record
    /// with content, appended since it was opened, is durable. So the first such record should save the fact. One of
    /// several also takes in old records, so it waits for [`Store::set_copied`].
    pub fn is_copied(&self) -> bool {
        self.0.copied.load(Relaxed)
    }

    /// Durably changes [`Store::is_copied`].
    pub fn set_copied(&self, is_copied: bool) -> Result<()> {
        if self.is_copied() == is_copied {
            return Ok(());
        }
        self.change_state(|state| state.identity = if is_copied { 0 } else { self.0.identity })
    }

    /// The last entry that has been synced.
    pub fn durable(&self) -> Position {
        let index = self.0.log.durable();
        Position { index, term: self.term_at(index).unwrap_or(0) }
    }

    /// Whether the log has this entry, or a checkpoint has covered its place.
    pub fn holds(&self, entry: Position) -> bool {
        entry.index < self.log_base().index || self.term_at(entry.index) == Some(entry.term)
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

    /// Makes all that was appended durable as one group, and returns the last durable index.
    pub fn sync(&self) -> Result<u64> {
        self.sync_as(self.ballot().is_empty())
    }

    /// Like [`Store::sync`]. If the entries may be confirmed while this is their only copy, a second record of them is synced too.
    pub fn sync_as(&self, is_only_copy: bool) -> Result<u64> {
        self.guard(|| {
            self.update_state()?;
            let began = std::time::Instant::now();
            let (bytes, has_content) = self.0.log.sync(is_only_copy)?;
            if bytes > 0 {
                self.0.backups.note_sync(began);
                self.0.counters.syncs.fetch_add(1, Relaxed);
                self.0.counters.log_bytes.fetch_add(bytes, Relaxed);
                if has_content && self.is_copied() && self.ballot().is_empty() {
                    self.set_copied(false)?;
                }
                self.stay_ahead(bytes)?;
            }
            Ok(self.0.log.durable())
        })
    }

    fn update_state(&self) -> Result<()> {
        if self.format() < FORMAT_VERSION && (self.0.options.may_raise_format)() && self.ballot().is_empty() {
            self.raise_format(FORMAT_VERSION)?;
        }
        if self.0.is_outdated.swap(false, Relaxed) {
            self.change_state(|_| {})?;
        }
        Ok(())
    }

    /// No program that reads only earlier formats can open the store.
    pub fn format(&self) -> u32 {
        self.0.pages.format.load(Relaxed)
    }

    /// Durably makes [`Store::format`] at least this.
    pub fn raise_format(&self, format: u32) -> Result<()> {
        if self.0.pages.format.fetch_max(format, Relaxed) < format {
            self.change_state(|_| {})?;
        }
        Ok(())
    }

    pub fn is_closed_to_0_7(&self) -> bool {
        self.format() > SHARED_FORMAT
    }

    /// Entries up to `index` will never be replaced, so a checkpoint may cover them.
    pub fn commit(&self, index: u64) {
        self.0.log.commit(index);
    }

    /// Call it before the files are opened again. The next store reuses pages that this one may still be reading.
    pub fn close(&self, why: Error) {
        self.0.failure.get_or_init(|| why);
    }

    pub(crate) fn backups(&self) -> &Backups {
        &self.0.backups
    }

    pub(crate) fn has_failed(&self) -> bool {
        self.0.failure.get().is_some()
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
        self.guard(|| twin.save(self.format(), state))?;
        self.0.copied.store(state.identity != self.0.identity, Relaxed);
        Ok(())
    }
}
