//! How the kernel learns what its work costs, and where its time has gone.

use super::Source;
use crate::{admin::TimeSpent, load::ThreadTime};

/// The thread's time. It only ever decides whose turn is next, so a simulator may make it up.
pub trait Meter {
    /// How long the thread has run since the last call.
    fn lap_ns(&mut self) -> u64;

    /// About how long another thread runs to burn that much fuel.
    fn fuel_ns(&self, fuel: u64) -> u64 {
        fuel
    }

    /// For operators to see. It decides nothing.
    fn thread_time(&self) -> Option<ThreadTime> {
        None
    }
}

/// For a driver that has no clock: every lap takes the same time.
struct EvenLaps;

impl Meter for EvenLaps {
    fn lap_ns(&mut self) -> u64 {
        1000
    }
}

pub(crate) struct Stopwatch {
    pub meter: Box<dyn Meter>,
    /// The sum of the meter's laps.
    pub clock_ns: u64,
}

impl Default for Stopwatch {
    fn default() -> Self {
        Self { meter: Box::new(EvenLaps), clock_ns: 0 }
    }
}

impl Stopwatch {
    /// The time since the last lap, which is no earlier than the start of this step.
    pub fn lap_ns(&mut self) -> u64 {
        let lap_ns = self.meter.lap_ns();
        self.clock_ns += lap_ns;
        lap_ns
    }
}

impl Meter for Stopwatch {
    fn lap_ns(&mut self) -> u64 {
        Self::lap_ns(self)
    }
}

pub(super) fn account_of(time: &mut TimeSpent, source: Source) -> &mut u64 {
    match source {
        Source::Peer(_) => &mut time.peers_ns,
        Source::Vat(_) => &mut time.vats_ns,
        Source::Clients => &mut time.clients_ns,
        Source::Timers => &mut time.timers_ns,
        Source::Consequences | Source::Withheld | Source::Released | Source::Jobs => &mut time.jobs_ns,
        Source::Cycles => &mut time.collector_ns,
        Source::Recount => &mut time.audit_ns,
    }
}
