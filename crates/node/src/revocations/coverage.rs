//! Whether the lists that a restored store can read have all that happened to its URLs since its backup.
//!
//! A boot confirms nothing until its own copy's list has its [`Line::Led`], and each later line that is due. So that one
//! file is whole for that boot, and no copy of the file is known to be. The lists are whole if the files of the backup's
//! boot, and of every boot that the store has not accounted for, are among them.
//!
//! The copies that are left may never have heard of a boot. So each process of a copy counts as one, for any that it led.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    os::unix::fs::MetadataExt,
    time::UNIX_EPOCH,
};

use anyhow::{Result, ensure};

use super::{FILE, Line, UNLISTED, for_each_within};
use crate::{Dir, files};

/// Differs for each copy of the file, which it makes if there is none.
pub(super) fn list_id(dir: &Dir) -> Result<String> {
    let file = File::options().append(true).create(true).open(dir.path().join(FILE))?;
    let metadata = file.metadata()?;
    let born = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Ok(format!("{}.{}", metadata.ino(), born.unwrap_or_default().as_nanos()))
}

/// Fails if the file may lack a line.
pub(super) fn whole_list_id(dir: &Dir) -> Result<String> {
    ensure!(!files::exists(&dir.path().join(UNLISTED))?, "{FILE} may lack a line");
    list_id(dir)
}

/// What the lines say of boots.
#[derive(Default)]
pub(super) struct Coverage {
    /// Every boot that is named. One of an earlier release has no list.
    lists: BTreeMap<u64, Option<String>>,
    /// Those that have a [`Line::Listed`].
    listed: BTreeSet<u64>,
    /// Those that have a [`Line::Led`], each with its previous one.
    previous: BTreeMap<u64, Option<u64>>,
    /// What each [`Line::After`] says.
    ended: BTreeMap<u64, BTreeSet<u64>>,
    /// Those whose lists lack lines.
    holed: BTreeSet<u64>,
    /// By the boot of a restored store, those whose loss it has dealt with.
    settled: BTreeMap<u64, Vec<u64>>,
}

impl Coverage {
    pub fn read(dir: &Dir) -> Result<Self> {
        Self::read_within(dir, usize::MAX)
    }

    pub fn read_within(dir: &Dir, bytes: usize) -> Result<Self> {
        let mut coverage = Self::default();
        for_each_within(dir, bytes, |line| coverage.take(line))?;
        Ok(coverage)
    }

    fn take(&mut self, line: Line) {
        match line {
            Line::Led { boot, list, settles, previous } => {
                self.previous.insert(boot, previous);
                self.lists.insert(boot, list);
                self.settled.insert(boot, settles);
            }
            Line::KeptBy { process, list } => _ = self.lists.insert(process, Some(list)),
            Line::Holed(boots) => self.holed.extend(boots),
            Line::Listed(boot) => {
                self.lists.entry(boot).or_default();
                self.listed.insert(boot);
            }
            Line::After { boot, ended } => _ = self.ended.insert(boot, ended),
            Line::Follows { ends, .. } => {
                for (boot, _) in ends {
                    self.lists.entry(boot).or_default();
                }
            }
            _ => {}
        }
    }

    /// That release has no [`Line::Led`].
    pub fn is_of_0_7(&self, boot: u64) -> bool {
        self.listed.contains(&boot) && !self.previous.contains_key(&boot)
    }

    /// A store that 0.7 has restored has only such boots at first, whether or not they could write a line.
    fn boots_of_0_7(&self, history: &[u64]) -> BTreeSet<u64> {
        let first = history.iter().take_while(|boot| !self.previous.contains_key(boot));
        self.listed.iter().filter(|boot| self.is_of_0_7(**boot)).chain(first).copied().collect()
    }

    /// This boot, and those that are known to have ended before it.
    fn up_to(&self, boot: Option<u64>) -> BTreeSet<u64> {
        let previous = |boot: &u64| *self.previous.get(boot).filter(|_| !self.ended.contains_key(boot))?;
        let chain = Vec::from_iter(std::iter::successors(boot, previous));
        chain
            .last()
            .and_then(|first| self.ended.get(first))
            .into_iter()
            .flatten()
            .chain(&chain)
            .copied()
            .collect()
    }

    /// What the [`Line::After`] of a boot with this history must say, if it needs one.
    pub fn newly_ended(&self, history: &[u64]) -> Option<BTreeSet<u64>> {
        let mut ended = self.boots_of_0_7(history);
        ended.extend(history.iter().filter(|boot| !self.previous.contains_key(boot)));
        (!ended.is_subset(&self.up_to(history.last().copied()))).then_some(ended)
    }

    /// Those of these boots after which release 0.7 has not run. It can, on one of its own backups, and may then take back
    /// a URL and lose the line that says so. `history` is the store's own boots, in order.
    pub fn since_0_7(&self, mut boots: BTreeSet<u64>, history: &[u64]) -> BTreeSet<u64> {
        let of_0_7 = self.boots_of_0_7(history);
        boots.retain(|boot| of_0_7.is_empty() || of_0_7.is_subset(&self.up_to(Some(*boot))));
        boots
    }

    pub fn boots_listed_in(&self, list: &str) -> Vec<u64> {
        let listed = self.lists.iter().filter(|(_, its)| its.as_deref() == Some(list));
        listed.map(|(boot, _)| *boot).collect()
    }

    /// The boots that may have done something that neither the store nor the lists that were `read` have. `history` is
    /// the store's own boots, in order.
    pub fn unlisted(&self, history: &[u64], read: &BTreeSet<String>) -> Vec<u64> {
        let Some((&last, earlier)) = history.split_last() else { return Vec::new() };
        let mut boots = BTreeSet::from_iter(self.lists.keys().copied());
        let settled = history.iter().filter_map(|boot| self.settled.get(boot)).flatten();
        for boot in earlier.iter().chain(settled) {
            boots.remove(boot);
        }
        boots.insert(last);
        let is_read = |boot: &u64| matches!(self.lists.get(boot), Some(Some(list)) if read.contains(list));
        boots.retain(|boot| self.holed.contains(boot) || !is_read(boot));
        boots.into_iter().collect()
    }
}
