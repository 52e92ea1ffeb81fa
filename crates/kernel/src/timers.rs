//! The two clocks and their timers.
//!
//! Deadlines that programs state follow the wall clock. The kernel's own timers follow its uptime, which only ever
//! advances as fast as real time, so no clock jump can expire an idempotency key or a lease early.

use vatkeep_abi::Time;

use crate::{
    Kernel, Now,
    state::{Table, Timer, TimerKey},
};

/// The wall clock may jump while the kernel sleeps, so it looks at least this often while a deadline is set.
const WALL_CHECK_MS: u64 = 10_000;
const TIMERS_PER_STEP: usize = 16;

pub(crate) struct Clock {
    pub now: Now,
    boot_steady_us: u64,
    boot_uptime_ms: u64,
    /// No timer in each table is due before these. Timers are mostly cancelled, so they are not kept exact.
    deadline_floor: u64,
    expiry_floor: u64,
}

impl Clock {
    pub fn new(now: Now, uptime_ms: u64) -> Self {
        Self {
            now,
            boot_steady_us: now.steady_us,
            boot_uptime_ms: uptime_ms,
            deadline_floor: 0,
            expiry_floor: 0,
        }
    }

    pub fn uptime_ms(&self) -> u64 {
        self.boot_uptime_ms + (self.now.steady_us - self.boot_steady_us) / 1000
    }
}

/// Takes some of the timers that are due, and moves `floor` up to the next.
fn take_due(table: &mut Table<TimerKey, Timer>, floor: &mut u64, now_ms: u64) -> Vec<Timer> {
    if *floor > now_ms {
        return Vec::new();
    }
    let mut keys = table.keys(&(*floor, 0), TIMERS_PER_STEP + 1, |_| true);
    let due = keys.partition_point(|key| key.0 <= now_ms).min(TIMERS_PER_STEP);
    *floor = keys.get(due).map_or(u64::MAX, |key| key.0);
    keys.drain(..due).filter_map(|key| table.remove(&key)).collect()
}

impl Kernel {
    /// Sets the time for the inputs and work that follow.
    pub fn set_time(&mut self, now: Now) {
        self.clock.now = Now { wall: now.wall, steady_us: now.steady_us.max(self.clock.now.steady_us) };
    }

    /// `number` is the ID of what the timer is for.
    pub(crate) fn set_deadline(&mut self, at: Time, number: u64, timer: Timer) {
        self.clock.deadline_floor = self.clock.deadline_floor.min(at.0);
        self.db.deadlines.create_new((at.0, number), timer);
    }

    pub(crate) fn set_expiry(&mut self, key: TimerKey, timer: Timer) {
        self.clock.expiry_floor = self.clock.expiry_floor.min(key.0);
        self.db.expiries.create_new(key, timer);
    }

    pub(crate) fn expire_after(&mut self, ms: u64, timer: Timer) -> TimerKey {
        let key = (self.clock.uptime_ms().saturating_add(ms), self.next_id());
        self.set_expiry(key, timer);
        key
    }

    pub(crate) fn next_timer_us(&self) -> Option<u64> {
        let Clock { now, deadline_floor, expiry_floor, .. } = self.clock;
        let deadline = (!self.db.deadlines.is_empty())
            .then(|| deadline_floor.saturating_sub(now.wall.0).min(WALL_CHECK_MS));
        let expiry =
            (!self.db.expiries.is_empty()).then(|| expiry_floor.saturating_sub(self.clock.uptime_ms()));
        deadline
            .into_iter()
            .chain(expiry)
            .min()
            .map(|ms| now.steady_us.saturating_add(ms.saturating_mul(1000)))
    }

    pub(crate) fn fire_timers(&mut self) -> bool {
        let (wall, uptime) = (self.wall().0, self.clock.uptime_ms());
        let mut timers = take_due(&mut self.db.deadlines, &mut self.clock.deadline_floor, wall);
        timers.extend(take_due(&mut self.db.expiries, &mut self.clock.expiry_floor, uptime));
        self.scheduler.spend_rows(2 * timers.len());
        let fired = !timers.is_empty();
        for timer in timers {
            self.vats.last_queued = None;
            match timer {
                Timer::Wake(call) => self.wake_call(call, true),
                Timer::Overdue(promise) => {
                    let error = self.due_rejection(promise).unwrap_or_else(crate::promises::overdue);
                    self.reject(promise, error);
                }
                Timer::Alarm(key) => self.alarm_is_due(key),
                Timer::Lease(token) => self.end_lease(token),
                Timer::Release(promise) => self.graph.release(promise, crate::graph::By::Root),
                Timer::Outcome(key) => drop(self.db.outcomes.remove(&key)),
                Timer::Outcomes(keys) => {
                    self.scheduler.spend_rows(2 * keys.len());
                    keys.iter().for_each(|key| drop(self.db.outcomes.remove(key)));
                }
            }
            self.pay_for_queued();
        }
        fired
    }
}
