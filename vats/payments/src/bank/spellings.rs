//! Aliases that look alike. They lead to one account, and any that an earlier version let lead to two pay no one.
//!
//! Each key whose [skeleton](vatkeep_spelling::skeleton) is not itself is indexed under that. An entry stays when its alias goes.

use std::collections::BTreeSet;

use vatkeep_sdk::prelude::*;
use vatkeep_spelling::{are_one_key, fold};

use super::{
    Bank,
    aliases::{Holder, NO_ALIAS, key},
};
use crate::{MAX_TEXT_BYTES, for_now, refusal};

/// Most are ASCII, and need only be read.
const INDEXED_AT_ONCE: usize = 5000;

const CLASH: Alarm = Alarm::new(
    "alias_clash",
    "This alias looks like one that leads to another account, so it pays no one. Remove it with `remove_aliases`, and set the one that is to stay again.",
);

/// The key itself, if its skeleton would not fit in a map's key.
pub(super) fn skeleton(key: &str) -> String {
    Some(vatkeep_spelling::skeleton(key))
        .filter(|it| it.len() <= 4 * MAX_TEXT_BYTES)
        .unwrap_or_else(|| key.to_owned())
}

impl Bank {
    /// Has every alias indexed anew.
    pub(super) fn respell(&mut self) {
        (self.spelt, self.has_skeletons) = (Some(String::new()), true);
    }

    /// Goes through a slice of the aliases that earlier code set. Returns whether none was left.
    pub(super) fn index_spellings(&mut self) -> bool {
        let Some(after) = self.spelt.take() else { return true };
        let keys = self.aliases.iter_after(Some(&after)).take(page_of(INDEXED_AT_ONCE)).sliced();
        for key in Vec::from_iter(keys.map(|it| it.0)).into_iter().sliced() {
            let skeleton = skeleton(&key);
            if skeleton != key {
                self.spellings.insert(&(skeleton.clone(), key.clone()), &());
                self.review_clash(&skeleton);
            }
            self.spelt = Some(key);
        }
        self.spelt.is_none()
    }

    pub(super) fn check_is_spelt(&self) -> Result<()> {
        let behind = || for_now("unavailable", "the bank is still comparing its earlier aliases");
        self.spelt.is_none().then_some(()).ok_or_else(behind)
    }

    /// Whether any alias has a skeleton other than its key. At most banks none has, which spares a search for each row of a load.
    pub(super) fn has_spellings(&self) -> bool {
        self.spellings.iter().next().is_some()
    }

    /// Every key that may have this skeleton.
    pub(super) fn keys_spelt(&self, skeleton: &str) -> impl Iterator<Item = String> {
        let others = self.spellings.iter_from(&(skeleton.to_owned(), String::new()));
        let others = others.map_while(move |((its, key), ())| (its == skeleton).then_some(key));
        others.chain([skeleton.to_owned()])
    }

    pub(super) fn look_alikes(&self, skeleton: &str) -> Vec<(String, Holder)> {
        let with_holder = |key: String| self.aliases.get(&key).map(|holder| (key, holder));
        self.keys_spelt(skeleton).filter_map(with_holder).collect()
    }

    pub(super) fn was_set(&self, key: &String) -> bool {
        self.aliases.contains(key)
            || self.former_holders.iter_from(&(key.clone(), 0)).next().is_some_and(|(it, ())| it.0 == *key)
    }

    /// The other keys that it has had with the same letters. A letter that only looks the same may be meant for another word.
    pub(super) fn other_spellings(&self, key: &str, skeleton: &str) -> Vec<String> {
        let mut others = Vec::from_iter(self.keys_spelt(skeleton).filter(|it| it != key && self.was_set(it)));
        if !others.is_empty() {
            let letters = fold(key);
            others.retain(|it| fold(it) == letters);
        }
        others
    }

    /// The key of the alias that is meant. Another spelling counts only if no one else's could be meant.
    pub(super) fn key_of(&self, alias: &str) -> Result<String> {
        let key = key(alias)?;
        if self.aliases.contains(&key) {
            return Ok(key);
        }
        self.check_is_spelt()?;
        let mut others = self.other_spellings(&key, &skeleton(&key));
        if let Some(same) = others.iter().find(|it| are_one_key(it, &key) && self.aliases.contains(*it)) {
            return Ok(same.clone());
        }
        let are_in_force = || others.iter().all(|it| self.aliases.contains(it));
        let is_plain = !self.was_set(&key) && (others.len() == 1 || are_in_force());
        Ok(others.pop().filter(|_| is_plain).unwrap_or(key))
    }

    pub(super) fn has_clashes(&self) -> bool {
        !self.has_had_no_clash && self.clashes.iter().next().is_some()
    }

    pub(super) fn check_no_clash(&self, key: &str) -> Result<()> {
        match self.clashes.contains(key) {
            true => Err(refusal(NO_ALIAS, format!("that bank has two holders of `{key}`, and pays neither"))),
            false => Ok(()),
        }
    }

    /// For when a key with this skeleton has changed.
    pub(super) fn review_clash(&mut self, skeleton: &str) {
        let keys = Vec::from_iter(self.keys_spelt(skeleton));
        let holders = self.aliases.get_many(&keys);
        let is_clash = BTreeSet::from_iter(holders.iter().flatten().map(|it| it.0)).len() > 1;
        for (key, holder) in keys.iter().zip(holders) {
            if is_clash && holder.is_some() {
                self.has_had_no_clash = false;
                self.clashes.insert(key, &skeleton.to_owned());
                CLASH.raise(key);
            } else if self.clashes.remove(key).is_some() {
                CLASH.clear(key);
            }
        }
    }
}
