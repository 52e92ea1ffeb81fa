//! Tasks that make a kernel's system calls and do its TLS. The first is at [home](crate::home), and has work only while another thread
//! than the kernel's drives that. Each of the others is in an [annex](crate::annexes).

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::Wake,
};

use tokio::{
    runtime::Handle,
    sync::mpsc,
    task::{coop::unconstrained, yield_now},
};
use vatkeep_engine::ConnId;

use super::line::Line;
use crate::{
    annexes::Annexes,
    mailbox::{KernelInput, Mailbox},
};

pub(super) const HOME: usize = 0;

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
    annexes: Annexes,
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
    fn start(runtime: &Handle, mailbox: Mailbox, is_apart: bool) -> Self {
        let (sender, mut handed) = mpsc::unbounded_channel::<Lines>();
        runtime.spawn(unconstrained(async move {
            let mut batches = Vec::new();
            while handed.recv_many(&mut batches, usize::MAX).await > 0 {
                pump_all(batches.drain(..).flatten(), &mailbox);
                if !handed.is_empty() {
                    yield_now().await;
                }
            }
        }));
        Self { runtime: runtime.clone(), sender, is_apart: Arc::new(is_apart.into()), due: Vec::new() }
    }
}

impl Pumps {
    pub fn new(mailbox: Mailbox, home: &Handle, annexes: Annexes) -> Self {
        Self { all: vec![Pump::start(home, mailbox.clone(), false)], mailbox, annexes }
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
        let number = 1 + (line.conn.0 as usize).checked_rem(self.annexes.most)?;
        while self.all.len() <= number {
            self.all.push(Pump::start(&self.annexes.get(self.all.len() - 1)?, self.mailbox.clone(), true));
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
pub(super) mod tests;
