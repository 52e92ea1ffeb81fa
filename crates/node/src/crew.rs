//! The threads that run vats beside the kernel's own. There are none until the kernel is busy.
//!
//! The kernel's thread takes stints from the same queue as its helpers, so it never waits for one to wake. It does wait for one that loses its
//! core during a stint. On a machine where that costs more than helpers save, it does without them for a while. journal/cores.md has the figures.

use std::{
    cmp::Reverse,
    iter,
    num::NonZeroUsize,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use crossbeam_deque::Injector;
use rayon_core::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};
use vatkeep_kernel::{Chore, Crew, Stint, Tools};
use vatkeep_sandbox::{Compiler, MAX_MEMORY_BYTES, MAX_STACK_BYTES, Sandbox};
use vatkeep_store::{Reader, SharedView};

use crate::{Config, boot::Rows, meter::ThreadMeter, shared::lock};

/// More would wait for the kernel's thread to feed them.
const MOST_THREADS: usize = 16;
/// A third of the cores, up to this many, are left to sockets, the log and checkpoints.
const MOST_OTHER_CORES: usize = 4;
/// A thread looks for work for this long before it sleeps. Waking it takes about a third of that.
const LINGER: Duration = Duration::from_micros(150);
/// Helpers are given up once they have lost this much time, of which no more can be saved up. They are then tried again after so
/// many times what they lost.
const MOST_LOSS: Duration = Duration::from_millis(10);
const PAUSE_FACTOR: u32 = 20;
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

pub(crate) struct Helpers {
    threads: usize,
    compiler: Compiler,
    reader: Reader,
    pool: Option<Pool>,
    /// What they may yet lose.
    credit: Duration,
    paused_until: Option<Instant>,
}

struct Pool {
    threads: ThreadPool,
    board: Arc<Board>,
    done: mpsc::Receiver<thread::Result<Stint>>,
}

enum Work {
    Stint(Stint, Arc<SharedView>),
    Chore(Chore),
}

struct Board {
    stints: Injector<(Stint, Arc<SharedView>)>,
    chores: Injector<Chore>,
    done: mpsc::Sender<thread::Result<Stint>>,
    /// How many helpers have been called and have not gone back to sleep, and how many the last round could use.
    awake: AtomicUsize,
    wanted: AtomicUsize,
    compiler: Compiler,
    /// Those of the helpers that sleep.
    sandboxes: Mutex<Vec<Sandbox>>,
}

/// With the kernel's own. Each helper may need the memory of a crank.
fn threads_for(cores: usize, budget_bytes: u64) -> usize {
    let affordable = 1 + (budget_bytes / 2 / MAX_MEMORY_BYTES as u64) as usize;
    (cores - (cores / 3).min(MOST_OTHER_CORES)).min(affordable).min(MOST_THREADS)
}

impl Helpers {
    pub fn new(config: &Config, compiler: Compiler, reader: Reader) -> Self {
        let cores = thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let most = config.vat_cores.map_or(usize::MAX, NonZeroUsize::get);
        let threads = threads_for(cores, config.memory().budget_bytes).min(most);
        Self { threads, compiler, reader, pool: None, credit: MOST_LOSS, paused_until: None }
    }

    /// A round has taken `took`, where one thread would have needed `work`.
    fn account(&mut self, work: Duration, took: Duration) {
        match (self.credit + work).checked_sub(took) {
            Some(credit) => self.credit = credit.min(2 * MOST_LOSS),
            None => self.pause(PAUSE_FACTOR * took.max(MOST_LOSS)),
        }
    }

    fn pause(&mut self, span: Duration) {
        (self.credit, self.paused_until) = (MOST_LOSS, Some(Instant::now() + span.min(LONGEST_PAUSE)));
    }
}

impl Crew for Helpers {
    fn threads(&mut self) -> usize {
        self.paused_until.take_if(|until| *until <= Instant::now());
        if self.paused_until.is_some() { 1 } else { self.threads }
    }

    fn run(&mut self, stints: &mut Vec<Stint>, threads: usize, own: Tools<'_>) {
        if self.threads == 1 {
            return;
        }
        let pool = match self.pool.take().map_or_else(|| Pool::start(self.threads - 1, &self.compiler), Ok) {
            Ok(pool) => self.pool.insert(pool),
            Err(error) => {
                tracing::warn!("cannot start threads, so vats run on one core until the next start: {error}");
                return self.threads = 1;
            }
        };
        let began = Instant::now();
        pool.run(stints, threads - 1, &Arc::new(self.reader.share()), own);
        self.account(Duration::from_nanos(stints.iter().map(Stint::spent_ns).sum()), began.elapsed());
    }

    fn offer(&mut self, chores: Vec<Chore>) {
        if let Some(Pool { threads, board, .. }) = &self.pool {
            chores.into_iter().for_each(|chore| board.chores.push(chore));
            board.call_helpers(|board| threads.spawn(move || board.help()));
        }
    }

