//! Gets what is done outside the kernel into its record of actions. A note that no leader takes now waits in a file until one does.

use std::{
    collections::HashMap,
    fs,
    path::PathBuf,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use anyhow::Result;
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};
use vatkeep_api::admin::AdminRequest;
use vatkeep_kernel::{admin::Command, without_secrets};

use super::{Caller, ask};
use crate::{
    Dir, files,
    shared::{Shared, lock},
};

const EXTENSION: &str = "unrecorded";
const PATIENCE: Duration = Duration::from_secs(2);
const RETRY_EVERY: Duration = Duration::from_secs(1);
/// How long a read or a refusal stands for its repeats.
const SELDOM: Duration = Duration::from_secs(3600);
/// A refused command's name is its sender's choice, so each operator has this many such lines at most.
const MOST_SELDOM: usize = 100;

#[derive(Default)]
pub(super) struct Notes {
    /// By operator.
    recent: Mutex<HashMap<String, HashMap<String, Instant>>>,
    waiting: Notify,
}

/// Who runs a process on this machine. The system keeps the user who logged in through any `sudo`.
pub fn local_user(uid: u32, process: u32) -> String {
    match fs::read_to_string(format!("/proc/{process}/loginuid"))
        .ok()
        .and_then(|text| text.parse::<u32>().ok())
    {
        Some(login) if login != uid && login != u32::MAX => format!("local user {login} as {uid}"),
        _ => format!("local user {uid}"),
    }
}

/// A public key is the one long number that is worth keeping whole.
fn for_the_record(what: &str) -> String {
    let word = |word: &str| if word.contains("ed25519:") { word.into() } else { without_secrets(word, "") };
    Vec::from_iter(what.split_whitespace().map(word)).join(" ")
}

impl Dir {
    /// The kernel records it once it runs, and some copy leads.
    pub fn leave_note(&self, by: &str, what: &str) -> Result<()> {
        let now = vatkeep_archive::Time::now();
        let name = format!("{:015}-{}.{EXTENSION}", now.0, hex::encode(crate::random::<4>()));
        files::write_file(
            &self.path().join(name),
            format!("{by}\n{}, at {now}", for_the_record(what)).as_bytes(),
            0o644,
        )
    }

    fn oldest_note(&self) -> Option<(PathBuf, String)> {
        let paths = fs::read_dir(self.path()).ok()?.flatten().map(|entry| entry.path());
        let path = paths.filter(|path| path.extension().is_some_and(|it| it == EXTENSION)).min()?;
        files::read_text(&path).ok().map(|text| (path, text))
    }
}

impl Shared {
    async fn record_note(self: &Arc<Self>, by: &str, what: &str) -> bool {
        let note = Command::Note { what: for_the_record(what) };
        if self.is_serving() {
            return self.console().command(by, note).await.is_ok();
        }
        let Ok(leader) = self.reach_leader_as(Caller::Owner(by.into())).await else { return false };
        ask(leader, &AdminRequest::Kernel(note)).await.is_some()
    }

    fn placed(&self, what: &str) -> String {
        lock(&self.copies)
            .as_ref()
            .map_or_else(|| what.into(), |copies| format!("{what} at copy {}", copies.this))
    }

    /// If the leader is slow, it may be recorded twice.
    pub async fn note(self: &Arc<Self>, by: &str, what: &str) {
        let (shared, by, what) = (self.clone(), by.to_owned(), self.placed(what));
        tracing::info!("{by}: {}", for_the_record(&what).escape_debug());
        if timeout(PATIENCE, self.record_note(&by, &what)).await != Ok(true) {
            let leave = move || match shared.dir.leave_note(&by, &what) {
                Ok(()) => shared.office.notes.waiting.notify_one(),
                Err(error) => {
                    lock(&shared.alarms).raise(format!("an action of {by} is only in the log: {error:#}"))
                }
            };
            drop(timeout(PATIENCE, self.side.spawn_blocking(leave)).await);
        }
    }

    /// For what a monitor may ask every second. Nothing waits for it.
    pub(super) fn note_seldom(self: &Arc<Self>, by: &str, what: String) {
        let mut recent = lock(&self.office.notes.recent);
        let lines = recent.entry(by.into()).or_default();
        lines.retain(|_, at| at.elapsed() < SELDOM);
        if lines.len() < MOST_SELDOM && !lines.contains_key(&what) {
            lines.insert(what.clone(), Instant::now());
            let (shared, by) = (self.clone(), by.to_owned());
            self.side.spawn(async move { shared.note(&by, &what).await });
        }
    }

    pub(super) async fn keep_recording_notes(self: Arc<Self>) -> Option<()> {
        loop {
            let (dir, lead) = (self.dir.clone(), self.relays.lead());
            let Some((path, text)) = self.side.spawn_blocking(move || dir.oldest_note()).await.ok()? else {
                self.office.notes.waiting.notified().await;
                continue;
            };
            let (by, what) = text.split_once('\n').unwrap_or(("someone", &text));
            if self.record_note(by, what).await {
                while tokio::fs::remove_file(&path)
                    .await
                    .is_err_and(|it| it.kind() != std::io::ErrorKind::NotFound)
                {
                    sleep(RETRY_EVERY).await;
                }
            } else {
                drop(timeout(RETRY_EVERY, self.relays.lead_leaves(lead)).await);
            }
        }
    }
}
