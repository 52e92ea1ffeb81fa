//! Refusing new orders while more come than the hub and the ledgers pay.
//!
//! A long wait alone does not show that: a link may be long, a hook slow, or a hub just back. A queue does, and it makes waits
//! grow by degrees, and no faster than the clock. So the bank measures how far they have crept above the usual. Past a limit it
//! takes only as many orders as are paid in about the usual time, until fewer come.
//!
//! It goes by the newest lot of which any order has ended. So orders that wait for an absent payee take no one's place.

use vatkeep_sdk::prelude::*;

/// How often it looks, while orders end.
const CHECK_MS: u64 = 250;
/// The wait in a queue at which it begins to refuse, and the one that it then keeps to.
const LONGEST_QUEUE_MS: u64 = 750;
const KEPT_QUEUE_MS: u64 = 300;
/// So many more may always be under way. A bank with few orders is then never refused, and gains on those with many.
const LEAST_ROOM: u64 = 128;
/// How long a limit lasts, once the queue is short or nothing ends.
const LIMIT_MS: u64 = 2000;

#[record(packed)]
#[derive(Default)]
pub(super) struct Crowding {
    /// How many orders the bank has taken, and had taken with that newest lot.
    taken: u64,
    served: u64,
    /// As of the last check.
    checked: Moment,
    served_then: u64,
    backlog_then: u64,
    wait_ms: u64,
    usual_ms: u64,
    per_s: u64,
    /// Until when only so many may be under way, and the rate when that began.
    until: Moment,
    limit: u64,
    first_per_s: u64,
}

impl Crowding {
    /// How many more orders the bank may take.
    pub fn room(&self, now: Moment) -> usize {
        let room = self.limit.saturating_sub(self.taken - self.served);
        if now < self.until { room as usize } else { usize::MAX }
    }

    pub fn note_taken(&mut self, orders: usize) {
        self.taken += orders as u64;
    }

    /// What a lot that leaves now is to give to [`Self::note_end`].
    pub fn mark(&self) -> u64 {
        self.taken
    }

    /// The hub has settled an order, which came `wait_ms` ago.
    pub fn note_end(&mut self, now: Moment, mark: u64, wait_ms: u64) {
        if mark > self.served {
            self.served = mark;
            if now.0 >= self.checked.0 + CHECK_MS {
                self.check(now, wait_ms);
            }
        }
    }

    fn check(&mut self, now: Moment, wait_ms: u64) {
        let (backlog, was_limited) = (self.taken - self.served, now < self.until);
        let per_s = (self.per_s + (self.served - self.served_then) * 1000 / (now.0 - self.checked.0)) / 2;
        let jump_ms = if was_limited { 0 } else { wait_ms.saturating_sub(self.wait_ms + CHECK_MS) };
        // If a limit has cut the rate and not the wait, the way itself has become slower.
        let is_futile = was_limited && per_s < self.first_per_s / 4;
        self.usual_ms = if is_futile { wait_ms } else { wait_ms.min(self.usual_ms + jump_ms) };
        let (on_the_way, queued) = (per_s * self.usual_ms / 1000, LEAST_ROOM + per_s * KEPT_QUEUE_MS / 1000);
        self.limit = on_the_way + queued;
        let is_crowded = match was_limited {
            true => backlog > on_the_way + queued / 2,
            false => wait_ms > self.usual_ms + LONGEST_QUEUE_MS && backlog >= self.backlog_then,
        };
        if is_crowded {
            self.until = now + Duration::from_millis(LIMIT_MS);
        }
        if is_futile || !was_limited {
            self.first_per_s = per_s;
        }
        (self.checked, self.served_then, self.backlog_then) = (now, self.served, backlog);
        (self.wait_ms, self.per_s) = (wait_ms, per_s);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// A bank whose orders queue for a hub, and then take a time on their way.
    #[derive(Default)]
    struct Line {
        crowding: Crowding,
        now_ms: u64,
        /// Each order's mark, and when it came.
        queue: VecDeque<(u64, u64)>,
        on_the_way: VecDeque<(u64, u64, u64)>,
        way_ms: u64,
        paid: usize,
        last_wait_ms: u64,
    }

    impl Line {
        fn new(way_ms: u64) -> Self {
            let mut line = Self { way_ms, ..Self::default() };
            assert_eq!(line.run(10_000, 5, 10), 0);
            line
        }

        /// The rates are for a millisecond. Returns how many were refused.
        fn run(&mut self, ms: u64, offered: usize, served: usize) -> usize {
            let mut refused = 0;
            self.paid = 0;
            for _ in 0..ms {
                self.now_ms += 1;
                let (now, taken) = (self.now_ms, offered.min(self.crowding.room(Moment(self.now_ms))));
                refused += offered - taken;
                for _ in 0..taken {
                    self.crowding.note_taken(1);
                    self.queue.push_back((self.crowding.mark(), now));
                }
                let served = self.queue.drain(..served.min(self.queue.len()));
                self.on_the_way.extend(served.map(|(mark, came)| (mark, came, now + self.way_ms)));
                while let Some((mark, came, _)) = self.on_the_way.pop_front_if(|it| it.2 <= now) {
                    (self.paid, self.last_wait_ms) = (self.paid + 1, now - came);
                    self.crowding.note_end(Moment(now), mark, now - came);
                }
            }
            refused
        }
    }

    #[test]
    fn overload_is_kept_to_a_short_queue_with_the_hub_never_idle_and_ends_with_its_cause() {
        for (way_ms, offered) in [(50, 11), (50, 20), (50, 50), (1500, 20)] {
            let mut line = Line::new(way_ms);
            assert!(line.run(15_000, offered, 10) > 0);
            line.run(600_000, offered, 10);
            assert_eq!(line.paid, 6_000_000, "{way_ms}, {offered}");
            assert!(line.last_wait_ms < way_ms + 400, "{way_ms}, {offered}: {}", line.last_wait_ms);
            line.run(500, 5, 10);
            assert_eq!(line.run(10_000, 5, 10), 0);
            assert_eq!(line.run(1, 5000, 10) + line.run(5000, 5, 10), 0, "a later burst is taken");
        }
    }

    #[test]
    fn what_gathers_while_a_hub_is_away_is_not_refused() {
        for away_ms in [500, 2000, 15_000] {
            let mut line = Line::new(50);
            assert_eq!(line.run(away_ms, 9, 0) + line.run(200_000, 9, 10), 0, "{away_ms}");
        }
    }

    #[test]
    fn a_way_that_becomes_slower_is_no_queue() {
        let mut line = Line::new(50);
        line.way_ms = 3000;
        assert_eq!(line.run(60_000, 9, 10), 0);
    }

    #[test]
    fn nor_for_long_if_that_happens_in_an_overload() {
        let mut line = Line::new(50);
        line.run(10_000, 20, 10);
        line.way_ms = 1500;
        line.run(30_000, 5, 10);
        assert_eq!(line.run(30_000, 5, 10), 0);
    }
}
