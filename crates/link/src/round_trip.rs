//! A link's round trip, from one kernel's thread to the other's and back, without a sync.
//!
//! It is timed only while the link has other business, so it keeps no link open and no kernel awake.

const TIMING_GAP_US: u64 = 1_000_000;
/// A link that carries little is timed less often once it has been timed a few times, since that takes two more packets each way.
const LIGHT_GAP_US: u64 = 20 * TIMING_GAP_US;
const FIRST_TIMINGS: u64 = 3;
/// A peer that asks more often is not answered, so it cannot fill our buffer.
const ECHO_GAP_US: u64 = TIMING_GAP_US / 10;

#[derive(Debug, Default)]
pub(crate) struct RoundTrip {
    pub last_us: Option<u64>,
    pub least_us: Option<u64>,
    asked_at_us: Option<u64>,
    timings: u64,
    unanswered_since_us: Option<u64>,
    echoed_at_us: Option<u64>,
}

fn is_due(last_us: &mut Option<u64>, gap_us: u64, now_us: u64) -> bool {
    let is_due = last_us.is_none_or(|last_us| now_us >= last_us + gap_us);
    if is_due {
        *last_us = Some(now_us);
    }
    is_due
}

impl RoundTrip {
    pub fn asks(&mut self, now_us: u64, is_light: bool) -> bool {
        let gap_us = if is_light && self.timings >= FIRST_TIMINGS { LIGHT_GAP_US } else { TIMING_GAP_US };
        let asks = is_due(&mut self.asked_at_us, gap_us, now_us);
        self.timings += u64::from(asks);
        self.unanswered_since_us = self.unanswered_since_us.or(asks.then_some(now_us));
        asks
    }

    /// The last one, or the one that is under way if that is already longer.
    pub fn current_us(&self, now_us: u64) -> u64 {
        let waited_us = self.unanswered_since_us.map(|since_us| now_us.saturating_sub(since_us));
        waited_us.max(self.last_us).unwrap_or(0)
    }

    pub fn echoes(&mut self, now_us: u64) -> bool {
        is_due(&mut self.echoed_at_us, ECHO_GAP_US, now_us)
    }

    pub fn hear_echo(&mut self, now_us: u64, at_us: u64) {
        self.last_us = now_us.checked_sub(at_us).or(self.last_us);
        self.unanswered_since_us = self.asked_at_us.filter(|asked_at_us| *asked_at_us > at_us);
        self.least_us = self.least_us.into_iter().chain(self.last_us).min();
    }
}
