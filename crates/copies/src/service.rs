//! How well a copy serves as the leader, or would, and when that is a reason for another to lead.
//!
//! The lead must not go round. So a leader is judged by how it usually does and a rival by nearly its worst, a reason
//! has to last, and a copy that was slow only while it led is not believed when it looks quick again.
//!
//! Crowded machines are slow in spells, each at its own time. So a leader may be slow for twice as long as a rival has
//! lately been itself.

use std::{collections::VecDeque, fmt};

use crate::Trouble;

/// Far worse is this many times another's figure, and a margin more.
const FACTOR: u64 = 3;
pub(crate) const MARGIN_US: u64 = 10_000;
pub(crate) const MARGIN_PPM: u64 = 10_000;
/// For how long a leader must be slower, at the least and at the most.
const SLOWER_TICKS: u64 = 30;
const LASTING_TICKS: u64 = 600;
/// A rival's worst is remembered for so many spans of this length.
const SPANS: usize = 120;
const SPAN_TICKS: u64 = 20;
/// The wait for a preferred copy doubles each time that it has lately been given the lead, since it may fail again.
const PREFERRED_TICKS: u64 = 200;
/// When a former leader looks at its service again, and for how long it otherwise reports the old. That doubles too.
const SECOND_LOOK_TICKS: u64 = 200;
const RECORD_TICKS: u64 = 2400;
const MOST_DOUBLINGS: u32 = 5;
const LATELY_TICKS: u64 = 4 * (RECORD_TICKS << MOST_DOUBLINGS);

#[derive(Clone, Copy, PartialEq, Default)]
pub(crate) struct Service {
    /// The least round trip to the nearer of the other copies.
    pub distance_us: u64,
    /// The usual one, and a sync.
    pub commit_us: u64,
    /// See [`crate::measures::Delays`]. Two copies are compared by their links to the third, since the link between
    /// them cannot show which is at fault.
    pub delay_us: u64,
    /// See [`crate::measures::Losses`]. It is that of the better link, since a site's loss shows on both.
    pub loss_ppm: u64,
}

impl Service {
    /// One packet in a hundred counts as 10 ms: a call crosses the site's links about five times, and may wait 200 ms.
    pub fn total_us(self) -> u64 {
        self.commit_us + self.delay_us + self.loss_ppm
    }

    fn combine(self, other: Self, each: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            distance_us: each(self.distance_us, other.distance_us),
            commit_us: each(self.commit_us, other.commit_us),
            delay_us: each(self.delay_us, other.delay_us),
            loss_ppm: each(self.loss_ppm, other.loss_ppm),
        }
    }

    /// The figures in which it is far worse, if there are any and it is worse on the whole.
    pub fn shortfall(self, other: Self, margin_us: u64) -> Option<Self> {
        let margins =
            Self { distance_us: margin_us, commit_us: margin_us, delay_us: margin_us, loss_ppm: MARGIN_PPM };
        let bounds = other.combine(margins, |theirs, margin| FACTOR * theirs + margin);
        let worse = self.combine(bounds, |ours, bound| if ours > bound { ours } else { 0 });
        (worse != Self::default() && self.total_us() > other.total_us()).then_some(worse)
    }

    /// A preference excuses a copy's distance, and nothing else.
    pub fn excused_if(self, is_preferred: bool) -> Self {
        let excused =
            Self { distance_us: 0, commit_us: self.commit_us.saturating_sub(self.distance_us), ..self };
        if is_preferred { excused } else { self }
    }
}

/// The worst that another copy has lately reported of itself.
#[derive(Default)]
pub(crate) struct Worst {
    /// Its service and its jitter in each span, the latest first, and in all of them.
    spans: VecDeque<(Service, u64)>,
    overall: (Service, u64),
}

impl Worst {
    /// At each tick.
    pub fn add(&mut self, service: Service, jitter_us: u64, tick: u64) {
        let worse = |one: (Service, u64), other: &(Service, u64)| {
            (one.0.combine(other.0, u64::max), one.1.max(other.1))
        };
        if self.spans.is_empty() || tick.is_multiple_of(SPAN_TICKS) {
            self.spans.truncate(SPANS - 1);
            self.spans.push_front(Default::default());
            self.overall = self.spans.iter().fold(Default::default(), worse);
        }
        self.spans[0] = worse((service, jitter_us), &self.spans[0]);
        self.overall = worse((service, jitter_us), &self.overall);
    }

    pub fn service(&self) -> Service {
        self.overall.0
    }

    pub fn jitter_us(&self) -> u64 {
        self.overall.1
    }

