//! The sending side of the connections to a kernel's other copies.
//!
//! Messages are queued under the copy's lock, which keeps their order, and are encrypted and written after it, by
//! whichever thread queued them. Nothing here waits for a socket, or for another thread that is writing one.

mod modules;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Mutex},
    task::{Context, Poll},
};

use bytes::Bytes;
use tokio::sync::{Notify, watch};
use vatkeep_copies::Packets;

use self::modules::{Backlog, keep_newest};
use crate::{PublicKey, pipe::Pipe, shared::lock};

pub(crate) const RAFT: u8 = 0;
/// A module to compile now. Followers run no vats, and a failover would otherwise wait for the compiler.
pub(crate) const MODULE: u8 = 1;
/// Messages are dropped while this much is waiting for one copy.
const MAX_QUEUED_BYTES: usize = 32 << 20;

#[derive(Clone, Default)]
pub(crate) struct Outlets {
    by_number: Arc<Mutex<BTreeMap<u64, Arc<Outlet>>>>,
    modules: Arc<Mutex<VecDeque<Bytes>>>,
    /// The key that each copy last said that it has.
    pub keys: watch::Sender<BTreeMap<u64, PublicKey>>,
}

/// One open connection.
pub(crate) struct Outlet {
    /// Each message and its kind.
    queue: Mutex<Vec<(u8, Bytes)>>,
    /// Whoever lets go of it looks at the queue again.
    pipe: Mutex<Pipe>,
    packets: Mutex<Packets>,
    modules: Backlog,
    /// Tells those who are waiting that nothing seems to get through.
    pub doubts: Notify,
}

impl Outlet {
    fn flush(&self) {
        while !lock(&self.queue).is_empty()
            && let Ok(mut pipe) = self.pipe.try_lock()
        {
            let is_blocked = pipe.is_pending();
            let queue = std::mem::take(&mut *lock(&self.queue));
            for (kind, message) in queue {
                if pipe.queued_bytes() < MAX_QUEUED_BYTES {
                    pipe.push(&[kind]);
                    pipe.push(&u32::try_from(message.len()).expect("a record is far smaller").to_le_bytes());
                    pipe.push(&message);
                }
            }
            if !is_blocked && matches!(pipe.flush(), Poll::Ready(Err(_))) {
                pipe.waker.wake_by_ref();
            }
            *lock(&self.packets) += pipe.take_packets();
        }
    }

    /// It never ends.
    pub async fn send_modules(&self) {
        self.modules
            .drain(|module| {
                lock(&self.queue).push((MODULE, module));
                self.flush();
            })
            .await
    }

    /// Goes on with a write that was blocked. It is ready once the connection has ended.
    pub fn poll_ended(&self, context: &Context<'_>) -> Poll<()> {
        let mut pipe = lock(&self.pipe);
        pipe.waker.clone_from(context.waker());
        let ended = match pipe.flush() {
            Poll::Ready(Err(_)) => Poll::Ready(()),
            // The other end sends nothing, so anything to read means that it has gone.
            _ => pipe.read(|_| {}).map(drop),
        };
        drop(pipe);
        self.flush();
        ended
    }
}

impl Outlets {
    pub fn open(&self, to: u64, pipe: Pipe) -> Arc<Outlet> {
        let modules = lock(&self.modules);
        let outlet = Arc::new(Outlet {
            queue: Mutex::default(),
            pipe: Mutex::new(pipe),
            modules: Backlog::new(modules.clone()),
            packets: Mutex::default(),
            doubts: Notify::new(),
        });
        lock(&self.by_number).insert(to, outlet.clone());
        outlet
    }

    pub fn close(&self, to: u64) {
        lock(&self.by_number).remove(&to);
    }

    pub fn doubt(&self, to: u64) {
        lock(&self.by_number).get(&to).inspect(|outlet| outlet.doubts.notify_waiters());
    }

    pub fn take_packets(&self) -> Vec<(u64, Packets)> {
        lock(&self.by_number)
            .iter()
            .map(|(&to, outlet)| (to, std::mem::take(&mut *lock(&outlet.packets))))
            .collect()
    }

    pub fn close_all(&self) {
        lock(&self.by_number).clear();
    }

    /// With no connection, the message is lost.
    pub fn queue(&self, to: u64, message: Bytes) {
        if let Some(outlet) = lock(&self.by_number).get(&to) {
            lock(&outlet.queue).push((RAFT, message));
        }
    }

    pub fn flush(&self, to: u64) {
        let outlet = lock(&self.by_number).get(&to).cloned();
        outlet.inspect(|outlet| outlet.flush());
    }

    /// Has the other copies compile a module that the leader is about to run.
    pub fn share_module(&self, module: &[u8]) {
        let mut modules = lock(&self.modules);
        if modules.iter().all(|kept| kept != module) {
            let module = Bytes::copy_from_slice(module);
            for outlet in lock(&self.by_number).values() {
                outlet.modules.push(module.clone());
            }
            keep_newest(&mut modules, module);
        }
    }
}
