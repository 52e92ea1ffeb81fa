//! The operators' keys, in `operators.toml`.
//!
//! The list is not in the store, since it is needed when no copy leads and must not go back with a backup. Copies merge
//! theirs instead, and a withdrawal wins every merge. A change is done once all but one have saved it, and a copy
//! answers an operator only after it has merged with another. So none serves an operator whose withdrawal is done.

use std::{cmp::Reverse, fs::File, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use vatkeep_api::{
    Code, Error,
    admin::{AdminAnswer, AdminRequest},
    operators::Pass,
};
use vatkeep_gateway::BoxFuture;

use super::{Caller, refusal};
use crate::{
    Dir, PublicKey,
    files::{self, Mistake, Replacement},
    shared::{Condition, Shared, lock},
};

pub(super) const FILE: &str = "operators.toml";
const HEADING: &str = "# Change this with `vatkeep operator`. To delete an entry does not withdraw it.\n";
const MAX_NAME_BYTES: usize = 64;
const MERGE_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Clone, Default, PartialEq, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Passes {
    #[serde(default, rename = "operator")]
    pub all: Vec<Pass>,
}

impl Passes {
    /// A name has no space, so that it cannot be taken for anyone else that the record names.
    pub fn new(mut all: Vec<Pass>) -> Result<Self, Mistake> {
        for (index, pass) in all.iter_mut().enumerate() {
            let is_allowed = |c: char| c.is_alphanumeric() || "-_.@".contains(c);
            if !(1..=MAX_NAME_BYTES).contains(&pass.name.len()) || !pass.name.chars().all(is_allowed) {
                let problem =
                    format!("an operator's name has 1 to {MAX_NAME_BYTES} letters, digits or any of - _ . @");
                return Err(Mistake::new(format!("operator.{index}.name"), problem));
            }
            let key = pass.key.parse::<PublicKey>();
            pass.key = key
                .map_err(|error| Mistake::new(format!("operator.{index}.key"), error.to_string()))?
                .to_string();
        }
        let mut passes = Self::default();
        passes.merge(&Self { all });
        Ok(passes)
    }

    pub fn load(dir: &Dir) -> Result<Self> {
        let path = dir.path().join(FILE);
        let text = if files::exists(&path)? { files::read_text(&path)? } else { String::new() };
        Self::new(files::parse_toml::<Self>(&path, &text)?.all)
            .map_err(|mistake| mistake.locate(&path, &text))
    }

    /// Merges these into the directory's. This blocks.
    pub fn save(&self, dir: &Dir) -> Result<()> {
        if !Self::load(dir)?.merge(self) {
            return Ok(());
        }
        let _lock = files::lock(&dir.path().join(FILE).with_extension("lock"), File::lock)?;
        let mut saved = Self::load(dir)?;
        let before = saved.all.clone();
        saved.merge(self);
        for pass in &saved.all {
            if before.iter().any(|was| was.key == pass.key && pass.role < was.role) {
                dir.list_lower_role(pass)?;
            }
        }
        let text = HEADING.to_owned() + &toml::to_string(&saved)?;
        Replacement::of_shared(&dir.path().join(FILE), text.as_bytes(), 0o644)?.commit()
    }

    /// Returns whether anything changed.
    fn merge(&mut self, other: &Self) -> bool {
        let (before, rank) =
            (self.all.clone(), |it: &Pass| (it.withdrawn, it.changes, Reverse(it.role), it.name.clone()));
        self.all.extend_from_slice(&other.all);
        self.all.sort_by_cached_key(|pass| (pass.key.clone(), Reverse(rank(pass))));
        self.all.dedup_by(|next, first| next.key == first.key);
        self.all != before
    }

    pub(super) fn in_force(&self, key: PublicKey) -> Option<&Pass> {
        let key = key.to_string();
        self.all.iter().find(|pass| pass.key == key && !pass.withdrawn)
    }

    pub(super) fn keys_in_force(&self) -> Vec<PublicKey> {
        self.all.iter().filter(|pass| !pass.withdrawn).filter_map(|pass| pass.key.parse().ok()).collect()
    }

    /// What taking these in does, for the record of actions.
    pub fn describe(&self) -> impl Iterator<Item = String> {
        self.all.iter().map(|Pass { name, key, role, withdrawn, .. }| match withdrawn {
            true => format!("withdraw operator {name} with key {key}"),
            false => format!("give operator {name} with key {key} the role {role}"),
        })
    }
}

/// Whether, by the other copies' answers, a change is at one of any two copies, and at more than this one.
fn is_widely_saved(answers: &[Option<bool>]) -> bool {
    let saved = answers.iter().filter(|answer| **answer == Some(true)).count();
    saved > 0 && answers.len() - saved <= 1
}

impl Shared {
    pub fn operators(&self) -> Vec<Pass> {
        self.office.passes.borrow().all.clone()
    }

    /// They are in force at once, even if they cannot be saved.
    async fn take_passes(self: &Arc<Self>, passes: &Passes) -> Result<()> {
        if self.office.passes.send_if_modified(|known| known.merge(passes)) {
            self.mailbox.send(crate::mailbox::Input::Reloaded);
        }
        let (dir, known) = (self.dir.clone(), self.office.passes.borrow().clone());
        let saved = self.side.spawn_blocking(move || known.save(&dir)).await?;
        let text = |error| format!("a change to the operators is not saved at this copy: {error:#}");
        self.alarm(Condition::Operators, saved.as_ref().err().map(text));
        saved
    }

    /// Gives whether that copy has saved the result, if it answers.
    fn merge_with(self: Arc<Self>, copy: u64) -> BoxFuture<Option<bool>> {
        Box::pin(async move {
            let ours = AdminRequest::Operators(self.office.passes.borrow().all.clone());
            let AdminAnswer::Operators { all, shortfall } =
                self.clone().ask_copy(copy, ours, MERGE_PATIENCE).await?
            else {
                return None;
            };
            // A failure has raised an alarm.
            drop(self.take_passes(&Passes::new(all).ok()?).await);
            Some(shortfall.is_none())
        })
    }

    fn merge_with_each(self: &Arc<Self>) -> JoinSet<Option<bool>> {
        let mut merges = JoinSet::new();
        for copy in self.other_copies() {
            merges.spawn_on(self.clone().merge_with(copy), &self.side);
        }
        merges
    }

    /// Whether it has no other copy, or none that has been filled yet.
    fn is_alone(&self) -> bool {
        let copies = lock(&self.figures).copies.upgrade();
        let voters = copies.map(|copies| copies.status().copies.iter().filter(|copy| copy.voter).count());
        lock(&self.copies).is_none() || self.is_serving() && voters == Some(1)
    }

    /// Learns of every withdrawal that is done. The caller's own ends its connection before this returns.
    pub(super) async fn confirm_passes(self: &Arc<Self>) -> Result<(), Error> {
        let mut merges = self.merge_with_each();
        while !self.is_alone() {
            match merges.join_next().await {
                Some(Ok(Some(_))) => break,
                Some(_) => {}
                None => {
                    let why = "this copy reaches no other, so it cannot tell who is still an operator; try another copy";
                    return Err(Error::refused(Code::Unavailable, why));
                }
            }
        }
        tokio::task::yield_now().await;
        Ok(())
    }

    /// Returns whether both copies have saved the result.
    pub(super) async fn merge_both_ways(self: &Arc<Self>, copy: u64) -> bool {
        self.clone().merge_with(copy).await == Some(true)
            && self.take_passes(&Passes::default()).await.is_ok()
    }

    pub(super) async fn change_passes(
        self: &Arc<Self>,
        caller: &Caller,
        by: &str,
        changes: Vec<Pass>,
    ) -> Result<AdminAnswer, Error> {
        let changes = Passes::new(changes).map_err(|mistake| refusal(mistake.problem))?;
        let saved = match caller {
            Caller::Copy => self.take_passes(&changes).await,
            Caller::Operator(key) if changes.all.iter().any(|pass| pass.key == key.to_string()) => {
                return Err(refusal(
                    "no one changes the key that they are using; ask another admin, or the kernel's owner",
                ));
            }
            _ if changes.all.is_empty() => {
                self.confirm_passes().await.map_err(|error| anyhow::anyhow!(error.message))
            }
            _ => self.spread_passes(by, &changes).await,
        };
        let shortfall = saved.err().map(|error| format!("{error:#}"));
        Ok(AdminAnswer::Operators { all: self.office.passes.borrow().all.clone(), shortfall })
    }

    async fn spread_passes(self: &Arc<Self>, by: &str, changes: &Passes) -> Result<()> {
        let saved = self.take_passes(changes).await;
        let answers = self.merge_with_each().join_all().await;
        for change in Vec::from_iter(changes.describe()) {
            self.note(by, &change).await;
        }
        saved?;
        ensure!(
            is_widely_saved(&answers) || self.is_alone(),
            "too few other copies have saved it; see `vatkeep copies status`"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use vatkeep_api::operators::Role;

    use super::*;

    #[test]
    fn a_change_is_not_done_while_two_copies_lack_it() {
        assert!(is_widely_saved(&[Some(true), None]) && is_widely_saved(&[Some(true), Some(true), None]));
        assert!(!is_widely_saved(&[None]) && !is_widely_saved(&[Some(true), Some(false), None]));
    }

    #[test]
    fn no_later_change_brings_back_a_withdrawn_key_however_it_is_spelt() {
        let key = crate::Key::generate().public();
        let pass = Pass {
            name: "ada".into(),
            key: key.to_string(),
            role: Role::Viewer,
            changes: 0,
            withdrawn: true,
        };
        let spelt = format!("ed25519:{}", pass.key[8..].to_uppercase());
        let later = Pass { key: spelt, role: Role::Admin, changes: 9, withdrawn: false, ..pass.clone() };
        assert!(Passes::new(vec![later.clone()]).unwrap().in_force(key).is_some());
        for all in [vec![pass.clone(), later.clone()], vec![later, pass]] {
            assert_eq!(Passes::new(all).unwrap().in_force(key), None);
        }
    }
}
