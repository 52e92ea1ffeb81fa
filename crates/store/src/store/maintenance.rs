//! The order of background work, and what becomes of it when the disk fills.

use std::sync::atomic::Ordering::Relaxed;

use vatkeep_wire::record::OWED_KEY;

use super::{Rows, STATE_FILE, Store};
use crate::{
    Error, Result,
    reserve::Needs,
    tree::{ROWS_FILE, Tree, View},
    upkeep::SLICE_BYTES,
};

struct Round<'a> {
    store: &'a Store,
    /// One of its jobs has found the disk full.
    is_short: bool,
    has_moved: bool,
}

/// Why a round ends early.
enum Exit {
    /// The rest of a round can take a second, and the disk may have room again by then. The news must not wait.
    NewlyShort,
    Failed(Error),
}

impl From<Error> for Exit {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

impl Round<'_> {
    fn run(&mut self) -> Result<(), Exit> {
        let (store, was_low) = (self.store, self.store.is_space_low());
        store.look_for_files()?;
        store.0.upkeep.lock().expect_freed_pages(false);
        if was_low || store.0.log.ready_epochs() == 0 {
            store.give_back()?;
        }
        // Space that the reserve has given up goes to the checkpoint first, since that frees segments.
        if !was_low {
            self.prepare_segments()?;
        }
        let merged = match store.merge() {
            Err(error) if error.is_disk_full() && was_low => Ok(false),
            merged => merged,
        };
        let has_merged = self.unless_full(merged)?;
        self.has_moved = has_merged || self.unless_full(store.checkpoint())?;
        // The kernel may be waiting for this news, so what can be left for the next round is.
        let has_news = self.has_moved && !has_merged && !was_low;
        if !has_news {
            self.prepare_segments()?;
        }
        if !self.is_short {
            self.unless_full(store.0.reserve.fill(&store.needs()?, was_low))?;
        }
        store.0.space_low.store(self.is_short, Relaxed);
        if self.is_short || (!has_news && store.0.log.ready_epochs() == 0) {
            store.keep_up()?;
            store.survey();
        }
        Ok(())
    }

    fn rows_bytes(&self) -> u64 {
        self.store.0.counters.rows_file_bytes.load(Relaxed)
    }

    fn prepare_segments(&mut self) -> Result<(), Exit> {
        // Only a large store can have much to drain. Space given back to a full disk may never return.
        let is_low = self.store.is_space_low();
        let idle_bytes = if is_low { u64::MAX } else { self.rows_bytes() };
        self.unless_full(self.store.0.log.prepare_segments(idle_bytes, is_low))
    }

    /// A job that found the disk full has done nothing, and the reserve is given up.
    fn unless_full<T: Default>(&mut self, result: Result<T>) -> Result<T, Exit> {
        let shared = &self.store.0;
        match result {
            Err(error) if error.is_disk_full() && shared.failure.get().is_none() => {
                self.is_short = true;
                shared.reserve.release()?;
                shared.space_low.swap(true, Relaxed).then(T::default).ok_or(Exit::NewlyShort)
            }
            result => Ok(result?),
        }
    }
}

/// What the kernel's unfinished work may add, as of the checkpoint.
pub(super) fn owed_bytes(tree: &Tree) -> u64 {
    let mut bytes = 0;
    // Damage is for the background check to report, or for the read that cannot do without the page.
    _ = View::bulk(tree.version()).get(OWED_KEY, &mut |row| bytes = postcard::from_bytes(row).unwrap_or(0));
    bytes
}

impl Store {
    /// While space is low this stays true, so pause between tries.
    pub fn needs_maintenance(&self) -> bool {
        self.is_space_low()
            || self.0.log.wants_segment()
            || (self.0.log.ready_epochs() > 0 && !self.0.is_installing.load(Relaxed))
            || self.0.has_merges.load(Relaxed)
            || self.0.pages.zones.wants_survey()
            || self.upkeep_due_in_us() == 0
            || self.0.upkeep.lock().is_look_due()
    }

    /// One round of background work: segments, a checkpoint or a step of a merge, and the reserve. Returns whether
    /// readers should advance. A full disk is no failure here; see [`Store::is_space_low`].
    pub fn maintain(&self) -> Result<bool> {
        self.0.log.leisure.begin_round();
        let mut round = Round { store: self, is_short: false, has_moved: false };
        self.guard(|| match round.run() {
            Ok(()) | Err(Exit::NewlyShort) => self.measure_room().map(|()| round.has_moved),
            Err(Exit::Failed(error)) => Err(error),
        })
    }

    /// A number that keeps changing while a long round gets anywhere.
    pub fn progress(&self) -> u64 {
        self.0.log.leisure.steps.load(Relaxed)
    }

