//! A disk that passes every operation to a real one, and remembers what writes replaced.
//!
//! Writes go straight through, so a killed process leaves its unsynced writes behind, as a real one does. Losing
//! power puts back what they replaced. A sync covers only the writes that came before it began, and once power is
//! lost no operation returns, so nothing can report an undone write as durable.

use std::{
    collections::{BTreeMap, VecDeque},
    fs, io,
    os::unix::fs::FileExt,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use vatkeep_store::{Disk, File, Identity};

const COPY_BYTES: usize = 256 << 10;
const SECTOR_BYTES: u64 = 512;

/// Since the process started.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
pub struct Counts {
    pub syncs: u64,
    /// For want of space.
    pub failed_writes: u64,
    /// By a loss of power.
    pub undone_writes: u64,
}

pub struct FaultyDisk {
    real: Box<dyn Disk>,
    files: Mutex<BTreeMap<String, Arc<FaultyFile>>>,
    shared: Arc<Shared>,
    one_image: Mutex<()>,
}

#[derive(Default)]
struct Shared {
    /// Shared by each operation, and taken whole to stop them all.
    running: RwLock<()>,
    may_lose_power: bool,
    sync_delay_us: AtomicU64,
    full: AtomicBool,
    room_bytes: Mutex<Option<u64>>,
    hung: AtomicBool,
    detached: AtomicBool,
    syncs: AtomicU64,
    failed_writes: AtomicU64,
    undone_writes: AtomicU64,
}

impl Shared {
    fn wait_while_hung(&self) {
        while self.hung.load(Relaxed) {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    fn claim_space(&self) -> io::Result<()> {
        if self.full.load(Relaxed) { self.refuse() } else { Ok(()) }
    }

    fn resize(&self, from_bytes: u64, to_bytes: u64) -> io::Result<()> {
        let Some(room_bytes) = &mut *self.room_bytes.lock() else { return Ok(()) };
        let Some(left_bytes) = (*room_bytes + from_bytes).checked_sub(to_bytes) else { return self.refuse() };
        *room_bytes = left_bytes;
        Ok(())
    }

    fn refuse(&self) -> io::Result<()> {
        self.failed_writes.fetch_add(1, Relaxed);
        Err(io::Error::from_raw_os_error(nix::libc::ENOSPC))
    }
}

struct FaultyFile {
    real: Arc<dyn File>,
    shared: Arc<Shared>,
    replaced: Mutex<Replaced>,
}

/// What one change replaced.
#[derive(Clone)]
struct Undo {
    size: u64,
    offset: u64,
    bytes: Vec<u8>,
}

#[derive(Default)]
struct Replaced {
    since_sync: VecDeque<Undo>,
    /// How many changes came before those in `since_sync`.
    synced: u64,
    since_image_began: Option<Vec<Undo>>,
}

impl FaultyDisk {
    pub fn new(real: Box<dyn Disk>, may_lose_power: bool) -> Self {
        let shared = Arc::new(Shared { may_lose_power, ..Shared::default() });
        Self { real, files: Mutex::default(), shared, one_image: Mutex::default() }
    }

    pub fn set_sync_delay(&self, delay: Duration) {
        self.shared.sync_delay_us.store(delay.as_micros() as u64, Relaxed);
    }

    pub fn set_full(&self, full: bool) {
        self.shared.full.store(full, Relaxed);
    }

    pub fn set_room(&self, bytes: Option<u64>) {
        *self.shared.room_bytes.lock() = bytes;
    }

    pub fn set_hung(&self, hung: bool) {
        self.shared.hung.store(hung, Relaxed);
    }

    pub fn set_detached(&self, detached: bool) {
        self.shared.detached.store(detached, Relaxed);
    }

    pub fn counts(&self) -> Counts {
        let Shared { syncs, failed_writes, undone_writes, .. } = &*self.shared;
        let [syncs, failed_writes, undone_writes] =
            [syncs, failed_writes, undone_writes].map(|n| n.load(Relaxed));
        Counts { syncs, failed_writes, undone_writes }
    }

    pub fn lose_power(&self) -> io::Result<()> {
        self.lose_power_but_for(|_| false)
    }

    /// The same, but the sectors that `stays` picks by number keep their new bytes, unless their file's size changed too.
    pub fn lose_power_but_for(&self, stays: impl Fn(u64) -> bool) -> io::Result<()> {
        if !self.shared.may_lose_power {
            return Err(io::Error::other("the kernel was started without --power-loss"));
        }
        std::mem::forget(self.shared.running.write());
        for file in self.files.lock().values() {
            let (undos, size) = (std::mem::take(&mut file.replaced.lock().since_sync), file.real.size()?);
            let may_tear = undos.iter().all(|undo| undo.size == size);
            for mut undo in undos.into_iter().rev() {
                let end = undo.offset + undo.bytes.len() as u64;
                let sectors = undo.offset / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES);
                for sector in sectors.filter(|sector| may_tear && stays(*sector)) {
                    let [from, to] =
                        [sector, sector + 1].map(|it| (it * SECTOR_BYTES).clamp(undo.offset, end));
                    let new = &mut undo.bytes[(from - undo.offset) as usize..(to - undo.offset) as usize];
                    file.real.read_at(from, new)?;
                }
                file.real.write_at(undo.offset, &undo.bytes)?;
                if file.real.size()? > undo.size {
                    file.real.truncate(undo.size)?;
                }
                self.shared.undone_writes.fetch_add(1, Relaxed);
            }
        }
        Ok(())
    }

    /// Copies the files while they change, and then undoes in the copies what was written meanwhile.
    pub fn save_image(&self, to: &Path) -> io::Result<()> {
        let _alone = self.one_image.lock();
        fs::create_dir_all(to)?;
        let mut files = Vec::new();
        {
            let _stopped = self.shared.running.write();
            for name in self.real.names()? {
                let file = self.file(&name)?;
                file.replaced.lock().since_image_began = Some(Vec::new());
                files.push((name, file.real.size()?, file));
            }
        }
        let (mut buffer, zeros) = (vec![0; COPY_BYTES], vec![0; COPY_BYTES]);
        for (name, size, file) in files {
            let copy = fs::File::create(to.join(name))?;
            for offset in (0..size).step_by(COPY_BYTES) {
                // The lock keeps the file from shrinking between the two calls.
                let changes = file.replaced.lock();
                let left = file.real.size()?.min(size).saturating_sub(offset);
                let piece = &mut buffer[..COPY_BYTES.min(left as usize)];
                file.real.read_at(offset, piece)?;
                drop(changes);
                if *piece != zeros[..piece.len()] {
                    copy.write_all_at(piece, offset)?;
                }
            }
            let undos = file.replaced.lock().since_image_began.take().unwrap_or_default();
            undos.iter().rev().try_for_each(|undo| copy.write_all_at(&undo.bytes, undo.offset))?;
            copy.set_len(size)?;
        }
        Ok(())
    }

    fn file(&self, name: &str) -> io::Result<Arc<FaultyFile>> {
        let mut files = self.files.lock();
        if !files.contains_key(name) {
            let (real, shared) = (self.real.open(name)?, self.shared.clone());
            files.insert(name.into(), Arc::new(FaultyFile { real, shared, replaced: Mutex::default() }));
        }
        Ok(files[name].clone())
    }
}

impl Disk for FaultyDisk {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let _running = self.shared.running.read();
        if !self.real.names()?.iter().any(|existing| existing == name) {
            self.shared.claim_space()?;
        }
        Ok(self.file(name)?)
    }

    fn names(&self) -> io::Result<Vec<String>> {
        self.real.names()
    }

    fn identity(&self) -> io::Result<Identity> {
        self.real.identity()
    }

    fn claim(&self) -> io::Result<()> {
        self.real.claim()
    }

    fn unshare(&self) -> io::Result<bool> {
        let any = self.real.unshare()?;
        self.files.lock().retain(|_, _| !any);
        Ok(any)
    }
}

impl FaultyFile {
    /// Runs a change that replaces the bytes in `from..to` and needs the file to be `needs` long.
    fn change(
        &self,
        from: u64,
        to: u64,
        needs: u64,
        apply: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        self.shared.wait_while_hung();
        let _running = self.shared.running.read();
        let mut replaced = self.replaced.lock();
        let remembers = self.shared.may_lose_power || replaced.since_image_began.is_some();
        if self.shared.room_bytes.lock().is_some() {
            let size = self.real.size()?;
            self.shared.resize(size, if to == u64::MAX { from } else { size.max(needs) })?;
        }
        if remembers || self.shared.full.load(Relaxed) {
            let size = self.real.size()?;
            if needs > size {
                self.shared.claim_space()?;
            }
            let mut undo =
                Undo { size, offset: from, bytes: vec![0; to.min(size).saturating_sub(from) as usize] };
            self.real.read_at(from, &mut undo.bytes)?;
            replaced.since_image_began.iter_mut().for_each(|undos| undos.push(undo.clone()));
            replaced.since_sync.extend(self.shared.may_lose_power.then_some(undo));
        }
        apply()
    }
}

impl File for FaultyFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.shared.wait_while_hung();
        let _running = self.shared.running.read();
        self.real.read_at(offset, buffer)
    }

    fn read_cached(&self, offset: u64, bytes: usize) -> io::Result<Option<Vec<u8>>> {
        if self.shared.hung.load(Relaxed) {
            return Ok(None);
        }
        let _running = self.shared.running.read();
        self.real.read_cached(offset, bytes)
    }

    fn read_ahead(&self, range: std::ops::Range<u64>) {
        self.real.read_ahead(range);
    }

    fn forget(&self, range: std::ops::Range<u64>) {
        self.real.forget(range);
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let end = offset + bytes.len() as u64;
        self.change(offset, end, end, || self.real.write_at(offset, bytes))
    }

    fn size(&self) -> io::Result<u64> {
        let _running = self.shared.running.read();
        self.real.size()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.change(size, u64::MAX, 0, || self.real.truncate(size))
    }

    fn sync(&self) -> io::Result<()> {
        let covered = {
            let replaced = self.replaced.lock();
            replaced.synced + replaced.since_sync.len() as u64
        };
        std::thread::sleep(Duration::from_micros(self.shared.sync_delay_us.load(Relaxed)));
        self.shared.wait_while_hung();
        if !self.shared.detached.load(Relaxed) {
            self.real.sync()?;
        }
        let _running = self.shared.running.read();
        let mut replaced = self.replaced.lock();
        let newly = covered.saturating_sub(replaced.synced);
        replaced.since_sync.drain(..newly as usize);
        replaced.synced += newly;
        self.shared.syncs.fetch_add(1, Relaxed);
        Ok(())
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        self.change(0, 0, size, || self.real.allocate(size))
    }

    fn write_back(&self) -> io::Result<()> {
        if self.shared.detached.load(Relaxed) { Ok(()) } else { self.real.write_back() }
    }
}

