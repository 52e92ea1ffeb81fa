//! The roster in force in a running process: its own file, with the amendments of every copy.
//!
//! Copies tell each other their amendments, and the leader writes them to the log. A change holds once that record is
//! durable, because every later leader reads it before it lets anyone in.

use std::{
    cmp::Ordering,
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use vatkeep_charter::{Charter, Digest, Standing, Summary};
use vatkeep_engine::Engine;
use vatkeep_wire::KernelId;

use super::{
    History,
    amendments::Amendments,
    governed::{self, Mark, Spreading},
};
use crate::{
    Config, CopyMember, Dir, Key, Members, PublicKey,
    mailbox::Input,
    recorded::Recorded,
    shared::{Condition, Shared, lock},
};

const SAVE_RETRY: Duration = Duration::from_secs(1);

pub(crate) struct Live {
    state: Mutex<State>,
    pub(super) spreading: Spreading,
}

struct State {
    history: History,
    key: Key,
    /// Those that are known to be durable in the log.
    logged: Amendments,
    /// Those that this copy would still know of after a restart.
    saved: Amendments,
    /// By copy. See [`Notice::client_url`].
    client_urls: BTreeMap<u64, String>,
    /// By copy. See [`Notice::saved_keys`].
    saved_keys: BTreeMap<u64, Vec<PublicKey>>,
}

/// What a copy tells the others.
#[derive(Serialize, Deserialize)]
struct Notice {
    is_logged: bool,
    /// The sender's number and its `client_url`.
    client_url: Option<(u64, String)>,
    /// The keys of this kernel that the sender would admit after a restart.
    saved_keys: Vec<PublicKey>,
    /// Its own key, and what seals backups for that. A copy of 0.6 does not say.
    key: Option<(PublicKey, String)>,
    /// The stamp of its lists of revocations and operators. A copy of 0.7 has none.
    lists: Option<i64>,
    amendments: Amendments,
}

impl State {
    fn members(&self) -> Members {
        let History { amendments, charter, id, .. } = &self.history;
        let mut outsiders = amendments.retired_keys();
        outsiders.extend(charter.iter().flat_map(|charter| governed::outsiders(charter, amendments, *id)));
        let replaced = charter.as_ref().map(|charter| governed::replaced(charter, *id)).unwrap_or_default();
        Members::with_retired(self.history.in_force(), &self.key, outsiders, replaced)
    }

    /// How this copy's charter compares with what the kernel is known to have had.
    fn lead_over_mark(&self) -> Ordering {
        let mark = self.history.amendments.charter;
        mark.at(self.history.charter.as_deref()).cmp(&mark)
    }

    fn is_logged(&self) -> bool {
        self.logged.saves(&self.history.amendments)
    }
}

impl Live {
    pub fn read(dir: &Dir, config: &Config) -> Result<Self> {
        let key = dir.key()?;
        // The reload that ends each start tries again to save it, and raises the alarm.
        let (history, _saving) = History::update(dir, config, None, key.public())?;
        let spreading =
            Spreading::new(history.charter.is_some() || history.amendments.charter.network.is_some());
        let state = Mutex::new(State {
            saved: history.amendments.clone(),
            history,
            key,
            logged: Amendments::default(),
            client_urls: BTreeMap::new(),
            saved_keys: BTreeMap::new(),
        });
        Ok(Self { state, spreading })
    }

    pub fn charter(&self) -> Option<Arc<Charter>> {
        lock(&self.state).history.charter.clone()
    }

    /// A copy may know its network before it has any of the charter.
    pub fn summary(&self) -> Option<Summary> {
        let History { charter, amendments, .. } = &lock(&self.state).history;
        let blank = |network| Summary { network, fingerprint: Digest([0; 32]) };
        charter.as_deref().map(Charter::summary).or(amendments.charter.network.map(blank))
    }

    pub(super) fn is_behind(&self) -> bool {
        let state = lock(&self.state);
        state.history.amendments.charter.statements > 0 && state.lead_over_mark().is_lt()
    }

    /// The files and the store may both be older than a change, and then neither shows that.
    pub(super) fn is_in_doubt(&self) -> bool {
        self.summary().is_some()
            && lock(&self.state).history.amendments.restores.values().any(|is_vouched| !is_vouched)
    }

    /// Whether the governors have admitted this kernel's ID again without the key that this copy runs with.
    pub fn is_supplanted(&self) -> bool {
        let State { history: History { charter, id, .. }, key, .. } = &*lock(&self.state);
        let key = key.public();
        charter
            .as_ref()
            .is_some_and(|it| it.has_replaced(*id, key) && it.withdrawn_by(*id, |_| false).contains(&key))
    }

    pub(super) fn is_retired(&self, id: KernelId) -> bool {
        lock(&self.state).history.is_retired(id)
    }

    /// Gives its name to each `peer ID` in a message of the kernel's.
    pub fn with_names(&self, text: &str) -> String {
        let names = lock(&self.state).history.names();
        let name = |rest: &str| {
            let (id, rest) = rest.split_at_checked(16)?;
            Some(format!("{} ({id}){rest}", names.get(&id.parse().ok()?)?))
        };
        Vec::from_iter(text.split("peer ").map(|rest| name(rest).unwrap_or(rest.into()))).join("peer ")
    }

    pub fn members(&self) -> Members {
        lock(&self.state).members()
    }

    /// Whether every change that this copy knows of would outlast a failover.
    pub fn is_logged(&self) -> bool {
        let state = lock(&self.state);
        state.is_logged() && state.lead_over_mark().is_le()
    }

    /// Where that copy takes clients. `kernel.toml` may have listed it before it had TLS.
    pub fn client_url(&self, copy: CopyMember) -> String {
        let told = lock(&self.state).client_urls.get(&copy.number).cloned();
        told.filter(|told| told.starts_with("https:") && copy.client_url.starts_with("http:"))
            .unwrap_or(copy.client_url)
    }

    /// What another copy last said.
    pub fn saved_keys(&self, copy: u64) -> Option<Vec<PublicKey>> {
        lock(&self.state).saved_keys.get(&copy).cloned()
    }

    pub fn history(&self) -> History {
        lock(&self.state).history.clone()
    }

    pub(super) fn amendments(&self) -> Amendments {
        lock(&self.state).history.amendments.clone()
    }
}

impl Shared {
    /// Reads the roster again, and goes on with `key` if there is one. This blocks.
    pub fn reload_roster(self: &Arc<Self>, config: &Config, key: Option<Key>) -> Result<()> {
        let key = key.unwrap_or_else(|| lock(&self.roster.state).key.clone());
        let (mut history, saving) =
            History::update(&self.dir, config, Some(&self.roster.history()), key.public())?;
        self.take_filed(history.charter.as_deref());
        let state = &mut *lock(&self.roster.state);
        history.charter.clone_from(&state.history.charter);
        match saving {
            Ok(()) => state.saved.merge(&history.amendments),
            Err(_) => drop(self.side.spawn(self.clone().save_roster())),
        }
        history.amendments.merge(&state.history.amendments);
        (state.history, state.key) = (history, key);
        self.enforce(state);
        Ok(())
    }

    pub(super) fn enforce_charter(&self, charter: Charter) {
        let state = &mut *lock(&self.roster.state);
        state.history.charter = Some(Arc::new(charter));
        self.enforce(state);
    }

    pub(super) fn mark_charter(self: &Arc<Self>, next: impl FnOnce(Mark) -> Mark) {
        let mut amendments = self.roster.amendments();
        let mark = next(amendments.charter);
        if std::mem::replace(&mut amendments.charter, mark) < mark {
            self.amend(amendments, false);
        }
    }

    /// The store has been restored. No copy lets a peer in until members have vouched for the charter.
    pub fn doubt_charter(self: &Arc<Self>) {
        if self.roster.summary().is_some() {
            let mut amendments = self.roster.amendments();
            amendments.restores.insert(format!("{:016x}", u64::from_le_bytes(crate::random())), false);
            self.amend(amendments, false);
        }
    }

    pub(super) fn end_doubt(self: &Arc<Self>) {
        let mut amendments = self.roster.amendments();
        amendments.restores.values_mut().for_each(|is_vouched| *is_vouched = true);
        self.amend(amendments, false);
    }

    /// Raises or clears the roster's alarm, and tells the other copies what this one knows.
    pub fn announce_roster(&self) {
        self.announce(&lock(&self.roster.state));
    }

    pub fn hear_roster_notice(self: &Arc<Self>, bytes: &[u8]) {
        let Ok(Notice { is_logged, client_url, saved_keys, key, lists, amendments }) =
            toml::from_slice(bytes)
        else {
            return;
        };
        self.amend(amendments, is_logged);
        if let Some((copy, _)) = &client_url {
            lock(&self.roster.state).saved_keys.insert(*copy, saved_keys);
            self.office.stamps.hear(*copy, lists);
            if let Some((key, recipient)) = key {
                self.outlets.keys.send_modify(|keys| _ = keys.insert(*copy, key));
                self.save_recipient(*copy, key, recipient);
            }
        }
        if let Some((copy, url)) = client_url
            && lock(&self.roster.state).client_urls.insert(copy, url.clone()) != Some(url)
        {
            self.mailbox.send(Input::Reloaded);
        }
    }

    /// For the record of admin actions, whichever copy keeps that.
    pub fn record_at_leader(self: &Arc<Self>, what: &str) {
        let mut amendments = self.roster.amendments();
        amendments.note_action(&self.config, what);
        self.amend(amendments, false);
    }

    fn amend(self: &Arc<Self>, amendments: Amendments, is_logged: bool) {
        let state = &mut *lock(&self.roster.state);
        let (mut before, was_logged) = (state.history.amendments.clone(), state.is_logged());
        state.history.amendments.merge(&amendments);
        if is_logged {
            state.logged.merge(&amendments);
        }
        if state.history.amendments != before {
            if state.lead_over_mark().is_lt() {
                self.roster.spreading.catch_up();
            }
            before.charter = state.history.amendments.charter;
            if state.history.amendments == before {
                self.mailbox.send(Input::Reloaded);
                self.announce(state);
            } else {
                self.enforce(state);
            }
            self.side.spawn(self.clone().save_roster());
        } else if state.is_logged() != was_logged {
            self.announce(state);
        }
    }

    /// It tries until it succeeds, since a copy that restarted without a new key would be shut out by its own roster.
    async fn save_roster(self: Arc<Self>) {
        loop {
            let shared = self.clone();
            let save = move || {
                let history = shared.roster.history();
                history.remember(&shared.dir).map(|()| history.amendments)
            };
            let Ok(saved) = tokio::task::spawn_blocking(save).await else { return };
            let text = |error| {
                format!("a change to the roster is not saved at this copy, so do not restart it: {error:#}")
            };
            self.alarm(Condition::RosterUnsaved, saved.as_ref().err().map(text));
            if let Ok(amendments) = saved {
                let state = &mut *lock(&self.roster.state);
                state.saved.merge(&amendments);
                return self.announce(state);
            }
            tokio::time::sleep(SAVE_RETRY).await;
        }
    }

    /// What to believe of the amendments in the store.
    fn vet_if_restored(&self, stored: &Amendments) -> Amendments {
        let History { mut amendments, file, .. } = lock(&self.roster.state).history.clone();
        // Only other copies can have told the store of a change that this directory missed. When unsure, admit less.
        if lock(&self.copies).is_some() && !self.dir.roster_restored_path().try_exists().unwrap_or(true) {
            return stored.clone();
        }
        for key in amendments.merge_backup(stored, &file) {
            tracing::warn!(
                "the backup admits the key {key}, which the roster lacks; it stays out until it is added"
            );
        }
        amendments
    }

    /// An earlier release, or a command that was cut short, left these in the store alone, where a restore would lose them.
    fn note_retirements(self: &Arc<Self>, mut retired: Vec<KernelId>) {
        let History { mut amendments, file, .. } = lock(&self.roster.state).history.clone();
        retired.retain(|id| !amendments.retired.contains(id));
        retired.sort_unstable();
        retired.into_iter().for_each(|id| amendments.retire(&file, id));
        self.amend(amendments, false);
    }

    fn enforce(&self, state: &State) {
        let members = state.members();
        let changes = members.changes_since(&self.members());
        self.members.send_replace(Arc::new(members));
        self.mailbox.send(Input::Reloaded);
        changes.into_iter().for_each(|change| self.record(change));
        self.announce(state);
    }

    fn announce(&self, state: &State) {
        let (key, id) = (state.key.public(), self.config.id);
        let unlisted = (self.members().owner(key) != Some(id))
            .then(|| format!("the roster does not list this kernel's key, {key}, under its ID, {id}"));
        self.alarm(Condition::Roster, unlisted.or(state.history.relapse.clone()));
        let History { charter, amendments, .. } = &state.history;
        let trouble = |charter: &Charter| {
            match amendments.charter.network {
            Some(other) if other != charter.network() => {
                Some(format!("another copy has joined the network {other}; see `vatkeep charter leave`"))
            }
            _ if state.history.has_unpublished_withdrawal(key) => {
                Some("this kernel has withdrawn a key of its own that other members still take; run `vatkeep member reload`".into())
            }
            _ => governed::trouble(charter, self.members().roster(), amendments, id, key),
        }
        };
        self.alarm(Condition::Charter, charter.as_deref().and_then(trouble));
        let copies = lock(&self.figures).copies.upgrade();
        let client_url = lock(&self.copies).as_ref().map(|copies| (copies.this, self.config.client_url()));
        if let Some(copies) = copies {
            let saved = state.saved.apply(&state.history.file);
            let notice = Notice {
                is_logged: state.is_logged(),
                client_url,
                saved_keys: saved.member(id).map(|own| own.keys.clone()).unwrap_or_default(),
                key: Some((key, crate::backup::recipient(&state.key).to_string())),
                lists: self.office.stamps.own(),
                amendments: state.history.amendments.clone(),
            };
            copies.set_notice(encode(&notice).into());
        }
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    toml::to_string(value).expect("its keys are all text").into_bytes()
}

/// The amendments in one running kernel's store.
#[derive(Default)]
pub(crate) struct Row {
    /// `None` until it has been read.
    stored: Option<Amendments>,
    /// The record that they wait for.
    unlogged: Option<u64>,
    /// The roster whose names the kernel has.
    named: std::sync::Weak<Members>,
    recorded: Option<Recorded>,
}

impl Row {
    /// Brings the row and the roster in force up to each other. Call it at the boot, and after each change.
    pub fn exchange(&mut self, shared: &Arc<Shared>, engine: &mut Engine) {
        let is_boot = self.stored.is_none();
        let stored = self.stored.get_or_insert_with(|| {
            let read = |bytes| toml::from_slice::<Amendments>(bytes).expect("`exchange` wrote it");
            let amendments = engine.roster_amendments().map(read).unwrap_or_default();
            shared.amend(shared.vet_if_restored(&amendments), false);
            if shared.roster.is_behind() || shared.lacks_vouchers() {
                shared.roster.spreading.hold_peers_back();
                shared.roster.spreading.catch_up();
            }
            // It may have come from the end of the log, which is committed along with the boot's record.
            self.unlogged = Some(0);
            amendments
        });
        let (charter, mut retired) = (shared.roster.charter(), engine.kernel().history().retired_peers());
        let others = charter.iter().flat_map(|it| it.seats()).filter(|(id, _)| **id != shared.config.id);
        retired.extend(others.filter(|(_, seat)| seat.standing == Standing::Expelled).map(|(id, _)| *id));
        shared.note_retirements(retired);
        let members = shared.members();
        if std::mem::replace(&mut self.named, Arc::downgrade(&members)).as_ptr() != Arc::as_ptr(&members) {
            engine.set_names(&Vec::from_iter(members.roster().members.iter().map(|it| (it.id, &*it.name))));
        }
        let amendments = shared.roster.amendments();
        amendments.retired.iter().for_each(|peer| engine.recall_retirement(*peer));
        self.recorded.get_or_insert_with(|| Recorded::read(engine)).catch_up(shared, engine);
        if *stored != amendments {
            // A running kernel records each change as it comes into force.
            let unrecorded = if is_boot { amendments.changes_since(stored) } else { Vec::new() };
            for what in unrecorded.into_iter().chain(amendments.actions_since(stored)) {
                engine.record_action(what);
            }
            engine.set_roster_amendments(encode(&amendments));
            let record = engine.seal().expect("a row has changed");
            (*stored, self.unlogged) = (amendments, Some(record.number));
            engine.keep_nothing_back();
        }
    }

    pub fn durable(&mut self, shared: &Arc<Shared>, number: u64) {
        if self.unlogged.take_if(|awaited| *awaited <= number).is_some() {
            shared.amend(self.stored.clone().unwrap_or_default(), true);
            let marker = shared.dir.roster_restored_path();
            shared.side.spawn_blocking(move || std::fs::remove_file(marker));
        }
    }
}
