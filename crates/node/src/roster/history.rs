//! What a directory remembers of its roster, which tells an edit of the file from an old file.
//!
//! The node and the operator's commands both change it, under a lock. A command's change takes effect in one step,
//! when the roster's file is replaced: the history is first given what it becomes if the file has that text.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::Arc,
};

use anyhow::{Result, anyhow, ensure};
use serde::{Deserialize, Serialize};
use vatkeep_charter::Charter;
use vatkeep_wire::KernelId;

use super::{
    Withdrawn,
    amendments::Amendments,
    governed::{self, Mark},
};
use crate::{
    Config, Dir, PublicKey, Roster,
    files::{self, Replacement},
};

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
    /// Its earlier keys that a saved one has replaced, or the governors of a network which it has left.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    replaced: BTreeSet<PublicKey>,
    /// The directory was prepared by another copy, whose texts those are, and has had none of its own.
    #[serde(default)]
    is_prepared: bool,
    /// What a command was about to make of it. That holds if the file has the last of its texts, and otherwise never did.
    #[serde(default)]
    next: Option<Box<History>>,
    /// The digests that were on disk when it was last read or saved.
    #[serde(skip)]
    saved_digests: Vec<String>,
    /// What to tell the operator, if the file has gone back to an earlier text.
    #[serde(skip)]
    pub relapse: Option<String>,
    /// From the backups' file of keys.
    #[serde(skip)]
    earlier_keys: Vec<PublicKey>,
    /// It has a file of its own.
    #[serde(skip)]
    pub charter: Option<Arc<Charter>>,
    /// This kernel's.
    #[serde(skip)]
    pub(super) id: KernelId,
}

fn earlier_keys(dir: &Dir) -> Result<Vec<PublicKey>> {
    let present = dir.key()?.public();
    Ok(dir.earlier_identities()?.into_iter().map(|(key, _)| key).filter(|key| *key != present).collect())
}

impl History {
    /// Takes in any edit of the roster's file. Nothing is written.
    pub fn read(dir: &Dir, config: &Config) -> Result<Self> {
        Self::read_after(dir, config, Self::load(dir)?)?.with_charter(dir, config)
    }

    fn with_charter(mut self, dir: &Dir, config: &Config) -> Result<Self> {
        (self.charter, self.id) = (governed::file::load(dir)?.map(Arc::new), config.id);
        self.earlier_keys = earlier_keys(dir).unwrap_or_default();
        // These files may be older than the key.
        if let Some((charter, key)) = self.charter.as_ref().zip(dir.key().ok().map(|key| key.public()))
            && !self.file.members.iter().any(|member| member.keys.contains(&key))
            && charter.seats().iter().all(|(id, seat)| *id == config.id || !seat.has_had(key))
        {
            self.amendments.vouch(config.id, key);
        }
        Ok(self)
    }

    /// For a command that replaces the file. One that is missing or has a mistake in it counts as a relapse.
    pub fn read_to_replace(dir: &Dir, config: &Config) -> Option<Self> {
        Self::read(dir, config).map_or_else(
            |error| {
                Self { relapse: Some(format!("{error:#}")), ..Self::load(dir).ok()?? }
                    .with_charter(dir, config)
                    .ok()
            },
            Some,
        )
    }

    fn load(dir: &Dir) -> Result<Option<Self>> {
        let path = dir.roster_history_path();
        let saved: Option<Self> = files::exists(&path)?.then(|| files::read_toml(&path)).transpose()?;
        Ok(saved.map(|saved| Self { saved_digests: saved.digests.clone(), ..saved }))
    }

    fn beginning_with(file: Roster, digest: String) -> Self {
        Self {
            digests: vec![digest],
            amendments: Amendments::default(),
            file,
            key: None,
            replaced: BTreeSet::new(),
            earlier_keys: Vec::new(),
            is_prepared: false,
            next: None,
            saved_digests: Vec::new(),
            relapse: None,
            charter: None,
            id: KernelId::default(),
        }
    }

