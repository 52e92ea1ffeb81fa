//! A directory on a real file system, locked against a second process for as long as any of its files is open.

use std::{
    fs::{self, TryLockError},
    io,
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::UNIX_EPOCH,
};

use rustix::{
    buffer::spare_capacity,
    io::{pread, retry_on_intr},
};

use super::{Disk, File};
use crate::{store::STATE_FILE, sum::xxh3_128, tree::ROWS_FILE};

const LOCK: &str = "lock";

pub struct RealDisk {
    directory: PathBuf,
    lock: Arc<fs::File>,
}

impl RealDisk {
    /// Makes the directory if it is missing. Fails with `WouldBlock` if the store is already open.
    pub fn open(directory: impl AsRef<Path>) -> io::Result<Self> {
        let directory = std::path::absolute(directory)?;
        if !directory.exists() {
            fs::DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
            fs::File::open(directory.join(".."))?.sync_all()?;
        }
        let lock = open_private(&directory.join(LOCK))?;
        // Its time of change is part of the disk's identity, so that must survive power loss.
        lock.sync_all()?;
        match lock.try_lock() {
            Ok(()) => Ok(Self { directory, lock: Arc::new(lock) }),
            Err(TryLockError::Error(error)) => Err(error),
            Err(TryLockError::WouldBlock) => Err(io::Error::new(
                io::ErrorKind::WouldBlock,
                format!("the store in {} is already open in another process", directory.display()),
            )),
        }
    }
}

fn open_private(path: &Path) -> io::Result<fs::File> {
    fs::File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)
}

impl Disk for RealDisk {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let file = open_private(&self.directory.join(name))?;
        // An empty file may have been made by a process that died before it synced the directory.
        if file.metadata()?.len() == 0 {
            fs::File::open(&self.directory)?.sync_all()?;
        }
        Ok(Arc::new(RealFile { file, _lock: self.lock.clone() }))
    }

    fn names(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.directory)? {
            names.extend(entry?.file_name().into_string().ok().filter(|name| name != LOCK));
        }
        Ok(names)
    }

    /// Files copied to a new place have new inodes and birth times. Files copied over the old ones do not, but that
    /// touches the lock file, which nothing else writes. The device number is left out: it can change at a reboot.
    fn identity(&self) -> io::Result<u128> {
        let lock = self.lock.metadata()?;
        let mut marks = vec![lock.ctime() as u64, lock.ctime_nsec() as u64];
        for name in [STATE_FILE, ROWS_FILE] {
            let metadata = fs::metadata(self.directory.join(name))?;
            let born = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
            marks.extend([metadata.ino(), born.unwrap_or_default().as_nanos() as u64]);
        }
        Ok(xxh3_128(&marks.into_iter().flat_map(u64::to_le_bytes).collect::<Vec<_>>()) | 1)
    }
}

struct RealFile {
    file: fs::File,
    _lock: Arc<fs::File>,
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

    #[cfg(target_os = "linux")]
    fn allocate(&self, size: u64) -> io::Result<()> {
        match rustix::fs::fallocate(&self.file, rustix::fs::FallocateFlags::empty(), 0, size) {
            Err(rustix::io::Errno::OPNOTSUPP) => super::write_zeros(self, self.size()?, size),
            result => Ok(result?),
        }
    }

    #[cfg(target_os = "linux")]
    fn write_back(&self) -> io::Result<()> {
        use std::os::fd::AsRawFd;
        let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE
            | libc::SYNC_FILE_RANGE_WRITE
            | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        // SAFETY: the call takes no pointer, and `self.file` keeps the descriptor open.
        if unsafe { libc::sync_file_range(self.file.as_raw_fd(), 0, 0, flags) } == 0 {
            return Ok(());
        }
        // The call has consumed the error, so the next sync would not report it.
        let error = io::Error::last_os_error();
        self.forget_cache();
        Err(error)
    }
}

impl RealFile {
    /// Linux marks pages clean when it fails to write them, and would go on serving them as if they were on disk.
    fn forget_cache(&self) {
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::DontNeed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