    /// Finds out whether space is low without waiting for a round, which a kernel that boots could outrun.
    pub(crate) fn look_for_space(&self) -> Result<()> {
        self.give_up_reserve_if_full(self.0.reserve.fill(&self.needs()?, false))
    }

    /// After each sync, since the log too can outrun a round.
    pub(super) fn stay_ahead(&self, group_bytes: u64) -> Result<()> {
        if self.is_space_low() {
            Ok(())
        } else {
            self.give_up_reserve_if_full(self.0.log.stay_ahead(group_bytes))
        }
    }

    fn give_up_reserve_if_full(&self, result: Result<()>) -> Result<()> {
        result.or_else(|error| if error.is_disk_full() { self.give_up_reserve() } else { Err(error) })
    }

    fn give_up_reserve(&self) -> Result<()> {
        self.0.space_low.store(true, Relaxed);
        self.0.reserve.release()
    }

    /// For a store that has been opened after a write found the disk full. Frees what it can, and fails unless the log
    /// then has room for a boot's records and `bytes` more. Space counts as low until the next round.
    pub(crate) fn make_room(&self, bytes: u64) -> Result<()> {
        self.give_up_reserve()?;
        self.maintain()?;
        self.take_room(bytes)
    }

    /// Gives up the reserve, and fails unless the log then has room for `bytes`. No sync or round may be under way.
    pub fn take_room(&self, bytes: u64) -> Result<()> {
        self.give_up_reserve()?;
        self.0.log.make_room(bytes)
    }

    /// The size of the group that the log could not write, if there was one.
    pub fn refused_bytes(&self) -> u64 {
        self.0.log.refused_bytes()
    }

    /// The disk has filled, and the reserve has been given up to let the kernel drain. Refuse new work.
    pub fn is_space_low(&self) -> bool {
        self.0.space_low.load(Relaxed)
    }

    /// Lets time pass, by any steady clock. Without it, stored pages are not checked.
    pub fn set_time(&self, now_us: u64) {
        self.0.upkeep.lock().set_time(now_us);
    }

    /// How long after the last [`Store::set_time`] the store will need maintenance, even if nothing is appended.
    pub fn upkeep_due_in_us(&self) -> u64 {
        self.0.upkeep.lock().due_in_us()
    }

    /// Damage in a page that no call has needed yet, or a file that has been removed. The only copy serves on while
    /// it can. One of several fails at once, since the others can refill it.
    pub fn damage(&self) -> Option<Error> {
        self.0.lost_file.lock().clone().or_else(|| self.0.damage.lock().clone())
    }

    /// Frees what the next checkpoint would, since a kernel that is quiet, or refuses all work, makes none.
    fn give_back(&self) -> Result<()> {
        let Rows { tree, arriving: None, .. } = &mut *self.0.rows.lock() else { return Ok(()) };
        tree.tidy(&self.0.log.pace(0))?;
        self.0.upkeep.lock().expect_freed_pages(tree.has_old_versions());
        self.0.counters.rows_file_bytes.store(tree.file_bytes(), Relaxed);
        if self.is_space_low() {
            self.0.log.let_go(tree.version().header.position.index, self.log_allowance(tree));
        }
        Ok(())
    }

    fn needs(&self) -> Result<Needs> {
        let (tree, log) = (&self.0.rows.lock().tree, &self.0.log);
        Ok(Needs {
            owed_bytes: owed_bytes(tree),
            uncovered_bytes: log.bytes_after(tree.version().header.position.index),
            rows_bytes: tree.file_bytes(),
            live_bytes: tree.live_bytes(),
            log_bytes: log.bytes_to_drain(),
            free_in_rows_bytes: tree.free_bytes()?,
            scattered_in_rows_bytes: tree.scattered_free_bytes(),
            free_in_log_bytes: log.spare_bytes(),
        })
    }

    /// Writes to a file that has lost its name succeed, and are gone at the next start.
    fn look_for_files(&self) -> Result<()> {
        if !self.0.upkeep.lock().is_look_due() {
            return Ok(());
        }
        self.0.upkeep.lock().looked();
        let mut files = self.0.log.files();
        files.extend([
            (STATE_FILE.into(), self.0.state_file.clone()),
            (ROWS_FILE.into(), self.0.pages.file.clone()),
        ]);
        let lost = files.into_iter().find_map(|(name, file)| match file.is_in_place() {
            Ok(true) => None,
            Ok(false) => Some(Error::Removed(name)),
            Err(error) => Some(error.into()),
        });
        match lost {
            Some(error) if !self.ballot().is_empty() => return Err(error),
            lost => *self.0.lost_file.lock() = lost,
        }
        Ok(())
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
}
