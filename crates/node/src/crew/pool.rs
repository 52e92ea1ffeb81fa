//! The helpers' threads. Each starts when it is first needed, and the last to sleep is the first to be woken, so few have any memory.
//!
//! The kernel's thread takes stints from the same queue as they do, so it never waits for one to wake.

use std::{
    cmp::Reverse,
    hint, iter,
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
use vatkeep_kernel::{Chore, Stint, Tools};
use vatkeep_sandbox::{Compiler, MAX_STACK_BYTES, Sandbox};
use vatkeep_store::SharedView;

use crate::{boot::Rows, meter::ThreadMeter, shared::lock};

/// A helper looks for work for about as long as it would take to wake.
const LINGER: Duration = Duration::from_micros(30);
/// The kernel's thread looks for the end of a round for longer, since all else waits for it.
const KERNEL_LINGER: Duration = Duration::from_micros(300);
const MOST_CHORES: usize = 256;

pub(super) struct Pool {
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
    /// How many helpers have been called and have not gone back to sleep, and how many the last work could use.
    awake: AtomicUsize,
    wanted: AtomicUsize,
    /// A bell for each helper that sleeps. `None` once the pool has gone.
    bells: Mutex<Option<Vec<mpsc::SyncSender<()>>>>,
    compiler: Compiler,
}

impl Pool {
    pub fn new(compiler: Compiler) -> Self {
        let ((sender, done), (stints, chores, awake, wanted)) = (mpsc::channel(), Default::default());
        let bells = Mutex::new(Some(Vec::new()));
        Self { board: Arc::new(Board { stints, chores, done: sender, awake, wanted, bells, compiler }), done }
    }

    /// Returns how long this thread has slept.
    pub fn run(
        &self,
        stints: &mut Vec<Stint>,
        helpers: usize,
        view: SharedView,
        mut own: Tools<'_>,
    ) -> Duration {
        let (board, count, view, mut slept) = (&self.board, stints.len(), Arc::new(view), Duration::ZERO);
        // The longest decides when the round ends, and this thread can begin it soonest.
        stints.sort_unstable_by_key(|stint| Reverse(stint.expected_ns()));
        board.wanted.store(helpers, Relaxed);
        stints.drain(1..).for_each(|stint| board.stints.push((stint, view.clone())));
        board.call_helpers();
        stints[0].run(&mut own);
        while let Some((stint, _)) = take(&board.stints) {
            stints.push_mut(stint).run(&mut own);
        }
        while stints.len() < count {
            let done = linger(KERNEL_LINGER, || self.done.try_recv().ok()).unwrap_or_else(|| {
                let (began, done) = (Instant::now(), self.done.recv().expect("the board can send"));
                slept += began.elapsed();
                done
            });
            stints.push(done.unwrap_or_else(|cause| resume_unwind(cause)));
        }
        slept
    }

    pub fn offer(&self, chores: Vec<Chore>, helpers: usize) {
        self.board.wanted.store(helpers, Relaxed);
        let room = MOST_CHORES.saturating_sub(self.board.chores.len());
        chores.into_iter().take(room).for_each(|chore| self.board.chores.push(chore));
        self.board.call_helpers();
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        *lock(&self.board.bells) = None;
    }
}

fn linger<T>(most: Duration, mut look: impl FnMut() -> Option<T>) -> Option<T> {
    look().or_else(|| {
        let began = Instant::now();
        iter::repeat_with(hint::spin_loop).take_while(|()| began.elapsed() < most).find_map(|()| look())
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
    fn call_helpers(self: &Arc<Self>) {
        let one_more = |awake| (awake < self.wanted.load(Relaxed)).then_some(awake + 1);
        for _ in 0..(self.stints.len() + self.chores.len()).min(2) {
            if self.awake.fetch_update(Relaxed, Relaxed, one_more).is_ok() {
                let bell = lock(&self.bells).as_mut().and_then(Vec::pop);
                bell.map_or_else(|| self.start_helper(), |bell| _ = bell.send(()));
            }
        }
    }

    /// One that cannot start still counts as awake, so it is not tried again. The kernel's thread does its share.
    fn start_helper(self: &Arc<Self>) {
        let (board, builder) = (self.clone(), thread::Builder::new().name("vats".into()));
        if let Err(error) = builder.stack_size(MAX_STACK_BYTES + (1 << 20)).spawn(move || board.help()) {
            tracing::warn!("cannot start a thread for vats: {error}");
        }
    }

    fn help(self: Arc<Self>) {
        let mut sandbox = Sandbox::new(self.compiler.clone());
        loop {
            self.call_helpers();
            // A read that fails unwinds, as a bug does, and the kernel's thread carries that on.
            if let Err(cause) = catch_unwind(AssertUnwindSafe(|| self.work(&mut sandbox))) {
                drop(self.done.send(Err(cause)));
            }
            let (bell, rung) = mpsc::sync_channel(1);
            _ = lock(&self.bells).as_mut().map(|bells| bells.push(bell));
            self.awake.fetch_sub(1, Relaxed);
            if rung.recv().is_err() {
                return;
            }
        }
    }

    fn work(&self, sandbox: &mut Sandbox) {
        // A reader keeps its checkpoint's space from being reused, so none is kept during a sleep.
        let (mut meter, mut reader) = (ThreadMeter::new(), None);
        while let Some(work) = linger(LINGER, || self.take()) {
            match work {
                Work::Chore(chore) => chore.run(),
                Work::Stint(mut stint, view) => {
                    let mut rows = Rows(view.reader(reader));
                    if sandbox.share(stint.code()) {
                        stint.run(&mut Tools { vm: sandbox, storage: &mut rows, meter: &mut meter });
                    }
                    drop(self.done.send(Ok(stint)));
                    reader = Some(rows.0);
                }
            }
        }
    }
}
