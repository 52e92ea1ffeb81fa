//! The kernel's three clocks.
//!
//! | Clock | Times | While the kernel is down |
//! |---|---|---|
//! | Wall | instants that programs state | runs on, and may jump |
//! | Steady | programs' spans, and the ages of entries | runs on as far as the next boot, or the copies, can measure that; never jumps |
//! | Uptime | leases, idempotency keys and the default life of a promise | stands still |
//!
//! Neither of the last two ever runs faster than real time, so nothing that they time ends early. The steady clock keeps a
//! list of the time that it may have missed, for what must not happen late.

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

/// A reading of the clocks of another copy's machine.
#[derive(Clone, Copy, Debug)]
pub struct HeardTime {
    pub machine: MachineTime,
    pub wall: Time,
    /// The least and the most time since.
    pub age_us: (u64, u64),
}

/// The wall clock and the machine's agree if they differ by no more.
const AGREEMENT_MS: u64 = 1000;
/// The least and the most of a downtime of which nothing is known.
pub(crate) const UNMEASURED: (u64, u64) = (0, u64::MAX);
/// It keeps the moments before a gap apart from those after, though both are rounded up. Only a hand-over is quicker.
const LEAST_GAP_MS: u64 = 2;

/// The last boots at which time may have passed uncounted, oldest first: the moment after each, and how much at the most.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Gaps([(Moment, u64); 8]);

impl Gaps {
    /// The shortest is put down to the one after it, which can only overstate, and by the least.
    fn push(&mut self, after: Moment, most_ms: u64) {
        let shortest = (0..self.0.len()).min_by_key(|&nth| self.0[nth].1).expect("there are some");
        let from_shortest = &mut self.0[shortest..];
        let (_, shortest_ms) = std::mem::replace(&mut from_shortest[0], (after, most_ms));
        from_shortest.rotate_left(1);
        from_shortest[0].1 = from_shortest[0].1.saturating_add(shortest_ms);
    }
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
    anchor: Anchor,
}

/// The least and the most time that has passed since the moment `saved`, if the machine's clock has run on since `last`.
fn measure(wall: Time, machine: Option<MachineTime>, saved: Moment, last: &Anchor) -> Option<(u64, u64)> {
    let (then, machine) = last.machine.zip(machine).filter(|(then, now)| then.clock == now.clock)?;
    let by_machine = (last.moment.0 + machine.us.checked_sub(then.us)? / 1000).saturating_sub(saved.0);
    // A clone of the machine has a clock of the same name.
    Some(match last.ms_by_wall(saved, wall) {
        Some(by_wall) if by_wall.abs_diff(by_machine) > AGREEMENT_MS => {
            (by_wall.min(by_machine), by_wall.max(by_machine))
        }
        _ => (by_machine, by_machine),
    })
}

/// What the other copies say of an outage.
pub(crate) struct Testimony {
    /// The least and the most time since the last record.
    pub dated_ms: (u64, u64),
    pub heard: Vec<HeardTime>,
}

impl From<(u64, u64)> for Testimony {
    fn from(dated_ms: (u64, u64)) -> Self {
        Self { dated_ms, heard: Vec::new() }
    }
}

/// The least and the most time since the moment `saved`.
///
/// Both clocks of the last leader's machine may have stood still, as in a paused virtual one. So they count only as far as
/// no other machine has seen more time pass: by its dating of the last record, or within that by its wall clock.
fn outage(
    now: Now,
    machine: Option<MachineTime>,
    others: &Testimony,
    saved: Moment,
    last: &Anchor,
) -> (u64, u64) {
    let (dated, is_dated) = (others.dated_ms, others.dated_ms.1 < u64::MAX);
    let wall_after = |it: &HeardTime, us: u64| Time(it.wall.0.saturating_add(us / 1000));
    let measure_after = |it: &HeardTime, us: u64| {
        let machine = MachineTime { us: it.machine.us.checked_add(us)?, ..it.machine };
        measure(wall_after(it, us), Some(machine), saved, last)
    };
    let measure_afar =
        |it: &HeardTime| Some((measure_after(it, it.age_us.0)?.0, measure_after(it, it.age_us.1)?.1 + 1));
    let afar = || others.heard.iter().filter(|_| !is_dated).find_map(measure_afar);
    match measure(now.wall, machine, saved, last).or_else(afar) {
        None => dated,
        Some((_, most)) if dated.0 > most.saturating_add(LEAST_GAP_MS) => dated,
        Some((least, most)) => {
            let latest = others.heard.iter().map(|it| wall_after(it, it.age_us.0)).fold(now.wall, Ord::max);
            let by_wall = last.ms_by_wall(saved, latest).filter(|ms| *ms > most.saturating_add(AGREEMENT_MS));
            (least, by_wall.map_or(most, |ms| ms.min(dated.1).max(most)))
        }
    }
}

