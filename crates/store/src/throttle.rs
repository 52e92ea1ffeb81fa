//! How much of the time a refill or a backup works: all of it, unless that slows the commits.
//!
//! A fixed share is either too little for a good disk and link, or too much for a poor one. See journal/refills.md.

use std::time::Duration;

/// A piece that took long may have sat out a pause.
const MOST_DELAY: Duration = Duration::from_millis(200);
const TICK_US: u64 = 50_000;
/// In parts of `WHOLE`.
const LEAST_SHARE: u64 = 8;
const SHARE_STEP: u64 = 3;
const WHOLE: u64 = 64;
/// A tick's slowest commit may take this many tenths of what is usual without such a job, and a little more.
const MOST_TENTHS: u64 = 16;
const SLACK_US: u64 = 1000;

#[derive(Clone, Copy)]
pub struct Throttle {
    tick_at_us: u64,
    slowest_us: u64,
    /// Of the ticks' slowest.
    calm_us: Option<u64>,
    share: u64,
}

impl Default for Throttle {
    fn default() -> Self {
        Self { tick_at_us: 0, slowest_us: 0, calm_us: None, share: WHOLE / 2 }
    }
}

impl Throttle {
    /// For a commit that has just ended.
    pub fn note(&mut self, took_us: u64, now_us: u64, is_working: bool) {
        self.slowest_us = self.slowest_us.max(took_us.max(1));
        if now_us < self.tick_at_us {
            return;
        }
        self.tick_at_us = now_us + TICK_US;
        let slowest_us = std::mem::take(&mut self.slowest_us);
        let calm_us = self.calm_us.get_or_insert(slowest_us);
        // What is slow even at the least share has another cause.
        if !is_working || slowest_us < *calm_us || self.share == LEAST_SHARE {
            *calm_us = (*calm_us * 31 + slowest_us.min(4 * *calm_us)) / 32;
        }
        self.share = match is_working {
            false => WHOLE / 2,
            true if slowest_us > *calm_us * MOST_TENTHS / 10 + SLACK_US => {
                (self.share * 3 / 4).max(LEAST_SHARE)
            }
            true => (self.share + SHARE_STEP).min(WHOLE),
        };
    }

    pub fn is_open(&self) -> bool {
        self.share == WHOLE
    }

    /// How long to rest after a piece that took so long.
    pub fn delay_after(&self, piece: Duration) -> Duration {
        (piece * (WHOLE - self.share) as u32 / self.share as u32).min(MOST_DELAY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_gets_as_much_time_as_commits_can_spare() {
        let mut throttle = Throttle::default();
        (0..20).for_each(|tick| throttle.note(2000, tick * TICK_US, true));
        assert_eq!(throttle.delay_after(Duration::from_millis(2)), Duration::ZERO);
        for tick in 20..200 {
            throttle.note(if throttle.share > 20 { 20_000 } else { 2000 }, tick * TICK_US, true);
        }
        assert!((15..=23).contains(&throttle.share), "{}", throttle.share);
    }

    #[test]
    fn a_pause_during_a_piece_does_not_put_off_the_next() {
        let throttle = Throttle::default();
        assert_eq!(throttle.delay_after(Duration::from_millis(2)), Duration::from_millis(2));
        assert!(throttle.delay_after(Duration::from_secs(25)) < Duration::from_secs(1));
    }
}
