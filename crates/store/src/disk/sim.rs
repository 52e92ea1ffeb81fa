//! A disk in memory whose every fault follows from its seed.
//!
//! Each file is kept twice: as reads see it, and as it would be after losing every unsynced write. A crash makes
//! all open files fail for good, as if their process had died.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use fastrand::Rng;
use parking_lot::{Mutex, MutexGuard};

use super::{Disk, File, Identity, SECTOR_BYTES};

/// Clones share one disk.
#[derive(Clone)]
pub struct SimDisk(Arc<Mutex<State>>);

#[derive(Clone)]
struct State {
    rng: Rng,
    identity: u128,
    names: BTreeMap<String, usize>,
    files: Vec<Contents>,
    boot: u64,
    operations: u64,
    dies_at: Option<u64>,
    fail_next_sync: bool,
    full: bool,
    cold: bool,
    capacity: Option<u64>,
    refused_writes: u64,
    reads: u64,
    written_bytes: u64,
    longest_burst: u64,
}

#[derive(Clone, Default)]
struct Contents {
    seen: Vec<u8>,
    durable: Vec<u8>,
    dirty_sectors: BTreeSet<usize>,
    unsent_writes: u64,
    unreadable_from: Option<u64>,
}

impl Contents {
    fn persist(&mut self, size: usize, mut keep: impl FnMut(usize) -> bool) {
        self.durable.resize(size, 0);
        for (nth, sector) in std::mem::take(&mut self.dirty_sectors).into_iter().enumerate() {
            let start = sector * SECTOR_BYTES;
            let end = (start + SECTOR_BYTES).min(size).min(self.seen.len());
            if keep(nth) && start < end {
                self.durable[start..end].copy_from_slice(&self.seen[start..end]);
            }
        }
    }

    /// Keeps none of the unsynced sectors, all, the first few, or any.
    fn lose_unsynced(&mut self, rng: &mut Rng) {
        if self.dirty_sectors.is_empty() && self.seen.len() == self.durable.len() {
            return;
        }
        let size = if rng.bool() { self.seen.len() } else { self.durable.len() };
        let first_few = rng.usize(..=self.dirty_sectors.len());
        match rng.u8(..5) {
            0 => self.persist(self.durable.len(), |_| false),
            1 => self.persist(self.seen.len(), |_| true),
            2 => self.persist(size, |nth| nth < first_few),
            _ => self.persist(size, |_| rng.bool()),
        }
        self.seen.clone_from(&self.durable);
    }
}

impl SimDisk {
    pub fn new(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        Self(Arc::new(Mutex::new(State {
            identity: rng.u128(1..),
            rng,
            names: BTreeMap::new(),
            files: Vec::new(),
            boot: 0,
            operations: 0,
            dies_at: None,
            fail_next_sync: false,
            full: false,
            cold: false,
            capacity: None,
            refused_writes: 0,
            reads: 0,
            written_bytes: 0,
            longest_burst: 0,
        })))
    }

    /// The process dies. Its unsynced writes can still be read, and can still be lost.
    pub fn crash(&self) {
        let mut state = self.0.lock();
        state.boot += 1;
        state.dies_at = None;
    }

    /// A crash that also drops or tears unsynced writes.
    pub fn power_loss(&self) {
        self.crash();
        let state = &mut *self.0.lock();
        state.files.iter_mut().for_each(|file| file.lose_unsynced(&mut state.rng));
    }

    /// After this many more writes, truncations and syncs, everything fails until `crash` or `power_loss`.
    pub fn crash_after(&self, operations: u64) {
        let mut state = self.0.lock();
        state.dies_at = Some(state.operations + operations);
    }

    /// Whether the moment set by `crash_after` has come.
    pub fn has_crashed(&self) -> bool {
        self.0.lock().is_dead()
    }

    /// The next sync fails, and loses some of the writes that it should have saved.
    pub fn fail_next_sync(&self) {
        self.0.lock().fail_next_sync = true;
    }

    /// While set, every write that lengthens a file fails, whatever space has been given back.
    pub fn set_full(&self, full: bool) {
        self.0.lock().full = full;
    }

    /// While set, the operating system has nothing cached: every read would wait.
    pub fn set_cold(&self, cold: bool) {
        self.0.lock().cold = cold;
    }

