//! Sends a running kernel's store to its archive.
//!
//! The kernel's thread only begins and ends a [`Shipping`], and withholds its confirmations while that is awaited.
//! Everything else is done on
//! other threads, which read confirmed entries back from the log. So an archive that is away costs only what the
//! store is willing to keep of its log, and past that, another pass over the rows.

mod dating;
mod rows;
mod stream;
mod survey;
mod tenure;
mod uplink;

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use anyhow::Result;
use parking_lot::Mutex;
use vatkeep_store::{Store, spawn};

use self::tenure::Tenure;
use crate::{Archive, Time};

#[derive(Clone, Copy)]
pub struct Tuning {
    /// How long every point stays restorable.
    pub keep: Duration,
    /// The gap between the points that can be restored.
    pub tick: Duration,
    /// The gap between pieces of the log, unless they are full, and between tries.
    pub gap: Duration,
    /// While uploads take no longer than this, the link is not what limits them, and more is sent at once.
    pub quick: Duration,
    /// A backlog may make a piece several times as long.
    pub piece_bytes: u64,
    pub rows_bytes: usize,
    /// The rows are not sent again for less log than this.
    pub least_log_bytes: u64,
    /// An idle kernel sends an empty piece this often, which shows that it ran.
    pub heartbeat: Duration,
    /// How often each copy looks whether the archive is still there.
    pub look: Duration,
    pub looks_per_pruning: u64,
    /// A lag that raises the alarm.
    pub late: Duration,
    /// What dates the points.
    pub clock: fn() -> Time,
}

impl Tuning {
    pub fn keeping(keep: Duration) -> Self {
        Self {
            keep,
            tick: Duration::from_millis(250),
            gap: Duration::from_secs(1),
            quick: Duration::from_secs(3),
            piece_bytes: 8 << 20,
            rows_bytes: 4 << 20,
            least_log_bytes: 256 << 20,
            heartbeat: Duration::from_secs(600),
            look: Duration::from_secs(60),
            looks_per_pruning: 60,
            late: Duration::from_secs(5),
            clock: Time::now,
        }
    }
}

#[derive(Clone, Default, Debug)]
pub struct Report {
    /// The age of the oldest confirmed work that a restore would lack. `None` unless this copy is the one that sends.
    pub lag: Option<Duration>,
    /// It follows "the archive".
    pub alarm: Option<String>,
    /// Since the process started.
    pub log_bytes: u64,
    pub rows_bytes: u64,
    /// The note of the last piece of the latest tenure, for the other copies.
    pub end: Vec<u8>,
}

pub struct Shipper(Arc<Shared>);

struct Shared {
    connect: Box<dyn Fn() -> Result<Archive> + Send + Sync>,
    tuning: Tuning,
    tenure: Mutex<Weak<Tenure>>,
    /// Its alarm is for while there is no tenure.
    report: Mutex<Report>,
}

impl Shared {
    fn open(&self) -> Result<Archive> {
        (self.connect)()?.labelled()
    }
}

/// Drop it before any later tenure appends a record. What has been confirmed by then is given one more try.
pub struct Shipping(Arc<Tenure>);

impl Shipper {
    /// `connect` is called again after each failure, so it may read new credentials.
    pub fn start(tuning: Tuning, connect: impl Fn() -> Result<Archive> + Send + Sync + 'static) -> Self {
        let (tenure, report) = Default::default();
        let shared = Arc::new(Shared { connect: Box::new(connect), tuning, tenure, report });
        let watched = Arc::downgrade(&shared);
        // A follower's mistakes must show before it leads.
        spawn("archive-look", move || {
            while let Some(shared) = watched.upgrade() {
                let alarm = shared.open().err().map(|error| format!("cannot be used: {error:#}"));
                let pause = if alarm.is_some() { 5 * tuning.gap } else { tuning.look };
                shared.report.lock().alarm = alarm;
                drop(shared);
                std::thread::sleep(pause);
            }
        });
        Self(shared)
    }

    /// For a tenure in `term`, once its first record, with its [mark](vatkeep_store::Lineage::mark), is confirmed.
    /// `is_first` says that the store began empty and unasked, so that no operator has ended what came before it.
    pub fn ship(&self, store: Store, term: u64, incarnation: u64, is_first: bool) -> Shipping {
        let tenure = Tenure::begin(self.0.clone(), store, term, incarnation, is_first);
        self.0.report.lock().end.clear();
        *self.0.tenure.lock() = Arc::downgrade(&tenure);
        let (timed, sent) = (tenure.clone(), tenure.clone());
        spawn("archive-clock", move || timed.keep_time());
        spawn("archive-log", move || stream::send_all(&sent));
        Shipping(tenure)
    }

    pub fn report(&self) -> Report {
        let (mut report, tenure) = (self.0.report.lock().clone(), self.0.tenure.lock().upgrade());
        if let Some((lag, alarm)) = tenure.and_then(|tenure| tenure.lag_and_alarm()) {
            (report.lag, report.alarm) = (Some(lag), alarm);
        }
        report
    }

    /// Waits for the last try of a [`Shipping`] that has been dropped.
    pub fn drain(&self, patience: Duration) {
        let tenure = self.0.tenure.lock().upgrade();
        tenure.inspect(|tenure| tenure.wait_until_sent(patience));
    }
}

impl Shipping {
    /// Whether the kernel is to confirm nothing for now: the archive answers, but could not restore this tenure yet.
    pub fn is_awaited(&self) -> bool {
        self.0.is_awaited()
    }
}

impl Drop for Shipping {
    fn drop(&mut self) {
        self.0.end();
    }
}
