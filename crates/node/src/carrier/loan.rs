//! A light leader's kernel reads its followers' answers itself, so a record crosses no thread on its way to a commit.
//!
//! The copy may wait for its disk as it takes a message. So the loop reads only while it [can be relieved](crate::relief).

use std::{
    io,
    os::fd::OwnedFd,
    sync::Arc,
    task::{Context, Poll, Wake, Waker},
    time::{Duration, Instant},
};

use rustix::event::{EventfdFlags, PollFd, PollFlags, eventfd, poll};
use tokio::io::{Interest, unix::AsyncFd};
use vatkeep_copies::Inlet;
use vatkeep_store::DueSync;

use super::Readers;
use crate::mailbox::Mailbox;

/// A kernel that has made no sync of its own for so long is idle or short of time, and the readers' threads do better.
const TERM: Duration = Duration::from_secs(1);

/// Dropping it gives the reading back.
pub(crate) struct Loan {
    readers: Arc<Readers>,
    inlet: Inlet,
    sockets: AsyncFd<Arc<OwnedFd>>,
    bell: Arc<Bell>,
    until: Instant,
}

/// Ends a rest.
struct Bell(OwnedFd);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        let _is_ringing = rustix::io::write(&self.0, &1u64.to_ne_bytes());
    }
}

impl Loan {
    /// The current runtime watches the sockets.
    pub(super) fn new(readers: Arc<Readers>, inlet: Inlet) -> io::Result<Self> {
        // SAFETY: it shares the ownership of a file that is never replaced.
        let sockets = unsafe { AsyncFd::register_with_interest(readers.epoll.clone(), Interest::READABLE) }?;
        let bell = Arc::new(Bell(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?));
        readers.lend();
        Ok(Self { readers, inlet, sockets, bell, until: Instant::now() + TERM })
    }

    pub fn has_ended(&self) -> bool {
        !self.readers.is_lent() || self.until < Instant::now()
    }

    /// The kernel's own sync, and then a look for the answers that came during it.
    pub fn after(&mut self, sync: DueSync) -> DueSync {
        self.until = Instant::now() + TERM;
        let read = self.reading();
        Box::new(|| {
            sync();
            read();
        })
    }

    /// Call it whenever there is news.
    pub fn reading(&self) -> DueSync {
        let (readers, inlet) = (self.readers.clone(), self.inlet.clone());
        Box::new(move || {
            // No news would come of what is left.
            if readers.read_waiting(&inlet) {
                readers.take_back();
            }
        })
    }

    /// Whether the runtime has seen anything come since the last call. If not, the context is woken when it does.
    pub fn take_news(&self, context: &mut Context<'_>) -> bool {
        let ready = self.sockets.poll_read_ready(context);
        matches!(ready.map_ok(|mut ready| ready.clear_ready()), Poll::Ready(Ok(())))
    }

    /// Sleeps until then, unless there is mail that cannot wait, or news. Returns whether there is news.
    pub fn rest(&self, mailbox: &Mailbox, until: Instant) -> bool {
        if mailbox.poll_while(true, &Waker::from(self.bell.clone())) {
            return false;
        }
        let mut watched = [&*self.readers.epoll, &self.bell.0].map(|it| PollFd::new(it, PollFlags::IN));
        let _interrupted = poll(&mut watched, (until - Instant::now()).try_into().ok().as_ref());
        let [has_news, has_rung] = watched.map(|it| !it.revents().is_empty());
        if has_rung {
            let _count = rustix::io::read(&self.bell.0, &mut [0; 8]);
        }
        has_news
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.readers.take_back();
    }
}
