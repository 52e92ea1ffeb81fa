//! Tells a restored store what the `urls.revoked` of every copy lists.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering::SeqCst},
};

use anyhow::Result;
use tokio::{sync::oneshot, time::sleep};
use vatkeep_api::operators::{Pass, Role};
use vatkeep_kernel::{
    Closing, Kernel, ReferenceId,
    admin::{Command, LOWERED, UNLISTED, UrlId},
};

use super::{Coverage, FILE, Line, RETRY_EVERY, encode, for_each, merge, sealing::SealedDeeds};
use crate::{
    Dir, Passes,
    mailbox::{Input, KernelInput},
    shared::{Shared, lock},
};

/// The deeds, and what tells whether each stands.
#[derive(Default)]
pub(crate) struct Deeds {
    sealed: Vec<Vec<u8>>,
    coverage: Coverage,
    /// The store's earlier boots.
    history: Vec<u64>,
}

impl Deeds {
    /// See [`Kernel::recall_deeds`].
    pub fn offer(&self, kernel: &mut Kernel, taken_back: Option<&BTreeSet<UrlId>>) {
        kernel.recall_deeds(&self.sealed, taken_back, |boot| self.coverage.standing(boot, &self.history));
    }
}

/// What holds for any store, however long it has run since its restore.
#[derive(Default)]
pub(crate) struct Memory {
    revoked: Vec<UrlId>,
    ended: Vec<UrlId>,
    pinned: BTreeSet<UrlId>,
    deeds: Deeds,
    doubts: Vec<u64>,
    /// The boots that have turned out to lack no list.
    cleared: Vec<u64>,
    sources: BTreeSet<UrlId>,
    kept: BTreeSet<UrlId>,
    shown: BTreeMap<String, BTreeSet<UrlId>>,
    shared: BTreeSet<(String, ReferenceId)>,
    closings: BTreeSet<Closing>,
    /// The last change of each operator's key that is listed, and whether its URLs are settled.
    roles: BTreeMap<String, (u32, bool)>,
}

impl Memory {
    /// `history` is the store's earlier boots.
    fn read(dir: &Dir, history: &[u64]) -> Result<Self> {
        let (mut memory, mut sealed) = (Self::default(), SealedDeeds::default());
        for_each(dir, |line| match line {
            Line::Revoked(urls) => memory.revoked.extend(urls),
            Line::Ended(urls) => memory.ended.extend(urls),
            Line::Pinned(urls) => memory.pinned.extend(urls),
            Line::Deed(deed) => memory.deeds.sealed.extend(hex::decode(deed)),
            Line::Sealed(key, deed) => sealed.deeds.entry(key).or_default().push(deed),
            Line::Key(number, key) => _ = sealed.keys.insert(number, key),
            Line::Doubt(doubt) => memory.doubts.push(doubt),
            Line::EndedSources(urls) => memory.sources.extend(urls),
            Line::Kept(urls) => memory.kept.extend(urls),
            Line::Shown(to, urls) => memory.shown.entry(to).or_default().extend(urls),
            Line::Shared(by, reference) => _ = memory.shared.insert((by, reference)),
            Line::Closing(closing) => _ = memory.closings.insert(closing),
            Line::Lowered(key, changes) => memory.note_role(key, (changes, false)),
            Line::Settled(key, changes) => memory.note_role(key, (changes, true)),
            Line::Follows { .. }
            | Line::Live { .. }
            | Line::Listed(_)
            | Line::Unheard(_)
            | Line::Heard(_)
            | Line::Led { .. }
            | Line::Lacked(..)
            | Line::Beside { .. }
            | Line::After { .. }
            | Line::KeptBy { .. }
            | Line::Holed(_) => {}
        })?;
        memory.deeds.sealed.extend(sealed.open(dir));
        (memory.deeds.coverage, memory.deeds.history) = (Coverage::read(dir)?, history.to_vec());
        Ok(memory)
    }

