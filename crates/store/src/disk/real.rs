//! A directory on a real file system, locked against a second process for as long as any of its files is open.

use std::{
    fs::{self, TryLockError},
    io,
    ops::Range,
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;
use rustix::{
    buffer::spare_capacity,
    io::{pread, retry_on_intr},
};

use super::{
    Disk, File, Identity,
    identity::{self, SEAL, UNFINISHED},
};
use crate::pace::{FLAT_OUT_BYTES, PIECE_BYTES};

pub(super) const LOCK: &str = "lock";

pub struct RealDisk {
    directory: PathBuf,
    lock: Mutex<Arc<Lock>>,
}

impl RealDisk {
    /// Makes the directory if it is missing. Fails with `WouldBlock` if the store is already open.
    pub fn open(directory: impl AsRef<Path>) -> io::Result<Self> {
        let directory = std::path::absolute(directory)?;
        // Only here: a parent that goes later takes the kernel's key with it.
        fs::DirBuilder::new().recursive(true).mode(0o700).create(directory.parent().unwrap_or(&directory))?;
        Ok(Self { lock: lock_and_seal(&directory)?.into(), directory })
    }
}

struct Lock(fs::File);

impl Drop for Lock {
    /// Closing is not enough: a child that another thread is starting shares the file until it has begun.
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

fn lock_and_seal(directory: &Path) -> io::Result<Arc<Lock>> {
    if !directory.try_exists()? {
        fs::DirBuilder::new().mode(0o700).create(directory)?;
        fs::File::open(directory.join(".."))?.sync_all()?;
    }
    let lock = open_private(&directory.join(LOCK))?;
    // Its time of change is part of the disk's identity, so that must survive power loss.
    lock.sync_all()?;
    match lock.try_lock() {
        Ok(()) => {
            let lock = Arc::new(Lock(lock));
            identity::seal(directory).map(|()| lock)
        }
        Err(TryLockError::Error(error)) => Err(error),
        Err(TryLockError::WouldBlock) => Err(io::Error::new(
            io::ErrorKind::WouldBlock,
            format!("the store in {} is already open in another process", directory.display()),
        )),
    }
}

/// `None` if there is no such file, and an error if there is no telling.
pub(super) fn find(path: &Path) -> io::Result<Option<fs::Metadata>> {
    match fs::metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        found => found.map(Some),
    }
}

fn leads_to(path: &Path, file: &fs::File) -> io::Result<bool> {
    let held = file.metadata()?;
    Ok(find(path)?.is_some_and(|named| (named.dev(), named.ino()) == (held.dev(), held.ino())))
}

pub(super) fn open_private(path: &Path) -> io::Result<fs::File> {
    fs::File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)
}

impl Disk for RealDisk {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let path = self.directory.join(name);
        let file = open_private(&path)?;
        // An empty file may have been made by a process that died before it synced the directory.
        if file.metadata()?.len() == 0 {
            fs::File::open(&self.directory)?.sync_all()?;
        }
        Ok(Arc::new(RealFile { file, path, _lock: Some(self.lock.lock().clone()) }))
    }

    fn names(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.directory)? {
            names.extend(
                entry?
                    .file_name()
                    .into_string()
                    .ok()
                    .filter(|name| ![LOCK, SEAL, UNFINISHED].contains(&&**name)),
            );
        }
        Ok(names)
    }

    fn identity(&self) -> io::Result<Identity> {
        identity::read(&self.directory)
    }

    fn claim(&self) -> io::Result<()> {
        let mut lock = self.lock.lock();
        if !leads_to(&self.directory.join(LOCK), &lock.0)? {
            *lock = lock_and_seal(&self.directory)?;
        }
        Ok(())
    }

    fn unshare(&self) -> io::Result<bool> {
        self.names()?.iter().try_fold(false, |any, name| Ok(identity::unshare(&self.directory, name)? || any))
    }
}

struct RealFile {
    file: fs::File,
    path: PathBuf,
    _lock: Option<Arc<Lock>>,
}