    /// For how long on end it has been no far better than this.
    pub fn longest_spell_ticks(&self, ours: Service) -> u64 {
        let (mut spell, mut longest) = (0, 0);
        for &(theirs, jitter_us) in &self.spans {
            spell = if ours.shortfall(theirs, MARGIN_US + 2 * jitter_us).is_none() { spell + 1 } else { 0 };
            longest = longest.max(spell);
        }
        longest * SPAN_TICKS
    }
}

/// Why a leader should hand over.
#[derive(Clone, Copy)]
pub(crate) enum Reason {
    Sick(Trouble),
    Unwanted,
    /// That rival has lately been as slow itself for `spell_ticks` on end.
    Slower {
        shortfall: Service,
        theirs: Service,
        spell_ticks: u64,
    },
    Preferred,
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (what, ours_us, theirs_us) = match *self {
            Self::Sick(trouble) => return write!(f, "this copy is not sound: {trouble}"),
            Self::Unwanted => return f.write_str("this copy is no longer on the list"),
            Self::Preferred => return f.write_str("that copy is preferred"),
            Self::Slower { shortfall, .. } if shortfall.loss_ppm > 0 => {
                return write!(f, "{}% of this copy's packets are lost", shortfall.loss_ppm / 10_000);
            }
            Self::Slower { shortfall, theirs, .. } if shortfall.distance_us > 0 => {
                ("a round trip to the nearer copy takes", shortfall.distance_us, theirs.distance_us)
            }
            Self::Slower { shortfall, theirs, .. } if shortfall.commit_us > 0 => {
                ("a commit takes", shortfall.commit_us, theirs.commit_us)
            }
            Self::Slower { shortfall, theirs, .. } => {
                ("messages are held up for", shortfall.delay_us, theirs.delay_us)
            }
        };
        write!(
            f,
            "{what} {} ms here, and {} at another copy",
            ours_us.div_ceil(1000),
            theirs_us.div_ceil(1000)
        )
    }
}

/// How many times something has happened, each soon after the last.
#[derive(Default)]
struct Streak {
    times: u32,
    last_tick: u64,
}

impl Streak {
    fn doublings(&self, tick: u64) -> u32 {
        if tick < self.last_tick + LATELY_TICKS { self.times.min(MOST_DOUBLINGS) } else { 0 }
    }

    fn add(&mut self, tick: u64) {
        *self = Self { times: self.doublings(tick) + 1, last_tick: tick };
    }
}

/// What one copy remembers of its reasons to hand over.
#[derive(Default)]
pub(crate) struct Restraint {
    /// In how many more ticks than not each reason has held.
    slower_ticks: u64,
    preferred_ticks: u64,
    /// The shortfall for which it last handed over, and until when it owns to that.
    record: Option<(Service, u64)>,
    slow_tenures: Streak,
    returns: Streak,
}

impl Restraint {
    /// At each tick. Returns whether the reason has lasted long enough, and still holds by the latest figures.
    pub fn weigh(&mut self, reason: Option<Reason>, is_slower_now: bool, tick: u64) -> bool {
        let count =
            |ticks: &mut u64, holds| *ticks = if holds { *ticks + 1 } else { ticks.saturating_sub(1) };
        count(&mut self.slower_ticks, is_slower_now || matches!(reason, Some(Reason::Slower { .. })));
        count(&mut self.preferred_ticks, matches!(reason, Some(Reason::Preferred)));
        match reason {
            Some(Reason::Slower { shortfall, spell_ticks, .. })
                if is_slower_now
                    && self.slower_ticks >= LASTING_TICKS.min(SLOWER_TICKS + 2 * spell_ticks) =>
            {
                self.record = Some((shortfall, tick + (RECORD_TICKS << self.slow_tenures.doublings(tick))));
                self.slow_tenures.add(tick);
            }
            Some(Reason::Preferred)
                if self.preferred_ticks >= PREFERRED_TICKS << self.returns.doublings(tick) =>
            {
                self.returns.add(tick);
            }
            _ => return false,
        }
        (self.slower_ticks, self.preferred_ticks) = (0, 0);
        true
    }

    /// At each tick. A shortfall that has outlasted the lead did not come of leading, and shows for as long as it lasts.
    pub fn review(&mut self, tick: u64, measure: impl FnOnce() -> Option<Service>) {
        let Some((then, until_tick)) = self.record else { return };
        let lasting = |then_us, now_us| if 2 * now_us > then_us { then_us } else { 0 };
        let is_own = |now| then.combine(now, lasting) == then;
        let is_second_look = tick == self.slow_tenures.last_tick + SECOND_LOOK_TICKS;
        if tick >= until_tick || (is_second_look && measure().is_some_and(is_own)) {
            self.record = None;
        }
    }

    pub fn forget_record(&mut self) {
        self.record = None;
    }

    /// What this copy tells the others.
    pub fn temper(&self, measured: Service) -> Service {
        self.record.map_or(measured, |(then, _)| measured.combine(then, u64::max))
    }
}
