//! What a directory remembers of its roster, which tells an edit of the file from an old file.
//!
//! The node and the operator's commands both change it, under a lock.

use std::fs::File;

use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, Serialize};
use vatkeep_wire::KernelId;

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
    /// The key that this copy last ran with.
    #[serde(default)]
    key: Option<PublicKey>,
    /// The directory was prepared by another copy, whose texts those are, and has had none of its own.
    #[serde(default)]
    is_prepared: bool,
    /// What to tell the operator, if the file has gone back to an earlier text.
    #[serde(skip)]
    pub relapse: Option<String>,
}

impl History {
    /// Takes in any edit of the roster's file. Nothing is written.
    pub fn read(dir: &Dir, config: &Config) -> Result<Self> {
        Self::read_after(dir, config, Self::load(dir)?)
    }

    fn load(dir: &Dir) -> Result<Option<Self>> {
        let path = dir.roster_history_path();
        files::exists(&path)?.then(|| files::read_toml(&path)).transpose()
    }

    fn read_after(dir: &Dir, config: &Config, saved: Option<Self>) -> Result<Self> {
        let path = dir.roster_path(config);
        let text = files::read_text(&path)?;
        let (file, digest) =
            (Roster::parse(&path, &text)?, blake3::hash(text.as_bytes()).to_hex()[..16].to_owned());
        let Some(mut history) = saved else {
            return Ok(Self {
                digests: vec![digest],
                amendments: Amendments::default(),
                file,
                key: None,
                is_prepared: false,
                relapse: None,
            });
        };
        // An only copy's file is rewritten with every change, so any other text of it is an edit.
        let may_be_stale = if config.copies.is_some() { history.digests.len() } else { 1 };
        let is_known = history.digests.iter().rev().take(may_be_stale).any(|known| *known == digest);
        if !is_known || (history.is_prepared && history.file == file) {
            let is_first = std::mem::take(&mut history.is_prepared);
            // A prepared copy's first text may give it its own way to a peer, which is no move of that peer.
            for was in history.file.members.iter_mut().filter(|_| is_first) {
                file.member(was.id).inspect(|member| was.addresses.clone_from(&member.addresses));
            }
            history.amendments.record(&history.file, &file, Withdrawn::Stay);
            // The file need not have listed the keys that other copies added.
            let had_keys = |id| history.file.member(id).is_some_and(|was| !was.keys.is_empty());
            for member in file.members.iter().filter(|member| member.keys.is_empty() && had_keys(member.id)) {
                history.amendments.lock_out(&file, member.id);
            }
            history.digests.push(digest);
            history.digests.drain(..history.digests.len().saturating_sub(REMEMBERED_FILES));
            history.file = file;
        } else if (history.is_prepared || history.digests.last() != Some(&digest)) && history.file != file {
            history.relapse = Some(format!(
                "{} has gone back to an earlier version, which is not in force; put the newer one back, or, to go \
                 back on purpose, add a comment to it and run `vatkeep member reload`",
                path.display()
            ));
        }
        Ok(history)
    }

    /// Reads it, adds `known` and the `key` that this copy is to run with, and saves it.
    pub(crate) fn update(dir: &Dir, config: &Config, known: &Amendments, key: PublicKey) -> Result<Self> {
        let _lock = lock(dir)?;
        let saved = Self::load(dir)?;
        let mut history = Self::read_after(dir, config, saved.clone())?;
        history.amendments.merge(known);
        if history.key.replace(key).is_some_and(|before| before != key) {
            history.amendments.note_action(config, &format!("switched to key {key}"));
        }
        if saved.is_none_or(|saved| {
            (&saved.digests, &saved.amendments, saved.key)
                != (&history.digests, &history.amendments, history.key)
        }) {
            history.save(dir)?;
        }
        Ok(history)
    }

