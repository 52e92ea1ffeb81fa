//! How many threads run vats beside the kernel's own. There are none until that is full, and more only while it stays full.
//!
//! The kernel waits for a helper that loses its core during a stint. On a machine where that costs more than helpers save, it does without
//! them for a while. journal/cores.md has the figures.

mod pool;

use std::{
    mem,
    num::NonZeroUsize,
    thread,
    time::{Duration, Instant},
};

use vatkeep_kernel::{Chore, Crew, Stint, Tools};
use vatkeep_sandbox::{Compiler, MAX_MEMORY_BYTES};
use vatkeep_store::Reader;

use self::pool::Pool;
use crate::{Config, meter::thread_time};

/// More would wait for the kernel's thread to feed them.
const MOST_THREADS: usize = 16;
/// A third of the cores, up to this many, are left to sockets, the log and checkpoints.
const MOST_OTHER_CORES: usize = 4;
const WINDOW: Duration = Duration::from_millis(10);
/// For the first helper, and for more. Batches shrink to fill most of a thread, so one that keeps up is often near the first.
const FULL_PERCENT: (u32, u32) = (85, 94);
/// A helper is let go after so many windows under the first of these. The last helper stays until the second.
const EASY_WINDOWS: u32 = 10;
const EASY_PERCENT: (u32, u32) = (85, 50);
/// Helpers are given up once they have lost this much time. They are tried again after so many times that.
const MOST_LOSS: Duration = Duration::from_millis(10);
const PAUSE_FACTOR: u32 = 20;
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// Helpers that have saved this much are forgiven one long wait, since the kernel could not keep up without them.
const MOST_CREDIT: Duration = Duration::from_millis(100);

pub(crate) struct Helpers {
    size: Size,
    compiler: Compiler,
    reader: Reader,
    pool: Option<Pool>,
    /// When this window began, by the wall and by the thread's own time, and how long the thread has slept for helpers since.
    window: (Instant, Duration),
    slept: Duration,
    /// What they may yet lose.
    credit: Duration,
    paused_until: Option<Instant>,
}

/// Its counts include the kernel's thread.
struct Size {
    threads: usize,
    most: usize,
    usual_percent: u32,
    easy_windows: u32,
}

/// Each helper may need the memory of a crank.
fn most_threads(cores: usize, budget_bytes: u64) -> usize {
    let affordable = 1 + (budget_bytes / 2 / MAX_MEMORY_BYTES as u64) as usize;
    (cores - (cores / 3).min(MOST_OTHER_CORES)).min(affordable).min(MOST_THREADS)
}

impl Size {
    fn up_to(most: usize) -> Self {
        Self { threads: 1, most, usual_percent: 0, easy_windows: 0 }
    }

    /// The kernel's thread has been busy for so much of a window.
    fn review(&mut self, percent: u32) {
        self.usual_percent = (3 * self.usual_percent + percent + 2) / 4;
        let easy_percent = if self.threads > 2 { EASY_PERCENT.0 } else { EASY_PERCENT.1 };
        self.easy_windows = if self.usual_percent < easy_percent { self.easy_windows + 1 } else { 0 };
        let is_full =
            percent.min(self.usual_percent) >= if self.threads > 1 { FULL_PERCENT.1 } else { FULL_PERCENT.0 };
        if is_full {
            (self.threads, self.easy_windows) = (self.most.min(self.threads + 1), 0);
        } else if self.easy_windows == EASY_WINDOWS {
            (self.threads, self.easy_windows) = (1.max(self.threads - 1), 0);
        }
    }
}

impl Helpers {
    pub fn new(config: &Config, compiler: Compiler, reader: Reader) -> Self {
        let cores = thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let most = config.vat_cores.map_or(usize::MAX, NonZeroUsize::get);
        let threads = most_threads(cores, config.memory().budget_bytes).min(most);
        let (size, window, slept) = (Size::up_to(threads), (Instant::now(), thread_time()), Duration::ZERO);
        Self { size, compiler, reader, pool: None, window, slept, credit: MOST_LOSS, paused_until: None }
    }

    fn pool(&mut self) -> &Pool {
        self.pool.get_or_insert_with(|| Pool::new(self.compiler.clone()))
    }
}

impl Crew for Helpers {
    fn threads(&mut self) -> usize {
        let now = Instant::now();
        if now >= self.window.0 + WINDOW {
            let (began, used) = mem::replace(&mut self.window, (now, thread_time()));
            let busy = self.window.1.saturating_sub(used) + mem::take(&mut self.slept);
            self.size.review((100.0 * busy.div_duration_f32(now - began).min(1.0)) as u32);
        }
        self.paused_until.take_if(|until| *until <= now);
        if self.paused_until.is_some() { 1 } else { self.size.threads }
    }

    fn run(&mut self, stints: &mut Vec<Stint>, threads: usize, own: Tools<'_>) {
        let (began, view) = (Instant::now(), self.reader.share());
        let slept = self.pool().run(stints, threads - 1, view, own);
        self.slept += slept;
        let (work, took) = (Duration::from_nanos(stints.iter().map(Stint::spent_ns).sum()), began.elapsed());
        self.credit = (self.credit + work)
            .checked_sub(took)
            .unwrap_or_else(|| {
                self.paused_until =
                    Some(Instant::now() + LONGEST_PAUSE.min(PAUSE_FACTOR * took.max(MOST_LOSS)));
                MOST_LOSS
            })
            .min(MOST_CREDIT);
    }

    fn offer(&mut self, chores: Vec<Chore>, helpers: usize) {
        self.pool().offer(chores, helpers);
    }

    fn rest(&mut self) {
        (self.pool, self.size) = (None, Size::up_to(self.size.most));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn vats_get_most_of_the_cores_and_no_more_than_the_budget_can_hold() {
        assert_eq!([1, 2, 4, 8, 16, 64].map(|cores| most_threads(cores, 16 << 30)), [1, 2, 3, 6, 12, 16]);
        assert_eq!([48 << 20, 1 << 30].map(|budget_bytes| most_threads(16, budget_bytes)), [1, 5]);
    }

    #[test]
    fn only_a_thread_that_stays_full_brings_helpers() {
        let mut size = Size::up_to(6);
        let after = [(60, 100), (100, 1), (60, 100), (100, 16), (90, 100), (60, 100), (30, 100)].map(
            |(percent, windows)| {
                (0..windows).for_each(|_| size.review(percent));
                size.threads
            },
        );
        assert_eq!(after, [1, 1, 1, 6, 6, 2, 1]);
    }
}
