//! The kernel's thread, and its relief when a sync keeps it.
//!
//! Before the thread syncs, it puts the whole loop on a shelf. If it is not back soon, a new thread takes the loop and carries
//! on, and the old one ends with its sync. So a disk that hangs stops no heartbeat, health check or command.

use std::{
    io,
    sync::{Arc, Mutex, mpsc},
    thread,
    time::Duration,
};

use anyhow::{Result, anyhow};
use tokio::{runtime::Handle, time::sleep};

use crate::{event_loop::EventLoop, shared::lock};

const STACK_BYTES: usize = vatkeep_sandbox::MAX_STACK_BYTES + (8 << 20);
/// A thread is relieved after one to two of these.
const WATCH_GAP: Duration = Duration::from_millis(100);

struct Duty {
    event_loop: EventLoop,
    ended: mpsc::Sender<Result<()>>,
}

// SAFETY: only the kernel's `Rc`s and trait objects keep it from being `Send`. All the clones of each `Rc` are within
// the loop, since all that leaves the loop is `Send`, and nothing in it belongs to a thread between two turns.
unsafe impl Send for Duty {}

#[derive(Default)]
struct Shelf {
    duty: Option<Box<Duty>>,
    /// How often it has been put there.
    syncs: u64,
    is_watched: bool,
}

#[derive(Clone)]
struct Relief {
    shelf: Arc<Mutex<Shelf>>,
    side: Handle,
}

/// Runs the loop that `begin` makes, until it stops.
pub(crate) fn run(side: Handle, begin: impl FnOnce() -> Result<EventLoop> + Send + 'static) -> Result<()> {
    let (ended, result) = mpsc::channel();
    spawn(move || match begin() {
        Ok(event_loop) => Relief { shelf: Arc::default(), side }.serve(Box::new(Duty { event_loop, ended })),
        Err(error) => drop(ended.send(Err(error))),
    })?;
    result
        .recv()
        .unwrap_or_else(|_| Err(anyhow!("the kernel stopped on a bug; nothing unsynced has left it")))
}

fn spawn(run: impl FnOnce() + Send + 'static) -> io::Result<()> {
    thread::Builder::new().name("kernel".into()).stack_size(STACK_BYTES).spawn(run).map(drop)
}

impl Relief {
    fn serve(self, mut duty: Box<Duty>) {
        let result = loop {
            let sync = match duty.event_loop.run() {
                Ok(Some(sync)) => sync,
                stopped => break stopped.map(drop),
            };
            let number = self.shelve(duty);
            sync();
            let Some(taken) = self.take(number) else { return };
            duty = taken;
        };
        drop(duty.event_loop);
        drop(duty.ended.send(result));
    }

    fn shelve(&self, duty: Box<Duty>) -> u64 {
        let mut shelf = lock(&self.shelf);
        (shelf.duty, shelf.syncs) = (Some(duty), shelf.syncs + 1);
        if !std::mem::replace(&mut shelf.is_watched, true) {
            self.side.spawn(self.clone().watch(shelf.syncs));
        }
        shelf.syncs
    }

    fn take(&self, number: u64) -> Option<Box<Duty>> {
        let Shelf { duty, syncs, .. } = &mut *lock(&self.shelf);
        duty.take_if(|_| *syncs == number)
    }

    /// It ends once no new sync has begun, so an idle kernel does not wake.
    async fn watch(self, mut seen: u64) {
        loop {
            sleep(WATCH_GAP).await;
            let mut shelf = lock(&self.shelf);
            if std::mem::replace(&mut seen, shelf.syncs) != shelf.syncs {
                continue;
            }
            if shelf.duty.is_none() {
                return shelf.is_watched = false;
            }
            let relief = self.clone();
            if let Err(error) =
                spawn(move || relief.take(seen).into_iter().for_each(|duty| relief.clone().serve(duty)))
            {
                tracing::warn!("cannot start a thread: {error}");
            }
        }
    }
}