/// Fills an empty file as fast as the disk takes it, and leaves little of it in the operating system's cache. Written
/// all at once, a backup would hold up the log's syncs for seconds, and push the store's pages out of memory.
pub struct PacedFile {
    file: RealFile,
    size: u64,
    /// How much has been given to the disk, and how much of that dropped from the cache.
    sent: u64,
    forgotten: u64,
}

impl PacedFile {
    pub fn new(file: fs::File) -> Self {
        Self { file: RealFile { file, path: PathBuf::new(), _lock: None }, size: 0, sent: 0, forgotten: 0 }
    }

    fn note_sent(&mut self) {
        self.file.forget(self.forgotten..self.sent);
        (self.forgotten, self.sent) = (self.sent - self.sent % FLAT_OUT_BYTES as u64, self.size);
    }
}

impl io::Write for PacedFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let piece = &bytes[..bytes.len().min(FLAT_OUT_BYTES)];
        self.file.write_at(self.size, piece)?;
        self.size += piece.len() as u64;
        if self.size - self.sent >= FLAT_OUT_BYTES as u64 {
            self.file.write_behind()?;
            self.note_sent();
        }
        Ok(piece.len())
    }

    /// Waits for the disk, if a piece has gathered.
    fn flush(&mut self) -> io::Result<()> {
        if self.size - self.sent >= PIECE_BYTES as u64 {
            self.file.write_back()?;
            self.note_sent();
        }
        Ok(())
    }
}

