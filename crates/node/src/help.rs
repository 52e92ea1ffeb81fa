//! Whether the kernel's thread leaves its syncs and sockets to others.
//!
//! Handing work over costs two wake-ups, and makes for more and colder batches. It pays only once the thread would otherwise
//! be short of time, so the choice follows the share of a core that the thread has lately used. journal/threads.md has the figures.

use std::{
    mem::replace,
    time::{Duration, Instant},
};

use crate::meter::{process_time, starved_time, thread_time};

const WINDOW_US: u64 = 50_000;
const BUSY_PERCENT: u64 = 70;
const STILL_BUSY_PERCENT: u64 = 35;
/// Of the whole process. Many HTTP clients may leave the kernel's thread little to do, but only while it has help.
const ALL_STILL_BUSY_PERCENT: u64 = 80;
/// A thread that runs for less does not ask how long it has waited for a core.
const QUIET_PERCENT: u64 = 10;

#[derive(Clone, Copy, PartialEq, Eq, Debug, Default)]
pub(crate) enum Help {
    /// It syncs too, whenever it has nothing to run.
    #[default]
    None,
    SyncsAndSockets,
}

impl Help {
    fn after(self, [own_percent, all_percent]: [u64; 2]) -> Self {
        let is_busy = match self {
            Self::None => own_percent >= BUSY_PERCENT,
            Self::SyncsAndSockets => {
                own_percent >= STILL_BUSY_PERCENT || all_percent >= ALL_STILL_BUSY_PERCENT
            }
        };
        if is_busy { Self::SyncsAndSockets } else { Self::None }
    }
}

#[derive(Default)]
pub(crate) struct Load {
    began_us: u64,
    /// By the thread, and by the process. The second is asked for only if there is help, since it goes through every thread.
    used: [Duration; 2],
    /// Unless the thread was quiet in the last window.
    starved: Option<Duration>,
    pub help: Help,
}

impl Load {
    /// Ends once the thread that polls it, which must be new, needs help itself.
    pub async fn until_busy() {
        let (mut load, began) = (Self::default(), Instant::now());
        while load.help == Help::None {
            tokio::time::sleep(Duration::from_micros(WINDOW_US)).await;
            load.review(began.elapsed().as_micros() as u64);
        }
    }

    /// At each turn of the loop. If a window has ended, gives the share of it in which the thread ran or waited for a core.
    pub fn review(&mut self, now_us: u64) -> Option<u64> {
        let window_us = Some(now_us - self.began_us).filter(|us| *us >= WINDOW_US)?;
        let percent = |now: Duration, before| 100 * now.saturating_sub(before).as_micros() as u64 / window_us;
        let before = replace(&mut self.used, [thread_time(), Duration::ZERO]);
        let is_asked = self.help != Help::None || percent(self.used[0], before[0]) >= BUSY_PERCENT;
        self.used[1] = if is_asked { process_time() } else { Duration::ZERO };
        let used = [0, 1].map(|nth| percent(self.used[nth], before[nth]));
        (self.began_us, self.help) = (now_us, self.help.after(used));
        let before = replace(&mut self.starved, (used[0] >= QUIET_PERCENT).then(starved_time));
        Some(used[0] + self.starved.zip(before).map_or(0, |(now, before)| percent(now, before)))
    }
}

#[cfg(test)]
mod tests {
    use super::Help::*;

    #[test]
    fn the_time_that_help_saves_does_not_end_the_help() {
        let mut help = None;
        let chosen = [[60, 200], [100, 100], [60, 70], [10, 110], [10, 20]].map(|busy_percent| {
            help = help.after(busy_percent);
            help
        });
        assert_eq!(chosen, [None, SyncsAndSockets, SyncsAndSockets, SyncsAndSockets, None]);
    }
}
