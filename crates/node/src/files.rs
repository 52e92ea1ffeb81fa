//! Reading and writing the files of a kernel's directory. A write is atomic and synced; a mistake in a file that
//! people edit names its line and key, and never quotes the file.

use std::{
    fs::{self, File, Permissions},
    io::Write,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
use rustix::process::geteuid;
use serde::{Serialize, de::DeserializeOwned};
use tempfile::NamedTempFile;

/// As many as Linux follows.
const MAX_LINKS: usize = 40;

/// Unlike [`Path::exists`], it does not take a failure to look for an absence.
pub fn exists(path: &Path) -> Result<bool> {
    path.try_exists().with_context(|| format!("cannot look for {}", path.display()))
}

/// Reads UTF-8 text, with or without a byte-order mark.
pub fn read_text(path: &Path) -> Result<String> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let text = bytes.strip_prefix(b"\xef\xbb\xbf").unwrap_or(&bytes);
    String::from_utf8(text.to_vec())
        .map_err(|_| anyhow!("{} is not UTF-8 text; save it as UTF-8", path.display()))
}

/// Root may let a group read a secret, which is how one is mounted for another user.
fn is_private(mode: u32, owner: u32, reader: u32) -> bool {
    mode & if owner == 0 && reader != 0 { 0o037 } else { 0o077 } == 0
}

/// Reads a file that others may not see.
pub fn read_secret(path: &Path) -> Result<String> {
    let text = read_text(path)?;
    let metadata = fs::metadata(path)?;
    if !is_private(metadata.mode(), metadata.uid(), geteuid().as_raw()) {
        bail!("{0} holds a secret, but others can use it; run `chmod 600 {0}`", path.display());
    }
    Ok(text)
}

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    parse_toml(path, &read_text(path)?)
}

/// `path` is only for messages.
pub fn parse_toml<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T> {
    let describe = |error: &toml::de::Error, key: String| {
        let place =
            error.span().map(|span| format!(", line {}", line_of(text, span.start))).unwrap_or_default();
        anyhow!("{}{place}{key}: {}", path.display(), error.message())
    };
    let document = toml::Deserializer::parse(text).map_err(|error| {
        let line = error.span().and_then(|span| text.lines().nth(line_of(text, span.start) - 1));
        let is_unseen = |c: &char| !c.is_ascii() && c.is_whitespace() || "\u{200b}\u{feff}".contains(*c);
        let unseen = line.unwrap_or_default().chars().find(is_unseen);
        let hint = unseen.map(|c| format!(", which has the special space U+{:04X}", c as u32));
        describe(&error, hint.unwrap_or_default())
    })?;
    serde_path_to_error::deserialize(document).map_err(|error| {
        let key = error.path().iter().next().map(|_| format!(", key `{}`", error.path()));
        describe(error.inner(), key.unwrap_or_default())
    })
}

fn line_of(text: &str, offset: usize) -> usize {
    1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count()
}

/// A value that has the right type but cannot work. `key` is a path such as `member.2.name`.
#[derive(Debug, thiserror::Error)]
#[error("key `{key}`: {problem}")]
pub struct Mistake {
    pub key: String,
    pub problem: String,
}

impl Mistake {
    pub fn new(key: impl Into<String>, problem: impl Into<String>) -> Self {
        Self { key: key.into(), problem: problem.into() }
    }

    /// Adds the file, and the line of the key or of the nearest table that holds it.
    pub fn locate(self, path: &Path, text: &str) -> anyhow::Error {
        let mut offset = 0;
        if let Ok(document) = toml::de::DeTable::parse(text) {
            let root = toml::de::DeValue::Table(document.into_inner());
            let mut value = &root;
            for step in self.key.split('.') {
                let Some(next) =
                    step.parse::<usize>().map_or_else(|_| value.get(step), |index| value.get(index))
                else {
                    break;
                };
                (offset, value) = (next.span().start, next.get_ref());
            }
        }
        anyhow!("{}, line {}, {self}", path.display(), line_of(text, offset))
    }
}

pub fn write_toml(path: &Path, value: &impl Serialize) -> Result<()> {
    write_file(path, toml::to_string(value)?.as_bytes(), 0o644)
}

