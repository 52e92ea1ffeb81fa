//! Whether the kernel's thread leaves its syncs and sockets to others.
//!
//! Handing work over costs two wake-ups, and makes for more and colder batches. It pays only once the thread would otherwise
//! be short of time, so the choice follows the share of a core that the thread has lately used. journal/threads.md has the figures.

use std::time::{Duration, Instant};

use crate::meter::{process_time, thread_time};

const WINDOW_US: u64 = 50_000;
const BUSY_PERCENT: u64 = 70;
const STILL_BUSY_PERCENT: u64 = 35;
/// Of the whole process. Many HTTP clients may leave the kernel's thread little to do, but only while it has help.
const ALL_STILL_BUSY_PERCENT: u64 = 80;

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
    /// By the thread, and by the process.
    used: [Duration; 2],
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

    /// At each turn of the loop.
    pub fn review(&mut self, now_us: u64) {
        let window_us = now_us - self.began_us;
        if window_us >= WINDOW_US {
            let before = std::mem::replace(&mut self.used, [thread_time(), process_time()]);
            let used_us = [0, 1].map(|nth| self.used[nth].saturating_sub(before[nth]).as_micros() as u64);
            (self.began_us, self.help) = (now_us, self.help.after(used_us.map(|us| 100 * us / window_us)));
        }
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
