//! Timers, in one table for each of the kernel's [clocks](crate::clock).

use std::{collections::BTreeSet, rc::Rc};

use vatkeep_abi::{Deadline, Moment};

use crate::{
    clock::Clock,
    state::{Backing, Group, Ids, Reader, Table, Timer, TimerKey, TimerTables},
    waits::{Waiter, Waits},
};

/// The wall clock may jump while the kernel sleeps, so it looks at least this often while a deadline is set.
const WALL_CHECK_MS: u64 = 10_000;
const TIMERS_PER_STEP: usize = 16;
/// A boot on another machine loses the time since the last record. So while a span runs, even an idle kernel writes one
/// after this share of what is left of it, within these bounds.
const SAVE_SHARE: u64 = 8;
const SAVE_GAP_MS: (u64, u64) = (250, 60_000);
/// A sleep that is no longer is a pause in work that has been let in, and no part of a [flood](crate::schedule::pacing).
const LONGEST_NAP_MS: u64 = 100;
const MOST_NAPS: usize = 4096;

pub(crate) struct Timers {
    db: TimerTables,
    /// No timer in each table is due before these. Timers are mostly cancelled, so they are not kept exact.
    deadline_floor: u64,
    span_floor: u64,
    expiry_floor: u64,
    /// The uptime at which a record was last written or asked for.
    saved_ms: u64,
    /// The spans that pass those which are held back. After a boot they wait their turn.
    naps: BTreeSet<TimerKey>,
}

/// The clock that a table of timers goes by.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
pub(crate) enum Dial {
    Wall,
    Steady,
    Uptime,
}

/// Some of the timers that are due, and when the next is.
pub(crate) struct Due {
    pub keys: Vec<TimerKey>,
    next_ms: u64,
}

impl Timers {
    pub fn new(backing: &Rc<Backing>) -> Self {
        let (db, naps) = (TimerTables::new(backing), BTreeSet::new());
        Self { db, deadline_floor: 0, span_floor: 0, expiry_floor: 0, saved_ms: 0, naps }
    }

    /// For logging, replaying and evicting rows.
    pub fn tables(&mut self) -> &mut dyn Group {
        &mut self.db
    }

    pub fn len(&self) -> u64 {
        self.db.deadlines.len() + self.db.spans.len() + self.db.expiries.len()
    }

