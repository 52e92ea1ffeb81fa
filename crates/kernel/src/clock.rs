//! The kernel's three clocks.
//!
//! | Clock | Times | While the kernel is down |
//! |---|---|---|
//! | Wall | instants that programs state | runs on, and may jump |
//! | Steady | programs' spans, and the ages of entries | runs on if the next boot can measure that; never jumps |
//! | Uptime | leases, idempotency keys and the default life of a promise | stands still |
//!
//! Neither of the last two ever runs faster than real time, so nothing that they time ends early.

use serde::{Deserialize, Serialize};
use vatkeep_abi::{Deadline, Moment, Time};

use crate::{Now, state::Anchor};

/// A reading of a clock that outlasts the process and never jumps, such as the machine's monotonic clock.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct MachineTime {
    /// Two readings can be compared only if this is the same.
    pub clock: [u8; 16],
    pub us: u64,
}

#[derive(Clone)]
pub(crate) struct Clock {
    pub now: Now,
    boot_steady_us: u64,
    boot_uptime_ms: u64,
    /// How far the steady clock is ahead of the uptime.
    downtime_ms: u64,
    /// The part of that which came just before this boot.
    last_downtime_ms: u64,
}

impl Clock {
    /// `uptime_ms` is as last saved, and `last` is of the last boot. Only that one's will do: an earlier one would
    /// give back time that was lost before later spans began, and end those early.
    pub fn resume(now: Now, machine: Option<MachineTime>, uptime_ms: u64, last: Anchor) -> (Self, Anchor) {
        let measured_ms = match (last.machine, machine) {
            (Some(then), Some(now)) if then.clock == now.clock => {
                last.moment.0 + now.us.saturating_sub(then.us) / 1000
            }
            _ => 0,
        };
        let downtime_ms = last.downtime_ms.max(measured_ms.saturating_sub(uptime_ms));
        let clock = Self {
            now,
            boot_steady_us: now.steady_us,
            boot_uptime_ms: uptime_ms,
            downtime_ms,
            last_downtime_ms: downtime_ms - last.downtime_ms,
        };
        let anchor = Anchor { machine, moment: clock.moment(), downtime_ms };
        (clock, anchor)
    }

    pub fn since_boot_ms(&self) -> u64 {
        (self.now.steady_us - self.boot_steady_us) / 1000
    }

    pub fn uptime_ms(&self) -> u64 {
        self.boot_uptime_ms + self.since_boot_ms()
    }

    pub fn uptime_s(&self) -> u32 {
        (self.uptime_ms() / 1000) as u32
    }

    pub fn moment(&self) -> Moment {
        Moment(self.uptime_ms() + self.downtime_ms)
    }

    /// What a span counts from. Rounded down, it would end up to a millisecond early.
    pub fn moment_rounded_up(&self) -> Moment {
        let since_boot_ms = (self.now.steady_us - self.boot_steady_us).div_ceil(1000);
        Moment(self.boot_uptime_ms + since_boot_ms + self.downtime_ms)
    }

    pub fn ms_since(&self, moment: Moment) -> u64 {
        self.moment().0.saturating_sub(moment.0)
    }

    /// The same, without the time for which the kernel was last down.
    pub fn ms_up_since(&self, moment: Moment) -> u64 {
        let ms = self.ms_since(moment);
        ms.saturating_sub(self.last_downtime_ms).max(ms.min(self.since_boot_ms()))
    }

    pub fn ms_until(&self, deadline: Deadline) -> u64 {
        match deadline {
            Deadline::Wall(time) => time.0.saturating_sub(self.now.wall.0),
            Deadline::Steady(moment) => moment.0.saturating_sub(self.moment().0),
        }
    }

    /// What the wall clock will read at the deadline, unless it jumps.
    pub fn wall_at(&self, deadline: Deadline) -> Time {
        match deadline {
            Deadline::Wall(time) => time,
            Deadline::Steady(_) => Time(self.now.wall.0.saturating_add(self.ms_until(deadline))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_span_that_begins_within_a_millisecond_lasts_its_whole_length() {
        let at = |steady_us| Clock {
            now: Now { wall: Time(0), steady_us },
            boot_steady_us: 300,
            boot_uptime_ms: 7,
            downtime_ms: 9,
            last_downtime_ms: 9,
        };
        for began_us in [1300, 1301, 2299] {
            let end = Deadline::Steady(Moment(at(began_us).moment_rounded_up().0 + 5));
            assert!(at(began_us + 4999).ms_until(end) > 0 && at(began_us + 5999).ms_until(end) == 0);
        }
    }
}
