//! The archive's part in a running process.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use vatkeep_archive::{MOST_LAG, Report, Shipper, Shipping, Time, Tuning};
use vatkeep_engine::Engine;
use vatkeep_gateway::Metrics;
use vatkeep_store::{Lineage, Position, Store};

use crate::{
    Config, Dir, random,
    shared::{Shared, lock},
};

/// See [`vatkeep_store::Options::archive_log_bytes`]. A start reads this much more.
const KEPT_LOG_BYTES: u64 = 128 << 20;
/// How long a process that is stopping waits to send its last entries.
const STOP_PATIENCE: Duration = Duration::from_secs(5);
/// Longer than a start usually waits for an archive that keeps its promise.
const LONG_WAIT: Duration = Duration::from_secs(3);
/// Begins an errand that holds the note of the archive's end.
pub(crate) const END_ERRAND: &[u8] = b"archive.end";
const TELL_END_EVERY: Duration = Duration::from_millis(250);
const NOTE_LAG_EVERY: Duration = Duration::from_secs(1);

/// If the archive was behind, all the log that was kept for it is found again, so that it need not be sent the rows.
pub(crate) fn kept_log_bytes(dir: &Dir, config: &Config) -> u64 {
    match (&config.archive, dir.archive_lacks_since()) {
        (None, _) => 0,
        (_, Ok(Some(_))) => u64::MAX,
        _ => KEPT_LOG_BYTES,
    }
}

pub(crate) fn start(dir: &Dir, config: &Config) -> Option<Shipper> {
    let (settings, dir, kernel) = (config.archive.clone()?, dir.clone(), config.id);
    if let Err(error) = dir.want_archive(true) {
        tracing::warn!("{error:#}");
    }
    Some(Shipper::start(Tuning::keeping(settings.keep()), move || settings.connect(&dir, kernel)))
}

/// Of one tenure.
pub(crate) struct Archiving {
    store: Store,
    before: Position,
    is_marked: bool,
    has_booted: bool,
    shipping: Option<(Shipping, Instant)>,
}

impl Archiving {
    pub fn new(shared: &Shared) -> Self {
        let store = lock(&shared.figures).store.clone().expect("a kernel runs on a store");
        Self { before: store.last(), store, is_marked: false, has_booted: false, shipping: None }
    }

    /// Even with no archive, or one that is set up later could take this tenure's entries for the last one's.
    pub fn mark(&mut self, shared: &Shared, record: &mut Vec<u8>) {
        if !self.is_marked && !record.is_empty() {
            self.is_marked = true;
            Lineage::mark(record, self.before.index + 1, random());
            if let Some(is_wanted) =
                shared.archive.as_ref().map(|_| true).or_else(|| shared.dir.wants_archive())
            {
                vatkeep_store::set_archived(record, is_wanted);
            }
        }
    }

    /// Records have become durable.
    pub fn durable(&mut self, shared: &Arc<Shared>, engine: &Engine) {
        if !std::mem::replace(&mut self.has_booted, true) && shared.archive.is_none() {
            let (reader, store) = (shared.clone(), self.store.clone());
            shared
                .side
                .spawn_blocking(move || store.is_archived().map(|it| reader.was_archived.store(it, Relaxed)));
        }
        self.review(shared, engine);
    }

    pub fn is_awaited(&self) -> bool {
        self.shipping.as_ref().is_some_and(|(shipping, _)| shipping.is_awaited())
    }

    pub fn is_long_awaited(&self) -> bool {
        self.is_awaited() && self.shipping.as_ref().is_some_and(|(_, began)| began.elapsed() > LONG_WAIT)
    }

    /// A store sends and prunes nothing until it has heard from its members, or while it is fenced or unconfirmed.
    pub fn review(&mut self, shared: &Shared, engine: &Engine) {
        let Some(shipper) = &shared.archive else { return };
        let history = engine.kernel().history();
        if !self.has_booted || engine.is_mustering() || !history.is_running() {
            self.shipping = None;
        } else if self.shipping.is_none() {
            let (store, term) = (self.store.clone(), self.before.term.max(1));
            let shipping = shipper.ship(store, term, history.incarnation().0, history.is_first());
            self.shipping = Some((shipping, Instant::now()));
        }
    }
}