    fn read_after(dir: &Dir, config: &Config, saved: Option<Self>) -> Result<Self> {
        let path = dir.roster_path(config);
        let text = files::read_text(&path)?;
        let (file, digest) = (Roster::parse(&path, &text)?, digest(&text));
        let Some(mut history) = saved else { return Ok(Self::beginning_with(file, digest)) };
        if let Some(mut next) = history.next.take().filter(|next| next.digests.last() == Some(&digest)) {
            next.amendments.merge(&history.amendments);
            history = Self { saved_digests: history.saved_digests, ..*next };
        }
        // An only copy's file is rewritten with every change, so any other text of it is an edit.
        let may_be_stale = if config.copies.is_some() { history.digests.len() } else { 1 };
        let is_known = history.digests.iter().rev().take(may_be_stale).any(|known| *known == digest);
        if !is_known || (history.is_prepared && history.file == file) {
            governed::check_names(dir, &history.by_hand(), &file)?;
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
            history.take_text(file, digest);
        } else if (history.is_prepared || history.digests.last() != Some(&digest)) && history.file != file {
            history.relapse = Some(format!(
                "{} has gone back to an earlier version, which is not in force; put the newer one back, or, to go \
                 back on purpose, add a comment to it and run `vatkeep member reload`",
                path.display()
            ));
        }
        Ok(history)
    }

    fn take_text(&mut self, file: Roster, digest: String) {
        self.digests.push(digest);
        self.digests.drain(..self.digests.len().saturating_sub(REMEMBERED_FILES));
        (self.file, self.is_prepared) = (file, false);
    }

    /// What is `saved`, with all that a running kernel has in force. That may include edits which it could not save,
    /// and the next edit must be compared with the last of those.
    fn laid_over(&self, saved: Option<Self>) -> Self {
        let mut history = saved.unwrap_or_else(|| Self { relapse: None, ..self.clone() });
        if history.saved_digests == self.saved_digests {
            (history.digests, history.file) = (self.digests.clone(), self.file.clone());
            history.is_prepared = self.is_prepared;
        }
        history.amendments.merge(&self.amendments);
        history
    }

    /// Reads it, adds what is `known` and the `key` that this copy is to run with, and tries to save it. A disk that is
    /// too full for that must not keep a kernel from starting, or a key from being withdrawn.
    pub(crate) fn update(
        dir: &Dir,
        config: &Config,
        known: Option<&Self>,
        key: PublicKey,
    ) -> Result<(Self, Result<()>)> {
        let lock = lock(dir);
        let saved = Self::load(dir)?;
        let base = known.map_or_else(|| saved.clone(), |known| Some(known.laid_over(saved.clone())));
        let mut history = Self::read_after(dir, config, base)?;
        if history.key.replace(key).is_some_and(|before| before != key) {
            history.amendments.note_action(config, &format!("switched to key {key}"));
        }
        let is_saved =
            saved.is_some_and(|saved| Self { relapse: history.relapse.clone(), ..saved } == history);
        let saving = if is_saved { Ok(()) } else { lock.and_then(|_lock| history.save(dir)) };
        Ok((history.with_charter(dir, config)?, saving))
    }