#[cfg(test)]
mod tests {
    use std::{io::ErrorKind, sync::mpsc, thread};

    use tempfile::TempDir;
    use vatkeep_store::RealDisk;

    use super::*;

    fn disk() -> (TempDir, FaultyDisk) {
        let dir = TempDir::new().unwrap();
        let disk = FaultyDisk::new(Box::new(RealDisk::open(dir.path()).unwrap()), true);
        (dir, disk)
    }

    #[test]
    fn losing_power_undoes_exactly_what_was_not_synced() {
        let (dir, disk) = disk();
        let file = disk.open("log").unwrap();
        file.write_at(0, b"durable").unwrap();
        file.sync().unwrap();
        file.write_at(3, b"ation of a dream").unwrap();
        file.truncate(2).unwrap();
        file.allocate(4096).unwrap();
        assert_eq!(fs::read(dir.path().join("log")).unwrap().len(), 4096);

        disk.lose_power().unwrap();
        assert_eq!(fs::read(dir.path().join("log")).unwrap(), b"durable");
        assert_eq!(disk.counts(), Counts { syncs: 1, failed_writes: 0, undone_writes: 3 });
    }

    #[test]
    fn a_torn_write_leaves_each_sector_old_or_new() {
        let (dir, disk) = disk();
        let file = disk.open("log").unwrap();
        file.write_at(0, &[1; 2048]).unwrap();
        file.sync().unwrap();
        file.write_at(100, &[2; 1500]).unwrap();
        disk.lose_power_but_for(|sector| sector % 2 == 1).unwrap();
        let left = [&[1; 512][..], &[2; 512], &[1; 512], &[2; 64], &[1; 448]].concat();
        assert_eq!(fs::read(dir.path().join("log")).unwrap(), left);
    }

