//! Threads that make a kernel's system calls and do its TLS. Each starts when it is first needed, so a kernel that has
//! few peers and is never busy has none.

use std::{
    cell::LazyCell,
    io,
    sync::{Arc, Weak},
    task::Wake,
    thread,
};

use tokio::{
    runtime::{Builder, Handle},
    sync::mpsc,
    task::{coop::unconstrained, yield_now},
};

use super::line::Line;
use crate::mailbox::{KernelInput, Mailbox};

/// With too few cores, they would only take the kernel's.
const CORES_PER_THREAD: usize = 4;
/// Together they are under a core busy when the kernel's thread is full.
const MAX_THREADS: usize = 3;

type Lines = Vec<Weak<Line>>;

/// The thread ends when this is dropped.
struct Pump {
    runtime: Handle,
    sender: mpsc::UnboundedSender<Lines>,
    /// Lines that it has yet to be sent.
    due: Lines,
}

pub(super) struct Pumps {
    mailbox: Mailbox,
    all: Vec<Pump>,
    most: LazyCell<usize>,
}

/// Has a line pumped when its socket is ready.
struct Reminder(mpsc::WeakUnboundedSender<Lines>, Weak<Line>);

impl Wake for Reminder {
    fn wake(self: Arc<Self>) {
        self.0.upgrade().map(|sender| sender.send(vec![self.1.clone()]));
    }
}

impl Pumps {
    pub fn new(mailbox: Mailbox) -> Self {
        let most = || {
            thread::available_parallelism().map_or(0, |cores| cores.get() / CORES_PER_THREAD).min(MAX_THREADS)
        };
        Self { mailbox, all: Vec::new(), most: LazyCell::new(most) }
    }

    /// The number of a running thread, which is `wanted` if there may be that many.
    pub fn choose(&mut self, wanted: usize) -> Option<usize> {
        let number = wanted.checked_rem(*self.most)?;
        while self.all.len() <= number {
            self.all.push(
                self.start().inspect_err(|error| tracing::warn!("cannot start a thread: {error}")).ok()?,
            );
        }
        Some(number)
    }

    /// Has a thread watch the line's socket from now on, if one can. Returns its number.
    pub fn adopt(&mut self, line: &Arc<Line>) -> Option<usize> {
        let number = self.choose(line.conn.0 as usize)?;
        let Pump { runtime, sender, .. } = &self.all[number];
        let reminder = Arc::new(Reminder(sender.downgrade(), Arc::downgrade(line)));
        line.move_to(runtime, reminder.into()).ok().map(|()| number)
    }

    /// It is pumped after the next `flush`, and the loop is then told if it has anything to take.
    pub fn add(&mut self, number: usize, line: &Arc<Line>) {
        self.all[number].due.push(Arc::downgrade(line));
    }

    pub fn flush(&mut self) {
        for pump in self.all.iter_mut().filter(|pump| !pump.due.is_empty()) {
            pump.sender.send(std::mem::take(&mut pump.due)).expect("a thread outlives its sender");
        }
    }

    fn start(&self) -> io::Result<Pump> {
        let runtime = Builder::new_current_thread().enable_io().build()?;
        let ((sender, mut handed), mailbox) = (mpsc::unbounded_channel::<Lines>(), self.mailbox.clone());
        // As a task, and not the runtime's main future, it is woken by its sockets without a system call.
        let task = runtime.spawn(unconstrained(async move {
            let mut batches = Vec::new();
            while handed.recv_many(&mut batches, usize::MAX).await > 0 {
                for line in batches.drain(..).flatten().filter_map(|line| line.upgrade()) {
                    if line.pump() {
                        mailbox.tell(KernelInput::Ready(line.conn));
                    }
                }
                if !handed.is_empty() {
                    yield_now().await;
                }
            }
        }));
        let pump = Pump { runtime: runtime.handle().clone(), sender, due: Vec::new() };
        thread::Builder::new().name("pump".into()).spawn(move || runtime.block_on(task))?;
        Ok(pump)
    }
}

#[cfg(test)]
mod tests;
