//! Whether the lists that a restored store can read have all that happened to its URLs since its backup.
//!
//! A boot confirms nothing until its own copy's list has its [`Line::Led`], and each later line that is due. So that one
//! file is whole for that boot, and no copy of the file is known to be. The lists are whole if the files of the backup's
//! boot, and of every boot that the store has not accounted for, are among them.
//!
//! The copies that are left may never have heard of a boot. But each boot that has served knows all those before it, so only
//! the last that is known needs the files of its other copies too: any of them may have led next.
//!
//! A pinned URL [stands](Coverage::standing) if each boot whose file is lacking had ended before the boot that pinned it.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    os::unix::fs::MetadataExt,
    time::UNIX_EPOCH,
};

use anyhow::{Result, ensure};
use vatkeep_kernel::Standing;

use super::{FILE, Line, UNLISTED, for_each};
use crate::{Dir, files};

/// Differs for each copy of the file, which it makes if there is none.
pub(crate) fn list_id(dir: &Dir) -> Result<String> {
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
    /// Every boot that is named. One of release 0.7 has no list.
    lists: BTreeMap<u64, Option<String>>,
    /// The list of each [`Line::KeptBy`].
    processes: BTreeMap<u64, String>,
    /// Those that have a [`Line::Listed`].
    listed: BTreeSet<u64>,
    /// Those that have a [`Line::Led`], each with its previous one.
    previous: BTreeMap<u64, Option<u64>>,
    /// Each one's last [`Line::Beside`]. One of an early 0.8 has none.
    copies: BTreeMap<u64, (u64, BTreeMap<u64, Option<String>>)>,
    /// What each [`Line::After`] says.
    ended: BTreeMap<u64, BTreeSet<u64>>,
    /// Those that were named before the first deed, and what each [`Line::Follows`] of one names.
    before_deeds: BTreeSet<u64>,
    has_deed: bool,
    /// Those whose lists lack lines.
    holed: BTreeSet<u64>,
    /// By the boot of a restored store, those whose loss it has dealt with.
    settled: BTreeMap<u64, Vec<u64>>,
    /// What each [`Line::Lacked`] says.
    lacked: BTreeMap<u64, Vec<u64>>,
    unheard: BTreeSet<u64>,
    heard: BTreeSet<u64>,
}

impl Coverage {
    pub fn read(dir: &Dir) -> Result<Self> {
        let mut coverage = Self::default();
        for_each(dir, |line| coverage.take(line))?;
        Ok(coverage)
    }

    fn name(&mut self, boot: u64) -> &mut Option<String> {
        self.before_deeds.extend((!self.has_deed).then_some(boot));
        self.lists.entry(boot).or_default()
    }

    pub fn take(&mut self, line: Line) {
        match line {
            Line::Led { boot, list, settles, previous } => {
                previous.inspect(|previous| _ = self.name(*previous));
                *self.name(boot) = list;
                self.previous.insert(boot, previous);
                self.settled.insert(boot, settles);
            }
            Line::Beside { boot, turn, lists } => {
                self.name(boot);
                if self.copies.get(&boot).is_none_or(|(last, _)| *last < turn) {
                    self.copies.insert(boot, (turn, lists));
                }
            }
            Line::KeptBy { process, list } => _ = self.processes.insert(process, list),
            Line::Holed(boots) => self.holed.extend(boots),
            Line::Listed(boot) => {
                self.name(boot);
                self.listed.insert(boot);
            }
            Line::After { boot, ended } => {
                ended.iter().chain([&boot]).for_each(|boot| _ = self.name(*boot));
                self.ended.entry(boot).or_default().extend(ended);
            }
            Line::Follows { boot, ends } => {
                let is_early = self.before_deeds.contains(&boot);
                for (boot, _) in ends {
                    self.name(boot);
                    self.before_deeds.extend(is_early.then_some(boot));
                }
            }
            Line::Deed(_) | Line::Sealed(..) => self.has_deed = true,
            Line::Unheard(boot) => _ = self.unheard.insert(boot),
            Line::Heard(boot) => _ = self.heard.insert(boot),
            Line::Lacked(boot, boots) => _ = self.lacked.insert(boot, boots),
            _ => {}
        }
    }

    /// The boots that have yet to be told of another copy's list.
    pub fn unheard(&self) -> BTreeSet<u64> {
        &self.unheard - &self.heard
    }

    /// That release has no [`Line::Led`]. A store that it has restored has only such boots at first, whether or not they
    /// could write a line.
    fn boots_of_0_7(&self, history: &[u64]) -> BTreeSet<u64> {
        let has_not_led = |boot: &&u64| !self.previous.contains_key(boot);
        self.listed
            .iter()
            .filter(has_not_led)
            .chain(history.iter().take_while(has_not_led))
            .copied()
            .collect()
    }

    fn is_of_early_0_8(&self, boot: &u64) -> bool {
        self.previous.contains_key(boot) && !self.copies.contains_key(boot)
    }

    fn boots_of_early_0_8(&self) -> impl Iterator<Item = &u64> {
        self.previous.keys().filter(|boot| self.is_of_early_0_8(boot))
    }

