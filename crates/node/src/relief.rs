//! The kernel's thread, and its relief when a sync keeps it.
//!
//! Before the thread syncs, it puts the whole loop on a shelf. If it is not back soon, a new thread takes the loop and carries
//! on, and the old one ends with its sync. So a disk that hangs stops no heartbeat, health check or command. The watch is a
//! timer of the system's that runs only meanwhile, so nothing wakes for a sync that ends in time.

use std::{
    io,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Arc, Mutex,
        mpsc::{self, TryRecvError},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow};
use rustix::thread::{Pid, gettid};
use vatkeep_copies::Alarm;
use vatkeep_store::DueSync;

use crate::{event_loop::EventLoop, shared::lock};

const STACK_BYTES: usize = vatkeep_sandbox::MAX_STACK_BYTES + (8 << 20);
const LOOK_AGAIN: Duration = Duration::from_millis(20);
/// A thread that only waits for a core has this much longer, since a new one would wait too.
const GRACE_TO_RUN: Duration = Duration::from_secs(1);

/// Work for the loop's thread that may wait for the disk.
pub(crate) struct Chore {
    pub work: DueSync,
    /// The thread is relieved after this long.
    pub patience: Duration,
}

struct Duty {
    event_loop: EventLoop,
    ended: mpsc::Sender<Result<()>>,
    /// Last, so that the watch finds `ended` closed.
    _on_end: OnEnd,
}

/// Wakes the watch when the loop has gone, even by a panic.
struct OnEnd(Arc<Relief>);

impl Drop for OnEnd {
    fn drop(&mut self) {
        self.0.alarm.ring();
    }
}

// SAFETY: only the kernel's `Rc`s and trait objects keep it from being `Send`. All the clones of each `Rc` are within
// the loop, since all that leaves the loop is `Send`, and nothing in it belongs to a thread between two turns.
unsafe impl Send for Duty {}

#[derive(Default)]
struct Shelf {
    /// With the thread that put it there, and when that is to be relieved.
    duty: Option<(Box<Duty>, Pid, Instant)>,
    /// How often it has been put there.
    chores: u64,
}

struct Relief {
    shelf: Mutex<Shelf>,
    /// It is set only under the shelf's lock.
    alarm: Alarm,
}

/// Runs the loop that `begin` makes, and keeps watch over it until it stops.
pub(crate) fn run(begin: impl FnOnce() -> Result<EventLoop> + Send + 'static) -> Result<()> {
    let (ended, result) = mpsc::channel();
    let relief = Arc::new(Relief { shelf: Mutex::default(), alarm: Alarm::new()? });
    let its_relief = relief.clone();
    spawn(move || {
        let _on_end = OnEnd(its_relief.clone());
        // Declared second, so that it is dropped first.
        let ended = ended;
        match begin() {
            Ok(event_loop) => its_relief.serve(Box::new(Duty { event_loop, ended, _on_end })),
            Err(error) => drop(ended.send(Err(error))),
        }
    })?;
    loop {
        relief.alarm.wait();
        match result.try_recv() {
            Ok(result) => return result,
            Err(TryRecvError::Empty) => relief.relieve_if_due(),
            Err(TryRecvError::Disconnected) => {
                return Err(anyhow!("the kernel stopped on a bug; nothing unsynced has left it"));
            }
        }
    }
}

fn spawn(run: impl FnOnce() + Send + 'static) -> io::Result<()> {
    thread::Builder::new().name("kernel".into()).stack_size(STACK_BYTES).spawn(run).map(drop)
}

impl Relief {
    fn serve(&self, mut duty: Box<Duty>) {
        let thread = gettid();
        let result = loop {
            let Chore { work, patience } = match duty.event_loop.run() {
                Ok(Some(chore)) => chore,
                stopped => break stopped.map(drop),
            };
            let number = self.shelve(duty, thread, patience);
            // As on the store's own threads. The loop would otherwise go on with a log that answers nothing.
            catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| std::process::abort());
            let Some(taken) = self.take(number) else { return };
            duty = taken;
        };
        drop(duty.event_loop);
        drop(duty.ended.send(result));
    }

    fn shelve(&self, duty: Box<Duty>, thread: Pid, patience: Duration) -> u64 {
        let mut shelf = lock(&self.shelf);
        (shelf.duty, shelf.chores) = (Some((duty, thread, Instant::now() + patience)), shelf.chores + 1);
        self.alarm.set(Some(patience));
        shelf.chores
    }

    fn take(&self, number: u64) -> Option<Box<Duty>> {
        let Shelf { duty, chores } = &mut *lock(&self.shelf);
        let (duty, ..) = duty.take_if(|_| *chores == number)?;
        self.alarm.set(None);
        Some(duty)
    }

    fn relieve_if_due(self: &Arc<Self>) {
        let (shelf, now) = (lock(&self.shelf), Instant::now());
        let Some(&(_, thread, due)) = shelf.duty.as_ref().filter(|(.., due)| *due <= now) else { return };
        self.alarm.set(Some(LOOK_AGAIN));
        let (relief, number) = (self.clone(), shelf.chores);
        drop(shelf);
        if now < due + GRACE_TO_RUN && is_runnable(thread) {
            return;
        }
        if let Err(error) = spawn(move || relief.take(number).into_iter().for_each(|duty| relief.serve(duty)))
        {
            tracing::warn!("cannot start a thread: {error}");
        }
    }
}

fn is_runnable(thread: Pid) -> bool {
    std::fs::read_to_string(format!("/proc/self/task/{thread}/stat")).is_ok_and(|stat| stat.contains(") R "))
}
