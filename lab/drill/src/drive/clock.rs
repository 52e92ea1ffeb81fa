//! Time since the start of load. It is read from the steady clock; the wall clock only fixes its zero.

use std::{
    sync::OnceLock,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use crate::plan::{Micros, micros, seconds};

pub struct Clock {
    made: Instant,
    made_unix: Micros,
    /// A whole number of milliseconds, as vats count them.
    zero_unix: OnceLock<Micros>,
}

impl Clock {
    pub fn new(start_unix_s: Option<u64>) -> Self {
        let made_unix =
            SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as Micros;
        let zero_unix = start_unix_s.map_or_else(OnceLock::new, |start| OnceLock::from(micros(start as f64)));
        Self { made: Instant::now(), made_unix, zero_unix }
    }

    fn unix(&self) -> Micros {
        self.made_unix + self.made.elapsed().as_micros() as Micros
    }

    /// Unless a time was agreed, load starts in a moment.
    pub fn begin(&self) {
        self.zero_unix.get_or_init(|| (self.unix() / 1000 + 50) * 1000);
    }

    pub fn has_begun(&self) -> bool {
        self.now() > 0
    }

    pub fn now(&self) -> Micros {
        self.zero_unix.get().map_or(0, |zero| self.unix() - zero)
    }

    pub fn now_s(&self) -> f64 {
        seconds(self.now())
    }

    pub fn unix_ms(&self, t: Micros) -> u64 {
        ((self.zero_unix.get().expect("load has a start") + t) / 1000) as u64
    }

    pub fn time_until(&self, t: Micros) -> Duration {
        Duration::from_micros((t - self.now()).max(0) as u64)
    }

    pub async fn until_s(&self, time_s: f64) {
        tokio::time::sleep(self.time_until(micros(time_s))).await;
    }
}