    /// Those that are known to have ended before one of these began.
    fn before(&self, boots: impl IntoIterator<Item = u64>) -> BTreeSet<u64> {
        let (mut found, mut next) = (BTreeSet::new(), Vec::from_iter(boots));
        while let Some(boot) = next.pop() {
            let previous = self.previous.get(&boot).into_iter().flatten();
            next.extend(
                previous.chain(self.ended.get(&boot).into_iter().flatten()).filter(|it| found.insert(**it)),
            );
        }
        found
    }

    /// A deed of an early 0.8 names no boot, so only the file's order tells which boots of 0.7 came before it.
    fn before_undated_deeds(&self, history: &[u64]) -> BTreeSet<u64> {
        let earlier = history.iter().rev().skip_while(|boot| !self.before_deeds.contains(boot));
        self.before_deeds
            .iter()
            .chain(earlier)
            .filter(|boot| !self.previous.contains_key(boot))
            .copied()
            .collect()
    }

    /// What the [`Line::After`] of a boot with this history says.
    pub fn newly_ended(&self, boot: u64, history: &[u64]) -> BTreeSet<u64> {
        let mut known = self.before(history.last().copied());
        known.extend(history.last().into_iter().chain([&boot]));
        let named = self.lists.keys().chain(history);
        named.filter(|boot| !known.contains(boot)).copied().collect()
    }

    /// For the deeds that this boot listed. `history` is the store's own boots, in order.
    pub fn standing(&self, boot: Option<u64>, history: &[u64]) -> Standing {
        let ended = boot.map_or_else(|| self.before_undated_deeds(history), |boot| self.before([boot]));
        let heard_all = self.settled.iter().filter(|(restore, _)| !self.unheard.contains(restore));
        // If such a process may have led since, a restore also lacks the boot that it may have followed. An early 0.8 does not say.
        let settled =
            BTreeSet::from_iter(ended.iter().chain(&boot).filter_map(|it| self.settled.get(it)).flatten());
        let is_excused = |(restore, lacked): &(&u64, &Vec<u64>)| {
            let has_ended = |it| ended.contains(it) || settled.contains(it) && !self.is_of_early_0_8(restore);
            !lacked.is_empty() && lacked.iter().all(has_ended)
        };
        let excused = heard_all.chain(&self.lacked).filter(is_excused);
        Standing {
            is_void: !self.boots_of_0_7(history).is_subset(&ended),
            are_sketches_void: self.boots_of_early_0_8().any(|boot| !ended.contains(boot)),
            excused: excused.map(|(restore, _)| restore).chain(&ended).copied().collect(),
            undecided: self
                .unheard()
                .into_iter()
                .filter(|restore| !self.lacked.contains_key(restore))
                .collect(),
        }
    }

    pub fn boots_listed_in(&self, list: &str) -> Vec<u64> {
        let boots = self.lists.iter().filter(|(_, its)| its.as_deref() == Some(list)).map(|(boot, _)| boot);
        let processes = self.processes.iter().filter(|(_, its)| *its == list).map(|(process, _)| process);
        boots.chain(processes).copied().collect()
    }

    /// The list that this boot knew its copy to keep, or else the last boot before it that knew of one.
    fn list_of_copy(&self, boot: u64, copy: u64) -> Option<&String> {
        let chain =
            std::iter::successors(Some(boot), |boot| *self.previous.get(boot)?).take(self.lists.len());
        chain.map_while(|boot| self.copies.get(&boot)?.1.get(&copy)).find_map(Option::as_ref)
    }

    /// The boots that may have done something that neither the store nor the lists that were `read` have, or may have been
    /// followed by one that has. `history` is the store's own boots, in order.
    pub fn unlisted(&self, history: &[u64], read: &BTreeSet<String>) -> Vec<u64> {
        let (last, earlier) = history.split_last().map_or((None, history), |(last, rest)| (Some(last), rest));
        let settled = history.iter().filter_map(|boot| self.settled.get(boot)).flatten();
        let mut dealt_with = BTreeSet::from_iter(earlier.iter().chain(settled));
        last.map(|last| dealt_with.remove(last));

        // A boot that has served vouches for those before it, but for any that a restore lacked.
        let lacked = BTreeSet::from_iter(self.settled.values().flatten().copied());
        let followed = self.before(self.ended.keys().copied());
        let is_read = |list: Option<&String>| list.is_some_and(|list| read.contains(list));
        let lost = self.processes.iter().filter(|(it, list)| self.holed.contains(it) || !is_read(Some(list)));
        let lost = Vec::from_iter(lost.map(|(process, _)| process).filter(|it| !dealt_with.contains(it)));
        let are_copies_read = |boot: &u64| match self.copies.get(boot) {
            Some(_) if followed.contains(boot) && !lacked.contains(boot) => true,
            Some((_, lists)) => lists.keys().all(|copy| is_read(self.list_of_copy(*boot, *copy))),
            None => followed.contains(boot) || lost.is_empty(),
        };
        let boots = self.lists.keys().chain(last).filter(|boot| {
            let own = self.lists.get(boot).and_then(Option::as_ref);
            self.holed.contains(boot) || !is_read(own) || !are_copies_read(boot)
        });
        let may_any_have_led =
            self.boots_of_early_0_8().any(|it| !followed.contains(it) && !dealt_with.contains(it));
        let processes = lost.iter().copied().filter(|process| may_any_have_led || lacked.contains(process));
        let all = boots.chain(processes).filter(|it| !dealt_with.contains(it));
        BTreeSet::from_iter(all.copied()).into_iter().collect()
    }
}