    /// Adds `known` to what is saved, and leaves the roster's file unread: an edit of that waits for a reload.
    pub(crate) fn remember(dir: &Dir, config: &Config, known: &Amendments) -> Result<()> {
        let _lock = lock(dir)?;
        let mut history = Self::load(dir)?.map_or_else(|| Self::read_after(dir, config, None), Ok)?;
        history.amendments.merge(known);
        history.save(dir)
    }

    /// An operator's change, from the roster that they had `seen` to `after`. Only that difference is recorded, so whatever
    /// has changed meanwhile stands. A running kernel takes it at its next reload.
    pub fn change(
        dir: &Dir,
        config: &Config,
        seen: Option<&Self>,
        after: &Roster,
        withdrawn: Withdrawn,
    ) -> Result<()> {
        after.check()?;
        let _lock = lock(dir)?;
        let path = dir.roster_path(config);
        let saved = Self::load(dir)?;
        // A file that is missing or has a mistake in it is about to be replaced.
        let mut history = match (Self::read_after(dir, config, saved.clone()), saved) {
            (Ok(history), _) | (Err(_), Some(history)) => history,
            (Err(_), None) => return after.save(&path).and_then(|()| Self::read(dir, config)?.save(dir)),
        };
        let seen = seen.unwrap_or(&history).clone();
        let before = seen.in_force();
        let listed = before.owners();
        for (key, owner) in after.owners().into_iter().filter(|(key, _)| !listed.contains_key(key)) {
            ensure!(!history.is_retired(owner), "member {owner} has been retired, and can be given no key");
            let is_barred = history.amendments.is_withdrawn_since(&seen.amendments, key);
            ensure!(!is_barred, "{key} was withdrawn while this command ran, so nothing was changed");
        }
        history.amendments.record(&before, after, withdrawn);
        let mut in_force = history.in_force();
        // A retirement is this kernel's alone, and others may share the file.
        for member in in_force.members.iter_mut().filter(|member| history.is_retired(member.id)) {
            member.keys.extend(history.file.member(member.id).iter().flat_map(|listed| &listed.keys));
        }
        in_force.check().map_err(|mistake| anyhow!("the roster cannot take this: {}", mistake.problem))?;
        history.save(dir)?;
        in_force.save(&path)?;
        // What was just written is no edit: it differs from the last text by changes that are recorded already.
        history.file = in_force;
        Self::read_after(dir, config, Some(history))?.save(dir)
    }

    /// Leaves a member no key, for good. The roster's file is left as it is, since other kernels may share it.
    pub fn lock_out(dir: &Dir, config: &Config, id: KernelId) -> Result<()> {
        let _lock = lock(dir)?;
        let mut history = Self::read(dir, config)?;
        history.amendments.retire(&history.file, id);
        history.save(dir)
    }

    /// Gives a new copy's directory all that this one knows.
    pub fn copy_to(&self, dir: &Dir, config: &Config) -> Result<()> {
        let file = self.in_force();
        file.save(&dir.roster_path(config))?;
        Self { is_prepared: true, file, ..self.clone() }.save(dir)
    }

    fn save(&self, dir: &Dir) -> Result<()> {
        files::write_toml(&dir.roster_history_path(), self)
    }

    pub fn in_force(&self) -> Roster {
        self.amendments.apply(&self.file)
    }

    pub fn is_retired(&self, id: KernelId) -> bool {
        self.amendments.retired.contains(&id)
    }

    /// The keys that `roster` lists in vain, of the members that could have them back.
    pub fn withdrawn_in<'a>(&self, roster: &'a Roster) -> Vec<(&'a str, PublicKey)> {
        let members = roster.members.iter().filter(|member| !self.is_retired(member.id));
        let keys = members.flat_map(|member| member.keys.iter().map(|&key| (&*member.name, key)));
        keys.filter(|&(_, key)| self.amendments.is_withdrawn(key)).collect()
    }
}

fn lock(dir: &Dir) -> Result<File> {
    let path = dir.roster_history_path().with_extension("lock");
    let file = File::open(&path).or_else(|_| File::create(&path));
    file.and_then(|file| file.lock().map(|()| file))
        .with_context(|| format!("cannot lock {}", path.display()))
}
