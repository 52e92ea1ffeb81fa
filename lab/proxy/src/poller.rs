//! Waits for sockets or a deadline. epoll's own timeout counts whole milliseconds, which would double a short delay,
//! so on Linux a timer stands in for it.

use std::{io, time::Instant};

use mio::{Events, Poll, Registry, Token};

/// Wakes a shard, and says nothing more.
pub(crate) const WAKE: Token = Token(usize::MAX);

pub(crate) struct Poller {
    poll: Poll,
    #[cfg(target_os = "linux")]
    timer: (nix::sys::timerfd::TimerFd, Option<Instant>),
}

impl Poller {
    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    pub fn wait(&mut self, events: &mut Events, deadline: Option<Instant>) -> io::Result<()> {
        let timeout = self.timeout_for(deadline)?;
        match self.poll.poll(events, timeout) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(()),
            result => result,
        }
    }
}

#[cfg(target_os = "linux")]
impl Poller {
    pub fn new() -> io::Result<Self> {
        use std::os::fd::{AsFd, AsRawFd};

        use nix::sys::timerfd::{ClockId, TimerFd, TimerFlags};
        let (poll, timer) = (Poll::new()?, TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::TFD_CLOEXEC)?);
        let source = &mut mio::unix::SourceFd(&timer.as_fd().as_raw_fd());
        poll.registry().register(source, WAKE, mio::Interest::READABLE)?;
        Ok(Self { poll, timer: (timer, None) })
    }

    fn timeout_for(&mut self, deadline: Option<Instant>) -> io::Result<Option<std::time::Duration>> {
        use nix::sys::timerfd::{Expiration, TimerSetTimeFlags};
        let Some(left) = deadline.map(|deadline| deadline.saturating_duration_since(Instant::now())) else {
            return Ok(None);
        };
        if left.is_zero() {
            return Ok(Some(left));
        }
        // Setting the timer also clears its last expiry, so it is never read.
        if std::mem::replace(&mut self.timer.1, deadline) != deadline {
            self.timer.0.set(Expiration::OneShot(left.into()), TimerSetTimeFlags::empty())?;
        }
        Ok(None)
    }
}

#[cfg(not(target_os = "linux"))]
impl Poller {
    pub fn new() -> io::Result<Self> {
        Ok(Self { poll: Poll::new()? })
    }

    fn timeout_for(&mut self, deadline: Option<Instant>) -> io::Result<Option<std::time::Duration>> {
        Ok(deadline.map(|deadline| deadline.saturating_duration_since(Instant::now())))
    }
}
