//! Tells a burst from overload, as CoDel does. Both make a long queue, but only overload leaves a standing delay.
//!
//! A delay stands if the queue holds [`TARGET_US`] of work and has not shrunk for a second of service. A queue that
//! shrinks is left up to [`LONGEST_US`] of work, since refusing a payment costs its sender more than a wait.
//!
//! One stall says nothing of how fast a queue is served, but stalls that recur are its speed. So a gap in service
//! counts for no longer than the longest before it.

use super::Delay;
use super::tuning::{
    CHECK_US, KEPT_US, LONGEST_ROUND_TRIP_US, LONGEST_US, RESERVE, STANDING_CHECKS, TARGET_US, USUAL_GAP_US,
    WIDENING_TRIPS,
};
use crate::{
    limits::{FEW_ENTRIES, SHORT_ENTRIES, SHORT_ENTRY_BYTES},
    peers::Pair,
    state::Load,
};

#[derive(Default)]
pub(crate) struct Pressure {
    /// When the queue was last seen to have been served, and how much it had served by then.
    served_at_us: u64,
    served: u64,
    /// When the queue was first seen to be long, and the longest gap in service since.
    long_since_us: Option<u64>,
    longest_gap_us: u64,
    /// Time in service since the last check.
    busy_us: u64,
    served_at_check: u64,
    length_at_check: u64,
    /// Checks in a row at which the queue had not shrunk.
    standing: u32,
    /// What it would serve in `LONGEST_US`, at the speed of each of the last checks.
    most_entries: [Option<u64>; STANDING_CHECKS as usize],
    kept_entries: u64,
    overloaded_until_us: u64,
    /// How many more it may hold, since a [`super::Quota`] keeps floods to `kept_entries` before they come.
    reserve: u64,
}

impl Pressure {
    /// Whether to refuse one entry of a queue that is `length` long, and has served `served` in all.
    pub fn refuses(&mut self, now_us: u64, length: u64, served: u64) -> bool {
        self.refuses_past(SHORT_ENTRIES, now_us, length, served)
    }

    fn refuses_past(&mut self, short_entries: u64, now_us: u64, length: u64, served: u64) -> bool {
        if length <= short_entries {
            let Self { kept_entries, overloaded_until_us, reserve, .. } = *self;
            *self = Self { kept_entries, overloaded_until_us, reserve, ..Self::default() };
            return false;
        }
        if self.long_since_us.is_none() {
            (self.long_since_us, self.served_at_us) = (Some(now_us), now_us);
            (self.served, self.served_at_check) = (served, served);
        }
        if std::mem::replace(&mut self.served, served) != served {
            let gap_us = now_us - std::mem::replace(&mut self.served_at_us, now_us);
            self.busy_us += gap_us.min(self.longest_gap_us.max(USUAL_GAP_US));
            self.longest_gap_us = self.longest_gap_us.max(gap_us);
        }
        if self.busy_us >= CHECK_US {
            self.check(now_us, length);
        }
        let refuses =
            self.is_shedding(now_us) && length > self.kept_entries.max(short_entries) + self.reserve;
        if refuses {
            self.overloaded_until_us = now_us + TARGET_US;
        }
        refuses || self.most_entries.iter().all(|most| most.is_some_and(|most| length > most))
    }

    /// For a queue that is judged at its head, which joined at `since_us`. Nothing is judged during a stall, so that is no
    /// sign that overload has ended.
    pub fn outlast_stall(&mut self, now_us: u64, length: u64, since_us: u64) {
        if self.is_shedding(since_us) && length > self.kept_entries.max(SHORT_ENTRIES) {
            self.overloaded_until_us = now_us + TARGET_US;
        }
    }

    /// When the head is refused however short the queue, if it joined one that was overloaded. Between long stalls, even a short
    /// queue takes many seconds.
    pub fn overdue_at_us(&self, since_us: u64) -> Option<u64> {
        self.is_shedding(since_us).then_some(since_us + u64::from(STANDING_CHECKS) * CHECK_US)
    }

    /// How many entries the queue may hold, while it is shed.
    pub fn kept_entries(&self, now_us: u64) -> Option<u64> {
        self.is_shedding(now_us).then_some(self.kept_entries.max(SHORT_ENTRIES))
    }

    /// Entries have been refused on their way to the queue, so it is short only for that.
    pub fn note_refusal(&mut self, now_us: u64) {
        if self.is_shedding(now_us) {
            (self.overloaded_until_us, self.reserve) = (now_us + TARGET_US, RESERVE);
        }
    }

    pub fn is_shedding(&self, now_us: u64) -> bool {
        now_us < self.overloaded_until_us
    }

    /// Whether the head, which joined at `since_us`, has waited too long in a long queue, even without its longest stall.
    pub fn is_late(&self, now_us: u64, since_us: u64) -> bool {
        let stall_us = self.longest_gap_us.max(now_us - self.served_at_us);
        self.long_since_us
            .is_some_and(|long_since_us| now_us - since_us.max(long_since_us) > LONGEST_US + stall_us)
    }

