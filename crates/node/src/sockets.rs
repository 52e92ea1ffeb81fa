//! The engine's connections and dials, as real sockets. The loop polls each socket itself, so a frame goes from the
//! socket to the kernel, and back, with no task or thread between. The exception is a kernel with cranks waiting:
//! it leaves the system calls to the writer thread.

use std::{
    cell::LazyCell,
    collections::BTreeMap,
    future::poll_fn,
    sync::{Arc, Mutex, mpsc},
    task::Poll,
    thread,
    time::Duration,
};

use foldhash::HashMap;
use tokio::{task::AbortHandle, time::timeout};
use vatkeep_engine::{Closing, ConnId, Engine, Side};
use vatkeep_wire::KernelId;

use crate::{
    PublicKey,
    connect::{Connection, explain},
    mailbox::KernelInput,
    pipe::Pipe,
    shared::{Shared, lock},
};

/// How much one socket may deliver, or be given, before the others and the kernel have a turn.
const SLICE_BYTES: usize = 256 << 10;
/// How long a closing connection has to deliver its goodbye.
const LINGER: Duration = Duration::from_secs(1);

struct Socket {
    member: KernelId,
    key: PublicKey,
    line: Arc<Mutex<Line>>,
}

struct Line {
    pipe: Pipe,
    /// The engine has bytes that the pipe had no room for.
    has_more: bool,
    failure: Option<String>,
}

impl Line {
    /// The loop is woken if it has anything to do next.
    fn flush(&mut self) {
        let Poll::Ready(flushed) = self.pipe.flush() else { return };
        if let Err(error) = flushed {
            self.failure = Some(explain(&error));
        }
        if self.has_more || self.failure.is_some() {
            self.pipe.waker.wake_by_ref();
        }
    }
}

type Lines = Vec<Arc<Mutex<Line>>>;

/// With too few cores, the writer would only take the kernel's. The thread ends when the sender is dropped.
fn start_writer() -> Option<mpsc::Sender<Lines>> {
    thread::available_parallelism().ok().filter(|cores| cores.get() >= 4)?;
    let (sender, handed) = mpsc::channel::<Lines>();
    let write = move || handed.into_iter().flatten().for_each(|line| lock(&line).flush());
    thread::Builder::new().name("writer".into()).spawn(write).ok().map(|_| sender)
}

/// A peer's dials in progress. The oldest is left to finish, since the path may only be slow. A newer one makes way
/// for the next, since it may have gone into a cut that has healed.
#[derive(Default)]
struct Attempts(Vec<AbortHandle>);

impl Drop for Attempts {
    fn drop(&mut self) {
        self.0.iter().for_each(AbortHandle::abort);
    }
}

pub(crate) struct Sockets {
    shared: Arc<Shared>,
    open: HashMap<ConnId, Socket>,
    /// Those with bytes queued since the last `flush`.
    unflushed: Lines,
    writer: LazyCell<Option<mpsc::Sender<Lines>>>,
    attempts: HashMap<KernelId, Attempts>,
    /// The last trouble logged for each peer that has not connected since, so a retry does not repeat it.
    troubles: BTreeMap<KernelId, String>,
}

