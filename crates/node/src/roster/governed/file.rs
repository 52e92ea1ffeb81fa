//! `roster.charter`: the statements that this copy has taken, in order.
//!
//! Each line is a checksum and the JSON of some statements, so a change costs only its own bytes. A last line that fails its
//! checksum was being written when the power went, and is left out.

use std::{
    fs::File,
    os::unix::fs::{FileExt, MetadataExt},
    path::PathBuf,
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use vatkeep_charter::{Charter, Signed};

use crate::{Dir, files};

fn path(dir: &Dir) -> PathBuf {
    dir.path().join("roster.charter")
}

fn frame(json: &[u8]) -> Vec<u8> {
    [&blake3::hash(json).to_hex().as_bytes()[..16], b" ", json, b"\n"].concat()
}

/// Also returns the length of its whole lines.
fn read(dir: &Dir) -> Result<Option<(Charter, u64)>> {
    let path = path(dir);
    if !files::exists(&path)? {
        return Ok(None);
    }
    let bytes = std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let damaged =
        || format!("{} is damaged; move it away, and `vatkeep join` with a new invitation", path.display());
    let (mut statements, mut length) = (Vec::new(), 0);
    for line in bytes.split_inclusive(|&byte| byte == b'\n') {
        let Some(json) = line.get(17..line.len() - 1).filter(|json| frame(json) == line) else {
            ensure!(length + line.len() == bytes.len(), damaged());
            break;
        };
        let later = || format!("{} was written by a later release", path.display());
        statements.extend(serde_json::from_slice::<Vec<Signed>>(json).with_context(later)?);
        length += line.len();
    }
    Ok(Some((Charter::recall(statements).ok().with_context(damaged)?, length as u64)))
}

pub fn load(dir: &Dir) -> Result<Option<Charter>> {
    Ok(read(dir)?.map(|(charter, _)| charter))
}

/// What the file held after a save. It need not be read again while its stamp is the same.
pub struct Saved {
    charter: Arc<Charter>,
    stamp: Stamp,
}

/// The file's length, its inode, and when that last changed.
type Stamp = (u64, u64, i64, i64);

fn stamp(dir: &Dir) -> Option<Stamp> {
    path(dir).metadata().ok().map(|it| (it.len(), it.ino(), it.ctime(), it.ctime_nsec()))
}

/// Adds whatever the file lacks.
pub fn save(dir: &Dir, charter: &Charter) -> Result<()> {
    save_after(dir, Arc::new(charter.clone()), None).map(drop)
}

pub fn save_after(dir: &Dir, charter: Arc<Charter>, last: Option<Saved>) -> Result<Option<Saved>> {
    let path = path(dir);
    let _lock = files::lock(&path.with_extension("charter.lock"), File::lock)?;
    let saved = match last.filter(|last| Some(last.stamp) == stamp(dir)) {
        Some(last) => Some((last.charter, last.stamp.0)),
        None => read(dir)?.map(|(charter, length)| (Arc::new(charter), length)),
    };
    let is_saved = |digest, signed: &Signed| {
        saved
            .as_ref()
            .and_then(|it| it.0.find(digest))
            .is_some_and(|it| std::ptr::eq(it.0, signed) || it.0 == signed)
    };
    let lacking = charter.statements().filter(|&(digest, signed)| !is_saved(digest, signed));
    let lacking = Vec::from_iter(lacking.map(|(_, signed)| signed));
    let line = frame(&serde_json::to_vec(&lacking)?);
    if let Some((saved, length)) = &saved {
        ensure!(saved.network() == charter.network(), "{} belongs to another network", path.display());
        let append = |file: File| {
            file.set_len(*length)?;
            file.write_all_at(&line, *length)?;
            file.sync_data()
        };
        if !lacking.is_empty() || stamp(dir).is_some_and(|it| it.0 != *length) {
            let written = File::options().write(true).open(&path).and_then(append);
            written.with_context(|| format!("cannot write {}", path.display()))?;
        }
    } else {
        files::write_file(&path, &line, 0o644)?;
    }
    Ok(stamp(dir).map(|stamp| Saved { charter: charter.clone(), stamp }))
}

pub fn remove(dir: &Dir) -> Result<()> {
    std::fs::remove_file(path(dir))?;
    files::sync_parent(&path(dir))
}