    fn note_role(&mut self, key: String, change: (u32, bool)) {
        let last = self.roles.entry(key).or_default();
        *last = change.max(*last);
    }

    pub fn tell(self, kernel: &mut Kernel) {
        // First, since a URL that ends below would look lost.
        let taken_back = BTreeSet::from_iter(self.revoked.iter().chain(&self.ended).copied());
        self.cleared.into_iter().for_each(|boot| kernel.clear_doubt(boot));
        kernel.recall_doubts_of_sketches(&self.doubts);
        self.deeds.offer(kernel, Some(&taken_back));
        kernel.recall_pins(&self.pinned, &taken_back);
        self.revoked.into_iter().for_each(|id| kernel.recall_revocation(id));
        self.ended.into_iter().for_each(|id| kernel.recall_end(id));
        kernel.recall_ended_sources(&self.sources, &self.kept);
        self.shown.into_iter().for_each(|(to, urls)| kernel.recall_showing(&to, urls, &self.sources));
        self.shared.into_iter().for_each(|(by, it)| kernel.recall_sharing(by, it, &self.closings));
        self.closings.into_iter().for_each(|closing| kernel.recall_closing(closing));
        for (key, _) in self.roles.into_iter().filter(|(_, (_, is_settled))| !is_settled) {
            kernel.record_action(format!("{LOWERED}{key}"));
        }
    }
}

impl Shared {
    /// Call it at the boot of a restored store, before any request. This blocks. Gives the boots whose lists it lacks.
    pub fn recall_revocations(self: &Arc<Self>, kernel: &mut Kernel) -> Result<Vec<u64>> {
        let (boot, history) = kernel.branches();
        let (branch, position) = history.last().copied().unwrap_or_default();
        let others = if history.is_empty() { Vec::new() } else { self.other_copies() };
        let heard = self.side.block_on(self.fetch_from_each(others.clone()));
        let read = self.side.block_on(self.whole_lists(&heard));
        let own_boots = Vec::from_iter(history.iter().map(|&(its, _)| its));
        let unlisted = Coverage::read(&self.dir)?.unlisted(&own_boots, &read);
        let is_unheard = heard.len() < others.len();
        if is_unheard {
            self.save_revocations(encode([Line::Unheard(boot)]).as_bytes());
            kernel.suspend_urls(&format!("another copy's {FILE} could not be read"));
        } else if !unlisted.is_empty() && !history.is_empty() {
            kernel.suspend_urls(&format!(
                "a {FILE} of the time after the backup is lost, is a copy, or is not whole"
            ));
        }
        // An empty store has no boots by which to tell whether the lists are whole.
        let is_emptied = history.is_empty() && kernel.status().is_reincarnated;
        if is_emptied || kernel.are_urls_suspended() {
            kernel.doubt_lost_urls();
        }
        let (mut later, mut is_kept) = (BTreeSet::new(), false);
        for_each(&self.dir, |line| match line {
            Line::Follows { boot, ends }
                if ends.iter().any(|&(its, end)| its == branch && position <= end) =>
            {
                later.insert(boot);
            }
            Line::Listed(boot) => is_kept |= history.iter().any(|&(its, _)| its == boot),
            _ => {}
        })?;
        for_each(&self.dir, |line| match line {
            Line::Live { boot, places, urls } if later.contains(&boot) => {
                kernel.recall_live_urls(places, &urls)
            }
            _ => {}
        })?;
        let mut memory = Memory::read(&self.dir, &own_boots)?;
        // The file does not have this boot's own lines yet.
        if is_unheard {
            memory.deeds.coverage.take(Line::Unheard(boot));
        } else {
            memory.deeds.coverage.take(Line::Lacked(boot, unlisted.clone()));
        }
        // Without the file, any change that the record lacks may have been to a lower role.
        for Pass { key, changes, role, .. } in Passes::load(&self.dir)?.all {
            let listed = memory.roles.get(&key).map_or(0, |&(changes, _)| changes);
            if !is_kept && changes > listed && role < Role::Admin {
                kernel.record_action(format!("{UNLISTED}{key} {changes} {role}"));
            }
        }
        memory.tell(kernel);
        Ok(unlisted)
    }