impl Sockets {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self {
            shared,
            open: HashMap::default(),
            unflushed: Vec::new(),
            writer: LazyCell::new(start_writer),
            attempts: HashMap::default(),
            troubles: BTreeMap::new(),
        }
    }

    pub fn dial(&mut self, peer: KernelId) {
        let Attempts(attempts) = self.attempts.entry(peer).or_default();
        attempts.retain(|attempt| !attempt.is_finished());
        if attempts.len() > 1 {
            attempts.swap_remove(1).abort();
        }
        let (connector, mailbox) = (self.shared.connector(), self.shared.mailbox.clone());
        let attempt = self.shared.side.spawn(async move {
            let member = connector.members.roster().member(peer);
            let dialled = connector.dial(peer, member.map_or(&[], |member| &member.addresses)).await;
            mailbox.tell(KernelInput::Dialled(peer, dialled));
        });
        attempts.push(attempt.abort_handle());
    }

    pub fn dial_failed(&mut self, engine: &mut Engine, peer: KernelId, why: String) {
        if self.attempts.contains_key(&peer) {
            self.log_trouble(peer, &why);
            engine.dial_failed(peer, why);
        }
    }

    pub fn adopt(&mut self, engine: &mut Engine, connection: Connection, side: Side) {
        // The roster may have changed during the handshake.
        if self.shared.members().owner(connection.key) != Some(connection.member) {
            return;
        }
        if let Some(conn) = engine.opened(connection.member, side, connection.protocol) {
            let Connection { member, key, stream, .. } = connection;
            let pipe = Pipe::new(stream, self.shared.mailbox.waker_for(conn));
            let line = Arc::new(Mutex::new(Line { pipe, has_more: false, failure: None }));
            self.open.insert(conn, Socket { member, key, line });
            self.poll(engine, conn);
        }
    }

    pub fn connected(&mut self, peer: KernelId) {
        self.attempts.remove(&peer);
        if self.troubles.remove(&peer).is_some() {
            tracing::info!("the link to {} is up", self.shared.members().describe(peer));
        }
    }

    pub fn close_withdrawn(&mut self, engine: &mut Engine) {
        let members = self.shared.members();
        for (&conn, socket) in &self.open {
            if members.owner(socket.key) != Some(socket.member) {
                engine.closed(conn, "its key was withdrawn from the roster".into());
            }
        }
    }

    /// Reads what has arrived, and goes on with a write that was blocked.
    pub fn poll(&mut self, engine: &mut Engine, conn: ConnId) {
        let Some(socket) = self.open.get(&conn) else { return };
        let mut line = lock(&socket.line);
        let mut read_bytes = 0;
        while let Poll::Ready(read) = line.pipe.read(|bytes| engine.received(conn, bytes)) {
            match read {
                Ok(bytes) => read_bytes += bytes,
                Err(error) => return engine.closed(conn, explain(&error)),
            }
            if read_bytes >= SLICE_BYTES {
                line.pipe.waker.wake_by_ref();
                break;
            }
        }
        if let Some(failure) = line.failure.take() {
            engine.closed(conn, failure);
        } else if line.has_more || line.pipe.is_pending() {
            drop(line);
            self.queue(engine, conn);
        }
    }

    /// Takes a connection's bytes from the engine. They are written at the next `flush`.
    pub fn queue(&mut self, engine: &mut Engine, conn: ConnId) {
        let Some(socket) = self.open.get(&conn) else { return };
        let mut line = lock(&socket.line);
        let outbound = engine.outbound(conn);
        let bytes = outbound.len().min(SLICE_BYTES - line.pipe.queued_bytes());
        line.pipe.push(&outbound[..bytes]);
        line.has_more = bytes < outbound.len();
        engine.wrote(conn, bytes);
        self.unflushed.push(socket.line.clone());
    }

    pub fn flush(&mut self, is_busy: bool) {
        if is_busy
            && !self.unflushed.is_empty()
            && let Some(writer) = &*self.writer
        {
            writer.send(std::mem::take(&mut self.unflushed)).expect("the writer outlives its sender");
        }
        self.unflushed.drain(..).for_each(|line| lock(&line).flush());
    }

    pub fn close(&mut self, conn: ConnId, peer: KernelId, why: &Closing, last_bytes: Vec<u8>) {
        if !why.is_routine() {
            self.log_trouble(peer, &why.to_string());
        }
        let Some(Socket { line, .. }) = self.open.remove(&conn) else { return };
        if why.is_routine() || matches!(why, Closing::Kernel(_) | Closing::Violation(_)) {
            lock(&line).pipe.push(&last_bytes);
            tokio::spawn(timeout(LINGER, poll_fn(move |context| lock(&line).pipe.poll_close(context))));
        }
    }

    fn log_trouble(&mut self, peer: KernelId, why: &str) {
        if self.troubles.insert(peer, why.to_owned()).is_none_or(|last| last != why) {
            tracing::warn!("no link to {}: {why}", self.shared.members().describe(peer));
        }
    }
}
