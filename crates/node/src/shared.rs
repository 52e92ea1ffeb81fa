//! What the threads of one process share. Nothing here depends on a crank.

use std::{
    collections::{BTreeMap, VecDeque},
    net::TcpListener,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, ensure};
use tokio::{runtime::Handle, sync::watch};
use vatkeep_abi::Time;
use vatkeep_kernel::Now;
use vatkeep_sandbox::Compiler;

use crate::{
    Config, Copies, Dir, Members, Names, PublicKey,
    connect::Connector,
    figures::Figures,
    mailbox::{Input, KernelInput, Mailbox},
    outlets::Outlets,
    relay::{Lead, Relays},
    roster,
    tls::Certificate,
};

/// How long something that happened once stays among the alarms, and how many such there may be.
const EVENT_ALARM_LIFE: Duration = Duration::from_secs(3600);
const MAX_EVENT_ALARMS: usize = 32;

pub(crate) struct Shared {
    pub dir: Dir,
    pub config: Config,
    pub mailbox: Mailbox,
    pub compiler: Compiler,
    /// The kernel thread's runtime.
    pub home: Handle,
    pub annexes: crate::annexes::Annexes,
    /// The side thread's runtime: handshakes, signals, and blocking jobs.
    pub side: Handle,
    pub started: Instant,
    pub turns: crate::turns::Turns,
    pub relays: Relays,
    pub traces: Option<crate::traces::Exporter>,
    pub office: crate::admin::Office,
    pub roster: roster::Live,
    /// The roster in force, and this copy's key.
    pub members: watch::Sender<Arc<Members>>,
    /// `[copies]`, as last read.
    pub copies: Mutex<Option<Copies>>,
    /// Of the client port, under TLS.
    pub certificate: Option<Arc<Certificate>>,
    pub outlets: Outlets,
    pub archive: Option<vatkeep_archive::Shipper>,
    /// See [`vatkeep_store::Store::is_archived`]. It is read only by a leader that has no archive.
    pub was_archived: std::sync::atomic::AtomicBool,
    pub figures: Mutex<Figures>,
    pub alarms: Mutex<Alarms>,
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}

/// Something that stays wrong until it is put right.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Condition {
    Store,
    Space,
    Damage,
    Roster,
    RosterUnsaved,
    Charter,
    CharterBehind,
    CharterUnsaved,
    RivalCharter,
    KeyRefused,
    Certificate,
    Operators,
    Revocations,
}

#[derive(Default)]
pub(crate) struct Alarms {
    conditions: BTreeMap<Condition, String>,
    events: VecDeque<(Instant, String)>,
    /// Why the last dial of each copy that is not connected failed.
    unreached: BTreeMap<u64, String>,
}

impl Alarms {
    pub fn note_dial(&mut self, copy: u64, failure: Option<String>) {
        let Some(why) = failure else { return drop(self.unreached.remove(&copy)) };
        if self.unreached.insert(copy, why.clone()).as_ref() != Some(&why) {
            tracing::warn!("no link to copy {copy}: {why}");
        }
    }

    /// The copies' alarm, which cannot tell a copy that is away from one that this machine cannot dial.
    pub fn with_causes(&self, alarm: &str) -> String {
        let causes =
            self.unreached.iter().map(|(copy, why)| format!("; copy {copy} cannot be dialled: {why}"));
        causes.fold(alarm.to_owned(), |alarm, cause| alarm + &cause)
    }

    pub fn set(&mut self, condition: Condition, text: Option<String>) {
        match text {
            Some(text) => {
                if self.conditions.insert(condition, text.clone()).as_ref() != Some(&text) {
                    tracing::error!("{text}");
                }
            }
            None => {
                if let Some(text) = self.conditions.remove(&condition) {
                    tracing::info!("no longer true: {text}");
                }
            }
        }
    }

    pub fn raise(&mut self, text: String) {
        tracing::error!("{text}");
        if self.events.len() == MAX_EVENT_ALARMS {
            self.events.pop_front();
        }
        self.events.push_back((Instant::now(), text));
    }

