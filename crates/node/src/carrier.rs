//! Carries messages between a kernel's copies, over TLS with that kernel's own keys. It may lose them; Raft repeats.
//!
//! Each copy dials every other and only writes on that connection, so dials never cross. A connection starts with
//! [`PREFACE`] and the two copies' numbers; then each message is a kind, a length and its bytes. Integers
//! are little-endian.

mod acks;

use std::{
    collections::{BTreeMap, HashMap},
    future::{poll_fn, ready},
    io::{self, ErrorKind},
    sync::{Arc, Mutex},
    time::Duration,
};

use tokio::{
    io::AsyncReadExt,
    net::TcpListener,
    runtime::{Builder, Handle, Runtime},
    sync::mpsc,
    task::{AbortHandle, JoinSet},
    time::{sleep, timeout},
};
use vatkeep_copies::Copies;

use self::acks::Acks;
use crate::{
    CopyMember, PublicKey,
    connect::{Connection, Connector, HANDSHAKE_TIMEOUT, Stream, accept_forever},
    outlets::{MODULE, Outlet, RAFT},
    pipe::Pipe,
    relay,
    shared::{Shared, lock},
};

const PREFACE: [u8; 8] = *b"vatkc\n\x01\x00";
const MAX_MESSAGE_BYTES: u32 = 1 << 30;
/// The copy is told each time that this much of a longer message has come.
const SIGN_OF_LIFE_BYTES: usize = 128 << 10;
const KEPT_BUFFER_BYTES: usize = 1 << 20;
/// A dial that takes longer has another started beside it: it may have gone into a cut, or the path may only be slow.
const DIAL_PATIENCE: Duration = Duration::from_secs(1);
const REDIAL: Duration = Duration::from_millis(50);
/// A connection whose bytes go unacknowledged for this long is replaced, rather than left to TCP's backoff. A new one
/// has as long to show that it works.
const STALL_MS: u32 = 2000;

#[derive(Clone)]
struct Ends {
    shared: Arc<Shared>,
    copies: Arc<Copies>,
    /// Of each copy that is being dialled. It is `None` once the copy has left the config, and that copy is then served
    /// only until its connection ends.
    addresses: Arc<Mutex<BTreeMap<u64, Option<String>>>>,
    this: u64,
    home: Handle,
}

pub(crate) struct Carrier {
    ends: Ends,
    accepting: AbortHandle,
    runtime: Option<Runtime>,
}

impl Carrier {
    /// A copy may wait for its disk as it takes a message, so it has threads of its own. One does all the work. A task
    /// that it spawns runs next, on the same thread, and the second wakes only for a task that comes from outside.
    pub fn threads() -> io::Result<Runtime> {
        Builder::new_multi_thread().worker_threads(2).thread_name("copies").enable_all().build()
    }

    pub fn start(
        shared: Arc<Shared>,
        config: &crate::Copies,
        copies: Arc<Copies>,
        runtime: Runtime,
        listener: TcpListener,
    ) -> Self {
        let _side = shared.side.enter();
        let ends = Ends {
            shared: shared.clone(),
            copies,
            addresses: Arc::default(),
            this: config.this,
            home: runtime.handle().clone(),
        };
        let (its_ends, readers) = (ends.clone(), Arc::new(Mutex::new(HashMap::new())));
        let (sender, mut accepted) = mpsc::unbounded_channel();
        let (shared_for_accept, home) = (shared.clone(), ends.home.clone());
        let admit = move |socket| {
            ready(Some((Connector { home: home.clone(), ..shared_for_accept.connector() }, socket)))
        };
        let accepting =
            tokio::spawn(accept_forever(listener, admit, move |connection| drop(sender.send(connection))));
        runtime.spawn(async move {
            while let Some(connection) = accepted.recv().await {
                tokio::spawn(its_ends.clone().listen_to(connection, readers.clone()));
            }
        });
        let carrier = Self { ends, accepting: accepting.abort_handle(), runtime: Some(runtime) };
        carrier.set_members(&config.members);
        carrier
    }

    pub fn set_members(&self, members: &[CopyMember]) {
        let mut addresses = lock(&self.ends.addresses);
        addresses.values_mut().for_each(|address| *address = None);
        for member in members.iter().filter(|member| member.number != self.ends.this) {
            if addresses.insert(member.number, Some(member.address.clone())).is_none() {
                self.ends.home.spawn(self.ends.clone().keep_dialling(member.number));
            }
        }
    }
}

impl Drop for Carrier {
    fn drop(&mut self) {
        self.accepting.abort();
        lock(&self.ends.addresses).clear();
        self.ends.shared.outlets.close_all();
        self.runtime.take().expect("dropped once").shutdown_background();
    }
}

