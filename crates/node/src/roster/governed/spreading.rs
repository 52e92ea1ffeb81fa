//! How statements reach every kernel, on the side thread. Each copy does all of this, whether or not it leads.
//!
//! One that learns something at once exchanges with its other copies, the next two members by ID and three at random. The
//! random ones make it quick, and the next ones leave no one out. It does the same at each start, before it lets a peer in.
//! Otherwise it exchanges with one member every few seconds, which mends whatever a cut or a crash has left.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use tokio::{
    sync::{Notify, Semaphore, watch},
    task::{JoinSet, spawn_blocking},
    time::{sleep, timeout},
};
use vatkeep_charter::{Charter, Refusal, Signed};
use vatkeep_wire::KernelId;

use super::file;
use crate::{
    Member,
    connect::KEY_REFUSED,
    mailbox::KernelInput,
    shared::{Condition, Shared, lock},
};

const NEXT_MEMBERS: usize = 2;
const RANDOM_MEMBERS: usize = 3;
/// An exchange that fails is tried with the following member, this often in all.
const TRIES: usize = 4;
const QUIET_GAP: Duration = Duration::from_secs(3);
const BEHIND_GAP: Duration = Duration::from_millis(200);
/// Bounds the handshakes that a stream of changes can cause.
const LEAST_GAP: Duration = Duration::from_millis(100);
/// How long a start waits for members that are silent. It leaves the muster time to hear the others.
const START_PATIENCE: Duration = Duration::from_millis(600);
const SAVE_RETRY: Duration = Duration::from_secs(1);
/// The members that a restored kernel hears before it lets a peer in. One alone may be the thief of a withdrawn key.
const VOUCHERS: usize = 2;
/// A newcomer is refused until its admission has spread.
const REFUSAL_PATIENCE: Duration = Duration::from_secs(10);
const SURVEYED_AT_ONCE: usize = 64;

pub(crate) struct Spreading {
    news: Notify,
    /// The members that the news is about. They hear at once.
    concerned: Mutex<Vec<KernelId>>,
    /// While it is false, the charter may admit a key that has been withdrawn, so no peer is let in.
    is_abreast: watch::Sender<bool>,
    /// Held from reading the charter until its successor is in force.
    taking: Mutex<()>,
    saved: Mutex<Option<file::Saved>>,
    /// Whether each member that has answered this process gave it all of its charter, or has not joined.
    pub(super) heard: Mutex<BTreeMap<KernelId, bool>>,
    /// When a member first refused this copy's key, if none has taken it since.
    refused_at: Mutex<Option<Instant>>,
    /// Each exchange that a member has begun holds a clone.
    pub(super) answering: Mutex<BTreeMap<KernelId, Arc<()>>>,
}

impl Spreading {
    pub fn new(is_governed: bool) -> Self {
        Self {
            news: Notify::new(),
            concerned: Mutex::default(),
            is_abreast: watch::Sender::new(!is_governed),
            taking: Mutex::default(),
            saved: Mutex::default(),
            heard: Mutex::default(),
            refused_at: Mutex::default(),
            answering: Mutex::default(),
        }
    }

    /// Another copy has more of the charter.
    pub fn catch_up(&self) {
        self.news.notify_one();
    }

    pub fn hold_peers_back(&self) {
        self.is_abreast.send_replace(false);
    }
}

impl Shared {
    /// Gives the kernel a connection with a peer, once that is safe.
    pub fn tell_once_abreast(self: &Arc<Self>, input: KernelInput) {
        let mut is_abreast = self.roster.spreading.is_abreast.subscribe();
        if *is_abreast.borrow() {
            return self.mailbox.tell(input);
        }
        let shared = self.clone();
        self.side.spawn(async move {
            // By then the other end has given the connection up.
            if timeout(2 * START_PATIENCE, is_abreast.wait_for(|it| *it)).await.is_ok() {
                shared.mailbox.tell(input);
            }
        });
    }

    pub async fn spread_forever(self: Arc<Self>) {
        let (spreading, mut has_news) = (&self.roster.spreading, true);
        loop {
            if self.roster.summary().is_none() {
                spreading.news.notified().await;
                continue;
            }
            let round = tokio::spawn(self.clone().round(has_news));
            if !*spreading.is_abreast.borrow() {
                drop(timeout(START_PATIENCE, round).await);
                self.review_wait();
            }
            sleep(LEAST_GAP).await;
            let gap = if *spreading.is_abreast.borrow() { QUIET_GAP } else { BEHIND_GAP };
            let jitter = gap * u32::from(crate::random::<1>()[0]) / 512;
            has_news = timeout(gap - jitter, spreading.news.notified()).await.is_ok();
        }
    }