impl File for RealFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }

    /// The buffer is not zeroed first.
    fn read_new(&self, offset: u64, bytes: usize) -> io::Result<Vec<u8>> {
        let mut buffer = Vec::with_capacity(bytes);
        while buffer.len() < bytes {
            let at = offset + buffer.len() as u64;
            if retry_on_intr(|| pread(&self.file, spare_capacity(&mut buffer), at))? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        buffer.truncate(bytes);
        Ok(buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.file.set_len(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data().inspect_err(|_| self.forget_cache())
    }

    fn is_in_place(&self) -> io::Result<bool> {
        leads_to(&self.path, &self.file)
    }

    fn free_bytes(&self) -> u64 {
        let volume = rustix::fs::fstatvfs(&self.file).ok().filter(|volume| volume.f_blocks > 0);
        volume.map_or(u64::MAX, |volume| volume.f_bavail.saturating_mul(volume.f_frsize))
    }

    /// Any failure is left for the read that waits to meet.
    #[cfg(target_os = "linux")]
    fn read_cached(&self, offset: u64, bytes: usize) -> io::Result<Option<Vec<u8>>> {
        let mut buffer = vec![0; bytes];
        let flags = rustix::io::ReadWriteFlags::NOWAIT;
        let read = rustix::io::preadv2(&self.file, &mut [io::IoSliceMut::new(&mut buffer)], offset, flags);
        let is_read = match read {
            // As on tmpfs, and on a container's overlay.
            Err(rustix::io::Errno::OPNOTSUPP | rustix::io::Errno::NOSYS) => {
                self.is_resident(offset, bytes).unwrap_or(false) && self.read_at(offset, &mut buffer).is_ok()
            }
            read => read == Ok(bytes),
        };
        Ok(is_read.then_some(buffer))
    }

    #[cfg(target_os = "linux")]
    fn read_ahead(&self, range: Range<u64>) {
        self.advise(range, rustix::fs::Advice::WillNeed);
    }

    #[cfg(target_os = "linux")]
    fn forget(&self, range: Range<u64>) {
        // Only whole pages are dropped.
        self.advise(range.start..range.end.next_multiple_of(4096), rustix::fs::Advice::DontNeed);
    }

    #[cfg(target_os = "linux")]
    fn allocate(&self, size: u64) -> io::Result<()> {
        match rustix::fs::fallocate(&self.file, rustix::fs::FallocateFlags::empty(), 0, size) {
            Err(rustix::io::Errno::OPNOTSUPP) => super::write_zeros(self, self.size()?, size),
            result => Ok(result?),
        }
    }

    #[cfg(target_os = "linux")]
    fn write_back(&self) -> io::Result<()> {
        self.start_writes(libc::SYNC_FILE_RANGE_WAIT_AFTER)
    }

    #[cfg(target_os = "linux")]
    fn write_behind(&self) -> io::Result<()> {
        self.start_writes(0)
    }
}

impl RealFile {
    #[cfg(target_os = "linux")]
    fn start_writes(&self, and_then: libc::c_uint) -> io::Result<()> {
        use std::os::fd::AsRawFd;
        let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | and_then;
        // SAFETY: the call takes no pointer, and `self.file` keeps the descriptor open.
        if unsafe { libc::sync_file_range(self.file.as_raw_fd(), 0, 0, flags) } == 0 {
            return Ok(());
        }
        let error = io::Error::last_os_error();
        // Some sandboxes lack or forbid the call, which only paces.
        if matches!(error.raw_os_error(), Some(libc::ENOSYS | libc::EOPNOTSUPP | libc::EINVAL | libc::EPERM))
        {
            return Ok(());
        }
        // The call has consumed the error, so the next sync would not report it.
        self.forget_cache();
        Err(error)
    }

    /// Whether the operating system has these bytes in memory.
    #[cfg(target_os = "linux")]
    fn is_resident(&self, offset: u64, bytes: usize) -> io::Result<bool> {
        use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
        let page_bytes = rustix::param::page_size();
        let skipped = offset as usize % page_bytes;
        let (start, length) = (offset - skipped as u64, skipped + bytes);
        let mut pages = vec![0; length.div_ceil(page_bytes)];
        // SAFETY: the mapping is new, is never read and ends here, and `pages` has a byte for each of its pages.
        let answer = unsafe {
            let mapping =
                mmap(std::ptr::null_mut(), length, ProtFlags::READ, MapFlags::SHARED, &self.file, start)?;
            let answer = libc::mincore(mapping, length, pages.as_mut_ptr());
            munmap(mapping, length)?;
            answer
        };
        Ok(answer == 0 && pages.iter().all(|page| page & 1 == 1))
    }

    #[cfg(target_os = "linux")]
    fn advise(&self, range: Range<u64>, advice: rustix::fs::Advice) {
        if let Some(bytes) = std::num::NonZeroU64::new(range.end - range.start) {
            let _ = rustix::fs::fadvise(&self.file, range.start, Some(bytes), advice);
        }
    }

    /// Linux marks pages clean when it fails to write them, and would go on serving them as if they were on disk.
    fn forget_cache(&self) {
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::DontNeed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[cfg(target_os = "linux")]
    #[test]
    fn what_is_in_memory_is_read_at_once_on_a_file_system_that_refuses_reads_without_waiting() {
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let file = RealDisk::open(directory.path()).unwrap().open("file").unwrap();
        file.write_at(0, &[7; 10_000]).unwrap();
        assert_eq!(file.read_cached(4000, 5000).unwrap(), Some(vec![7; 5000]));
        assert_eq!(file.read_cached(9000, 5000).unwrap(), None);
    }

    #[test]
    fn a_read_gives_just_the_bytes_asked_for_or_says_that_the_file_ends_first() {
        let directory = tempfile::tempdir().unwrap();
        let file = RealDisk::open(directory.path()).unwrap().open("file").unwrap();
        file.write_at(0, b"abcdefgh").unwrap();
        assert_eq!(file.read_new(2, 3).unwrap(), b"cde");
        assert_eq!(file.read_new(8, 0).unwrap(), b"");
        assert_eq!(file.read_new(6, 3).unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
    }
}

#[test]
fn a_closed_store_opens_though_a_child_still_shares_its_lock_file() {
    let dir = tempfile::tempdir().unwrap();
    let disk = RealDisk::open(dir.path()).unwrap();
    let _inherited = disk.lock.lock().0.try_clone().unwrap();
    drop(disk);
    assert!(RealDisk::open(dir.path()).is_ok());
}
