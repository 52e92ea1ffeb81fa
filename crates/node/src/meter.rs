//! The kernel thread's running time.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use vatkeep_kernel::Meter;

/// Reading the thread's own clock is a system call, so it is done only this often.
const CHECK: Duration = Duration::from_micros(500);

/// Times laps by the steady clock, but charges no one for a long spell in which the thread was paused or preempted.
pub(crate) struct ThreadMeter {
    lap_began: Instant,
    /// When the thread's clock was last read, and what it said.
    checked: (Instant, Duration),
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a thread's time is not negative")
}

impl ThreadMeter {
    pub fn new() -> Self {
        let now = Instant::now();
        Self { lap_began: now, checked: (now, thread_time()) }
    }
}

impl Meter for ThreadMeter {
    fn lap_ns(&mut self) -> u64 {
        let now = Instant::now();
        let mut lap = now - std::mem::replace(&mut self.lap_began, now);
        if now - self.checked.0 >= CHECK {
            let (_, before) = std::mem::replace(&mut self.checked, (now, thread_time()));
            lap = lap.min(self.checked.1 - before);
        }
        lap.as_nanos() as u64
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