    #[inline]
    pub fn on(&mut self, dial: Dial) -> Reader<'_, TimerKey, Timer> {
        self.timers_on(dial).0.reader()
    }

    #[inline]
    pub fn cancel(&mut self, dial: Dial, key: &TimerKey) {
        self.timers_on(dial).0.remove(key);
    }

    pub fn expiry_mut(&mut self, key: &TimerKey) -> Option<&mut Timer> {
        self.db.expiries.get_mut(key)
    }

    pub fn expire_after(&mut self, clock: &Clock, ids: &mut Ids, ms: u64, timer: Timer) -> TimerKey {
        let key = (clock.uptime_ms().saturating_add(ms), ids.draw());
        self.set_expiry(key, timer);
        key
    }

    pub fn may_be_due(&mut self, dial: Dial, now_ms: u64) -> bool {
        *self.timers_on(dial).1 <= now_ms
    }

    pub fn list_due(&mut self, dial: Dial, now_ms: u64) -> Due {
        let (table, floor) = self.timers_on(dial);
        let mut keys = table.keys(&(*floor, 0), TIMERS_PER_STEP + 1, |_| true);
        let due = keys.partition_point(|key| key.0 <= now_ms).min(TIMERS_PER_STEP);
        let next_ms = keys.get(due).map_or(u64::MAX, |key| key.0);
        keys.truncate(due);
        Due { keys, next_ms }
    }

    /// For a call that waits for nothing but its deadline.
    pub fn note_sleep(&mut self, clock: &Clock, deadline: Deadline, number: u64) {
        if let Deadline::Steady(Moment(at_ms)) = deadline
            && clock.ms_until(deadline) <= LONGEST_NAP_MS
            && self.naps.len() < MOST_NAPS
        {
            self.naps.insert((at_ms, number));
        }
    }

    pub fn list_naps(&self, now_ms: u64) -> Due {
        let keys = self.naps.iter().copied().take_while(|key| key.0 <= now_ms).take(TIMERS_PER_STEP);
        Due { keys: keys.collect(), next_ms: self.span_floor }
    }

    pub fn next_nap_us(&self, clock: &Clock, waits: &Waits) -> Option<u64> {
        let &(at_ms, _) = self.naps.first().filter(|_| !waits.is_waiting(Waiter::Timers(Dial::Steady)))?;
        Some(clock.now.steady_us + 1000 * clock.ms_until(Deadline::Steady(Moment(at_ms))))
    }

    /// Also moves the floor up to the next.
    pub fn take(&mut self, dial: Dial, due: &Due) -> Vec<Timer> {
        if dial == Dial::Steady {
            due.keys.iter().for_each(|key| _ = self.naps.remove(key));
            while self.naps.first().is_some_and(|key| key.0 < due.next_ms) {
                self.naps.pop_first();
            }
        }
        let (table, floor) = self.timers_on(dial);
        *floor = due.next_ms;
        due.keys.iter().filter_map(|key| table.remove(key)).collect()
    }

    /// A record has this uptime, or is about to.
    pub fn note_saved(&mut self, uptime_ms: u64) {
        self.saved_ms = uptime_ms;
    }

    pub fn must_save_time(&self, clock: &Clock) -> bool {
        matches!(self.next_span_ms(clock), Some([_, 0]))
    }

    /// `number` is the ID of what the timer is for.
    pub fn set_deadline(&mut self, deadline: Deadline, number: u64, timer: Timer) {
        let (table, floor, at_ms) = self.timers_for(deadline);
        *floor = at_ms.min(*floor);
        table.create_new((at_ms, number), timer);
    }

    pub fn cancel_deadline(&mut self, deadline: Deadline, number: u64) {
        let (table, _, at_ms) = self.timers_for(deadline);
        table.remove(&(at_ms, number));
        self.naps.remove(&(at_ms, number));
    }

    pub fn need_deadline(&mut self, deadline: Deadline, number: u64) {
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
            Dial::Wall => (&mut self.db.deadlines, &mut self.deadline_floor),
            Dial::Steady => (&mut self.db.spans, &mut self.span_floor),
            Dial::Uptime => (&mut self.db.expiries, &mut self.expiry_floor),
        }
    }

    pub fn set_expiry(&mut self, key: TimerKey, timer: Timer) {
        self.expiry_floor = self.expiry_floor.min(key.0);
        self.db.expiries.create_new(key, timer);
    }

    /// How long until the first span ends, and until the time must be saved for its sake.
    fn next_span_ms(&self, clock: &Clock) -> Option<[u64; 2]> {
        if self.db.spans.is_empty() {
            return None;
        }
        let left_ms = clock.ms_until(Deadline::Steady(Moment(self.span_floor)));
        let unsaved_ms = clock.uptime_ms() - self.saved_ms;
        let gap_ms = (left_ms.saturating_add(unsaved_ms) / SAVE_SHARE).clamp(SAVE_GAP_MS.0, SAVE_GAP_MS.1);
        Some([left_ms, gap_ms.saturating_sub(unsaved_ms)])
    }

    pub fn next_due_us(&self, clock: &Clock, waits: &Waits) -> Option<u64> {
        let mut first_ms = None;
        let mut consider = |dial, ms: u64| {
            if first_ms.is_none_or(|first_ms| ms < first_ms) && !waits.is_waiting(Waiter::Timers(dial)) {
                first_ms = Some(ms);
            }
        };
        if !self.db.deadlines.is_empty() && self.deadline_floor < vatkeep_abi::Raise::RESTORE.0 {
            consider(Dial::Wall, self.deadline_floor.saturating_sub(clock.now.wall.0).min(WALL_CHECK_MS));
        }
        if !self.db.expiries.is_empty() {
            consider(Dial::Uptime, self.expiry_floor.saturating_sub(clock.uptime_ms()));
        }
        if let Some([left_ms, save_ms]) = self.next_span_ms(clock) {
            consider(Dial::Steady, left_ms.min(save_ms));
        }
        first_ms.map(|ms| clock.now.steady_us.saturating_add(ms.saturating_mul(1000)))
    }
}
