//! Notices when backlogs are draining too slowly for their promises to settle in time.
//!
//! Short batches keep other calls prompt during a drain, and cost it about a fifth of the thread. The 60 s are a
//! promise and promptness is not, so a kernel that is running late gives that up.

const SAMPLE_US: u64 = 1_000_000;
/// A drain should end this long after it began, which leaves slack.
const AIM_US: u64 = 45_000_000;
/// Any kernel clears this many entries in a moment.
const FEW_ENTRIES: u64 = 10_000;
/// Links that are being reset are missing from a sample, so only the highest of this long counts.
const RECENT_US: u64 = 2_500_000;
/// The rate is that of this long. One second's is too unsteady, and the whole drain's would hide a slow end.
const RATE_US: u64 = 8_000_000;

#[derive(Clone, Copy)]
struct Sample {
    at_us: u64,
    entries: u64,
}

#[derive(Default)]
pub(super) struct Hurry {
    sampled_us: u64,
    /// Those of more than a few entries.
    recent: Vec<Sample>,
    /// The highest of `recent`, as it was at each later sample.
    highs: Vec<Sample>,
    began_us: Option<u64>,
    pub is_needed: bool,
}

impl Hurry {
    pub fn is_due(&self, now_us: u64) -> bool {
        now_us >= self.sampled_us + SAMPLE_US
    }

    /// `entries` are waiting, both ways, with the peers that are catching up.
    pub fn sample(&mut self, now_us: u64, entries: u64) {
        self.sampled_us = now_us;
        self.recent.retain(|sample| now_us < sample.at_us + RECENT_US);
        if self.recent.is_empty() {
            (self.began_us, self.is_needed) = (None, false);
        }
        self.recent.extend((entries > FEW_ENTRIES).then_some(Sample { at_us: now_us, entries }));
        let Some(&high) = self.recent.iter().max_by_key(|sample| sample.entries) else { return };
        let began_us = *self.began_us.get_or_insert(now_us.saturating_sub(SAMPLE_US));
        let is_early = now_us < began_us + SAMPLE_US + RECENT_US;
        self.highs.retain(|earlier| !is_early && now_us < earlier.at_us + RATE_US);
        self.highs.push(high);
        let first = self.highs[0];
        let (done, took_us) = (first.entries.saturating_sub(high.entries), high.at_us - first.at_us);
        let left_us = (began_us + AIM_US).saturating_sub(high.at_us);
        self.is_needed = high.entries.saturating_mul(took_us) > done.saturating_mul(left_us);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Drains `entries` at one rate, or when hurried at a quarter more. Half of the links are missing from every
    /// `reset_s`th sample. Returns the seconds taken, and those hurried.
    fn drain(mut entries: u64, per_s: u64, reset_s: u64) -> (u64, u64) {
        let (mut hurry, mut seconds, mut hurried) = (Hurry::default(), 0, 0);
        while entries > 0 {
            seconds += 1;
            hurry.sample(seconds * SAMPLE_US, if seconds % reset_s == 0 { entries / 2 } else { entries });
            hurried += u64::from(hurry.is_needed);
            entries = entries.saturating_sub(if hurry.is_needed { per_s * 5 / 4 } else { per_s });
        }
        (1..=3).for_each(|later| hurry.sample((seconds + later) * SAMPLE_US, 0));
        assert!(!hurry.is_needed);
        (seconds, hurried)
    }

    #[test]
    fn a_drain_that_will_end_in_time_is_never_hurried_however_often_its_links_are_reset() {
        for reset_s in [2, 3, 5, u64::MAX] {
            assert_eq!(drain(8_000_000, 200_000, reset_s), (40, 0));
        }
    }

    #[test]
    fn a_drain_that_would_be_late_is_hurried_from_its_first_seconds_however_often_its_links_are_reset() {
        for reset_s in [2, 3, 5, u64::MAX] {
            let (seconds, hurried) = drain(8_000_000, 125_000, reset_s);
            assert!(
                seconds <= 52 && hurried + 4 >= seconds,
                "{hurried} of {seconds} s, reset every {reset_s}"
            );
        }
    }

    #[test]
    fn a_drain_that_starts_fast_and_then_slows_is_soon_hurried() {
        let (mut hurry, mut entries) = (Hurry::default(), 8_000_000);
        for second in 1..30 {
            hurry.sample(second * SAMPLE_US, entries);
            assert!(
                if second <= 15 { !hurry.is_needed } else { hurry.is_needed || second < 23 },
                "at {second} s"
            );
            entries -= if second <= 15 { 400_000 } else { 30_000 };
        }
    }

    #[test]
    fn a_backlog_that_grows_is_hurried_and_a_later_one_starts_afresh() {
        let mut hurry = Hurry::default();
        (1..10).for_each(|second| hurry.sample(second * SAMPLE_US, second * 100_000));
        assert!(hurry.is_needed);
        (0..9).for_each(|second| hurry.sample((100 + second) * SAMPLE_US, (10 - second) * 100_000));
        assert!(!hurry.is_needed);
    }
}