    fn rest(&mut self) {
        self.pool = None;
    }
}

impl Pool {
    fn start(helpers: usize, compiler: &Compiler) -> Result<Self, ThreadPoolBuildError> {
        let threads = ThreadPoolBuilder::new()
            .num_threads(helpers)
            .thread_name(|_| "vats".into())
            .stack_size(MAX_STACK_BYTES + (1 << 20))
            .build()?;
        let ((sender, done), (stints, chores, awake, wanted, sandboxes)) =
            (mpsc::channel(), Default::default());
        let board =
            Board { stints, chores, done: sender, awake, wanted, compiler: compiler.clone(), sandboxes };
        Ok(Self { threads, board: Arc::new(board), done })
    }

    fn run(&self, stints: &mut Vec<Stint>, helpers: usize, view: &Arc<SharedView>, mut own: Tools<'_>) {
        let (board, count) = (&self.board, stints.len());
        // The longest decides when the round ends, and this thread can begin it soonest.
        stints.sort_unstable_by_key(|stint| Reverse(stint.expected_ns()));
        board.wanted.store(helpers, Relaxed);
        stints.drain(1..).for_each(|stint| board.stints.push((stint, view.clone())));
        board.call_helpers(|board| self.threads.spawn(move || board.help()));
        stints[0].run(&mut own);
        while let Some((stint, _)) = take(&board.stints) {
            stints.push_mut(stint).run(&mut own);
        }
        while stints.len() < count {
            let done = linger(|| self.done.try_recv().ok())
                .unwrap_or_else(|| self.done.recv().expect("the board can send"));
            stints.push(done.unwrap_or_else(|cause| resume_unwind(cause)));
        }
    }
}

fn linger<T>(mut look: impl FnMut() -> Option<T>) -> Option<T> {
    look().or_else(|| {
        let began = Instant::now();
        iter::repeat_with(thread::yield_now).take_while(|()| began.elapsed() < LINGER).find_map(|()| look())
    })
}

fn take<T>(queue: &Injector<T>) -> Option<T> {
    iter::repeat_with(|| queue.steal()).find(|stolen| !stolen.is_retry())?.success()
}

impl Board {
    fn take(&self) -> Option<Work> {
        let stint = take(&self.stints).map(|(stint, view)| Work::Stint(stint, view));
        stint.or_else(|| take(&self.chores).map(Work::Chore))
    }

    /// Waking a thread is slow, so each that wakes calls the next two.
    fn call_helpers(self: &Arc<Self>, call: impl Fn(Arc<Self>)) {
        let one_more = |awake| (awake < self.wanted.load(Relaxed)).then_some(awake + 1);
        let spare_chores = self.chores.len().saturating_sub(self.awake.load(Relaxed));
        for _ in 0..(self.stints.len() + spare_chores).min(2) {
            if self.awake.fetch_update(Relaxed, Relaxed, one_more).is_ok() {
                call(self.clone());
            }
        }
    }

    /// A read that fails unwinds, as a bug does, and the kernel's thread carries that on.
    fn help(self: Arc<Self>) {
        self.call_helpers(|board| rayon_core::spawn(move || board.help()));
        if let Err(cause) = catch_unwind(AssertUnwindSafe(|| self.run_stints())) {
            drop(self.done.send(Err(cause)));
        }
        self.awake.fetch_sub(1, Relaxed);
    }

    fn run_stints(&self) {
        let mut sandbox = lock(&self.sandboxes).pop().unwrap_or_else(|| Sandbox::new(self.compiler.clone()));
        // A reader keeps its checkpoint's space from being reused, so none is kept during a sleep.
        let (mut meter, mut reader) = (ThreadMeter::new(), None);
        while let Some(work) = linger(|| self.take()) {
            let (mut stint, view) = match work {
                Work::Stint(stint, view) => (stint, view),
                Work::Chore(chore) => {
                    chore.run();
                    continue;
                }
            };
            let mut rows = Rows(view.reader(reader));
            if sandbox.share(stint.code()) {
                stint.run(&mut Tools { vm: &mut sandbox, storage: &mut rows, meter: &mut meter });
            }
            drop(self.done.send(Ok(stint)));
            reader = Some(rows.0);
        }
        lock(&self.sandboxes).push(sandbox);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn vats_get_most_of_the_cores_and_no_more_than_the_budget_can_hold() {
        assert_eq!([1, 2, 4, 8, 16, 64].map(|cores| threads_for(cores, 16 << 30)), [1, 2, 3, 6, 12, 16]);
        assert_eq!([48 << 20, 1 << 30].map(|budget_bytes| threads_for(16, budget_bytes)), [1, 5]);
    }
}
