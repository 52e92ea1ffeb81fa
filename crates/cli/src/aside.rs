//! Where `restore` keeps the store that it replaces: on the same volume, which the new store stays on too.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};

pub struct Aside {
    store: PathBuf,
    /// Beside the store; or inside it, if that is a link or may be a mount point.
    pub path: PathBuf,
}

impl Aside {
    pub fn of(store: &Path) -> Self {
        let is_no_mount_point = statx(CWD, store, AtFlags::empty(), StatxFlags::empty()).is_ok_and(|it| {
            (it.stx_attributes_mask - it.stx_attributes).contains(StatxAttributes::MOUNT_ROOT)
        });
        let stays = store.is_symlink() || !is_no_mount_point;
        let name = |number| format!("replaced-{number}");
        let mut paths =
            (1..).map(name).map(|name| if stays { store.join(name) } else { store.with_extension(name) });
        Self { path: paths.find(|path| !path.exists()).expect("the numbers never end"), store: store.into() }
    }

    pub fn take(&self) -> Result<()> {
        if !self.path.starts_with(&self.store) {
            return Ok(fs::rename(&self.store, &self.path)?);
        }
        DirBuilder::new().mode(0o700).create(&self.path)?;
        move_files(&self.store, &self.path)
    }

    /// Discards whatever the store has been given since.
    pub fn put_back(&self) -> Result<()> {
        if !self.path.starts_with(&self.store) {
            fs::remove_dir_all(&self.store)?;
            return Ok(fs::rename(&self.path, &self.store)?);
        }
        files_in(&self.store)?.iter().try_for_each(fs::remove_file)?;
        move_files(&self.path, &self.store)?;
        Ok(fs::remove_dir(&self.path)?)
    }
}

/// A store has no folders. Those are the volume's own, or stores that were replaced earlier.
fn files_in(folder: &Path) -> Result<Vec<PathBuf>> {
    let paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    Ok(paths.into_iter().filter(|path| !path.is_dir()).collect())
}

fn move_files(from: &Path, to: &Path) -> Result<()> {
    for path in files_in(from)? {
        fs::rename(&path, to.join(path.strip_prefix(from)?))?;
    }
    Ok(fs::File::open(to)?.sync_all()?)
}