    /// Limits the sum of the files' sizes.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.0.lock().capacity = bytes;
    }

    /// Reads of the file past `offset` fail until that part is cut off, as on ext4 after a write there has failed.
    pub fn spoil(&self, name: &str, offset: u64) {
        let state = &mut *self.0.lock();
        state.files[state.names[name]].unreadable_from = Some(offset);
    }

    /// Flips one bit, anywhere, and returns the file and the byte's offset.
    pub fn flip_bit(&self) -> Option<(String, u64)> {
        let (name, offset, bit) = {
            let state = &mut *self.0.lock();
            let mut offset = state.rng.u64(..state.used_bytes().max(1));
            let (name, _) = state.names.iter().find(|&(_, &file)| {
                offset.checked_sub(state.files[file].seen.len() as u64).map(|rest| offset = rest).is_none()
            })?;
            (name.clone(), offset, state.rng.u8(..8))
        };
        self.flip_bit_at(&name, offset, bit);
        Some((name, offset))
    }

    pub fn flip_bit_at(&self, name: &str, offset: u64, bit: u8) {
        let state = &mut *self.0.lock();
        let file = &mut state.files[state.names[name]];
        for bytes in [&mut file.seen, &mut file.durable] {
            if let Some(byte) = bytes.get_mut(offset as usize) {
                *byte ^= 1 << bit;
            }
        }
    }

    /// The disk as power loss would leave it now, with no fault set. A store cannot tell it from the original, so
    /// restarting on it later is a disk rolled back underneath the files.
    pub fn image(&self) -> Self {
        let mut state = self.0.lock().clone();
        (state.fail_next_sync, state.full, state.capacity) = (false, false, None);
        let image = Self(Arc::new(Mutex::new(state)));
        image.power_loss();
        image
    }

    /// The volume fails under a running process, and `other` is mounted in its place.
    pub fn replace_with(&self, other: &Self) {
        let other = other.0.lock().clone();
        let state = &mut *self.0.lock();
        *state = State { boot: state.boot + 1, ..other };
    }

    /// An image whose files were copied, which a store can tell.
    pub fn copy(&self) -> Self {
        let copy = self.image();
        copy.0.lock().identity = self.0.lock().rng.u128(1..);
        copy
    }

    /// Writes, truncations and syncs so far.
    pub fn operations(&self) -> u64 {
        self.0.lock().operations
    }

    /// Writes that failed for want of space.
    pub fn refused_writes(&self) -> u64 {
        self.0.lock().refused_writes
    }

    pub fn written_bytes(&self) -> u64 {
        self.0.lock().written_bytes
    }

    pub fn reads(&self) -> u64 {
        self.0.lock().reads
    }

    /// The most writes that one file has gathered before it was synced or written back.
    pub fn longest_burst(&self) -> u64 {
        self.0.lock().longest_burst
    }

    pub fn used_bytes(&self) -> u64 {
        self.0.lock().used_bytes()
    }
}

impl State {
    fn used_bytes(&self) -> u64 {
        self.files.iter().map(|file| file.seen.len() as u64).sum()
    }

    fn is_dead(&self) -> bool {
        self.dies_at.is_some_and(|at| self.operations > at)
    }
}

fn crashed() -> io::Error {
    io::Error::other("the simulated process has crashed")
}

impl Disk for SimDisk {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let state = &mut *self.0.lock();
        if state.is_dead() {
            return Err(crashed());
        }
        let file = *state.names.entry(name.to_owned()).or_insert_with(|| {
            state.files.push(Contents::default());
            state.files.len() - 1
        });
        Ok(Arc::new(SimFile { disk: self.clone(), file, boot: state.boot }))
    }

    fn names(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().names.keys().cloned().collect())
    }

    fn identity(&self) -> io::Result<Identity> {
        let present = self.0.lock().identity;
        Ok(Identity { present, former: present })
    }
}

struct SimFile {
    disk: SimDisk,
    file: usize,
    boot: u64,
}

impl SimFile {
    fn begin(&self, operations: u64) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.disk.0.lock();
        if state.boot != self.boot {
            return Err(crashed());
        }
        state.operations += operations;
        if state.is_dead() { Err(crashed()) } else { Ok(state) }
    }
}

impl File for SimFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut state = self.begin(0)?;
        state.reads += 1;
        if state.files[self.file].unreadable_from.is_some_and(|from| offset + buffer.len() as u64 > from) {
            return Err(io::Error::other("the simulated read failed"));
        }
        let bytes = state.files[self.file].seen.get(offset as usize..offset as usize + buffer.len());
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn read_cached(&self, offset: u64, bytes: usize) -> io::Result<Option<Vec<u8>>> {
        let is_cold = self.begin(0)?.cold;
        let is_there = !is_cold && offset + bytes as u64 <= self.size()?;
        is_there.then(|| self.read_new(offset, bytes)).transpose()
    }

    /// A write that finds no space still changes the part of the file that exists.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let state = &mut *self.begin(1)?;
        let (start, size) = (offset as usize, state.files[self.file].seen.len());
        let growth = (start + bytes.len()).saturating_sub(size) as u64;
        let refused = growth > 0
            && (state.full || state.capacity.is_some_and(|most| state.used_bytes() + growth > most));
        let end = if refused { size } else { start + bytes.len() };
        let file = &mut state.files[self.file];
        if start < end {
            file.seen.resize(size.max(end), 0);
            file.seen[start..end].copy_from_slice(&bytes[..end - start]);
            file.dirty_sectors.extend(start.min(size) / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES));
        }
        file.unsent_writes += 1;
        state.longest_burst = state.longest_burst.max(file.unsent_writes);
        state.written_bytes += bytes.len() as u64;
        state.refused_writes += u64::from(refused);
        if refused { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.begin(0)?.files[self.file].seen.len() as u64)
    }

    fn free_bytes(&self) -> u64 {
        let state = self.disk.0.lock();
        state.capacity.map_or(u64::MAX, |most| most.saturating_sub(state.used_bytes()))
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let file = &mut self.begin(1)?.files[self.file];
        file.seen.truncate(size as usize);
        file.unreadable_from.take_if(|from| size <= *from);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let state = &mut *self.begin(1)?;
        let file = &mut state.files[self.file];
        if std::mem::take(&mut state.fail_next_sync) {
            file.lose_unsynced(&mut state.rng);
            return Err(io::Error::other("the simulated sync failed"));
        }
        file.persist(file.seen.len(), |_| true);
        file.unsent_writes = 0;
        Ok(())
    }

    fn write_back(&self) -> io::Result<()> {
        self.begin(0)?.files[self.file].unsent_writes = 0;
        Ok(())
    }
}