impl Ends {
    async fn keep_dialling(self, to: u64) {
        let (mut attempts, kernel) = (JoinSet::new(), self.shared.config.id);
        // One whose keys have been switched serves until the next is in use. Its end would be taken for this copy's.
        let mut outdated = None;
        while let Some(address) = self.address_or_forget(to) {
            let connector = Connector { home: self.home.clone(), ..self.shared.connector() };
            let own_key = connector.members.key.public();
            attempts.spawn(async move { (own_key, connector.dial(kernel, &[address]).await) });
            let attempt = timeout(DIAL_PATIENCE, attempts.join_next()).await;
            if let Some(outlet) = outdated.take() {
                self.shared.outlets.close(to);
                tokio::spawn(async { (sleep(Duration::from_millis(STALL_MS.into())).await, outlet) });
            }
            let Ok(Some(Ok((own_key, dialled)))) = attempt else { continue };
            lock(&self.shared.alarms).note_dial(to, dialled.as_ref().err().cloned());
            if let Ok(connection) = dialled {
                attempts = JoinSet::new();
                outdated = self.write_to(to, connection, own_key).await;
                if outdated.is_some() {
                    continue;
                }
                self.copies.lost(to);
            }
            sleep(REDIAL).await;
        }
        lock(&self.shared.alarms).note_dial(to, None);
    }

    fn address_or_forget(&self, to: u64) -> Option<String> {
        let mut addresses = lock(&self.addresses);
        let address = addresses.get(&to)?.clone();
        if address.is_none() {
            addresses.remove(&to);
        }
        address
    }

    /// Returns the connection, still open, if either end has switched its key.
    async fn write_to(
        &self,
        to: u64,
        Connection { key, stream, .. }: Connection,
        own_key: PublicKey,
    ) -> Option<Arc<Outlet>> {
        // Without it a dead connection is still replaced, only later.
        #[cfg(target_os = "linux")]
        let _ = rustix::net::sockopt::set_tcp_user_timeout(stream.get_ref().0.get_ref(), STALL_MS);
        let mut pipe = Pipe::new(stream);
        pipe.push(&[PREFACE, self.this.to_le_bytes(), to.to_le_bytes()].concat());
        let outlet = self.shared.outlets.open(to, pipe);
        let doubted = async {
            sleep(Duration::from_millis(STALL_MS.into())).await;
            outlet.doubts.notified().await;
        };
        let (mut members, mut keys) = (self.shared.members.subscribe(), self.shared.outlets.keys.subscribe());
        // What it said before this connection was made may be out of date.
        let said = keys.borrow().get(&to).copied();
        let switched = async {
            tokio::select! {
                () = async { drop(members.wait_for(|members| members.key.public() != own_key).await) } => {}
                () = async { drop(keys.wait_for(|keys| ![said, Some(key)].contains(&keys.get(&to).copied())).await) } => {}
            }
        };
        tokio::select! {
            () = switched => return Some(outlet.clone()),
            () = poll_fn(|context| outlet.poll_ended(context)) => {}
            () = outlet.send_modules() => {}
            () = doubted => {}
            () = self.shared.own_key_withdrawn(key) => {}
        }
        self.shared.outlets.close(to);
        None
    }

    /// A copy's new connection ends the reading of its last one.
    async fn listen_to(self, mut connection: Connection, readers: Arc<Mutex<HashMap<u64, AbortHandle>>>) {
        if connection.member != self.shared.config.id {
            return;
        }
        if connection.is_for_charter() {
            return self.shared.take_exchange(connection);
        }
        let Ok(Ok(preface)) = timeout(HANDSHAKE_TIMEOUT, connection.stream.read_u64_le()).await else {
            return;
        };
        let Connection { key, mut stream, .. } = match preface.to_le_bytes() {
            PREFACE => connection,
            relay::PREFACE => {
                return drop(self.shared.side.spawn(self.shared.clone().take_relay(connection)));
            }
            _ => return,
        };
        let Ok(Ok(from)) = timeout(HANDSHAKE_TIMEOUT, self.read_numbers(&mut stream)).await else { return };
        let reader = tokio::spawn(async move {
            tokio::select! {
                biased;
                () = self.shared.own_key_withdrawn(key) => {}
                _ = self.read_messages(from, &mut stream) => {}
            }
            self.copies.lost(from);
        });
        if let Some(last) = lock(&readers).insert(from, reader.abort_handle()) {
            last.abort();
        }
    }

    async fn read_numbers(&self, stream: &mut Stream) -> io::Result<u64> {
        let (from, to) = (stream.read_u64_le().await?, stream.read_u64_le().await?);
        if to != self.this || from == self.this {
            return Err(ErrorKind::InvalidData.into());
        }
        Ok(from)
    }

    async fn read_messages(&self, from: u64, stream: &mut Stream) -> io::Result<()> {
        let (mut message, mut acks) = (Vec::new(), Acks::default());
        loop {
            let (kind, length) = (stream.read_u8().await?, stream.read_u32_le().await?);
            if length > MAX_MESSAGE_BYTES {
                return Err(ErrorKind::InvalidData.into());
            }
            message.resize(length as usize, 0);
            for (nth, part) in message.chunks_mut(SIGN_OF_LIFE_BYTES).enumerate() {
                if nth > 0 {
                    self.copies.arriving(from);
                }
                stream.read_exact(part).await?;
            }
            match kind {
                RAFT => self.copies.receive(&message),
                MODULE => {
                    let (compiler, module) = (self.shared.compiler.clone(), std::mem::take(&mut message));
                    self.shared.side.spawn_blocking(move || drop(compiler.prepare(&module)));
                }
                _ => return Err(ErrorKind::InvalidData.into()),
            }
            let (socket, tls) = stream.get_ref();
            if socket.buffer().is_empty() && tls.wants_read() {
                acks.note_read(socket.get_ref());
            }
            message.clear();
            message.shrink_to(KEPT_BUFFER_BYTES);
        }
    }
}