    /// Adds this to what is saved, and leaves the roster's file unread: an edit of that waits for a reload.
    pub(crate) fn remember(&self, dir: &Dir) -> Result<()> {
        let _lock = lock(dir)?;
        self.laid_over(Self::load(dir)?).save(dir)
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
        let path = dir.roster_path(config);
        let _locks = (lock(dir)?, take_turn(&path).ok());
        let saved = Self::load(dir)?;
        // A file that is missing or has a mistake in it is about to be replaced.
        let history = match (Self::read_after(dir, config, saved.clone()), saved) {
            (Ok(history), _) | (Err(_), Some(history)) => history,
            (Err(_), None) => return after.save(&path),
        };
        let mut history = Self { next: None, ..history }.with_charter(dir, config)?;
        let unchanged = history.clone();
        let seen = seen.unwrap_or(&unchanged);
        let before = seen.in_force();
        let listed = before.owners();
        for (key, owner) in after.owners().into_iter().filter(|(key, _)| !listed.contains_key(key)) {
            ensure!(!history.is_retired(owner), "member {owner} has been retired, and can be given no key");
            let is_barred = history.amendments.is_withdrawn_since(&seen.amendments, key);
            ensure!(!is_barred, "{key} was withdrawn while this command ran, so nothing was changed");
        }
        let mut published = None;
        if let Some(charter) = &history.charter {
            governed::check_change(charter, &history.by_hand(), [&before, after], config.id)?;
            let own = before.member(config.id).zip(after.member(config.id));
            let own = own.filter(|(was, own)| was != own || before == *after);
            published = own
                .map(|(was, own)| governed::publish(charter, dir, &history.amendments, was, own))
                .transpose()?;
        }
        history.amendments.record(&before, after, withdrawn);
        // Whatever else a withdrawn key has added, or comes to add, is refused with it.
        let earlier = before.by_id();
        for member in after.members.iter().filter(|_| history.charter.is_some()) {
            if earlier.get(&member.id).is_some_and(|was| was.keys.iter().any(|it| !member.keys.contains(it)))
            {
                member.keys.iter().for_each(|key| history.amendments.vouch(member.id, *key));
            }
        }
        let mut in_force = history.by_hand();
        // A retirement is this kernel's alone, and others may share the file.
        for member in in_force.members.iter_mut().filter(|member| history.is_retired(member.id)) {
            member.keys.extend(history.file.member(member.id).iter().flat_map(|listed| &listed.keys));
        }
        in_force.check().map_err(|mistake| anyhow!("the roster cannot take this: {}", mistake.problem))?;
        let text = in_force.text()?;
        let replacement = Replacement::of_shared(&path, text.as_bytes(), 0o644)?;
        published.map_or(Ok(()), |charter| governed::file::save(dir, &charter))?;
        history.take_text(in_force, digest(&text));
        Self { next: Some(history.clone().into()), ..unchanged }.save(dir)?;
        replacement.commit()?;
        // The change is made. If this fails, whoever reads the history next comes to the same.
        drop(history.save(dir));
        Ok(())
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
        self.charter.as_ref().map_or(Ok(()), |charter| governed::file::save(dir, charter))?;
        let file = self.by_hand();
        file.save(&dir.roster_path(config))?;
        Self { is_prepared: true, file, ..self.clone() }.save(dir)
    }

    fn save(&mut self, dir: &Dir) -> Result<()> {
        files::write_toml(&dir.roster_history_path(), self)?;
        self.saved_digests.clone_from(&self.digests);
        Ok(())
    }

    /// Adds statements that have been checked. A running kernel takes them at its next reload.
    pub fn save_charter(dir: &Dir, charter: &Charter) -> Result<()> {
        governed::file::save(dir, charter)
    }

    /// The present key is safe elsewhere, so backups may be made for it alone. A running kernel heeds it at its next reload.
    pub fn drop_earlier_keys(dir: &Dir, config: &Config) -> Result<()> {
        let _lock = lock(dir)?;
        let mut history = Self::read(dir, config)?;
        history.replaced.extend(earlier_keys(dir)?);
        history.save(dir)
    }

    /// At a stopped kernel: what is in force becomes the operator's own roster, and the charter is forgotten.
    pub fn leave_network(dir: &Dir, config: &Config) -> Result<()> {
        let _locks = (dir.lock()?, lock(dir)?);
        let mut history = Self::read(dir, config)?;
        let (before, mut after, mark) = (history.by_hand(), history.in_force(), history.amendments.charter);
        // A suspended member is removed, so that its keys can come back with it.
        after.members.retain(|member| !member.keys.is_empty() || member.id == config.id);
        let seats = history.charter.iter().flat_map(|charter| charter.seats().values());
        let suspended = seats.clone().filter(|seat| seat.standing == vatkeep_charter::Standing::Suspended);
        let trusted = Vec::from_iter(suspended.map(|seat| {
            (seat.card.id, governed::trusted_keys(seat, before.member(seat.card.id), &history.amendments))
        }));
        history.amendments.record(&before, &after, Withdrawn::Stay);
        // The keys that added these are withdrawn next, and will be no warrant for them.
        trusted.into_iter().for_each(|(id, keys)| history.amendments.give(id, keys));
        seats.flat_map(|seat| &seat.withdrawn).for_each(|key| history.amendments.withdraw(*key));
        history.amendments.restores.values_mut().for_each(|is_vouched| *is_vouched = true);
        let earlier = dir.earlier_identities()?.into_iter().map(|(key, _)| key);
        history.replaced = earlier.filter(|key| history.is_replaced(*key)).collect();
        history.amendments.charter = Mark { left: mark.left + 1, ..Mark::default() };
        history.save(dir)?;
        history.charter.map_or(Ok(()), |_| governed::file::remove(dir))
    }

