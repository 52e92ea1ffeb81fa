//! Backup files. One holds the kernel's secrets, so only its owner can read it; it appears whole or not at all.

use std::{
    fs::File,
    io::{BufReader, BufWriter},
    os::fd::AsRawFd,
    path::Path,
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, linkat, open};
use tempfile::NamedTempFile;
use vatkeep_store::{Disk, Options, PacedFile, RealDisk, Store};

use crate::{Dir, boot, files};

/// Backs up a kernel that is not running. This is also how the last of three copies is brought back: restore its
/// backup, and start it with two empty copies.
pub fn backup_stopped(dir: &Dir, to: &Path) -> Result<()> {
    let (_config, _stopped) = (dir.config()?, dir.lock()?);
    let disk = Arc::new(RealDisk::open(dir.store_path())?);
    write(to, |file| Store::backup_stopped(disk, Options::default(), file))
}

pub(crate) fn write(
    to: &Path,
    fill: impl FnOnce(BufWriter<PacedFile>) -> vatkeep_store::Result<u64>,
) -> Result<()> {
    ensure!(!to.exists(), "{} already exists", to.display());
    let write = || -> Result<()> {
        let fill = |file: &File| -> Result<()> {
            fill(BufWriter::new(PacedFile::new(file.try_clone()?)))?;
            Ok(file.sync_all()?)
        };
        // A file with no name goes with a process that is killed. Not every file system has them.
        let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
        if let Ok(file) = open(files::parent(to), flags, Mode::RUSR | Mode::WUSR).map(File::from) {
            fill(&file)?;
            linkat(CWD, format!("/proc/self/fd/{}", file.as_raw_fd()), CWD, to, AtFlags::SYMLINK_FOLLOW)?;
        } else {
            let file = NamedTempFile::new_in(files::parent(to))?;
            fill(file.as_file())?;
            file.persist_noclobber(to)?;
        }
        files::sync_parent(to)
    };
    write().with_context(|| format!("cannot back up to {}", to.display()))
}

/// Fills a stopped kernel's empty store from a backup. At its next start the kernel answers no one until its peers
/// have confirmed that nothing happened after the backup, unless [`Dir::new_incarnation`] is called first.
pub fn restore(dir: &Dir, backup: &Path) -> Result<()> {
    let from = File::open(backup).with_context(|| format!("cannot read {}", backup.display()))?;
    restore_with(dir, |disk, options| Ok(Store::restore(disk, options, BufReader::new(from))?))
}

/// Like [`restore`], from whatever `fill` reads.
pub fn restore_with(dir: &Dir, fill: impl FnOnce(Arc<dyn Disk>, Options) -> Result<()>) -> Result<()> {
    let (config, _stopped) = (dir.config()?, dir.lock()?);
    let disk = Arc::new(RealDisk::open(dir.store_path())?);
    fill(disk.clone(), Options::default())?;
    let usable = boot::check(&config, &Store::open(disk.clone(), Options::default())?);
    let usable = usable.with_context(|| format!("cannot restore that into {}", dir.store_path().display()));
    usable.or_else(|error| Store::erase(&*disk).map_err(Into::into).and(Err(error)))?;
    // Ending the backup's incarnation is a separate decision, made after the restore.
    dir.cancel_new_incarnation()
}

#[cfg(test)]
mod tests {
    use std::{fs, io::Write};

    #[test]
    fn a_backup_that_is_under_way_has_no_file_for_a_crash_to_leave() {
        let dir = tempfile::tempdir_in("/dev/shm").unwrap();
        let to = dir.path().join("backup");
        super::write(&to, |mut file| {
            file.write_all(b"whole").and_then(|()| file.flush())?;
            assert_eq!(fs::read_dir(&dir).unwrap().count(), 0);
            Ok(5)
        })
        .unwrap();
        assert_eq!(fs::read(to).unwrap(), b"whole");
    }
}
