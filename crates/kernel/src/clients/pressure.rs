//! Tells a burst from overload, as CoDel does. Both make a long queue, but only overload leaves a standing delay.
//!
//! A delay stands if the queue holds [`TARGET_US`] of work and has not shrunk for a second of service. A queue that
//! shrinks is left alone however long it is, since refusing a payment costs its sender more than a wait.

const TARGET_US: u64 = 500_000;
const CHECK_US: u64 = 250_000;
const STANDING_CHECKS: u32 = 4;
/// A longer gap between two signs of service was a pause or a stall, and counts for only this long.
const LONGEST_GAP_US: u64 = 25_000;
/// A queue with a standing delay is kept to this much work, until there has been nothing to refuse for `TARGET_US`.
const KEPT_US: u64 = 100_000;
/// A queue this short is never overloaded.
pub(super) const SHORT_ENTRIES: u64 = 256;

#[derive(Default)]
pub(super) struct Pressure {
    /// When the queue was last seen to have been served, and how much it had served by then.
    served_at_us: u64,
    served: u64,
    /// Time in service since the last check.
    busy_us: u64,
    served_at_check: u64,
    length_at_check: u64,
    /// Checks in a row at which the queue had not shrunk.
    standing: u32,
    kept_entries: u64,
    overloaded_until_us: u64,
}

impl Pressure {
    /// Whether to refuse one entry of a queue that is `length` long, and has served `served` in all.
    pub fn refuses(&mut self, now_us: u64, length: u64, served: u64) -> bool {
        if length <= SHORT_ENTRIES {
            (self.busy_us, self.standing, self.served_at_check, self.length_at_check) = (0, 0, served, 0);
            return false;
        }
        if std::mem::replace(&mut self.served, served) != served {
            self.busy_us += (now_us - std::mem::replace(&mut self.served_at_us, now_us)).min(LONGEST_GAP_US);
        }
        if self.busy_us >= CHECK_US {
            self.check(now_us, length);
        }
        let refuses = now_us < self.overloaded_until_us && length > self.kept_entries;
        if refuses {
            self.overloaded_until_us = now_us + TARGET_US;
        }
        refuses
    }

    fn check(&mut self, now_us: u64, length: u64) {
        let served = self.served - std::mem::replace(&mut self.served_at_check, self.served);
        let busy_us = std::mem::take(&mut self.busy_us);
        let served_in = |us: u64| served * us / busy_us;
        // Clients who add a call for each that ends keep a queue nearly, but not exactly, level.
        let has_shrunk = length + served / 32 < std::mem::replace(&mut self.length_at_check, length);
        self.standing = if has_shrunk { 0 } else { self.standing + 1 };
        if now_us < self.overloaded_until_us {
            // Never lower: the limit itself may be what slowed the service, as it would over a long round trip.
            self.kept_entries = self.kept_entries.max(served_in(KEPT_US));
        } else if self.standing >= STANDING_CHECKS && length > served_in(TARGET_US) {
            (self.kept_entries, self.overloaded_until_us) = (served_in(KEPT_US), now_us + TARGET_US);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A queue that serves ten entries a millisecond.
    #[derive(Default)]
    struct Queue {
        pressure: Pressure,
        now_ms: u64,
        length: u64,
        served: u64,
    }

    impl Queue {
        /// Returns how many were refused.
        fn run(&mut self, ms: u64, arriving_per_ms: u64, served_per_ms: u64) -> u64 {
            let mut refused = 0;
            for _ in 0..ms {
                self.now_ms += 1;
                for _ in 0..arriving_per_ms {
                    let refuses = self.pressure.refuses(self.now_ms * 1000, self.length, self.served);
                    *(if refuses { &mut refused } else { &mut self.length }) += 1;
                }
                let served = served_per_ms.min(self.length);
                (self.length, self.served) = (self.length - served, self.served + served);
            }
            refused
        }
    }

    #[test]
    fn a_burst_that_is_being_worked_off_is_never_refused() {
        let mut queue = Queue::default();
        assert_eq!(queue.run(300, 100, 10) + queue.run(30_000, 9, 10), 0);
        assert_eq!(queue.length, 0);
    }

    #[test]
    fn what_gathers_during_a_stall_is_not_refused() {
        let mut queue = Queue::default();
        assert_eq!(queue.run(100, 5, 10) + queue.run(5000, 5, 0) + queue.run(6000, 5, 10), 0);
    }

    #[test]
    fn overload_is_shed_to_a_short_queue_and_the_server_is_never_idle() {
        let mut queue = Queue::default();
        assert_eq!(queue.run(1000, 20, 10), 0);
        assert!(queue.run(100, 20, 10) > 0);
        queue.run(3000, 20, 10);
        assert!((900..1100).contains(&queue.length), "{}", queue.length);
        assert_eq!(queue.served, 10 * queue.now_ms);
    }

    #[test]
    fn a_long_queue_that_neither_grows_nor_shrinks_is_shed_too() {
        let mut queue = Queue::default();
        assert_eq!(queue.run(100, 200, 10) + queue.run(800, 10, 10), 0);
        queue.run(4000, 10, 10);
        assert!(queue.length < 1100, "{}", queue.length);
    }

    #[test]
    fn a_burst_after_an_overload_has_ended_is_not_refused() {
        let mut queue = Queue::default();
        queue.run(3000, 20, 10);
        queue.run(1000, 5, 10);
        assert_eq!(queue.run(100, 100, 10) + queue.run(3000, 5, 10), 0);
    }
}
