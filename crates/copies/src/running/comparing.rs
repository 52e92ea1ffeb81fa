//! A leader that serves, but far worse than another copy would, hands over to that one.
//!
//! Each copy reports its **delay**: the round trip to the nearer of the other two, and a sync of its own disk. A delay
//! that comes of leading, such as a full link's, would pass the lead round for ever. So a copy that has handed over goes
//! on reporting the delay that it had, unless it turns out to have that delay as a follower too.

use super::Running;
use crate::{core::Context, measures::Times};

/// Far worse is this many times another's delay and this much more, besides twice its jitter, in this many more ticks than not.
const FACTOR: u64 = 3;
const MARGIN_US: u64 = 10_000;
const WORSE_TICKS: u64 = 30;
/// When a former leader looks at its delay again, and for how long it otherwise reports the old one.
const SECOND_LOOK_TICKS: u64 = 200;
const MEMORY_TICKS: u64 = 72_000;

#[derive(Default)]
pub(super) struct Comparison {
    worse_ticks: u64,
    /// The tick at which this copy handed over for being slow, and its delay then.
    as_leader: Option<(u64, u64)>,
}

impl Running {
    /// To the nearer of the other voters.
    pub(super) fn round_trip_us(&self, context: &Context, measure: fn(&Times) -> Option<u64>) -> Option<u64> {
        let near = self.links.iter().filter(|(copy, link)| {
            self.history.current.voters.contains(copy) && link.is_reachable(context.tick)
        });
        near.filter_map(|(_, link)| measure(&link.round_trips)).min()
    }

    fn measured_delay_us(&self, context: &Context) -> Option<u64> {
        Some(self.round_trip_us(context, Times::usual_us)? + context.syncs.usual_us().unwrap_or(0))
    }

    pub(super) fn delay_us(&self, context: &Context) -> Option<u64> {
        Some(self.measured_delay_us(context)?.max(self.comparison.as_leader.map_or(0, |(_, us)| us)))
    }

    /// At each tick.
    pub(super) fn compare_delays(&mut self, context: &mut Context) {
        if self.tickets.is_none() && self.comparison.as_leader.is_none() {
            return self.comparison.worse_ticks = 0;
        }
        let Some(ours_us) = self.measured_delay_us(context) else { return };
        self.comparison.as_leader.take_if(|&mut (tick, us)| {
            context.tick >= tick + MEMORY_TICKS
                || (context.tick == tick + SECOND_LOOK_TICKS && 2 * ours_us > us)
        });
        let sound = self.links.iter().filter(|(_, link)| link.is_sound(context.tick));
        let best = sound.filter_map(|(&copy, link)| Some((link.vitals()?.delay_us?, copy))).min();
        let margin_us = MARGIN_US + 2 * self.successors_jitter_us(context);
        let better = best.filter(|&(us, _)| self.tickets.is_some() && ours_us > FACTOR * us + margin_us);
        let worse_ticks = &mut self.comparison.worse_ticks;
        *worse_ticks =
            if better.is_some() { WORSE_TICKS.min(*worse_ticks + 1) } else { worse_ticks.saturating_sub(1) };
        if let Some((theirs_us, copy)) = better.filter(|_| *worse_ticks == WORSE_TICKS)
            && self.hand_over_now(context, Some(copy)).is_some()
        {
            self.comparison = Comparison { worse_ticks: 0, as_leader: Some((context.tick, ours_us)) };
            let [ours_ms, theirs_ms] = [ours_us, theirs_us].map(|us| us.div_ceil(1000));
            context.note(format!(
                "handing over: a commit takes {ours_ms} ms here, and would take {theirs_ms} at copy {copy}"
            ));
        }
    }
}
