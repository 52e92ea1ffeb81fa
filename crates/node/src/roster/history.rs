//! What a directory remembers of its roster, which tells an edit of the file from an old file.
//!
//! It is kept from the time that a kernel has copies. The node and the operator's commands both change it, under a lock.

use std::fs::File;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::{Withdrawn, amendments::Amendments};
use crate::{Config, Dir, PublicKey, Roster, files};

const REMEMBERED_FILES: usize = 1000;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct History {
    /// Of each text that the roster's file has had, oldest first.
    digests: Vec<String>,
    pub(crate) amendments: Amendments,
    /// What the last of them said.
    pub(crate) file: Roster,
    /// What to tell the operator, if the file has gone back to an earlier text.
    #[serde(skip)]
    pub relapse: Option<String>,
    #[serde(skip)]
    is_kept: bool,
}

impl History {
    /// Takes in any edit of the roster's file. Nothing is written.
    pub fn read(dir: &Dir, config: &Config) -> Result<Self> {
        Self::read_after(dir, config, Self::load(dir)?)
    }

    fn load(dir: &Dir) -> Result<Option<Self>> {
        let path = dir.roster_history_path();
        path.exists().then(|| files::read_toml(&path)).transpose()
    }

    fn read_after(dir: &Dir, config: &Config, saved: Option<Self>) -> Result<Self> {
        let path = dir.roster_path(config);
        let text = files::read_text(&path)?;
        let (file, digest) =
            (Roster::parse(&path, &text)?, blake3::hash(text.as_bytes()).to_hex()[..16].to_owned());
        let Some(mut history) = saved else {
            let (amendments, is_kept) = (Amendments::default(), config.copies.is_some());
            return Ok(Self { digests: vec![digest], amendments, file, relapse: None, is_kept });
        };
        history.is_kept = true;
        if !history.digests.contains(&digest) {
            history.amendments.record(&history.file, &file, Withdrawn::Stay);
            history.digests.push(digest);
            history.digests.drain(..history.digests.len().saturating_sub(REMEMBERED_FILES));
            history.file = file;
        } else if history.digests.last() != Some(&digest) && history.file != file {
            history.relapse = Some(format!(
                "{} has gone back to an earlier version, which is not in force; put the newer one back, or, to go \
                 back on purpose, add a comment to it and run `vatkeep member reload`",
                path.display()
            ));
        }
        Ok(history)
    }

    /// Reads it, adds `known`, and saves it.
    pub(crate) fn update(dir: &Dir, config: &Config, known: &Amendments) -> Result<Self> {
        let _lock = lock(dir, config)?;
        let saved = Self::load(dir)?;
        let mut history = Self::read_after(dir, config, saved.clone())?;
        history.amendments.merge(known);
        history.is_kept |= !known.is_empty();
        if saved.is_none_or(|saved| {
            (&saved.digests, &saved.amendments) != (&history.digests, &history.amendments)
        }) {
            history.save(dir)?;
        }
        Ok(history)
    }

    /// Adds `known` to what is saved, and leaves the roster's file unread: an edit of that waits for a reload.
    pub(crate) fn remember(dir: &Dir, config: &Config, known: &Amendments) -> Result<()> {
        let _lock = lock(dir, config)?;
        let mut history = Self::load(dir)?.map_or_else(|| Self::read_after(dir, config, None), Ok)?;
        history.amendments.merge(known);
        history.is_kept = true;
        history.save(dir)
    }

    /// An operator's change from `before` to `after`, which a running kernel takes at its next reload.
    pub fn change(
        dir: &Dir,
        config: &Config,
        before: &Roster,
        after: &Roster,
        withdrawn: Withdrawn,
    ) -> Result<()> {
        after.check()?;
        let _lock = lock(dir, config)?;
        let path = dir.roster_path(config);
        let saved = Self::load(dir)?;
        if saved.is_none() && config.copies.is_none() {
            return after.save(&path);
        }
        // A file that is missing or has a mistake in it is about to be replaced.
        let mut history = match (Self::read_after(dir, config, saved.clone()), saved) {
            (Ok(history), _) | (Err(_), Some(history)) => history,
            (Err(_), None) => return after.save(&path),
        };
        history.amendments.record(before, after, withdrawn);
        history.is_kept = true;
        history.save(dir)?;
        history.in_force().save(&path)?;
        Self::read_after(dir, config, Some(history))?.save(dir)
    }

    fn save(&self, dir: &Dir) -> Result<()> {
        if self.is_kept { files::write_toml(&dir.roster_history_path(), self) } else { Ok(()) }
    }

    pub fn in_force(&self) -> Roster {
        self.amendments.apply(&self.file)
    }

    /// The keys that `roster` lists in vain.
    pub fn withdrawn_in<'a>(&self, roster: &'a Roster) -> Vec<(&'a str, PublicKey)> {
        let keys =
            roster.members.iter().flat_map(|member| member.keys.iter().map(|&key| (&*member.name, key)));
        keys.filter(|&(_, key)| self.amendments.is_withdrawn(key)).collect()
    }
}

/// A kernel that has never had copies needs none, and gets no file for it.
fn lock(dir: &Dir, config: &Config) -> Result<Option<File>> {
    let path = dir.roster_history_path().with_extension("lock");
    let take =
        || File::open(&path).or_else(|_| File::create(&path)).and_then(|file| file.lock().map(|()| file));
    let is_needed = config.copies.is_some() || dir.roster_history_path().exists();
    is_needed.then(take).transpose().with_context(|| format!("cannot lock {}", path.display()))
}
