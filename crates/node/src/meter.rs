//! The kernel thread's running time.

use std::{sync::LazyLock, time::Duration};

use quanta::Clock;
use rustix::time::{ClockId, clock_gettime};
use vatkeep_kernel::{Meter, load::ThreadTime};

/// Reading the thread's own clock is a system call, so it is done only this often.
const CHECK_NS: u64 = 500_000;

/// Making one asks the processor what it is, which on a virtual machine is a trip to the host.
static COUNTER: LazyLock<Clock> = LazyLock::new(Clock::new);

/// Times laps by the processor's counter, but charges no one for a long spell in which the thread was paused or preempted.
pub(crate) struct ThreadMeter {
    counter: Clock,
    lap_began: u64,
    /// What the thread's clock last said, and the sum of the laps since.
    checked: Duration,
    unchecked_ns: u64,
}

pub(crate) fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a thread's time is not negative")
}

pub(crate) fn process_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("a process's time is not negative")
}

/// How long the thread has waited for a core. Not every system keeps it.
pub(crate) fn starved_time() -> Duration {
    let figures = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    Duration::from_nanos(figures.split(' ').nth(1).and_then(|ns| ns.parse().ok()).unwrap_or(0))
}

/// The first use of the counter times it, which on a busy machine can take 200 ms. A new leader must not wait for that.
pub(crate) fn calibrate() {
    LazyLock::force(&COUNTER);
}

impl ThreadMeter {
    pub fn new() -> Self {
        let counter = COUNTER.clone();
        Self { lap_began: counter.raw(), counter, checked: thread_time(), unchecked_ns: 0 }
    }
}

impl Meter for ThreadMeter {
    fn thread_time(&self) -> Option<ThreadTime> {
        Some(ThreadTime {
            ran_ns: thread_time().as_nanos() as u64,
            starved_ns: starved_time().as_nanos() as u64,
        })
    }

    fn lap_ns(&mut self) -> u64 {
        let now = self.counter.raw();
        let lap_ns = self.counter.delta_as_nanos(std::mem::replace(&mut self.lap_began, now), now);
        self.unchecked_ns = self.unchecked_ns.saturating_add(lap_ns);
        if self.unchecked_ns < CHECK_NS {
            return lap_ns;
        }
        self.unchecked_ns = 0;
        let before = std::mem::replace(&mut self.checked, thread_time());
        // The kernel may have moved to another thread.
        lap_ns.min(self.checked.saturating_sub(before).as_nanos() as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_is_charged_and_a_pause_is_not() {
        let (mut meter, began) = (ThreadMeter::new(), thread_time());
        while thread_time() - began < Duration::from_millis(5) {}
        assert!(meter.lap_ns() >= 4_000_000);
        std::thread::sleep(Duration::from_millis(200));
        assert!(meter.lap_ns() < 100_000_000);
    }
}
