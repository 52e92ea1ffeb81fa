//! When the work that no record causes is due: checking stored pages and the files' names, and letting an unused cache go.

use crate::{Options, tree::Progress};

/// A pass reads a slice and then pauses, for about 5 MB a second.
pub(crate) const SLICE_BYTES: u64 = 512 << 10;
const BYTES_PER_US: u64 = 5;
/// The interval between passes is [`Options::upkeep_us`] and this many times the pass, up to a day.
const INTERVAL_FACTOR: u64 = 200;
/// One of several copies looks for its files this many times in [`Options::upkeep_us`].
const LOOKS_PER_PERIOD: u64 = 60;
const DAY_US: u64 = 24 * 3600 * 1_000_000;

/// Times are from the first that the store was told.
pub(crate) struct Upkeep {
    period_us: u64,
    first_us: Option<u64>,
    pub now_us: u64,
    pub progress: Progress,
    pass_bytes: u64,
    check_at_us: u64,
    age_at_us: u64,
    look_at_us: u64,
    tidy_at_us: u64,
}

impl Upkeep {
    pub fn new(options: &Options) -> Self {
        let period_us = options.upkeep_us;
        Self {
            period_us,
            first_us: None,
            now_us: 0,
            progress: Progress::default(),
            pass_bytes: 0,
            // Kernels that start together do not check together.
            check_at_us: period_us / 4 + options.salt % (period_us / 4 + 1),
            age_at_us: period_us,
            look_at_us: period_us / LOOKS_PER_PERIOD,
            tidy_at_us: u64::MAX,
        }
    }

    pub fn set_time(&mut self, now_us: u64) {
        self.now_us = now_us.saturating_sub(*self.first_us.get_or_insert(now_us));
    }

    pub fn due_in_us(&self) -> u64 {
        self.check_at_us.min(self.age_at_us).min(self.tidy_at_us).saturating_sub(self.now_us)
    }

    /// It wakes no thread, so a kernel's only copy looks whenever it has other upkeep.
    pub fn is_look_due(&self) -> bool {
        self.look_at_us <= self.now_us
    }

    pub fn looked(&mut self) {
        self.look_at_us = self.now_us.saturating_add(self.period_us / LOOKS_PER_PERIOD);
    }

    /// A reader says nothing when it leaves an old version, so the store must look again.
    pub fn expect_freed_pages(&mut self, are_expected: bool) {
        let soon_us = self.now_us.saturating_add(self.period_us.div_ceil(LOOKS_PER_PERIOD));
        self.tidy_at_us = if are_expected { soon_us } else { u64::MAX };
    }

    pub fn take_ageing(&mut self) -> bool {
        let is_due = self.age_at_us <= self.now_us;
        if is_due {
            self.age_at_us = self.now_us.saturating_add(self.period_us);
        }
        is_due
    }

    pub fn is_check_due(&self) -> bool {
        self.check_at_us <= self.now_us
    }

    /// With no `next`, the pass is over.
    pub fn checked(&mut self, bytes: u64, next: Option<Progress>) {
        self.pass_bytes += bytes;
        let pause_us = match next {
            Some(_) => bytes / BYTES_PER_US,
            None => {
                let pass_us = std::mem::take(&mut self.pass_bytes) / BYTES_PER_US;
                self.period_us.saturating_add((INTERVAL_FACTOR * pass_us).min(DAY_US))
            }
        };
        (self.progress, self.check_at_us) = (next.unwrap_or_default(), self.now_us.saturating_add(pause_us));
    }
}
