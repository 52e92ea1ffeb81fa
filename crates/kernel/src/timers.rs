//! Timers, in one table for each of the kernel's [clocks](crate::clock).

use vatkeep_abi::{Deadline, Moment};

use crate::{
    Kernel, Now,
    cold::Waiter,
    state::{Table, Timer, TimerKey},
};

/// The wall clock may jump while the kernel sleeps, so it looks at least this often while a deadline is set.
const WALL_CHECK_MS: u64 = 10_000;
const TIMERS_PER_STEP: usize = 16;
/// A boot on another machine loses the time since the last record. So while a span runs, even an idle kernel writes one
/// after this share of what is left of it, within these bounds.
const SAVE_SHARE: u64 = 8;
const SAVE_GAP_MS: (u64, u64) = (250, 60_000);

#[derive(Default)]
pub(crate) struct Timers {
    /// No timer in each table is due before these. Timers are mostly cancelled, so they are not kept exact.
    deadline_floor: u64,
    span_floor: u64,
    expiry_floor: u64,
    /// The uptime at which a record was last asked for.
    saved_ms: u64,
}

/// The clock that a table of timers goes by.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
pub(crate) enum Dial {
    Wall,
    Steady,
    Uptime,
}

/// The keys of some of the timers that are due, and when the next is.
fn list_due(table: &mut Table<TimerKey, Timer>, floor: u64, now_ms: u64) -> (Vec<TimerKey>, u64) {
    let mut keys = table.keys(&(floor, 0), TIMERS_PER_STEP + 1, |_| true);
    let due = keys.partition_point(|key| key.0 <= now_ms).min(TIMERS_PER_STEP);
    let next_ms = keys.get(due).map_or(u64::MAX, |key| key.0);
    keys.truncate(due);
    (keys, next_ms)
}

impl Kernel {
    /// Sets the time for the inputs and work that follow.
    pub fn set_time(&mut self, now: Now) {
        self.clock.now = Now { wall: now.wall, steady_us: now.steady_us.max(self.clock.now.steady_us) };
        if self.look_at_room_at_us().is_some_and(|at_us| at_us <= now.steady_us) {
            self.look_at_room();
        }
    }

    /// `number` is the ID of what the timer is for.
    pub(crate) fn set_deadline(&mut self, deadline: Deadline, number: u64, timer: Timer) {
        let (table, floor, at_ms) = self.timers_for(deadline);
        *floor = at_ms.min(*floor);
        table.create_new((at_ms, number), timer);
    }

    pub(crate) fn cancel_deadline(&mut self, deadline: Deadline, number: u64) {
        let (table, _, at_ms) = self.timers_for(deadline);
        table.remove(&(at_ms, number));
    }

    pub(crate) fn need_deadline(&mut self, deadline: Deadline, number: u64) {
        let (table, _, at_ms) = self.timers_for(deadline);
        table.get(&(at_ms, number));
    }

    fn timers_for(&mut self, deadline: Deadline) -> (&mut Table<TimerKey, Timer>, &mut u64, u64) {
        let (dial, at_ms) = match deadline {
            Deadline::Wall(time) => (Dial::Wall, time.0),
            Deadline::Steady(moment) => (Dial::Steady, moment.0),
        };
        let (table, floor) = self.timers_on(dial);
        (table, floor, at_ms)
    }

    fn timers_on(&mut self, dial: Dial) -> (&mut Table<TimerKey, Timer>, &mut u64) {
        match dial {
            Dial::Wall => (&mut self.db.deadlines, &mut self.timers.deadline_floor),
            Dial::Steady => (&mut self.db.spans, &mut self.timers.span_floor),
            Dial::Uptime => (&mut self.db.expiries, &mut self.timers.expiry_floor),
        }
    }

