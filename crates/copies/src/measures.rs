//! What a copy learns from experience: how long to wait for something, and how long it usually takes.

use std::{collections::VecDeque, ops::AddAssign};

/// A copy has caught up once it lacks nothing older than this, which allows for any supported round trip.
pub(crate) const LAG_TICKS: u64 = 40;
/// The longest delay is remembered less an eighth after each this many ticks.
const FADE_TICKS: u64 = 200;
const SAMPLES: usize = 16;
const OUTLIERS: usize = 2;
/// No time counts for more than this above the median.
const MOST_EXCESS_US: u64 = 40_000;
/// One late wake-up raises the jitter to no more than twice what it was, and this much.
const JITTER_STEP_US: u64 = 4000;
/// The jitter loses this share in each beat, which halves it in about four seconds.
const JITTER_FADE: u64 = 512;
/// A link's round trips are taken in spans of this many. The last few spans say what is usual, and none is kept longer.
const SPAN_SAMPLES: u32 = 8;
const USUAL_SPANS: usize = 5;
const SPAN_LIFE_TICKS: u64 = 160;
/// Packets are counted in spans as long. They are kept for longer, since a follower sends few.
const LOSS_SPANS: u64 = 75;

/// How many beats to wait before taking a delay for a failure. It outgrows each delay that ended by itself, so a false
/// alarm is not repeated, and shrinks again over minutes.
#[derive(Default)]
pub(crate) struct Patience {
    pub longest_beats: u64,
}

impl Patience {
    pub fn beats(&self, least: u64) -> u64 {
        least.max(2 * self.longest_beats + 2)
    }

    pub fn learn(&mut self, beats: u64) {
        self.longest_beats = self.longest_beats.max(beats);
    }

    pub fn fade(&mut self, tick: u64) {
        if tick.is_multiple_of(FADE_TICKS) {
            self.longest_beats = self.longest_beats * 7 / 8;
        }
    }
}

/// How late this copy has lately been woken. A machine that is short of CPU shows it here many times, in small delays,
/// before it holds up a copy for long. One delay alone, such as a pause or a slow start, counts for little.
#[derive(Default)]
pub(crate) struct Jitter {
    pub us: u64,
    woken_at_us: Option<u64>,
}

impl Jitter {
    pub fn forget_waking(&mut self) {
        self.woken_at_us = None;
    }

    /// Returns how late this was.
    pub fn wake(&mut self, now_us: u64, slept_beats: u64, beat_us: u64) -> u64 {
        let slept_us = self.woken_at_us.replace(now_us).map_or(0, |then_us| now_us.saturating_sub(then_us));
        let late_us = slept_us.saturating_sub(slept_beats * beat_us);
        let faded_us = self.us - self.us * slept_beats / JITTER_FADE;
        self.us = faded_us.max(late_us.min(2 * self.us + JITTER_STEP_US));
        late_us
    }
}

/// The commit index at each of the last ticks, the latest first.
#[derive(Default)]
pub(crate) struct Commits(VecDeque<u64>);

impl Commits {
    pub fn add(&mut self, index: u64) {
        self.0.push_front(index);
        self.0.truncate(LAG_TICKS as usize + 1);
    }

    /// Or the earliest that is known.
    pub fn ago(&self, ticks: u64) -> u64 {
        self.0.get(ticks as usize).or(self.0.back()).copied().unwrap_or(0)
    }
}

/// The last few times that something took.
#[derive(Default)]
pub(crate) struct Times(VecDeque<u64>);

impl Times {
    pub fn add(&mut self, us: u64) {
        if self.0.len() == SAMPLES {
            self.0.pop_front();
        }
        self.0.push_back(us);
    }

    pub fn least_us(&self) -> Option<u64> {
        self.0.iter().copied().min()
    }

    /// The median of the last three.
    pub fn latest_us(&self) -> Option<u64> {
        let mut times = Vec::from_iter(self.0.iter().rev().take(3).copied());
        times.sort_unstable();
        times.into_iter().nth_back(1)
    }

    /// The usual figure trails a change, by more at a copy that has had fewer samples since.
    pub fn bad_us(&self) -> Option<u64> {
        Some(self.usual_us()?.max(self.latest_us()?))
    }