impl Anchor {
    /// A wall clock that has gone back is no witness.
    fn ms_by_wall(&self, since: Moment, wall: Time) -> Option<u64> {
        wall.0.checked_sub(since.0.wrapping_add_signed(self.wall_lead_ms?))
    }
}

impl Clock {
    /// `uptime_ms` is as last saved, and `last` is of the last boot. Only that one's will do: an earlier one would
    /// give back time that was lost before later spans began, and end those early.
    pub fn resume(
        now: Now,
        machine: Option<MachineTime>,
        others: impl Into<Testimony>,
        uptime_ms: u64,
        last: Anchor,
    ) -> (Self, Anchor) {
        let saved = Moment(uptime_ms + last.downtime_ms);
        let (mut least_ms, most_ms) = outage(now, machine, &others.into(), saved, &last);
        let mut gaps = last.gaps;
        let has_run = saved.0 > 0 || last.wall_lead_ms.is_some();
        if most_ms > least_ms && has_run {
            let gap_ms = least_ms.max(LEAST_GAP_MS);
            // A short doubt may as well touch the first moments after it. A long one must not.
            if most_ms - least_ms > AGREEMENT_MS {
                least_ms = gap_ms;
            }
            gaps.push(Moment(saved.0 + gap_ms), most_ms - least_ms);
        }
        let (downtime_ms, moment) = (last.downtime_ms + least_ms, Moment(saved.0 + least_ms));
        let wall_lead_ms = Some(now.wall.0.wrapping_sub(moment.0).cast_signed());
        let anchor = Anchor { machine, moment, downtime_ms, wall_lead_ms, gaps };
        let clock = Self {
            now,
            boot_steady_us: now.steady_us,
            boot_uptime_ms: uptime_ms,
            downtime_ms,
            last_downtime_ms: least_ms,
            anchor,
        };
        (clock, anchor)
    }

    /// What to save, if the wall clock has jumped since the anchor was last saved.
    pub fn anchor_after_jump(&mut self) -> Option<Anchor> {
        let lead_ms = self.now.wall.0.wrapping_sub(self.moment().0).cast_signed();
        let saved_ms = self.anchor.wall_lead_ms.as_mut()?;
        (saved_ms.abs_diff(lead_ms) > AGREEMENT_MS / 2).then(|| *saved_ms = lead_ms)?;
        Some(self.anchor)
    }

    /// At most this much more time has passed since `moment` than the steady clock has counted.
    pub fn uncounted_ms(&self, moment: Moment) -> u64 {
        let later = self.anchor.gaps.0.iter().filter(|(after, _)| moment < *after);
        later.fold(0, |sum, (_, most_ms)| most_ms.saturating_add(sum))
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
    fn a_downtime_counts_for_its_least_and_all_the_rest_is_in_doubt() {
        for (most_ms, uncounted_ms) in [(7000, 0), (7001, 1), (7040, 40), (7600, 600)] {
            let (clock, _) = Clock::resume(Now::default(), None, (7000, most_ms), 100, Anchor::default());
            assert_eq!((clock.moment(), clock.uptime_ms()), (Moment(7100), 100));
            assert_eq!(clock.uncounted_ms(Moment(100)), uncounted_ms);
        }
    }

    #[test]
    fn hand_overs_neither_hurry_the_clock_nor_spread_the_doubt_of_an_earlier_reboot() {
        let (mut clock, mut anchor) = Clock::resume(Now::default(), None, UNMEASURED, 100, Anchor::default());
        let begun = clock.moment();
        for count in 1..=20 {
            (clock, anchor) = Clock::resume(Now::default(), None, (0, 5), 100 + 10 * count, anchor);
            assert_eq!((clock.ms_since(begun), clock.uncounted_ms(begun)), (10 * count, 5 * count));
        }
        assert_eq!(clock.uncounted_ms(Moment(100)), u64::MAX);
    }

    #[test]
    fn a_span_that_begins_within_a_millisecond_lasts_its_whole_length() {
        let at = |steady_us| Clock {
            now: Now { wall: Time(0), steady_us },
            boot_steady_us: 300,
            boot_uptime_ms: 7,
            downtime_ms: 9,
            last_downtime_ms: 9,
            anchor: Anchor::default(),
        };
        for began_us in [1300, 1301, 2299] {
            let end = Deadline::Steady(Moment(at(began_us).moment_rounded_up().0 + 5));
            assert!(at(began_us + 4999).ms_until(end) > 0 && at(began_us + 5999).ms_until(end) == 0);
        }
    }
}
