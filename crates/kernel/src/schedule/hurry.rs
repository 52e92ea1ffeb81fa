//! Notices when backlogs are draining too slowly for their promises to settle in time.
//!
//! Short batches keep other calls prompt during a drain, and cost it about a fifth of the thread. The 60 s are a
//! promise and promptness is not, so a kernel that is running late gives that up.

const SAMPLE_US: u64 = 1_000_000;
/// A drain should end this long after it began, which leaves slack.
const AIM_US: u64 = 45_000_000;
/// Any kernel clears this many entries in a moment.
const FEW_ENTRIES: u64 = 10_000;

#[derive(Default)]
pub(super) struct Hurry {
    began_us: Option<u64>,
    sampled_us: u64,
    entries: u64,
    seemed_late: bool,
    pub is_needed: bool,
}

impl Hurry {
    pub fn is_due(&self, now_us: u64) -> bool {
        now_us >= self.sampled_us + SAMPLE_US
    }

    /// `entries` are waiting, both ways, with the peers that are catching up.
    pub fn sample(&mut self, now_us: u64, entries: u64) {
        let took_us = now_us - std::mem::replace(&mut self.sampled_us, now_us);
        let before = std::mem::replace(&mut self.entries, entries);
        // One low sample may only have met a link that was being reset.
        if entries.max(before) <= FEW_ENTRIES {
            (self.began_us, self.seemed_late, self.is_needed) = (None, false, false);
        } else if entries.min(before) > FEW_ENTRIES {
            let began_us = *self.began_us.get_or_insert(now_us - took_us);
            let left_us = (began_us + AIM_US).saturating_sub(now_us);
            let seems_late =
                entries.saturating_mul(took_us) > before.saturating_sub(entries).saturating_mul(left_us);
            // While some of many links are being reset, one second seems quick and the next slow.
            if std::mem::replace(&mut self.seemed_late, seems_late) == seems_late {
                self.is_needed = seems_late;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Drains `entries` at one rate, or when hurried at a quarter more. Returns the seconds taken, and those hurried.
    fn drain(mut entries: u64, per_s: u64) -> (u64, u64) {
        let (mut hurry, mut seconds, mut hurried) = (Hurry::default(), 0, 0);
        while entries > 0 {
            seconds += 1;
            hurry.sample(seconds * SAMPLE_US, entries);
            hurried += u64::from(hurry.is_needed);
            entries = entries.saturating_sub(if hurry.is_needed { per_s * 5 / 4 } else { per_s });
        }
        (1..=2).for_each(|later| hurry.sample((seconds + later) * SAMPLE_US, 0));
        assert!(!hurry.is_needed);
        (seconds, hurried)
    }

    #[test]
    fn a_drain_that_will_end_in_time_is_never_hurried() {
        assert_eq!(drain(8_000_000, 200_000), (40, 0));
    }

    #[test]
    fn a_drain_that_would_be_late_is_hurried_from_its_third_second() {
        assert_eq!(drain(8_000_000, 125_000), (52, 50));
    }

    #[test]
    fn links_that_are_missing_from_one_sample_change_nothing() {
        for (per_s, is_late) in [(300_000, false), (100_000, true)] {
            let mut hurry = Hurry::default();
            for second in 1..20 {
                let entries = (8_000_000 - second * per_s) / if second == 10 { 2 } else { 1 };
                hurry.sample(second * SAMPLE_US, entries);
                assert_eq!(hurry.is_needed, is_late && second >= 3, "at {second} s");
            }
        }
    }
}
