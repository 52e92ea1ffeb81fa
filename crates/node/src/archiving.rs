//! The archive's part in a running process.

use std::{sync::Arc, time::Duration};

use vatkeep_archive::{Report, Shipper, Shipping, Tuning};
use vatkeep_gateway::Metrics;
use vatkeep_kernel::Kernel;
use vatkeep_store::{Lineage, Position, Store};

use crate::{
    Config, Dir, random,
    shared::{Shared, lock},
};

/// See [`vatkeep_store::Options::archive_log_bytes`]. A start reads this much more.
const KEPT_LOG_BYTES: u64 = 128 << 20;
/// How long a process that is stopping waits to send its last entries.
const STOP_PATIENCE: Duration = Duration::from_secs(5);

pub(crate) fn kept_log_bytes(config: &Config) -> u64 {
    if config.archive.is_some() { KEPT_LOG_BYTES } else { 0 }
}

pub(crate) fn start(dir: &Dir, config: &Config) -> Option<Shipper> {
    let (settings, dir, kernel) = (config.archive.clone()?, dir.clone(), config.id);
    Some(Shipper::start(Tuning::keeping(settings.keep()), move || settings.open(&dir, kernel)))
}

/// Of one tenure.
pub(crate) struct Archiving {
    /// Until its sending begins.
    store: Option<Store>,
    before: Position,
    is_marked: bool,
    _shipping: Option<Shipping>,
}

impl Archiving {
    pub fn new(shared: &Shared) -> Self {
        let store = lock(&shared.figures).store.clone().expect("a kernel runs on a store");
        Self {
            before: store.last(),
            store: shared.archive.is_some().then_some(store),
            is_marked: false,
            _shipping: None,
        }
    }

    /// Even with no archive, or one that is set up later could take this tenure's entries for the last one's.
    pub fn mark(&mut self, record: &mut Vec<u8>) {
        if !self.is_marked && !record.is_empty() {
            self.is_marked = true;
            Lineage::mark(record, self.before.index + 1, random());
        }
    }

    /// Records have become durable. A store that is fenced, or waits to be confirmed, sends nothing.
    pub fn durable(&mut self, shared: &Shared, kernel: &Kernel) {
        if let Some((store, shipper)) =
            self.store.take_if(|_| kernel.history().is_running()).zip(shared.archive.as_ref())
        {
            self._shipping =
                Some(shipper.ship(store, self.before.term.max(1), kernel.history().incarnation().0));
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
    pub fn archive_report(&self) -> Report {
        let Some((shipper, settings)) = self.archive.as_ref().zip(self.config.archive.as_ref()) else {
            return Report::default();
        };
        let report = shipper.report();
        Report {
            alarm: report.alarm.map(|alarm| format!("the archive at {} {alarm}", settings.place)),
            ..report
        }
    }

    pub fn write_archive_metrics(&self, to: &mut Metrics) {
        let Report { lag, alarm, log_bytes, rows_bytes } = self.archive_report();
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