    /// Takes some of the timers that are due, if their rows are at hand, and moves the floor up to the next.
    fn take_due(&mut self, dial: Dial, now_ms: u64) -> Vec<Timer> {
        let (floor, mut due) = (*self.timers_on(dial).1, None);
        let is_at_hand = floor <= now_ms
            && self.is_at_hand(Waiter::Timers(dial), |kernel| {
                for key in &due.insert(list_due(kernel.timers_on(dial).0, floor, now_ms)).0 {
                    kernel.timers_on(dial).0.get(key).cloned().inspect(|timer| kernel.need_timer(timer));
                }
            });
        let Some((keys, next_ms)) = due.filter(|_| is_at_hand) else { return Vec::new() };
        let (table, floor) = self.timers_on(dial);
        *floor = next_ms;
        keys.iter().filter_map(|key| table.remove(key)).collect()
    }

    pub(crate) fn set_expiry(&mut self, key: TimerKey, timer: Timer) {
        self.timers.expiry_floor = self.timers.expiry_floor.min(key.0);
        self.db.expiries.create_new(key, timer);
    }

    pub(crate) fn expire_after(&mut self, ms: u64, timer: Timer) -> TimerKey {
        let key = (self.clock.uptime_ms().saturating_add(ms), self.next_id());
        self.set_expiry(key, timer);
        key
    }

    /// How long until the first span ends, and until the time must be saved for its sake.
    fn next_span_ms(&self) -> Option<[u64; 2]> {
        if self.db.spans.is_empty() {
            return None;
        }
        let left_ms = self.clock.ms_until(Deadline::Steady(Moment(self.timers.span_floor)));
        let unsaved_ms = self.clock.uptime_ms() - self.meta.uptime_ms.max(self.timers.saved_ms);
        let gap_ms = (left_ms.saturating_add(unsaved_ms) / SAVE_SHARE).clamp(SAVE_GAP_MS.0, SAVE_GAP_MS.1);
        Some([left_ms, gap_ms.saturating_sub(unsaved_ms)])
    }

    pub(crate) fn next_timer_us(&self) -> Option<u64> {
        let (now, Timers { deadline_floor, expiry_floor, .. }) = (self.clock.now, &self.timers);
        let deadline = (!self.db.deadlines.is_empty() && *deadline_floor < vatkeep_abi::Raise::RESTORE.0)
            .then(|| deadline_floor.saturating_sub(now.wall.0).min(WALL_CHECK_MS));
        let expiry =
            (!self.db.expiries.is_empty()).then(|| expiry_floor.saturating_sub(self.clock.uptime_ms()));
        let span = self.next_span_ms().map(|[left_ms, save_ms]| left_ms.min(save_ms));
        let dials = [(Dial::Wall, deadline), (Dial::Uptime, expiry), (Dial::Steady, span)].into_iter();
        let first_ms =
            dials.filter_map(|(dial, ms)| ms.filter(|_| !self.is_waiting(Waiter::Timers(dial)))).min();
        let first_us = first_ms.map(|ms| now.steady_us.saturating_add(ms.saturating_mul(1000)));
        first_us.into_iter().chain(self.runner.parking.retry_at_us).min()
    }

    pub(crate) fn fire_timers(&mut self) -> bool {
        self.retry_failed_vats();
        let (wall, moment, uptime) = (self.wall().0, self.clock.moment().0, self.clock.uptime_ms());
        if let Some([_, 0]) = self.next_span_ms() {
            self.timers.saved_ms = uptime;
            self.log.note_change();
        }
        let dials = [(Dial::Wall, wall), (Dial::Steady, moment), (Dial::Uptime, uptime)];
        let timers: Vec<_> =
            dials.into_iter().flat_map(|(dial, now_ms)| self.take_due(dial, now_ms)).collect();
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
                Timer::Kept(expired) => self.forget_outcomes(expired),
                Timer::Outcome(key) => self.forget_old_outcome(&key),
                Timer::Outcomes(keys) => keys.iter().for_each(|key| self.forget_old_outcome(key)),
            }
            self.pay_for_queued();
        }
        fired
    }
}
