//! What tells a store's own directory from a copy of it.
//!
//! Files copied to a new place have new inodes and birth times, and hard links to them are in a new directory. Files
//! copied over the old ones have neither, and their times say no more than they do after `chmod`. So the directory has
//! a seal: an empty file with space set aside past its end. Any copy over it frees that space, and no change of mode,
//! owner or links does. A broken seal is replaced by one with a new time.
//!
//! Where there can be no seal, the lock file's time of change stands in for it, as it did in format 1. That takes
//! `chmod` for a copy. Device numbers are left out: they can change at a reboot.

use std::{
    fs::{self, Metadata},
    io,
    os::unix::fs::MetadataExt,
    path::Path,
    time::UNIX_EPOCH,
};

use super::{
    Identity,
    real::{LOCK, find, open_private},
};
use crate::{store::STATE_FILE, sum::xxh3_128, tree::ROWS_FILE};

pub(super) const SEAL: &str = "seal";
/// More than any file's attributes take up.
const SEAL_BYTES: u64 = 32 << 10;
/// A file is made under this name, and then renamed.
pub(super) const UNFINISHED: &str = "unfinished";

pub(super) fn read(directory: &Path) -> io::Result<Identity> {
    let metadata = |name| fs::metadata(directory.join(name));
    let (lock, state, rows) = (metadata(LOCK)?, metadata(STATE_FILE)?, metadata(ROWS_FILE)?);
    let files = [state.ino(), born(&state).unwrap_or(0), rows.ino(), born(&rows).unwrap_or(0)];
    let with_files = |marks: &[u64]| {
        xxh3_128(&marks.iter().chain(&files).flat_map(|mark| mark.to_le_bytes()).collect::<Vec<_>>()) | 1
    };
    let (former, home) = (with_files(&[lock.ctime() as u64, lock.ctime_nsec() as u64]), metadata(".")?);
    let present = find(&directory.join(SEAL))?.filter(is_intact).map_or(former, |seal| {
        // A container's layered file system renumbers its directories.
        let home = born(&home).unwrap_or(home.ino());
        with_files(&[seal.mtime() as u64, seal.mtime_nsec() as u64, home])
    });
    Ok(Identity { present, former })
}

fn born(metadata: &Metadata) -> Option<u64> {
    Some(metadata.created().ok()?.duration_since(UNIX_EPOCH).ok()?.as_nanos() as u64)
}

fn is_intact(seal: &Metadata) -> bool {
    seal.len() == 0 && seal.blocks() * 512 >= SEAL_BYTES
}

/// Replaces a missing or broken seal, if the file system can hold one and has room.
pub(super) fn seal(directory: &Path) -> io::Result<()> {
    if find(&directory.join(SEAL))?.is_some_and(|seal| is_intact(&seal)) {
        return Ok(());
    }
    let unfinished = directory.join(UNFINISHED);
    if make_seal(&unfinished).unwrap_or(false) {
        fs::rename(unfinished, directory.join(SEAL))?;
        fs::File::open(directory)?.sync_all()?;
    }
    Ok(())
}

/// Returns whether it holds, and would break, on this file system.
#[cfg(target_os = "linux")]
fn make_seal(path: &Path) -> io::Result<bool> {
    let file = open_private(path)?;
    let set_aside = || rustix::fs::fallocate(&file, rustix::fs::FallocateFlags::KEEP_SIZE, 0, SEAL_BYTES);
    set_aside()?;
    file.set_len(0)?;
    let breaks = !is_intact(&file.metadata()?);
    set_aside()?;
    // The file system's own clock ticks too slowly to tell two seals apart.
    file.set_modified(std::time::SystemTime::now())?;
    file.sync_all()?;
    Ok(breaks && is_intact(&file.metadata()?))
}

#[cfg(not(target_os = "linux"))]
fn make_seal(_: &Path) -> io::Result<bool> {
    Ok(false)
}

/// Replaces a file that has other hard links with a copy of it. Returns whether it had any.
pub(super) fn unshare(directory: &Path, name: &str) -> io::Result<bool> {
    let (path, unfinished) = (directory.join(name), directory.join(UNFINISHED));
    let metadata = fs::metadata(&path)?;
    if !metadata.is_file() || metadata.nlink() == 1 {
        return Ok(false);
    }
    // It may be a link too.
    let _ = fs::remove_file(&unfinished);
    let mut copy = open_private(&unfinished)?;
    io::copy(&mut fs::File::open(&path)?, &mut copy)?;
    copy.sync_all()?;
    fs::rename(unfinished, path)?;
    fs::File::open(directory)?.sync_all()?;
    Ok(true)
}