    pub fn in_force(&self) -> Roster {
        match &self.charter {
            Some(charter) => governed::roster(charter, self.by_hand(), &self.amendments, self.id),
            None => self.by_hand(),
        }
    }

    /// Whether the charter gives this kernel a key that was withdrawn here, and `key` could sign for that. Any change publishes it.
    pub fn has_unpublished_withdrawal(&self, key: PublicKey) -> bool {
        let seat = self.charter.as_ref().and_then(|charter| charter.seats().get(&self.id));
        let keys = seat.filter(|seat| seat.is_on_the_roster()).map_or(&[][..], |seat| &seat.card.keys);
        let is_withdrawn = |key: &PublicKey| self.amendments.is_withdrawn(*key);
        keys.contains(&key) && !is_withdrawn(&key) && keys.iter().any(is_withdrawn)
    }

    /// Whether, since this kernel had that key, a later one has been saved or governors have given it a new card.
    pub(crate) fn is_replaced(&self, key: PublicKey) -> bool {
        self.replaced.contains(&key) || self.charter.as_ref().is_some_and(|it| it.has_replaced(self.id, key))
    }

    /// Whether this kernel is known to have had a key that it has no more.
    pub(crate) fn has_changed_key(&self) -> bool {
        let seat = self.charter.as_ref().and_then(|charter| charter.seats().get(&self.id));
        seat.is_some_and(|seat| seat.generation > 0 || !seat.withdrawn.is_empty())
            || !self.replaced.is_empty()
            || self.amendments.has_former_key(self.id)
    }

    /// Whether an earlier key may be the only one that is kept elsewhere.
    pub(crate) fn has_unsaved_key(&self) -> bool {
        self.earlier_keys.iter().any(|key| !self.is_replaced(*key))
    }

    /// Without the charter.
    fn by_hand(&self) -> Roster {
        self.amendments.apply(&self.file)
    }

    /// What each member is called, and each former one whose name no other has.
    pub fn names(&self) -> BTreeMap<KernelId, String> {
        let present = self.in_force().members.into_iter().map(|member| (member.id, member.name));
        let seats = self.charter.iter().flat_map(|charter| charter.seats());
        let former = seats.map(|(id, seat)| (*id, seat.card.name.clone())).chain(self.amendments.names());
        let (mut names, mut taken) = (BTreeMap::new(), BTreeSet::new());
        for (id, name) in present.chain(former) {
            if !names.contains_key(&id) && taken.insert(name.clone()) {
                names.insert(id, name);
            }
        }
        names
    }

    pub fn was_removed(&self, id: KernelId) -> bool {
        self.amendments.is_removed(id)
    }

    pub fn is_retired(&self, id: KernelId) -> bool {
        self.amendments.retired.contains(&id)
    }

    /// The keys that `roster` lists in vain, of the members that could have them back.
    pub fn withdrawn_in<'a>(&self, roster: &'a Roster) -> Vec<(&'a str, PublicKey)> {
        let members = roster.members.iter().filter(|member| !self.is_retired(member.id));
        let keys = members.flat_map(|member| member.keys.iter().map(|&key| (&*member.name, key)));
        let seats = self.charter.iter().flat_map(|charter| charter.seats().values());
        let by_charter = BTreeSet::from_iter(seats.flat_map(|seat| &seat.withdrawn));
        keys.filter(|(_, key)| self.amendments.is_withdrawn(*key) || by_charter.contains(key)).collect()
    }
}

fn digest(text: &str) -> String {
    blake3::hash(text.as_bytes()).to_hex()[..16].to_owned()
}

/// Kernels that share a roster's file each have their own history and lock, so their commands lock the file itself.
fn take_turn(path: &Path) -> std::io::Result<File> {
    loop {
        let file = files::open_to_lock(path)?;
        file.lock()?;
        if file.metadata()?.ino() == path.metadata()?.ino() {
            return Ok(file);
        }
    }
}

fn lock(dir: &Dir) -> Result<File> {
    files::lock(&dir.roster_history_path().with_extension("lock"), File::lock)
}
