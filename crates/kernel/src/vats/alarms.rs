//! The alarms that vats raise. They are rows, so they last through restarts and failovers.
//!
//! An alarm is either pending, with a timer, or raised, and counted by its kind. One that is cleared in time, as
//! nearly all are, costs two small rows and no crank.

use vatkeep_abi::{Deadline, Moment, Raise};

use super::VatStep;
use crate::{
    admin::VatAlarm,
    state::{AlarmKey, AlarmKind, AlarmTimer, Tail, Timer, VatId},
    timers::Dial,
};

/// How many subjects of each kind are named.
const NAMED_SUBJECTS: usize = 3;

impl VatStep<'_> {
    pub(crate) fn set_alarm(&mut self, key: AlarmKey, when: Raise) {
        match self.db.pending_alarms.remove(&key) {
            Some(AlarmTimer::Deadline(timer)) => self.timers.cancel(Dial::Wall, &timer),
            Some(AlarmTimer::Span(timer)) => self.timers.cancel(Dial::Steady, &timer),
            None if self.db.raised_alarms.remove(&key).is_some() => self.alarm_kind(&key).raised -= 1,
            None => {}
        }
        let timer = match when {
            Raise::Never => return,
            Raise::Now => return self.raise_alarm(key),
            Raise::AfterMs(ms) => {
                let (moment, number) =
                    (Moment(self.clock.moment_rounded_up().0.saturating_add(ms)), self.ids.draw());
                self.timers.set_deadline(Deadline::Steady(moment), number, Timer::Alarm(key.clone()));
                AlarmTimer::Span((moment.0, number))
            }
            Raise::At(time) => {
                let number = self.ids.draw();
                self.timers.set_deadline(Deadline::Wall(time), number, Timer::Alarm(key.clone()));
                AlarmTimer::Deadline((time.0, number))
            }
        };
        self.db.pending_alarms.create(key, timer);
    }

    /// Timers are taken several at a time, so an earlier one's crank may have cleared the alarm or set it again.
    pub(crate) fn alarm_is_due(&mut self, key: AlarmKey) {
        let has_later_timer = match self.db.pending_alarms.get(&key) {
            Some(AlarmTimer::Deadline(timer)) => self.timers.on(Dial::Wall).get(timer).is_some(),
            Some(AlarmTimer::Span(timer)) => self.timers.on(Dial::Steady).get(timer).is_some(),
            None => return,
        };
        if !has_later_timer {
            self.db.pending_alarms.remove(&key);
            self.raise_alarm(key);
        }
    }

    /// The mark of the history has changed.
    pub(crate) fn raise_alarms_of_a_restore(&mut self) {
        let mut keys = Vec::new();
        self.timers.on(Dial::Wall).scan(&(Raise::RESTORE.0, 0), |(at_ms, _), timer| {
            let is_due = *at_ms == Raise::RESTORE.0;
            if is_due && let Timer::Alarm(key) = timer {
                keys.push(key.clone());
            }
            is_due
        });
        keys.into_iter().for_each(|key| self.set_alarm(key, Raise::Now));
    }

    fn raise_alarm(&mut self, key: AlarmKey) {
        self.alarm_kind(&key).raised += 1;
        self.db.raised_alarms.create(key, ());
    }

    fn alarm_kind(&mut self, (vat, place, _): &AlarmKey) -> &mut AlarmKind {
        &mut self.db.alarm_kinds.get_mut(vat).expect("a kind outlasts its alarms")[usize::from(*place)]
    }

    /// Clears one slice of a terminated vat's alarms. Returns whether there may be more.
    pub(crate) fn clear_alarms_of(&mut self, vat: VatId) -> bool {
        if self.db.alarm_kinds.get(&vat).is_none() {
            return false;
        }
        let keys = self.first_alarms_of(vat);
        if keys.is_empty() {
            self.db.alarm_kinds.remove(&vat);
        }
        keys.into_iter().for_each(|key| self.set_alarm(key, Raise::Never));
        true
    }

    pub(crate) fn first_alarms_of(&mut self, vat: VatId) -> Vec<AlarmKey> {
        let (first, limit) = ((vat, 0, Tail::default()), self.limits.step_rows());
        let mut keys = self.db.pending_alarms.keys(&first, limit, |key| key.0 == vat);
        keys.extend(self.db.raised_alarms.keys(&first, limit, |key| key.0 == vat));
        keys
    }

    pub(crate) fn describe_alarms(&mut self) -> Vec<VatAlarm> {
        let mut alarms = Vec::new();
        if self.db.raised_alarms.is_empty() {
            return alarms;
        }
        for (name, &vat) in &self.vats.by_name {
            let kinds = self.db.alarm_kinds.get(&vat).into_iter().flatten();
            for (place, kind) in (0..).zip(kinds).filter(|(_, kind)| kind.raised > 0) {
                let (first, within) =
                    ((vat, place, Tail::default()), |key: &AlarmKey| (key.0, key.1) == (vat, place));
                let keys = self.db.raised_alarms.keys(&first, NAMED_SUBJECTS, within);
                alarms.push(VatAlarm {
                    vat: name.clone(),
                    name: kind.name.clone(),
                    advice: kind.advice.clone(),
                    count: kind.raised,
                    subjects: keys.iter().map(|key| String::from_utf8_lossy(&key.2).into_owned()).collect(),
                });
            }
        }
        alarms
    }
}
