//! Tasks that make a kernel's system calls and do its TLS. The first is at [home](crate::home), and has work only while another thread
//! than the kernel's drives that. Each of the others has a thread, which starts when it is first needed.

use std::{
    cell::LazyCell,
    io,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::Wake,
    thread,
};

use tokio::{
    runtime::{Builder, Handle},
    sync::mpsc,
    task::{JoinHandle, coop::unconstrained, yield_now},
};
use vatkeep_engine::ConnId;

use super::line::Line;
use crate::mailbox::{KernelInput, Mailbox};

pub(super) const HOME: usize = 0;
/// With too few cores, they would only take the kernel's.
const CORES_PER_THREAD: usize = 4;
/// Together they are under a core busy when the kernel's thread is full.
const MAX_THREADS: usize = 3;

type Lines = Vec<Weak<Line>>;

/// The task ends when this is dropped.
struct Pump {
    runtime: Handle,
    sender: mpsc::UnboundedSender<Lines>,
    /// Otherwise the loop does its work. Either may pump a line, so it does not matter when a change is seen.
    is_apart: Arc<AtomicBool>,
    /// Lines that have had bytes queued since the last `flush`.
    due: Lines,
}

pub(super) struct Pumps {
    mailbox: Mailbox,
    all: Vec<Pump>,
    most_threads: LazyCell<usize>,
}

/// Has a line pumped when its socket is ready.
struct Reminder {
    conn: ConnId,
    line: Weak<Line>,
    sender: mpsc::WeakUnboundedSender<Lines>,
    is_apart: Arc<AtomicBool>,
    mailbox: Mailbox,
}

impl Wake for Reminder {
    fn wake(self: Arc<Self>) {
        if self.is_apart.load(Relaxed) {
            self.sender.upgrade().map(|sender| sender.send(vec![self.line.clone()]));
        } else {
            self.mailbox.tell(KernelInput::Ready(self.conn));
        }
    }
}

fn pump_all(lines: impl Iterator<Item = Weak<Line>>, mailbox: &Mailbox) {
    for line in lines.filter_map(|line| line.upgrade()).filter(|line| line.pump()) {
        mailbox.tell(KernelInput::Pumped(line.conn));
    }
}

impl Pump {
    fn start(runtime: &Handle, mailbox: Mailbox, is_apart: bool) -> (Self, JoinHandle<()>) {
        let (sender, mut handed) = mpsc::unbounded_channel::<Lines>();
        let task = runtime.spawn(unconstrained(async move {
            let mut batches = Vec::new();
            while handed.recv_many(&mut batches, usize::MAX).await > 0 {
                pump_all(batches.drain(..).flatten(), &mailbox);
                if !handed.is_empty() {
                    yield_now().await;
                }
            }
        }));
        (
            Self { runtime: runtime.clone(), sender, is_apart: Arc::new(is_apart.into()), due: Vec::new() },
            task,
        )
    }

    fn start_thread(mailbox: Mailbox) -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_io().build()?;
        let (pump, task) = Self::start(runtime.handle(), mailbox, true);
        thread::Builder::new().name("pump".into()).spawn(move || runtime.block_on(task))?;
        Ok(pump)
    }
}

impl Pumps {
    pub fn new(mailbox: Mailbox, home: &Handle) -> Self {
        let most = || {
            thread::available_parallelism().map_or(0, |cores| cores.get() / CORES_PER_THREAD).min(MAX_THREADS)
        };
        Self {
            all: vec![Pump::start(home, mailbox.clone(), false).0],
            mailbox,
            most_threads: LazyCell::new(most),
        }
    }

    pub fn set_apart(&self, is_apart: bool) {
        self.all[HOME].is_apart.store(is_apart, Relaxed);
    }

    /// Returns the number of the pump that watches the line's socket from now on.
    pub fn adopt(&mut self, line: &Arc<Line>, is_home_full: bool) -> usize {
        let number = is_home_full.then(|| self.move_away(line)).flatten().unwrap_or(HOME);
        let Pump { sender, is_apart, .. } = &self.all[number];
        let reminder = Reminder {
            conn: line.conn,
            line: Arc::downgrade(line),
            sender: sender.downgrade(),
            is_apart: is_apart.clone(),
            mailbox: self.mailbox.clone(),
        };
        line.set_waker(Arc::new(reminder).into());
        number
    }

    fn move_away(&mut self, line: &Line) -> Option<usize> {
        let number = 1 + (line.conn.0 as usize).checked_rem(*self.most_threads)?;
        while self.all.len() <= number {
            let started = Pump::start_thread(self.mailbox.clone());
            self.all
                .push(started.inspect_err(|error| tracing::warn!("cannot start a thread: {error}")).ok()?);
        }
        line.move_to(&self.all[number].runtime).ok().map(|()| number)
    }

    /// It is pumped at or after the next `flush`, and the loop is then told if it has anything to take.
    pub fn add(&mut self, number: usize, line: &Arc<Line>) {
        self.all[number].due.push(Arc::downgrade(line));
    }

    pub fn flush(&mut self) {
        // The loop's own come last, so that the others are written meanwhile.
        for pump in self.all.iter_mut().rev().filter(|pump| !pump.due.is_empty()) {
            if pump.is_apart.load(Relaxed) {
                pump.sender.send(std::mem::take(&mut pump.due)).expect("a task outlives its sender");
            } else {
                pump_all(pump.due.drain(..), &self.mailbox);
            }
        }
    }
}

#[cfg(test)]
mod tests;
