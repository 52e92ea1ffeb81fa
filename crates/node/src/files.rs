//! Reading and writing the files of a kernel's directory. A write is atomic and synced; a mistake in a file that
//! people edit names its line and key, and never quotes the file.

use std::{
    fs::{self, File, Permissions},
    io::Write,
    os::unix::fs::PermissionsExt,
    path::Path,
};

use anyhow::{Context, Result, anyhow, bail};
use serde::{Serialize, de::DeserializeOwned};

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

/// Reads a file that only its owner may see.
pub fn read_secret(path: &Path) -> Result<String> {
    let text = read_text(path)?;
    if fs::metadata(path)?.permissions().mode() & 0o077 != 0 {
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
    let document = toml::Deserializer::parse(text).map_err(|error| describe(&error, String::new()))?;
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

/// Replaces a file in one step. It never has wider permissions than `mode`.
pub fn write_file(path: &Path, bytes: &[u8], mode: u32) -> Result<()> {
    let write = || -> Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(parent(path))?;
        file.write_all(bytes)?;
        file.as_file().set_permissions(Permissions::from_mode(mode))?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        sync_parent(path)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

pub(crate) fn sync_parent(path: &Path) -> Result<()> {
    Ok(File::open(parent(path))?.sync_all()?)
}

pub(crate) fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