    fn review_wait(self: &Arc<Self>) {
        let (is_abreast, lacks_vouchers) = (&self.roster.spreading.is_abreast, self.lacks_vouchers());
        is_abreast.send_modify(|it| *it |= !self.roster.is_behind() && !self.roster.is_in_doubt());
        let wait = match lacks_vouchers && !self.roster.is_behind() {
            true => {
                "this kernel was restored, and lets no peer in until two members have told it the charter"
            }
            false => {
                "this copy has less of the charter than the kernel has had, and lets no peer in until it has the rest"
            }
        };
        let text = || {
            format!(
                "{wait}; if that cannot be, run `vatkeep charter leave`, and `vatkeep join` with a new invitation"
            )
        };
        let is_waiting = !*is_abreast.borrow();
        self.alarm(Condition::CharterBehind, is_waiting.then(text));
    }

    /// Whether a restore still leaves the charter in doubt. It ends that, if enough members have been heard.
    pub(in crate::roster) fn lacks_vouchers(self: &Arc<Self>) -> bool {
        if !self.roster.is_in_doubt() {
            return false;
        }
        let heard = lock(&self.roster.spreading.heard).clone();
        let members = self.fellow_members(|it| !it.keys.is_empty() && heard.get(&it.id) != Some(&false));
        let are_enough =
            members.iter().filter(|id| heard.contains_key(id)).count() >= VOUCHERS.min(members.len());
        if are_enough {
            self.end_doubt();
        }
        !are_enough
    }

    async fn round(self: Arc<Self>, has_news: bool) {
        let members = Arc::new(self.correspondents());
        let after_us = members.partition_point(|id| *id < self.config.id);
        let random = std::iter::repeat_with(|| u32::from_le_bytes(crate::random()) as usize);
        let mut firsts = Vec::from_iter(random.take(if has_news { RANDOM_MEMBERS } else { 1 }));
        if has_news {
            let concerned = std::mem::take(&mut *lock(&self.roster.spreading.concerned));
            let places = concerned.iter().filter_map(|id| members.binary_search(id).ok());
            firsts.extend(places.take(RANDOM_MEMBERS).chain(after_us..after_us + NEXT_MEMBERS));
        }
        let firsts = BTreeSet::from_iter(firsts.iter().filter_map(|it| it.checked_rem(members.len())));
        let mut walks = JoinSet::new();
        for &first in &firsts {
            let places = (first..first + TRIES.min(members.len())).map(|place| place % members.len());
            let places =
                Vec::from_iter(places.take_while(|place| *place == first || !firsts.contains(place)));
            let (shared, members) = (self.clone(), members.clone());
            walks.spawn(async move {
                for place in places {
                    if shared.try_member(members[place]).await {
                        break;
                    }
                }
            });
        }
        self.tell_copies(has_news).await;
        walks.join_all().await;
    }

    async fn try_member(self: &Arc<Self>, member: KernelId) -> bool {
        let Err(why) = self.exchange_with_member(member).await else { return true };
        tracing::debug!("no exchange of charters with {member}: {why:#}");
        if why.to_string().contains(KEY_REFUSED)
            && lock(&self.roster.spreading.refused_at).get_or_insert_with(Instant::now).elapsed()
                > REFUSAL_PATIENCE
        {
            let text = "members refuse this kernel's key, so it may have been withdrawn; to find out, `vatkeep join` with a new invitation";
            self.alarm(Condition::KeyRefused, Some(text.into()));
        }
        false
    }

    /// A member has given all of its charter, and takes this copy's key. `earlier` is what this copy had before.
    pub(super) fn note_heard(self: &Arc<Self>, member: KernelId, earlier: Option<Arc<Charter>>) {
        if member != self.config.id {
            lock(&self.roster.spreading.heard).insert(member, true);
            *lock(&self.roster.spreading.refused_at) = None;
            self.alarm(Condition::KeyRefused, None);
            let shared = self.clone();
            spawn_blocking(move || shared.confirm_move(&*earlier?));
        }
    }

    /// The log is told of a statement only once two copies have it, so any later leader can fetch it. An only copy leaves
    /// that for a quiet round, so that kernels which share a disk do not all sync at once.
    async fn tell_copies(self: &Arc<Self>, has_news: bool) {
        let (charter, copies) = (self.roster.charter(), lock(&self.copies).clone());
        // The others take no statement until they know which network the kernel has joined.
        charter.iter().for_each(|charter| self.mark_charter(|mark| mark.at(Some(charter)).bare()));
        let others = copies.iter().flat_map(|all| all.members.iter().filter(|copy| copy.number != all.this));
        let mut exchanges = JoinSet::new();
        for address in others.map(|copy| copy.address.clone()) {
            let shared = self.clone();
            exchanges.spawn(async move { shared.exchange_with(shared.config.id, &[address]).await });
        }
        let mut is_safe = exchanges.is_empty() && !has_news;
        while !is_safe && let Some(ended) = exchanges.join_next().await {
            is_safe = matches!(ended, Ok(Ok(())));
        }
        exchanges.detach_all();
        if let Some(charter) = charter.filter(|_| is_safe) {
            self.mark_charter(|mark| mark.at(Some(&charter)));
        }
    }