    /// The mean without the worst few, so that a few stalls do not count and constant ones do. `None` at first.
    pub fn usual_us(&self) -> Option<u64> {
        let mut times = Vec::from_iter(self.0.iter().copied());
        times.sort_unstable();
        times.truncate(times.len().saturating_sub(OUTLIERS));
        let most_us = times.get(times.len() / 2).filter(|_| times.len() > OUTLIERS)? + MOST_EXCESS_US;
        Some(times.iter().map(|&us| us.min(most_us)).sum::<u64>() / times.len() as u64)
    }
}

/// For how long a link holds up messages, as when it loses packets: the slowest round trip of each short span, less the
/// quickest. It is measured only under steady traffic, and is otherwise zero.
#[derive(Default)]
pub(crate) struct Delays {
    /// The latest first.
    spans: VecDeque<Span>,
}

struct Span {
    began_tick: u64,
    samples: u32,
    least_us: u64,
    most_us: u64,
}

impl Delays {
    pub fn add(&mut self, us: u64, tick: u64) {
        self.spans.retain(|span| tick < span.began_tick + SPAN_LIFE_TICKS);
        match self.spans.front_mut().filter(|span| span.samples < SPAN_SAMPLES) {
            Some(span) => {
                (span.samples, span.least_us, span.most_us) =
                    (span.samples + 1, span.least_us.min(us), span.most_us.max(us))
            }
            None => self.spans.push_front(Span { began_tick: tick, samples: 1, least_us: us, most_us: us }),
        }
    }

    /// In most of the last two seconds' spans.
    pub fn usual_us(&self, tick: u64) -> u64 {
        self.nth_worst_us(USUAL_SPANS / 2, USUAL_SPANS, tick)
    }

    /// In the second worst span of the last eight seconds.
    pub fn bad_us(&self, tick: u64) -> u64 {
        self.nth_worst_us(1, usize::MAX, tick)
    }

    fn nth_worst_us(&self, nth: usize, of_latest: usize, tick: u64) -> u64 {
        let spans = self.spans.iter().filter(|span| tick < span.began_tick + SPAN_LIFE_TICKS);
        let mut worst = Vec::from_iter(spans.take(of_latest).map(|span| span.most_us - span.least_us));
        worst.sort_unstable();
        worst.into_iter().nth_back(nth).unwrap_or(0)
    }
}

/// As the system counts them.
#[derive(Clone, Copy, Default)]
pub struct Packets {
    pub sent: u64,
    pub lost: u64,
}

impl AddAssign for Packets {
    fn add_assign(&mut self, more: Self) {
        (self.sent, self.lost) = (self.sent + more.sent, self.lost + more.lost);
    }
}

/// How many in a million of a link's packets are lost. A TCP relay hides that, and leaves only the [`Delays`].
#[derive(Default)]
pub(crate) struct Losses {
    /// By number, the latest first.
    spans: VecDeque<(u64, Packets)>,
}

impl Losses {
    pub fn add(&mut self, packets: Packets, tick: u64) {
        let now = tick / u64::from(SPAN_SAMPLES);
        match self.spans.front_mut().filter(|(number, _)| *number == now) {
            Some((_, span)) => *span += packets,
            None => self.spans.push_front((now, packets)),
        }
        self.spans.truncate(LOSS_SPANS as usize);
    }

    /// In most of the last two seconds' spans.
    pub fn usual_ppm(&self, tick: u64) -> u64 {
        let mut shares: [_; USUAL_SPANS] =
            std::array::from_fn(|age| self.ppm(age as u64 + 1..age as u64 + 2, tick));
        shares.sort_unstable();
        shares[USUAL_SPANS / 2]
    }

    /// Over the last two seconds or the last thirty, whichever is worse.
    pub fn bad_ppm(&self, tick: u64) -> u64 {
        self.ppm(0..USUAL_SPANS as u64, tick).max(self.ppm(0..LOSS_SPANS, tick))
    }

    fn ppm(&self, ages: std::ops::Range<u64>, tick: u64) -> u64 {
        let (now, mut all) = (tick / u64::from(SPAN_SAMPLES), Packets::default());
        let recent = self.spans.iter().take_while(|(number, _)| now - number < ages.end);
        recent.filter(|(number, _)| now - number >= ages.start).for_each(|&(_, packets)| all += packets);
        1_000_000 * all.lost / all.sent.max(1)
    }
}