    pub fn list(&self) -> Vec<String> {
        let recent =
            self.events.iter().filter(|(at, _)| at.elapsed() < EVENT_ALARM_LIFE).map(|(_, text)| text);
        self.conditions.values().chain(recent).cloned().collect()
    }
}

impl Shared {
    pub fn now(&self) -> Now {
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Now { wall: Time(wall.as_millis() as u64), steady_us: self.started.elapsed().as_micros() as u64 }
    }

    pub fn is_serving(&self) -> bool {
        self.relays.lead() == Lead::Here
    }

    pub fn certificate_fault(&self) -> Option<&'static str> {
        self.certificate.as_ref()?.fault(self.now().wall)
    }

    pub fn members(&self) -> Arc<Members> {
        self.members.borrow().clone()
    }

    pub fn is_own_key(&self, key: PublicKey) -> bool {
        self.members().owner(key) == Some(self.config.id)
    }

    /// Ends once the roster does not list `key` for this kernel.
    pub async fn own_key_withdrawn(&self, key: PublicKey) {
        drop(self.members.subscribe().wait_for(|members| members.owner(key) != Some(self.config.id)).await);
    }

    pub fn connector(&self) -> Connector {
        Connector {
            silence: Duration::from_millis(self.config.links.silence_ms),
            members: self.members(),
            names: Names::system(),
            dial_from: self.config.dial_from,
            home: self.home.clone(),
        }
    }

    pub fn alarm(&self, condition: Condition, text: Option<String>) {
        lock(&self.alarms).set(condition, text);
    }

    /// Reads the roster, the key and `[copies]` again. What is wrong leaves the old in force. This blocks.
    pub fn reload(self: &Arc<Self>) -> Result<()> {
        // Held throughout, so that a slow reload cannot put back what a later one withdrew.
        static RELOADING: Mutex<()> = Mutex::new(());
        let _one_at_a_time = lock(&RELOADING);
        self.refresh_certificate();
        let alarm = |what, error: &_| {
            self.alarm(Condition::Roster, Some(format!("the last reload {what}: {error:#}")))
        };
        let (read, before) = (self.read_copies(), lock(&self.copies).clone());
        // A key must be withdrawn, whatever is wrong with kernel.toml or key.pem.
        let (copies, key) = (read.as_ref().map_or(before, Clone::clone), self.dir.key());
        // Commands change the file that kernel.toml names now.
        let roster = self.dir.config().map_or_else(|_| self.config.roster.clone(), |config| config.roster);
        self.reload_roster(&Config { copies, roster, ..self.config.clone() }, key.as_ref().ok().cloned())
            .inspect_err(|error| alarm("changed nothing", error))?;
        let copies = key.and(read).inspect_err(|error| alarm("took in only the roster", error));
        let copies = copies.context("the kernel took in only the roster")?;
        if std::mem::replace(&mut *lock(&self.copies), copies.clone()) != copies
            && let Some(copies) = copies
        {
            self.mailbox.send(Input::Reloaded);
            self.record(format!("set the copies to {:?}", copies.numbers()));
        }
        Ok(())
    }

    /// For the log, and for the kernel's record of admin actions.
    pub fn record(&self, action: String) {
        tracing::info!("{action}");
        self.mailbox.tell(KernelInput::Acted(action));
    }

    fn read_copies(&self) -> Result<Option<Copies>> {
        let copies = self.dir.config()?.copies;
        Copies::check_change(lock(&self.copies).as_ref(), copies.as_ref())?;
        let place = |copies: &Option<Copies>| copies.as_ref().map(|copies| (copies.this, copies.listen));
        match (place(&lock(&self.copies)), place(&copies)) {
            // The port is tried now, while a mistake can still be refused.
            (None, Some((_, listen))) => {
                drop(TcpListener::bind(listen).with_context(|| format!("cannot listen on {listen}"))?)
            }
            (before, after) => ensure!(
                before == after,
                "`copies.this` and `copies.listen` cannot change while the kernel runs"
            ),
        }
        Ok(copies)
    }
}
