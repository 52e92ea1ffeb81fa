//! Dates a tenure's points by the wall clock, and sets that beside the steady one to see when it has been changed.

use std::{ops::RangeInclusive, time::Duration};

use crate::Time;

/// A clock that falls by no more than this many milliseconds is waited for. After a greater fall a new stream begins.
const LEAST_FALL: u64 = 250;
/// Settings of the clock that are nearer than this are taken for one.
const LEAST_LEAP: u64 = 1000;
const MOST_LEAPS: usize = 100;

#[derive(Default)]
pub(super) struct Dating {
    last: Time,
    /// Each setting that the clock has had and not fallen below: its first date, and how far it is from the steady clock.
    settings: Vec<(Time, i128)>,
    /// See [`crate::layout::Start::leaps`].
    pub leaps: Vec<RangeInclusive<Time>>,
}

impl Dating {
    /// A date that is not before the present.
    pub fn date(&mut self, wall: Time, steady: Duration) -> Time {
        let (now, offset) = (Time(wall.0 + 1), i128::from(wall.0) - steady.as_millis() as i128);
        let has_fallen = now.0 + LEAST_FALL < self.last.0;
        match self.settings.iter().rposition(|(_, its)| its.abs_diff(offset) < LEAST_LEAP.into()) {
            Some(same) => {
                let leapt_to = self.settings.drain(same + 1..).next().filter(|_| has_fallen);
                self.leaps.extend(leapt_to.map(|(first, _)| first..=self.last));
                self.leaps.drain(..self.leaps.len().saturating_sub(MOST_LEAPS));
                self.settings[same].1 = offset;
            }
            None => {
                self.settings.retain(|(_, its)| *its < offset);
                self.settings.push((now, offset));
            }
        }
        self.last = if has_fallen { now } else { now.max(self.last) };
        self.last
    }
}