    /// The IDs of this copy's list and of those copies', but for any that may lack a line.
    async fn whole_lists(self: &Arc<Self>, copies: &[u64]) -> BTreeSet<String> {
        let mut ids = BTreeSet::from_iter(self.revocations_id().await);
        for &copy in copies {
            ids.extend(self.clone().list_of(copy).await);
        }
        ids
    }

    async fn memory(&self) -> Result<Memory> {
        let revocations = &self.office.revocations;
        let (history, asked) = (lock(&revocations.history).clone(), revocations.asked());
        while !revocations.has_saved(asked) {
            sleep(RETRY_EVERY).await;
        }
        self.with_dir(move |dir| Memory::read(dir, &history)).await
    }

    pub(super) async fn offer_deeds(self: Arc<Self>) -> Result<()> {
        sleep(RETRY_EVERY).await;
        self.office.revocations.is_offer_due.store(false, SeqCst);
        let deeds = self.memory().await?.deeds;
        self.mailbox.send(Input::Kernel(KernelInput::Deeds(deeds.into())));
        Ok(())
    }

    /// Lists what each of these boots would have lacked, had it read these copies' lists. Gives those that would have lacked
    /// none. `history` ends with this one.
    async fn cleared(
        self: &Arc<Self>,
        boots: &BTreeSet<u64>,
        history: &[u64],
        copies: &[u64],
    ) -> Result<Vec<u64>> {
        let (read, coverage) = (self.whole_lists(copies).await, self.with_dir(Coverage::read).await?);
        let places = (1..history.len()).filter(|&at| boots.contains(&history[at]));
        let all = places.map(|at| (history[at], coverage.unlisted(&history[..at], &read)));
        let (cleared, lacking): (Vec<_>, Vec<_>) = all.partition(|(_, lacked)| lacked.is_empty());
        let lines = encode(lacking.into_iter().map(|(boot, lacked)| Line::Lacked(boot, lacked)));
        self.with_dir(move |dir| merge(dir, &lines)).await?;
        Ok(cleared.into_iter().map(|(boot, _)| boot).collect())
    }

    /// If a restored store booted without them, tells it what each lists as soon as that can be read.
    pub(super) async fn hear_the_other_copies(
        self: &Arc<Self>,
        boot: u64,
        ends: &[(u64, u64)],
    ) -> Result<()> {
        let history = Vec::from_iter(ends.iter().map(|&(its, _)| its).chain([boot]));
        let mut heard = self.fetch_from_each(self.other_copies()).await;
        let (boots, mut told) = (self.with_dir(Coverage::read).await?.unheard(), None);
        while !boots.is_empty() && self.is_serving() {
            let left = Vec::from_iter(self.other_copies().into_iter().filter(|copy| !heard.contains(copy)));
            if told.replace(heard.len()) != Some(heard.len()) {
                let cleared =
                    if left.is_empty() { self.cleared(&boots, &history, &heard).await? } else { Vec::new() };
                let memory = Memory { cleared, ..self.memory().await? };
                let (done, is_done) = oneshot::channel();
                self.mailbox.send(Input::Kernel(KernelInput::Recall(memory.into(), done)));
                is_done.await?;
                // Its answer waits until all that is durable.
                let what = format!("heed the {FILE} of {} other copies, after a restore", heard.len());
                while self
                    .console()
                    .command("the kernel", Command::Note { what: what.clone() })
                    .await
                    .is_err()
                {
                    sleep(RETRY_EVERY).await;
                }
            }
            if left.is_empty() {
                self.spread(boots.into_iter().map(Line::Heard));
                break;
            }
            sleep(RETRY_EVERY).await;
            heard.extend(self.fetch_from_each(left).await);
        }
        Ok(())
    }
}
