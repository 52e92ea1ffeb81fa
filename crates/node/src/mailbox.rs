//! The one queue into the kernel's loop. Its senders bound themselves: the gateway by its limits, sockets by one
//! wake-up each, the store by one event a sync.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex, MutexGuard},
    task::Waker,
};

use tokio::sync::oneshot;
use vatkeep_api::node::{NodeAnswer, NodeCommand};
use vatkeep_copies::InHand;
use vatkeep_engine::ConnId;
use vatkeep_kernel::{Request, RequestId, admin::AdminError};
use vatkeep_wire::{KernelId, Token};

use crate::connect::Connection;

pub(crate) type Answerer = oneshot::Sender<Result<NodeAnswer, AdminError>>;

pub(crate) enum Input {
    /// `has_copies` says which keeper sent it.
    Store {
        event: vatkeep_store::Event,
        has_copies: bool,
    },
    /// See [`vatkeep_copies::Output::StandBy`].
    StandBy(Option<(vatkeep_store::Store, u64)>),
    Admin(NodeCommand, Answerer),
    /// The roster and key have been read again.
    Reloaded,
    Stop,
    Kernel(KernelInput),
}

/// These mean nothing unless a kernel is running.
pub(crate) enum KernelInput {
    Clients(vatkeep_gateway::Batch),
    /// A connection has named these URLs, and is a client's if any is live.
    Shown(Vec<Token>, oneshot::Sender<bool>),
    /// See [`vatkeep_gateway::Backend::hindrance`].
    Hindrance {
        probe: bool,
        answerer: oneshot::Sender<Option<String>>,
    },
    /// Other copies have added to `urls.revoked` since a restored store booted.
    Recall(Box<crate::revocations::Memory>, oneshot::Sender<()>),
    /// See [`vatkeep_kernel::UrlNews::wants_deeds`].
    Deeds(Box<crate::revocations::Deeds>),
    /// More of `urls.revoked` is durable, so its records may be written.
    Listed,
    /// The socket may be readable or writable.
    Ready(ConnId),
    /// Another thread has read or written it, and has news.
    Pumped(ConnId),
    Accepted(Connection),
    /// It is this member's turn to be offered a connection.
    OfferDue(KernelId),
    /// Or to be probed.
    ProbeDue(KernelId),
    /// The member has taken up our offer.
    OfferTaken(Connection),
    Dialled(KernelId, Result<Connection, String>),
    DialIsUntaken(KernelId),
    /// A deploy or upgrade whose module has been compiled, or found wrong, for this tenure's kernel.
    Compiled {
        tenure: u64,
        id: RequestId,
        request: Result<Request, String>,
    },
    ErrandDone {
        tenure: u64,
        id: vatkeep_kernel::ErrandId,
    },
    /// Something that the node did, for the record of admin actions.
    Acted(String),
}

impl Input {
    fn frees_log(&self) -> bool {
        matches!(self, Self::Store { event: vatkeep_store::Event::Written { .. }, .. })
    }

    /// Whether it may wait for the end of a rest.
    fn is_traffic(&self) -> bool {
        matches!(self, Self::Kernel(KernelInput::Clients(_) | KernelInput::Ready(_) | KernelInput::Pumped(_)))
    }
}

#[derive(Default)]
struct Queue {
    inputs: Vec<Input>,
    /// Set only while the loop is waiting.
    waiting: Option<Waker>,
    is_resting: bool,
    /// Nothing waits for the log to be free, so that news can wait for the next input.
    ignores_free_log: bool,
    /// The loop is on the [shelf](crate::relief), and so cannot be stuck.
    is_shelved: bool,
    turns: u64,
    /// The reads on other threads that calls are waiting for, numbered in order.
    reads: BTreeSet<u64>,
    last_read: u64,
}

#[derive(Clone, Default)]
pub(crate) struct Mailbox(Arc<Mutex<Queue>>);

impl Mailbox {
    fn lock(&self) -> MutexGuard<'_, Queue> {
        self.0.lock().expect("nothing panics under this lock")
    }

    pub fn send(&self, input: Input) {
        let mut queue = self.lock();
        let is_ignored = queue.ignores_free_log && input.frees_log();
        let wakes = !(is_ignored || queue.is_resting && input.is_traffic());
        queue.inputs.push(input);
        let waiting = queue.waiting.take_if(|_| wakes);
        drop(queue);
        if let Some(waker) = waiting {
            waker.wake();
        }
    }

    pub fn tell(&self, input: KernelInput) {
        self.send(Input::Kernel(input));
    }

    /// Until the mail is next taken.
    pub fn ignore_free_log(&self) {
        self.lock().ignores_free_log = true;
    }

    /// The loop is not waiting meanwhile.
    pub fn set_shelved(&self, is_shelved: bool) {
        let mut queue = self.lock();
        (queue.waiting, queue.is_shelved) = (None, is_shelved);
        queue.turns += 1;
    }

    pub fn has_mail(&self) -> bool {
        !self.lock().inputs.is_empty()
    }

    /// Whether there is mail. If not, `waker` is woken when there is.
    pub fn poll(&self, waker: &Waker) -> bool {
        self.poll_while(false, waker)
    }

    /// The same, but a loop that `is_resting` does not count traffic.
    pub fn poll_while(&self, is_resting: bool, waker: &Waker) -> bool {
        let mut queue = self.lock();
        let is_empty = queue.inputs.iter().all(|input| is_resting && input.is_traffic());
        (queue.waiting, queue.is_resting) = (is_empty.then(|| waker.clone()), is_resting);
        !is_empty
    }

    /// Swaps the mail with `empty`, so that neither buffer is allocated again.
    pub fn take(&self, empty: &mut Vec<Input>) {
        let mut queue = self.lock();
        (queue.waiting, queue.ignores_free_log) = (None, false);
        queue.turns += 1;
        std::mem::swap(&mut queue.inputs, empty);
    }

    /// Runs a read whose end the loop will be told of.
    pub fn while_reading(&self, read: impl FnOnce()) {
        let mut queue = self.lock();
        queue.last_read += 1;
        let number = queue.last_read;
        queue.reads.insert(number);
        drop(queue);
        read();
        self.lock().reads.remove(&number);
    }

    /// The loop's turn unless it is waiting for mail, and the oldest read.
    pub fn work_in_hand(&self) -> InHand {
        let queue = self.lock();
        [(queue.waiting.is_none() && !queue.is_shelved).then_some(queue.turns), queue.reads.first().copied()]
    }
}