/// Replaces a file that only this program writes. A hard link to it is someone's snapshot, and keeps the old text.
pub fn write_file(path: &Path, bytes: &[u8], mode: u32) -> Result<()> {
    Replacement::new(path, bytes, mode)?.commit()
}

/// A file's next text, synced beside it. Whatever could refuse it has been tried, so several can be made ready
/// before any takes effect. A symbolic link stays, and its target is replaced.
#[must_use]
pub struct Replacement {
    next: NamedTempFile,
    target: PathBuf,
}

impl Replacement {
    /// For a file that people provide or share, whose other names must not be left with the old text.
    pub fn of_shared(path: &Path, bytes: &[u8], mode: u32) -> Result<Self> {
        if let Ok(found) = statx(CWD, path, AtFlags::empty(), StatxFlags::NLINK) {
            let path = path.display();
            ensure!(
                !found.stx_attributes.contains(StatxAttributes::MOUNT_ROOT),
                "cannot write {path} in one step, since it is a mount point; edit it by hand, or mount its directory"
            );
            ensure!(
                found.stx_nlink <= 1,
                "cannot write {path} in one step, since it has another hard link; edit it by hand, or use a symbolic link"
            );
        }
        Self::new(path, bytes, mode)
    }

    /// The file never has wider permissions than `mode`.
    fn new(path: &Path, bytes: &[u8], mode: u32) -> Result<Self> {
        let write = || -> Result<Self> {
            let target = follow(path)?;
            let mut next = NamedTempFile::new_in(parent(&target))?;
            next.write_all(bytes)?;
            next.as_file().set_permissions(Permissions::from_mode(mode))?;
            next.as_file().sync_all()?;
            Ok(Self { next, target })
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn commit(self) -> Result<()> {
        let Self { next, target } = self;
        next.persist(&target).with_context(|| format!("cannot write {}", target.display()))?;
        sync_parent(&target).with_context(|| format!("{} is written, but not synced", target.display()))
    }
}

/// Unlike [`fs::canonicalize`], it also follows a link to a file that is yet to be made.
fn follow(path: &Path) -> Result<PathBuf> {
    let mut path = path.to_owned();
    for _ in 0..MAX_LINKS {
        if !path.is_symlink() {
            return Ok(path);
        }
        path = parent(&path).join(path.read_link()?);
    }
    bail!("its symbolic links go round in a circle")
}

/// NFS gives an exclusive lock only on a file that is open for writing, and a shared one only if it is for reading.
pub(crate) fn open_to_lock(path: &Path) -> std::io::Result<File> {
    File::options().read(true).write(true).open(path).or_else(|_| File::open(path))
}

/// Waits for a lock, which lasts until the file is closed. Another user may have made the file.
pub fn lock(path: &Path, take: fn(&File) -> std::io::Result<()>) -> Result<File> {
    let create = |_| {
        File::options()
            .read(true)
            .append(true)
            .create(true)
            .open(path)
            .and_then(|file| file.set_permissions(Permissions::from_mode(0o644)).map(|()| file))
    };
    let file = open_to_lock(path).or_else(create);
    file.and_then(|file| take(&file).map(|()| file))
        .with_context(|| format!("cannot lock {}", path.display()))
}

pub(crate) fn sync_parent(path: &Path) -> Result<()> {
    Ok(File::open(parent(path))?.sync_all()?)
}

pub(crate) fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use super::{File, is_private, lock};

    #[test]
    fn a_lock_is_open_both_ways_as_nfs_needs_whether_or_not_it_is_new() {
        let folder = tempfile::tempdir().unwrap();
        for _ in 0..2 {
            let mut file = lock(&folder.path().join("lock"), File::lock).unwrap();
            file.read_to_end(&mut Vec::new()).unwrap();
            file.write_all(b"x").unwrap();
        }
    }

    #[test]
    fn only_root_may_share_a_secret_and_only_for_a_group_to_read() {
        assert!(is_private(0o600, 7, 7) && is_private(0o440, 0, 7) && is_private(0o640, 0, 7));
        for (mode, owner, reader) in [(0o640, 7, 7), (0o640, 0, 0), (0o660, 0, 7), (0o644, 0, 7)] {
            assert!(!is_private(mode, owner, reader));
        }
    }
}
