//! What can happen to a slot's disk.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use walkdir::WalkDir;

use crate::{Network, Slot};

/// The store takes a new or touched lock file or seal to mean that its files were copied.
fn is_mark(entry: &walkdir::DirEntry) -> bool {
    entry.file_name() == "lock" || entry.file_name() == "seal"
}

impl Network {
    /// Kills the process and empties its store.
    pub fn wipe(&self, slot: impl Into<Slot>) -> Result<()> {
        let slot = slot.into();
        self.kill(slot);
        fs::remove_dir_all(self.store_dir(slot))?;
        Ok(fs::create_dir(self.store_dir(slot))?)
    }

    /// The operator's explicit step: the next start begins a new incarnation, on whatever the store holds.
    pub fn new_incarnation(&self, slot: impl Into<Slot>) -> Result<()> {
        self.kernel_dir(slot).new_incarnation()
    }

    /// A crash-consistent image of the store, taken with the process paused.
    pub fn save_disk(&self, slot: impl Into<Slot>, image: &Path) -> Result<()> {
        let slot = slot.into();
        let running = self.pid(slot).filter(|&pid| !is_paused(pid));
        self.pause(slot);
        while running.is_some_and(|pid| !is_paused(pid)) {
            std::thread::sleep(Duration::from_millis(1));
        }
        let copied = mirror(&self.store_dir(slot), image);
        if running.is_some() {
            self.resume(slot);
        }
        copied
    }

    /// Kills the process and puts an image's bytes back into the same files, as a disk that rolls back would.
    pub fn roll_back_disk(&self, slot: impl Into<Slot>, image: &Path) -> Result<()> {
        let slot = slot.into();
        self.kill(slot);
        mirror(image, &self.store_dir(slot))
    }

    /// The space that the store takes up.
    pub fn disk_bytes(&self, slot: impl Into<Slot>) -> Result<u64> {
        let store = self.store_dir(slot);
        fs::metadata(&store)?;
        // A running kernel may remove a file between its listing and its measuring.
        let files = WalkDir::new(store).into_iter().filter_map(|entry| entry.ok()?.metadata().ok());
        Ok(files.map(|file| file.blocks() * 512).sum())
    }
}

/// A thread in the middle of a write stops only when that returns.
fn is_paused(pid: u32) -> bool {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let mut stats = threads.filter_map(|thread| fs::read_to_string(thread.path().join("stat")).ok());
    stats.all(|stat| stat.rsplit_once(") ").is_none_or(|(_, state)| state.starts_with(['T', 't', 'Z', 'X'])))
}

/// Makes `to` equal `from`, but for its lock file and seal. Files that are in both keep their inodes.
fn mirror(from: &Path, to: &Path) -> Result<()> {
    for entry in WalkDir::new(from) {
        let entry = entry?;
        let target = to.join(entry.path().strip_prefix(from)?);
        if entry.file_type().is_dir() {
            fs::create_dir_all(target)
        } else if is_mark(&entry) && target.exists() {
            Ok(())
        } else {
            fs::copy(entry.path(), target).map(drop)
        }?;
    }
    for entry in WalkDir::new(to).contents_first(true) {
        let entry = entry?;
        if !is_mark(&entry) && !from.join(entry.path().strip_prefix(to)?).exists() {
            if entry.file_type().is_dir() {
                fs::remove_dir(entry.path())
            } else {
                fs::remove_file(entry.path())
            }?;
        }
    }
    Ok(())
}
