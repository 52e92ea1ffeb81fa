//! The threads that wait for the disk and the compiler, so that the kernel's never does. None is kept while idle.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex},
};

use vatkeep_kernel::{Errand, ErrandKind};

use crate::{
    mailbox::KernelInput,
    shared::{Shared, lock},
};

/// Enough to keep a solid-state disk's queue full.
const READERS: usize = 32;
const BACKGROUND_READERS: usize = 8;
/// More than there are threads for cranks, since some cranks wait for one.
const CRANK_WATCHERS: usize = 16;

#[derive(Default)]
struct Line {
    waiting: VecDeque<Errand>,
    threads: usize,
}

/// Each kind has a line of its own, so that no call's read waits behind a job's or behind a compiler.
pub(crate) struct Errands {
    shared: Arc<Shared>,
    tenure: u64,
    lines: [Arc<Mutex<Line>>; 4],
    compilers: usize,
}

impl Errands {
    pub fn new(shared: Arc<Shared>, tenure: u64) -> Self {
        let compilers = std::thread::available_parallelism().map_or(1, usize::from);
        Self { shared, tenure, lines: Default::default(), compilers }
    }

    pub fn start(&self, errand: Errand) {
        let (line, most_threads) = match errand.kind {
            ErrandKind::Read => (&self.lines[0], READERS),
            ErrandKind::BackgroundRead => (&self.lines[1], BACKGROUND_READERS),
            ErrandKind::Compile => (&self.lines[2], self.compilers),
            ErrandKind::Crank => (&self.lines[3], CRANK_WATCHERS),
        };
        let mut locked = lock(line);
        locked.waiting.push_back(errand);
        if locked.threads < most_threads {
            locked.threads += 1;
            drop(locked);
            let (line, mailbox, tenure) = (line.clone(), self.shared.mailbox.clone(), self.tenure);
            self.shared.side.spawn_blocking(move || {
                while let Some(Errand { id, work, kind, .. }) = next(&line) {
                    if matches!(kind, ErrandKind::Read) {
                        mailbox.while_reading(work)
                    } else {
                        work()
                    }
                    mailbox.tell(KernelInput::ErrandDone { tenure, id });
                }
            });
        }
    }
}

fn next(line: &Mutex<Line>) -> Option<Errand> {
    let mut line = lock(line);
    let errand = line.waiting.pop_front();
    line.threads -= usize::from(errand.is_none());
    errand
}

impl Drop for Errands {
    fn drop(&mut self) {
        self.lines.iter().for_each(|line| lock(line).waiting.clear());
    }
}
