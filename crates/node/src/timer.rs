//! The loop's timer. The runtime's own is up to 2 ms late, which is several times the gap between two rounds of copies.

use std::{
    io,
    os::fd::OwnedFd,
    task::{Context, Poll},
    time::{Duration, Instant},
};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};
use tokio::io::{Interest, unix::AsyncFd};

pub(crate) struct Timer {
    file: AsyncFd<OwnedFd>,
    set_for: Option<Instant>,
}

impl Timer {
    pub fn new() -> io::Result<Self> {
        let file = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        // SAFETY: an `OwnedFd` keeps its one descriptor open until it is dropped.
        let file = unsafe { AsyncFd::register_with_interest(file, Interest::READABLE) }?;
        Ok(Self { file, set_for: None })
    }

    /// A timer that is set too early costs one wake-up; moving it at every turn would cost more.
    pub fn ring_by(&mut self, deadline: Instant) {
        if self.set_for.is_none_or(|at| deadline < at) {
            // Zero would stop it.
            let wait = (deadline - Instant::now()).max(Duration::from_micros(1));
            let it_value = wait.try_into().expect("an instant is near enough");
            let times = Itimerspec { it_interval: Default::default(), it_value };
            timerfd_settime(&self.file, TimerfdTimerFlags::empty(), &times).expect("the arguments are valid");
            self.set_for = Some(deadline);
        }
    }

    /// The file need not be read, since setting it clears it.
    pub fn has_rung(&mut self, context: &mut Context<'_>) -> bool {
        let Poll::Ready(Ok(mut rung)) = self.file.poll_read_ready(context) else { return false };
        rung.clear_ready();
        self.set_for = None;
        true
    }
}