    fn check(&mut self, now_us: u64, length: u64) {
        let served = self.served - std::mem::replace(&mut self.served_at_check, self.served);
        let busy_us = std::mem::take(&mut self.busy_us);
        let served_in = |us: u64| served * us / busy_us;
        self.most_entries.rotate_left(1);
        self.most_entries[0] = Some(served_in(LONGEST_US));
        // Clients who add a call for each that ends keep a queue nearly, but not exactly, level.
        let has_shrunk = length + served / 32 < std::mem::replace(&mut self.length_at_check, length);
        // Between long stalls, checks are far apart. No one of them is enough.
        let checks = (busy_us / CHECK_US).min(u64::from(STANDING_CHECKS) / 2) as u32;
        self.standing = if has_shrunk { 0 } else { self.standing + checks };
        if self.is_shedding(now_us) {
            // Never lower: the limit itself may be what slowed the service, as it would over a long round trip.
            self.kept_entries = self.kept_entries.max(served_in(KEPT_US));
        } else if self.standing >= STANDING_CHECKS && length > served_in(TARGET_US) {
            (self.kept_entries, self.overloaded_until_us) = (served_in(KEPT_US), now_us + TARGET_US);
            self.reserve = 0;
        }
    }
}

/// The pressure on an outbox, whose entries also wait for a round trip that no refusal can shorten.
///
/// So nothing is refused until the oldest has waited three times as long as the last entry that joined a short outbox,
/// and on a slow link until its window has had time to widen.
/// A link may have slowed since, and held to [`KEPT_US`] of work it would pass only that much in each round trip. So while
/// it is shed, an entry that joins within the limit is timed, and others may wait for twice what that took beyond `KEPT_US`.
#[derive(Default)]
pub(crate) struct OutboxPressure {
    queue: Pressure,
    unqueued: Delay,
    within_limit: Delay,
}

/// How many entries like those of this outbox make a short one. A long entry may carry hundreds of calls.
fn short_entries(Load { entries, bytes }: Load) -> u64 {
    let fitting = (entries * SHORT_ENTRIES * SHORT_ENTRY_BYTES).checked_div(bytes);
    fitting.map_or(SHORT_ENTRIES, |fitting| fitting.clamp(FEW_ENTRIES, SHORT_ENTRIES))
}

impl OutboxPressure {
    /// Whether to refuse a call, given how long the pair's oldest entry has waited.
    pub fn refuses(&mut self, now_us: u64, pair: &Pair, waited_us: u64) -> bool {
        let short_entries = short_entries(pair.outbox());
        let is_long =
            self.queue.refuses_past(short_entries, now_us, pair.outbox_growth(), pair.row.acknowledged);
        let is_short = pair.link.is_some() && pair.outbox().entries <= short_entries;
        let (served, next) = (pair.row.acknowledged, pair.row.sent + 1);
        let trip_us =
            self.unqueued.read_us(now_us, served, is_short.then_some(next)).min(LONGEST_ROUND_TRIP_US);
        let mut allowed_us = 3 * trip_us + WIDENING_TRIPS * trip_us.saturating_sub(KEPT_US);
        if self.queue.is_shedding(now_us) {
            let within_us = self.within_limit.read_us(now_us, served, (!is_long).then_some(next));
            allowed_us = allowed_us.max(2 * within_us.saturating_sub(KEPT_US));
        } else {
            self.within_limit = Delay::default();
        }
        is_long && waited_us >= allowed_us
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
    fn stalls_that_recur_are_the_speed_of_the_queue() {
        let mut queue = Queue::default();
        let mut lurch = || queue.run(1, 1, 100) + queue.run(499, 1, 0);
        assert!((0..8).map(|_| lurch()).sum::<u64>() > 0);
    }

    #[test]
    fn a_queue_that_shrinks_too_slowly_is_shed_to_what_can_be_served_in_time() {
        let mut queue = Queue::default();
        assert_eq!(queue.run(100, 500, 1), 0);
        // The door judges its head, so what is refused leaves the queue.
        while queue.length > 0 {
            queue.run(1, 0, 1);
            while queue.pressure.refuses(queue.now_ms * 1000, queue.length, queue.served) {
                queue.length -= 1;
            }
        }
        assert!((20_000..22_000).contains(&queue.now_ms), "{}", queue.now_ms);
    }

    #[test]
    fn a_wait_is_too_long_only_without_its_longest_stall() {
        let mut queue = Queue::default();
        let mut is_late_after = |stall_ms| {
            queue.run(1, 300, 1);
            queue.now_ms += stall_ms;
            queue.pressure.is_late(queue.now_ms * 1000, 0)
        };
        assert_eq!([30_000, 15_000, 6000].map(&mut is_late_after), [false, false, true]);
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
    fn an_overload_lasts_while_entries_are_refused_on_their_way_and_ends_soon_after() {
        let mut queue = Queue::default();
        queue.run(3000, 20, 10);
        for _ in 0..30 {
            assert_eq!(queue.run(100, 0, 10), 0);
            queue.pressure.note_refusal(queue.now_ms * 1000);
        }
        assert_eq!(queue.pressure.kept_entries(queue.now_ms * 1000), Some(1000));
        assert_eq!(queue.run(1, 2000, 0), 0, "the reserve is not refused");
        assert_eq!(queue.pressure.kept_entries(queue.now_ms * 1000 + TARGET_US), None);
    }

    #[test]
    fn a_burst_after_an_overload_has_ended_is_not_refused() {
        let mut queue = Queue::default();
        queue.run(3000, 20, 10);
        queue.run(1000, 5, 10);
        assert_eq!(queue.run(100, 100, 10) + queue.run(3000, 5, 10), 0);
    }
}