    #[test]
    fn no_sync_returns_once_power_is_lost() {
        let (_dir, disk) = disk();
        let file = disk.open("log").unwrap();
        file.write_at(0, b"lost").unwrap();
        disk.lose_power().unwrap();
        let (synced, news) = mpsc::channel();
        thread::spawn(move || synced.send(file.sync()));
        assert!(news.recv_timeout(Duration::from_millis(200)).is_err());
    }

    #[test]
    fn a_full_disk_fails_only_what_needs_new_space() {
        let (_dir, disk) = disk();
        let file = disk.open("log").unwrap();
        file.allocate(8).unwrap();
        disk.set_full(true);
        file.write_at(4, b"fits").unwrap();
        let refused = [file.write_at(5, b"over"), file.allocate(9), disk.open("new").map(drop)];
        assert!(refused.iter().all(|result| result.as_ref().unwrap_err().kind() == ErrorKind::StorageFull));
        assert_eq!((disk.counts().failed_writes, file.size().unwrap()), (3, 8));
        disk.set_full(false);
        file.write_at(5, b"over").unwrap();
    }

    #[test]
    fn an_image_shows_one_instant_of_files_that_keep_changing() {
        const SIZE: u64 = 8 << 20;
        let ((_dir, disk), image, done) = (disk(), TempDir::new().unwrap(), AtomicBool::new(false));
        let [a, b] = ["a", "b"].map(|name| disk.open(name).unwrap());
        b.allocate(SIZE).unwrap();
        a.allocate(SIZE).unwrap();
        thread::scope(|scope| {
            scope.spawn(|| {
                for count in (1u64..).take_while(|_| !done.load(Relaxed)) {
                    a.write_at(0, &count.to_le_bytes()).unwrap();
                    b.write_at(SIZE - 8, &count.to_le_bytes()).unwrap();
                }
            });
            let saved = disk.save_image(image.path());
            done.store(true, Relaxed);
            saved.unwrap();
        });
        let [a, b] = ["a", "b"].map(|name| fs::read(image.path().join(name)).unwrap());
        let gap =
            u64::from_le_bytes(*a.first_chunk().unwrap()) - u64::from_le_bytes(*b.last_chunk().unwrap());
        assert!(gap <= 1, "the files are {gap} writes apart");
    }
}
