//! What a boot lists of those before it, and of the copies that could lead after it. [`Coverage`] reads that.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, ensure};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};
use vatkeep_api::admin::{AdminAnswer, AdminRequest};
use vatkeep_kernel::admin::{Command, Paging};

use super::{ASK_PATIENCE, Coverage, Line, RETRY_EVERY};
use crate::{
    admin::lists::Era,
    shared::{Shared, lock},
};

/// A restore that comes before these lines suspends URLs, so the first tries are close together.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
/// While a copy that has not been met is away. A look only reads this process's memory.
const UNMET_PAUSE: Duration = Duration::from_millis(50);

/// Each copy, and the ID of its list if it has said.
type Lists = BTreeMap<u64, Option<String>>;

fn longer(pause: Duration, most: Duration) -> Duration {
    most.min(pause + pause / 4)
}

impl Shared {
    /// A kernel can be given copies while it runs, and then boots again.
    fn this_copy(&self) -> Option<u64> {
        lock(&self.copies).as_ref().map(|copies| copies.this)
    }

    /// `own` is the ID of this copy's list. It is empty for a kernel that has no copies.
    pub(super) fn unmet_copies(&self, own: Option<String>) -> Lists {
        let this = self.this_copy().map(|this| (this, own));
        self.other_copies().into_iter().map(|copy| (copy, None)).chain(this).collect()
    }

    /// Succeeds only if no later boot has confirmed anything yet.
    async fn confirm_lead(self: &Arc<Self>) -> Result<()> {
        ensure!(self.is_serving(), "this copy does not serve");
        self.console().command("the kernel", Command::Urls { paging: Paging { from: 0, limit: 1 } }).await?;
        Ok(())
    }

    /// Lists the boots that this copy knows of as ended, and then those that only the others do.
    pub(super) async fn list_ended(self: Arc<Self>, boot: u64, history: Vec<u64>) {
        let ended = self.find_ended(boot, &history).await;
        self.spread([Line::After { boot, ended: ended.clone() }]);
        if !self.fetch_from_each(self.other_copies()).await.is_empty() {
            let more = &self.find_ended(boot, &history).await - &ended;
            self.spread((!more.is_empty()).then_some(Line::After { boot, ended: more }));
        }
    }

    async fn find_ended(self: &Arc<Self>, boot: u64, history: &[u64]) -> BTreeSet<u64> {
        let mut pause = FIRST_PAUSE;
        loop {
            // In this order, since the file may name a later boot.
            if self.is_serving()
                && let Ok(coverage) = self.with_dir(Coverage::read).await
                && self.confirm_lead().await.is_ok()
            {
                return coverage.newly_ended(boot, history);
            }
            sleep(pause).await;
            pause = longer(pause, RETRY_EVERY);
        }
    }

    pub(super) async fn list_of(self: Arc<Self>, copy: u64) -> Option<String> {
        match self.ask_copy(copy, AdminRequest::RevocationsId, ASK_PATIENCE).await? {
            AdminAnswer::Line(id) => Some(id),
            _ => None,
        }
    }

    /// The log's members, which may lag behind the configuration's, each with whether it is sound, and its list's era.
    fn members_of_log(&self) -> BTreeMap<u64, (bool, Era)> {
        let copies = lock(&self.figures).copies.upgrade();
        let all = copies.into_iter().flat_map(|copies| copies.status().copies);
        all.map(|copy| (copy.number, (copy.sound, self.office.stamps.era(copy.number)))).collect()
    }

    /// Keeps this boot's [`Line::Beside`] true as machines come and go. `listed` is what the first said.
    pub(super) async fn meet_copies(self: Arc<Self>, boot: u64, mut listed: Lists) {
        let Some(this) = self.this_copy() else { return };
        let (mut turn, mut pause, mut met, mut members) = (0, FIRST_PAUSE, BTreeMap::new(), BTreeMap::new());
        let mut answered = Vec::new();
        loop {
            _ = timeout(pause, self.office.stamps.era_ended.notified()).await;
            // A copy of 0.7 never answers, and each try takes a connection.
            let is_unanswered = members
                .iter()
                .any(|(copy, (is_sound, _))| *is_sound && *copy != this && !answered.contains(copy));
            let is_all_met = listed.values().all(Option::is_some);
            let most = if is_unanswered {
                ASK_PATIENCE
            } else if is_all_met {
                RETRY_EVERY
            } else {
                UNMET_PAUSE
            };
            pause = longer(pause, most);
            if !self.is_serving() {
                continue;
            }
            let now = self.members_of_log();
            if now != members {
                (members, pause) = (now, FIRST_PAUSE);
                answered.clear();
            }
            let mut lists = self.unmet_copies(listed.get(&this).cloned().flatten());
            members.keys().for_each(|copy| _ = lists.entry(*copy).or_default());
            let is_sound = |copy: &u64| members.get(copy).is_some_and(|(is_sound, _)| *is_sound);
            let is_due = |copy: &&u64| **copy != this && is_sound(copy) && !answered.contains(*copy);
            let asks = JoinSet::from_iter(lists.keys().filter(is_due).map(|&copy| {
                let answer = self.clone().list_of(copy);
                async move { Some((copy, answer.await?)) }
            }));
            for (copy, list) in asks.join_all().await.into_iter().flatten() {
                met.insert(copy, list);
                answered.push(copy);
            }
            met.retain(|copy, _| lists.contains_key(copy));
            lists.extend(met.iter().map(|(copy, list)| (*copy, Some(list.clone()))));
            // A list that this leaves out must have no later boot.
            if lists != listed && self.confirm_lead().await.is_ok() {
                (turn, listed) = (turn + 1, lists.clone());
                self.spread([Line::Beside { boot, turn, lists }]);
            }
        }
    }
}
