//! The engine's connections and dials, as real sockets. The loop polls each socket itself, so a frame goes from
//! the socket to the kernel with no task, queue or copy between.

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker, ready},
    time::Duration,
};

use foldhash::HashMap;
use tokio::{
    io::{AsyncBufRead, AsyncWrite, AsyncWriteExt},
    task::AbortHandle,
    time::timeout,
};
use vatkeep_engine::{Closing, ConnId, Engine, Side};
use vatkeep_wire::KernelId;

use crate::{
    connect::{Connection, explain},
    mailbox::KernelInput,
    shared::Shared,
};

/// How much one socket may deliver before the others, and the kernel, have a turn.
const READ_SLICE_BYTES: usize = 256 << 10;
/// How long a closing connection has to deliver its goodbye.
const LINGER: Duration = Duration::from_secs(1);

struct Socket {
    connection: Connection,
    waker: Waker,
    /// TLS holds bytes that the socket would not take.
    needs_flush: bool,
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
    attempts: HashMap<KernelId, Attempts>,
    /// The last trouble logged for each peer that has not connected since, so a retry does not repeat it.
    troubles: BTreeMap<KernelId, String>,
}

impl Sockets {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self { shared, open: HashMap::default(), attempts: HashMap::default(), troubles: BTreeMap::new() }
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
        if let Some(conn) = engine.opened(connection.member, side) {
            let waker = self.shared.mailbox.waker_for(conn);
            self.open.insert(conn, Socket { connection, waker, needs_flush: false });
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
        for (&conn, Socket { connection, .. }) in &self.open {
            if members.owner(connection.key) != Some(connection.member) {
                engine.closed(conn, "its key was withdrawn from the roster".into());
            }
        }
    }

    /// Reads what has arrived, and goes on with a write that was blocked.
    pub fn poll(&mut self, engine: &mut Engine, conn: ConnId) {
        let Some(socket) = self.open.get_mut(&conn) else { return };
        match socket.read(engine, conn) {
            Poll::Ready(Err(error)) => engine.closed(conn, explain(&error)),
            _ if socket.needs_flush => self.write(engine, conn),
            _ => {}
        }
    }

    pub fn write(&mut self, engine: &mut Engine, conn: ConnId) {
        if let Some(socket) = self.open.get_mut(&conn)
            && let Poll::Ready(Err(error)) = socket.write(engine, conn)
        {
            engine.closed(conn, explain(&error));
        }
    }

    pub fn close(&mut self, conn: ConnId, peer: KernelId, why: &Closing, last_bytes: Vec<u8>) {
        if !why.is_routine() {
            self.log_trouble(peer, &why.to_string());
        }
        let Some(Socket { connection: Connection { mut stream, .. }, .. }) = self.open.remove(&conn) else {
            return;
        };
        if why.is_routine() || matches!(why, Closing::Kernel(_) | Closing::Violation(_)) {
            // Closing with input unread would reset the connection, and the peer might lose our last bytes.
            tokio::spawn(timeout(LINGER, async move {
                stream.write_all(&last_bytes).await?;
                stream.shutdown().await?;
                tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
            }));
        }
    }

    fn log_trouble(&mut self, peer: KernelId, why: &str) {
        if self.troubles.insert(peer, why.to_owned()).is_none_or(|last| last != why) {
            tracing::warn!("no link to {}: {why}", self.shared.members().describe(peer));
        }
    }
}

impl Socket {
    fn read(&mut self, engine: &mut Engine, conn: ConnId) -> Poll<io::Result<()>> {
        let mut context = Context::from_waker(&self.waker);
        let mut read_bytes = 0;
        while read_bytes < READ_SLICE_BYTES {
            let bytes = ready!(Pin::new(&mut *self.connection.stream).poll_fill_buf(&mut context))?;
            let length = bytes.len();
            if length == 0 {
                return Poll::Ready(Err(ErrorKind::UnexpectedEof.into()));
            }
            engine.received(conn, bytes);
            Pin::new(&mut *self.connection.stream).consume(length);
            read_bytes += length;
        }
        self.waker.wake_by_ref();
        Poll::Pending
    }

    fn write(&mut self, engine: &mut Engine, conn: ConnId) -> Poll<io::Result<()>> {
        let mut context = Context::from_waker(&self.waker);
        let mut stream = Pin::new(&mut *self.connection.stream);
        self.needs_flush = true;
        while !engine.outbound(conn).is_empty() {
            match ready!(stream.as_mut().poll_write(&mut context, engine.outbound(conn)))? {
                0 => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
                written => engine.wrote(conn, written),
            }
        }
        ready!(stream.poll_flush(&mut context))?;
        self.needs_flush = false;
        Poll::Ready(Ok(()))
    }
}
