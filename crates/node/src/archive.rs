//! `[archive]` in `kernel.toml`, and the files beside it.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use vatkeep_archive::{Archive, Credentials, Key, Place, S3, Time};

use crate::{
    Dir,
    address::check_url,
    files::{self, Mistake},
};

const KEY_FILE: &str = "archive.key";
const CREDENTIALS_FILE: &str = "archive.credentials";
pub(crate) const END_FILE: &str = "archive.end";
const BEHIND_FILE: &str = "archive.behind";
const UNSET_FILE: &str = "archive.unset";
const DEFAULT_KEEP_DAYS: u32 = 7;

#[derive(Clone, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveSettings {
    /// A directory, or `s3://BUCKET/PREFIX`.
    pub place: String,
    pub endpoint: Option<String>,
    pub region: Option<String>,
    /// PEM certificates to trust in place of the system's.
    pub ca: Option<PathBuf>,
    pub keep_days: Option<u32>,
}

impl ArchiveSettings {
    pub fn keep(&self) -> Duration {
        Duration::from_hours(24) * self.keep_days.unwrap_or(DEFAULT_KEEP_DAYS)
    }

    /// With the prefix.
    pub fn bucket(&self) -> Option<(&str, &str)> {
        let path = self.place.strip_prefix("s3://")?;
        Some(path.split_once('/').unwrap_or((path, "")))
    }

    pub(crate) fn check(&self) -> Result<(), Mistake> {
        let mistake = |key: &str, problem: &str| Err(Mistake::new(format!("archive.{key}"), problem));
        let is_word = |text: &str| {
            !text.is_empty()
                && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte))
        };
        match (self.bucket(), &self.endpoint) {
            _ if self.keep_days == Some(0) => mistake("keep_days", "it is at least 1"),
            (None, _) if self.place.is_empty() || self.place.contains("://") => {
                mistake("place", "it is a directory's path, or s3://BUCKET/PREFIX")
            }
            (None, None) if self.region.is_none() && self.ca.is_none() => Ok(()),
            (None, _) => {
                mistake("place", "a directory has no endpoint, region or ca; a bucket starts with s3://")
            }
            (Some((bucket, _)), _) if !is_word(bucket) => mistake("place", "it names no bucket"),
            (Some(_), None) => mistake("endpoint", "a bucket needs its store's address, as https://HOST"),
            _ if !self.region.as_deref().is_none_or(is_word) => mistake("region", "that is no region's name"),
            (Some(_), Some(endpoint)) => check_url(endpoint).or_else(|problem| mistake("endpoint", &problem)),
        }
    }

    pub fn open(&self, dir: &Dir, kernel: vatkeep_wire::KernelId) -> Result<Archive> {
        let archive = Archive::open(self.locate(dir, None)?, read_key(dir)?, kernel)?;
        Ok(archive.noting_its_end_in(dir.path().join(END_FILE)))
    }

    pub(crate) fn connect(&self, dir: &Dir, kernel: vatkeep_wire::KernelId) -> Result<Archive> {
        let archive = Archive::unlabelled(self.locate(dir, None)?, read_key(dir)?, kernel)?;
        Ok(archive.noting_its_end_in(dir.path().join(END_FILE)))
    }

    /// Makes the archive and its key, unless they exist, and saves any new `credentials` once they have worked.
    /// Returns whether the archive is new.
    pub fn prepare(&self, dir: &Dir, credentials: Option<Credentials>) -> Result<bool> {
        self.check()?;
        let (place, kernel) = (self.locate(dir, credentials.clone())?, dir.config()?.id);
        if let Place::Directory { path, .. } = &place {
            std::fs::create_dir_all(path)?;
        }
        let is_new = !Archive::exists(place.clone())?;
        if is_new && !files::exists(&dir.path().join(KEY_FILE))? {
            files::write_file(&dir.path().join(KEY_FILE), Key::generate().to_text().as_bytes(), 0o600)?;
        }
        (if is_new { Archive::create } else { Archive::open })(place, read_key(dir)?, kernel)?;
        if let Some(credentials) = credentials.filter(|_| self.bucket().is_some()) {
            files::write_file(
                &dir.path().join(CREDENTIALS_FILE),
                toml::to_string(&credentials)?.as_bytes(),
                0o600,
            )?;
        }
        Ok(is_new)
    }

    fn locate(&self, dir: &Dir, credentials: Option<Credentials>) -> Result<Place> {
        let Some((bucket, prefix)) = self.bucket() else {
            return Ok(Place::Directory {
                path: dir.path().join(&self.place),
                kernel_store: dir.store_path(),
            });
        };
        Ok(Place::S3(S3 {
            endpoint: self.endpoint.clone().context("it has no endpoint")?,
            region: self.region.clone().unwrap_or_else(|| "us-east-1".into()),
            bucket: bucket.into(),
            prefix: prefix.into(),
            credentials: credentials.map_or_else(|| read_credentials(dir), Ok)?,
            authorities: self.ca.as_ref().map(|path| files::read_text(&dir.path().join(path))).transpose()?,
        }))
    }
}

impl Dir {
    /// Notes the operator's wish apart from `kernel.toml`, which other tools may replace.
    pub fn want_archive(&self, is_wanted: bool) -> Result<()> {
        let [end, unset] = [END_FILE, UNSET_FILE].map(|name| self.path().join(name));
        if is_wanted && files::exists(&unset)? {
            std::fs::remove_file(&unset)?;
        }
        let note = if is_wanted { end } else { unset };
        if files::exists(&note)? { Ok(()) } else { files::write_file(&note, b"", 0o600) }
    }

    /// `None` if nothing has been said here.
    pub(crate) fn wants_archive(&self) -> Option<bool> {
        let has = |name| self.path().join(name).exists();
        if has(UNSET_FILE) { Some(false) } else { has(END_FILE).then_some(true) }
    }

    /// If the archive was further behind than is promised when this copy last sent to it.
    pub fn archive_lacks_since(&self) -> Result<Option<Time>> {
        let path = self.path().join(BEHIND_FILE);
        let text = files::exists(&path)?.then(|| files::read_text(&path)).transpose()?;
        Ok(text.and_then(|text| text.parse().ok()))
    }

    pub(crate) fn note_archive_lacks(&self, since: Option<Time>) -> Result<()> {
        let path = self.path().join(BEHIND_FILE);
        match since {
            Some(since) => files::write_file(&path, since.to_string().as_bytes(), 0o600),
            None if files::exists(&path)? => Ok(std::fs::remove_file(path)?),
            None => Ok(()),
        }
    }

    /// For another copy of this kernel.
    pub fn share_archive_secrets(&self, with: &Self) -> Result<()> {
        for name in [KEY_FILE, CREDENTIALS_FILE] {
            if files::exists(&self.path().join(name))? {
                let secret = files::read_secret(&self.path().join(name))?;
                files::write_file(&with.path().join(name), secret.as_bytes(), 0o600)?;
            }
        }
        Ok(())
    }
}

fn read_key(dir: &Dir) -> Result<Key> {
    let path = dir.path().join(KEY_FILE);
    ensure!(
        files::exists(&path)?,
        "its key is missing; put the one that it was made with in {}",
        path.display()
    );
    files::read_secret(&path)?.parse().with_context(|| path.display().to_string())
}

fn read_credentials(dir: &Dir) -> Result<Credentials> {
    let path = dir.path().join(CREDENTIALS_FILE);
    ensure!(
        files::exists(&path)?,
        "there are no credentials for it in {}; run `vatkeep archive set` with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY set",
        path.display()
    );
    files::parse_toml(&path, &files::read_secret(&path)?)
}