    /// The other members that can be dialled, by ID. With no charter yet, any peer may be one.
    fn correspondents(&self) -> Vec<KernelId> {
        let retired = self.roster.amendments().retired;
        let mut all = self.fellow_members(|it| !it.addresses.is_empty() && !retired.contains(&it.id));
        all.sort_unstable();
        all
    }

    fn fellow_members(&self, is_wanted: impl Fn(&Member) -> bool) -> Vec<KernelId> {
        let (members, charter) = (self.members(), self.roster.charter());
        let wanted = members.roster().members.iter().filter(|it| is_wanted(it)).map(|it| it.id);
        wanted
            .filter(|id| {
                *id != self.config.id && charter.as_ref().is_none_or(|it| it.seats().contains_key(id))
            })
            .collect()
    }

    async fn exchange_with_member(self: &Arc<Self>, member: KernelId) -> anyhow::Result<()> {
        let addresses = self.members().roster().member(member).map(|it| it.addresses.clone());
        self.exchange_with(member, &addresses.unwrap_or_default()).await
    }

    /// Exchanges with every member, and says of each why that failed, if it did.
    pub async fn survey(self: Arc<Self>) -> Vec<(KernelId, Option<String>)> {
        let places = Arc::new(Semaphore::new(SURVEYED_AT_ONCE));
        let ask = |member: KernelId| {
            let (shared, places) = (self.clone(), places.clone());
            async move {
                let _place = places.acquire().await;
                (member, shared.exchange_with_member(member).await.err().map(|why| format!("{why:#}")))
            }
        };
        JoinSet::from_iter(self.fellow_members(|_| true).into_iter().map(ask)).join_all().await
    }

    /// Returns the term of an appointment that rivals ours, if there is one.
    pub(super) async fn hear_statements(self: &Arc<Self>, statements: Vec<Signed>) -> Option<u32> {
        let shared = Some(self.clone()).filter(|_| !statements.is_empty())?;
        let take = move || {
            let network = shared.roster.summary()?.network;
            let founding = statements.first().filter(|it| it.statement.digest() == network).cloned();
            let refused = shared.take_statements(|| Charter::found(founding?).ok(), statements);
            refused
                .iter()
                .find_map(|it| if let Refusal::RivalAppointment(term) = it { Some(*term) } else { None })
        };
        spawn_blocking(take).await.ok()?
    }

    /// Takes in what a command has added to the file, and puts back whatever the file has lost. This blocks.
    pub fn take_filed(self: &Arc<Self>, filed: Option<&Charter>) {
        if self.roster.charter().as_deref() != filed {
            let statements =
                filed.into_iter().flat_map(Charter::statements).map(|(_, signed)| signed.clone());
            self.take_statements(|| filed.cloned(), statements.collect());
        }
        self.save_charter();
    }

    /// They are in force even if they cannot be saved.
    pub(super) fn take_statements(
        self: &Arc<Self>,
        first: impl FnOnce() -> Option<Charter>,
        statements: Vec<Signed>,
    ) -> Vec<Refusal> {
        let spreading = &self.roster.spreading;
        let one_at_a_time = lock(&spreading.taking);
        let before = self.roster.charter();
        let Some(mut charter) = before.as_deref().cloned().or_else(first) else { return Vec::new() };
        let taken = charter.take(statements);
        match &before {
            None => tracing::info!("joined the network {}", charter.network()),
            Some(_) if taken.new.is_empty() => return taken.refused,
            Some(before) if before.term() < charter.term() => self.alarm(Condition::RivalCharter, None),
            Some(_) => {}
        }
        for signed in &taken.new {
            tracing::info!("{}", crate::recorded::describe(&charter, signed));
        }
        lock(&spreading.concerned)
            .extend(taken.new.iter().rev().filter_map(|signed| signed.change().member()));
        self.enforce_charter(charter);
        drop(one_at_a_time);
        spreading.news.notify_one();
        self.save_charter();
        taken.refused
    }

    fn save_charter(self: &Arc<Self>) {
        let mut saved = lock(&self.roster.spreading.saved);
        let Some(charter) = self.roster.charter() else { return };
        let failure = file::save_after(&self.dir, charter, saved.take()).map(|now| *saved = now).err();
        let text = failure.map(|error| {
            format!("a change to the charter is in force, but is not saved at this copy: {error:#}")
        });
        if text.is_some() {
            let shared = self.clone();
            self.side.spawn(async move {
                sleep(SAVE_RETRY).await;
                spawn_blocking(move || shared.save_charter());
            });
        }
        self.alarm(Condition::CharterUnsaved, text);
    }

    pub(super) fn note_rival(&self, member: KernelId, term: u32) {
        let member = self.members().describe(member);
        let text = format!(
            "{member} follows other governors for term {term}; a quorum of each must sign one `vatkeep charter propose governors`"
        );
        self.alarm(Condition::RivalCharter, Some(text));
    }
}
