//! Carries messages between a kernel's copies, over TLS with that kernel's own keys. It may lose them; Raft repeats.
//!
//! Each copy dials every other, on the side thread. A connection starts with [`PREFACE`] and the two copies' numbers, and is
//! then a [`Wire`], which the [`Readers`] watch. Integers are little-endian.

mod loan;
mod readers;
#[cfg(test)]
mod tests;
mod wire;

use std::{
    collections::BTreeMap,
    future::ready,
    io::{self, ErrorKind},
    sync::{Arc, Mutex},
    time::Duration,
};

use tokio::{
    io::AsyncReadExt,
    net::TcpListener,
    task::{AbortHandle, JoinSet},
    time::{sleep, timeout},
};
use vatkeep_copies::Inlet;

use self::wire::STALL;
pub(crate) use self::{loan::Loan, readers::Readers, wire::Wire};
use crate::{
    CopyMember, PublicKey,
    connect::{Connection, Connector, HANDSHAKE_TIMEOUT, Stream, accept_forever},
    relay,
    shared::{Shared, lock},
};

const PREFACE: [u8; 8] = *b"vatkc\n\x01\x00";
/// A dial that takes longer has another started beside it: it may have gone into a cut, or the path may only be slow.
const DIAL_PATIENCE: Duration = Duration::from_secs(1);
const REDIAL: Duration = Duration::from_millis(50);

#[derive(Clone)]
struct Ends {
    shared: Arc<Shared>,
    readers: Arc<Readers>,
    /// Of each copy that is being dialled. It is `None` once the copy has left the config, and that copy is then served
    /// only until its connection ends.
    addresses: Arc<Mutex<BTreeMap<u64, Option<String>>>>,
    this: u64,
}

pub(crate) struct Carrier {
    ends: Ends,
    accepting: AbortHandle,
    inlet: Inlet,
}

impl Carrier {
    pub fn start(
        shared: Arc<Shared>,
        config: &crate::Copies,
        inlet: Inlet,
        readers: Arc<Readers>,
        listener: TcpListener,
    ) -> Self {
        readers.start(&inlet);
        let ends = Ends { shared, readers, addresses: Arc::default(), this: config.this };
        let (admitting, taking) = (ends.clone(), ends.clone());
        let admit = move |socket| ready(Some((admitting.connector(), socket)));
        let take = move |connection| drop(tokio::spawn(taking.clone().listen_to(connection)));
        let accepting = ends.shared.side.spawn(accept_forever(listener, admit, take)).abort_handle();
        let carrier = Self { ends, accepting, inlet };
        carrier.set_members(&config.members);
        carrier
    }

    pub fn lend_reading(&self) -> io::Result<Loan> {
        Loan::new(self.ends.readers.clone(), self.inlet.clone())
    }

    pub fn set_members(&self, members: &[CopyMember]) {
        let mut addresses = lock(&self.ends.addresses);
        addresses.values_mut().for_each(|address| *address = None);
        for member in members.iter().filter(|member| member.number != self.ends.this) {
            if addresses.insert(member.number, Some(member.address.clone())).is_none() {
                self.ends.shared.side.spawn(self.ends.clone().keep_dialling(member.number));
            }
        }
    }
}

impl Drop for Carrier {
    fn drop(&mut self) {
        self.accepting.abort();
        lock(&self.ends.addresses).clear();
        self.ends.shared.outlets.close_all();
    }
}

impl Ends {
    fn connector(&self) -> Connector {
        Connector { home: self.shared.side.clone(), ..self.shared.connector() }
    }

    async fn keep_dialling(self, to: u64) {
        let (mut attempts, kernel) = (JoinSet::new(), self.shared.config.id);
        // One whose keys have been switched serves until the next is in use. Its end would be taken for this copy's.
        let mut outdated = None;
        while let Some(address) = self.address_or_forget(to) {
            let connector = self.connector();
            let own_key = connector.members.key.public();
            attempts.spawn(async move { (own_key, connector.dial(kernel, &[address]).await) });
            let attempt = timeout(DIAL_PATIENCE, attempts.join_next()).await;
            if let Some(wire) = outdated.take() {
                self.shared.outlets.close(&wire);
                tokio::spawn(async move { (sleep(STALL).await, wire.cut()) });
            }
            let Ok(Some(Ok((own_key, dialled)))) = attempt else { continue };
            lock(&self.shared.alarms).note_dial(to, dialled.as_ref().err().cloned());
            if let Ok(connection) = dialled {
                attempts = JoinSet::new();
                outdated = self.write_to(to, connection, own_key).await;
                if outdated.is_some() {
                    continue;
                }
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
    ) -> Option<Arc<Wire>> {
        let preface = [PREFACE, self.this.to_le_bytes(), to.to_le_bytes()].concat();
        let wire = self.readers.wire(to, *stream, &preface).ok()?;
        let modules = self.shared.outlets.open_dialled(self.this, &wire);
        self.readers.watch(&wire);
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
            () = switched => wire.retire(),
            () = modules.drain(|kind, message| wire.send(kind, message)) => {}
            () = self.keep(&wire, key) => {}
        }
        wire.is_retired().then_some(wire)
    }

    /// Ends when the wire has.
    async fn keep(&self, wire: &Wire, key: PublicKey) {
        tokio::select! {
            () = self.shared.own_key_withdrawn(key) => wire.cut(),
            () = wire.ended() => {}
        }
        wire.ended().await;
    }

    async fn listen_to(self, mut connection: Connection) {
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
        let Ok(wire) = self.readers.wire(from, *stream, &[]) else { return };
        // The roster may have changed during the handshake.
        if self.shared.members().owner(key) == Some(self.shared.config.id) {
            self.shared.outlets.open_accepted(self.this, &wire);
            self.readers.watch(&wire);
            self.keep(&wire, key).await;
        }
    }

    async fn read_numbers(&self, stream: &mut Stream) -> io::Result<u64> {
        let (from, to) = (stream.read_u64_le().await?, stream.read_u64_le().await?);
        if to != self.this || from == self.this {
            return Err(ErrorKind::InvalidData.into());
        }
        Ok(from)
    }
}
