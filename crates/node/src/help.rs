//! How much of its work the kernel's thread leaves to others.
//!
//! Handing work over costs two wake-ups, and makes for more and colder batches. It pays only once the thread would otherwise
//! be short of time, so the choice follows the share of a core that the thread has lately used. journal/threads.md has the figures.

use std::time::Duration;

use crate::meter::thread_time;

const WINDOW_US: u64 = 50_000;

#[derive(Clone, Copy, PartialEq, Eq, Debug, Default)]
pub(crate) enum Help {
    /// It syncs too, whenever it has nothing to run.
    #[default]
    None,
    Syncs,
    SyncsAndSockets,
}

impl Help {
    fn after(self, busy_percent: u64) -> Self {
        match self {
            Self::SyncsAndSockets if busy_percent >= 40 => self,
            _ if busy_percent >= 80 => Self::SyncsAndSockets,
            Self::None if busy_percent < 55 => self,
            Self::Syncs if busy_percent < 50 => Self::None,
            _ => Self::Syncs,
        }
    }
}

#[derive(Default)]
pub(crate) struct Load {
    began_us: u64,
    used: Duration,
    pub help: Help,
}

impl Load {
    /// At each turn of the loop.
    pub fn review(&mut self, now_us: u64) {
        let window_us = now_us - self.began_us;
        if window_us >= WINDOW_US {
            let before = std::mem::replace(&mut self.used, thread_time());
            let used_us = self.used.saturating_sub(before).as_micros() as u64;
            (self.began_us, self.help) = (now_us, self.help.after(100 * used_us / window_us));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Help::*;

    #[test]
    fn the_time_that_help_saves_does_not_end_the_help() {
        let mut help = None;
        let chosen = [10, 100, 60, 10, 10].map(|busy_percent| {
            help = help.after(busy_percent);
            help
        });
        assert_eq!(chosen, [None, SyncsAndSockets, SyncsAndSockets, Syncs, None]);
    }
}
