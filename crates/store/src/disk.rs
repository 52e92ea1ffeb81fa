//! All that the store asks of a disk.
//!
//! It assumes that a write is durable once a later `sync` of its file succeeds, and that power loss leaves each
//! 512-byte sector of an unsynced write either old or new (or leaves a prefix of the write). It assumes no order
//! between unsynced writes, and does not assume that what it reads is what it wrote.

mod identity;
mod real;
mod sim;

use std::{io, ops::Range, sync::Arc};

pub use real::{PacedFile, RealDisk};
pub use sim::SimDisk;

use crate::pace::Pace;

pub(crate) const SECTOR_BYTES: usize = 512;

/// One flat directory. Files are never renamed or removed.
pub trait Disk: Send + Sync {
    /// A missing file is made, empty, and exists durably when this returns.
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>>;
    fn names(&self) -> io::Result<Vec<String>>;
    fn identity(&self) -> io::Result<Identity>;

    /// Comes before each opening of the store, since another directory may have been put in this one's place.
    fn claim(&self) -> io::Result<()> {
        Ok(())
    }

    /// Gives this directory files of its own in place of any that it shares with another. Returns whether there were
    /// any, in which case they must be opened again.
    fn unshare(&self) -> io::Result<bool> {
        Ok(false)
    }
}

/// Lasts across restarts, and differs in a copy of the files. Neither is zero.
#[derive(Clone, Copy)]
pub struct Identity {
    pub present: u128,
    /// What a store may have recorded for this same disk before it had `present`.
    pub former: u128,
}

pub trait File: Send + Sync {
    /// Fills `buffer`, or fails with `UnexpectedEof`.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// A write past the end extends the file, and any gap reads as zeros.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn size(&self) -> io::Result<u64>;
    /// Never called to lengthen a file.
    fn truncate(&self, size: u64) -> io::Result<()>;
    /// After a failure, reads show what the disk really holds, which may lack any of the unsynced writes.
    fn sync(&self) -> io::Result<()>;

    /// Whether its name still leads to it, as the next opening will need.
    fn is_in_place(&self) -> io::Result<bool> {
        Ok(true)
    }

    /// How much more the disk says that it can hold, or `u64::MAX` if it does not say. A write may still find it full.
    fn free_bytes(&self) -> u64 {
        u64::MAX
    }

    /// Like `read_at`, into a new buffer.
    fn read_new(&self, offset: u64, bytes: usize) -> io::Result<Vec<u8>> {
        let mut buffer = vec![0; bytes];
        self.read_at(offset, &mut buffer).map(|()| buffer)
    }

    /// Like `read_new`, but `None` if that would wait for the disk, or if there is no telling.
    fn read_cached(&self, offset: u64, bytes: usize) -> io::Result<Option<Vec<u8>>> {
        self.read_new(offset, bytes).map(Some)
    }

    /// A hint that these bytes will soon be read.
    fn read_ahead(&self, _: Range<u64>) {}

    /// A hint to read these bytes from the disk next time, and not from a cache.
    fn forget(&self, _: Range<u64>) {}

    /// Lengthens the file to `size` with zeros that take up space.
    fn allocate(&self, size: u64) -> io::Result<()> {
        write_zeros(self, self.size()?, size)
    }

    /// Waits while the disk takes the writes so far, so that a later `sync` is no burst. It promises nothing.
    fn write_back(&self) -> io::Result<()> {
        Ok(())
    }

    /// Like `write_back`, but it waits only for the writes before the last call, so the disk and the caller work at once.
    fn write_behind(&self) -> io::Result<()> {
        self.write_back()
    }
}

pub(crate) fn write_zeros(file: &(impl File + ?Sized), from: u64, to: u64) -> io::Result<()> {
    Pace::new(0).write_zeros(file, from, to)
}

pub(crate) fn is_zero(bytes: &[u8]) -> bool {
    bytes.chunks(SECTOR_BYTES).all(|sector| sector == &[0; SECTOR_BYTES][..sector.len()])
}

/// A pointer past the end of a file is damage, not a passing failure.
pub(crate) fn read_vec(file: &dyn File, name: &str, offset: u64, bytes: usize) -> crate::Result<Vec<u8>> {
    match file.read_new(offset, bytes) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
            Err(crate::Error::Damaged(format!("`{name}` ends before byte {}", offset + bytes as u64)))
        }
        result => Ok(result?),
    }
}