/// Dropped after the kernel, it waits for the archive to take the last entries.
pub(crate) struct LastEntries(pub Arc<Shared>);

impl Drop for LastEntries {
    fn drop(&mut self) {
        self.0.archive.iter().for_each(|shipper| shipper.drain(STOP_PATIENCE));
    }
}

impl Shared {
    /// So that the next leader need not search for it. It is repeated for a follower that was away.
    pub async fn keep_telling_the_archives_end(self: Arc<Self>) -> Option<()> {
        let shipper = self.config.copies.as_ref().and(self.archive.as_ref())?;
        loop {
            tokio::time::sleep(TELL_END_EVERY).await;
            let (Report { lag, end, .. }, copies) = (shipper.report(), lock(&self.figures).copies.upgrade());
            if let Some(copies) = copies.filter(|_| lag.is_some() && !end.is_empty()) {
                copies.send_errand([END_ERRAND, &end].concat().into());
            }
        }
    }

    /// An archive that is far behind cannot say so itself, so this copy's directory does, for `restore`.
    pub async fn keep_noting_the_archives_lag(self: Arc<Self>) -> Option<()> {
        let shipper = self.archive.as_ref()?;
        loop {
            tokio::time::sleep(NOTE_LAG_EVERY).await;
            let Some(lag) = shipper.report().lag else { continue };
            let since = (lag > MOST_LAG).then(|| Time(Time::now().0.saturating_sub(lag.as_millis() as u64)));
            let dir = self.dir.clone();
            if let Err(error) = self.side.spawn_blocking(move || dir.note_archive_lacks(since)).await.ok()? {
                tracing::debug!("{error:#}");
            }
        }
    }

    pub fn hear_the_archives_end(&self, note: Vec<u8>) {
        /// A disk that stalls strands only one thread.
        static TURN: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
        let (Ok(turn), path) = (TURN.try_lock(), self.dir.path().join(crate::archive::END_FILE)) else {
            return;
        };
        self.side.spawn_blocking(move || {
            if !std::fs::read(&path).is_ok_and(|saved| saved.starts_with(&note)) {
                vatkeep_archive::save_end(&path, &note);
            }
            drop(turn);
        });
    }

    pub fn archive_report(&self) -> Report {
        let report = self.archive.as_ref().map(Shipper::report).unwrap_or_default();
        let alarm = report.alarm.zip(self.config.archive.as_ref());
        let alarm = alarm.map(|(alarm, settings)| format!("the archive at {} {alarm}", settings.place));
        Report { alarm: alarm.or_else(|| self.lack_of_archive()), ..report }
    }

    /// If the kernel should have an archive, and some copy would send nothing.
    fn lack_of_archive(&self) -> Option<String> {
        let copies = lock(&self.figures).copies.upgrade();
        let copies = copies.map(|copies| copies.status().copies).unwrap_or_default();
        let that = |has| copies.iter().find(|copy| copy.has_archive == Some(has)).map(|copy| copy.number);
        if let Some((with, without)) = that(true).zip(that(false)) {
            return Some(format!(
                "copy {with} has an archive, but copy {without} has none, and sends nothing while it leads. Run \
                 `vatkeep archive set` or `unset` at every copy, and restart it"
            ));
        }
        let is_lacking =
            self.archive.is_none() && self.dir.wants_archive().unwrap_or(self.was_archived.load(Relaxed));
        is_lacking.then(|| {
            "the kernel should have an archive, but started with no `[archive]` in kernel.toml, and sends nothing. \
             Restart it after `vatkeep archive set`, or run `vatkeep archive unset`"
                .into()
        })
    }

    pub fn write_archive_metrics(&self, to: &mut Metrics) {
        let Report { lag, alarm, log_bytes, rows_bytes, .. } = self.archive_report();
        let help = "The age of the oldest confirmed work that a restore would lack; 0 unless this copy sends to an archive.";
        to.gauge("archive_lag_seconds", help, lag.unwrap_or_default().as_secs_f64());
        to.gauge(
            "archive_failing",
            "1 while there is an alarm about the archive.",
            u8::from(alarm.is_some()),
        );
        to.counters("archive_sent_bytes", "Bytes sent to the archive.")
            .sample(&[("kind", "log")], log_bytes)
            .sample(&[("kind", "rows")], rows_bytes);
    }
}
