//! How many calls clients keep under way, and how long those take, judged by the calls that have just ended.

const WINDOW_US: u64 = 100_000;
/// No call counts for longer, so a few that wait for a condition or an absent peer change little.
const LONGEST_WAIT_US: u64 = 100_000;

#[derive(Clone, Copy, PartialEq, Eq, Debug, Default)]
pub struct Traffic {
    pub calls_under_way: u64,
    pub mean_wait_us: u64,
}

#[derive(Default)]
pub(super) struct Gauge {
    window: u64,
    calls: u64,
    waited_us: u64,
    /// Of the window before.
    last: Traffic,
}

impl Gauge {
    pub fn call_ended(&mut self, now_us: u64, wait_us: u64) {
        if now_us / WINDOW_US != self.window {
            *self = Self { window: now_us / WINDOW_US, calls: 0, waited_us: 0, last: self.read(now_us) };
        }
        self.calls += 1;
        self.waited_us += wait_us.min(LONGEST_WAIT_US);
    }

    /// In the last whole window.
    pub fn read(&self, now_us: u64) -> Traffic {
        match now_us / WINDOW_US - self.window {
            0 => self.last,
            1 => Traffic {
                calls_under_way: self.waited_us / WINDOW_US,
                mean_wait_us: self.waited_us / self.calls.max(1),
            },
            _ => Traffic::default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_long_waits_change_little_and_traffic_that_has_ended_is_forgotten() {
        let mut gauge = Gauge::default();
        for call in 0..10_000 {
            gauge.call_ended(call * 100, if call % 100 == 0 { 60_000_000 } else { 10_000 });
        }
        assert_eq!(gauge.read(1_000_000), Traffic { calls_under_way: 109, mean_wait_us: 10_900 });
        assert_eq!(gauge.read(1_000_000 + WINDOW_US), Traffic::default());
    }
}
