//! Making authenticated connections. Handshakes run on the side thread, so a storm of them, or a stranger, never
//! holds up cranks, or wakes the kernel. The socket then moves to the thread that will use it.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind},
    net::{IpAddr, Ipv4Addr, SocketAddr},
    pin::pin,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use rustix::{
    net::sockopt,
    process::{Resource, getrlimit},
};
use rustls::{AlertDescription, CertificateError, pki_types::ServerName};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    net::{TcpListener, TcpSocket, TcpStream},
    runtime::Handle,
    task::{AbortHandle, JoinSet},
    time::{timeout, timeout_at},
};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use vatkeep_wire::{KernelId, Protocol};

use crate::{Members, Names, PublicKey, names::Found, pipe::move_stream, roster::CHARTER_ALPN_NAME};

pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(4);
const NEAR: Duration = Duration::from_millis(40);
/// rustls alone would read 4 KiB a system call.
const READ_BUFFER_BYTES: usize = 64 << 10;
const WRITE_BUFFER_BYTES: usize = 128 << 10;
pub(crate) const KEY_REFUSED: &str = "our key is not on its roster";
/// Each port has this many handshakes at once, within this share of the files that the process may open.
const MAX_HANDSHAKES: u64 = 2048;
const HANDSHAKES_SHARE: u64 = 8;
const NO_SUCH_PROTOCOL: &str = "it runs a release before 0.6, and must be upgraded";
/// A link with nothing at stake has no pings, and the peer may have given it to our successor during a cut.
const KEEPALIVE_GAP: Duration = Duration::from_secs(5);
const REFUSAL_LOG_GAP: Duration = Duration::from_secs(10);

pub type Stream = TlsStream<BufReader<TcpStream>>;

/// A connection whose other end has proved that it holds `key`, which the roster listed for `member`, now or until it
/// was retired.
pub struct Connection {
    pub member: KernelId,
    pub key: PublicKey,
    pub protocol: Protocol,
    /// Its dialler only offers it, and waits to be greeted.
    pub is_offer: bool,
    /// The other end's.
    pub address: SocketAddr,
    /// The key of the follower that carries it, and has checked `key`. `stream` then leads to that follower.
    pub relay: Option<PublicKey>,
    pub stream: Box<Stream>,
}

impl Connection {
    /// Whether it is for an exchange of charters, and is no link.
    pub(crate) fn is_for_charter(&self) -> bool {
        self.stream.get_ref().1.alpn_protocol() == Some(CHARTER_ALPN_NAME)
    }
}

/// How to dial.
#[derive(Clone, Default)]
pub(crate) struct Manner {
    /// The connection counts only once the other end has taken it up.
    pub is_offer: bool,
    /// A muster wants only a hello.
    pub is_asking: bool,
    /// The other end may have any key, and is only supposed to be the member.
    pub is_for_charter: bool,
    /// Where the member has lately proved its key and then refused a link, as a fenced process does. These count only if
    /// no other address answers soon.
    pub refused_at: Vec<SocketAddr>,
    /// Held for each address that has taken the TCP connection and has yet to finish TLS.
    pub taken: Weak<()>,
    /// Called if none has taken it as soon as a near machine would.
    pub if_untaken: Option<Arc<dyn Fn() + Send + Sync>>,
}

/// What a handshake needs.
#[derive(Clone)]
pub struct Connector {
    pub members: Arc<Members>,
    pub names: Arc<Names>,
    pub dial_from: Option<IpAddr>,
    /// The links' `silence_ms`, which is above any round trip that they work over.
    pub silence: Duration,
    /// The runtime that will poll the connection.
    pub home: Handle,
}

impl Connector {
    /// Tries every address of every name at once, and gives the first that answers as `member`.
    pub async fn dial(&self, member: KernelId, addresses: &[String]) -> Result<Connection, String> {
        self.dial_in(&Manner::default(), member, addresses).await
    }

    pub(crate) async fn dial_in(
        &self,
        manner: &Manner,
        member: KernelId,
        addresses: &[String],
    ) -> Result<Connection, String> {
        if addresses.is_empty() {
            return Err("the roster gives it no address".into());
        }
        let attempts =
            addresses.iter().map(|address| self.clone().dial_name(manner.clone(), member, address.clone()));
        self.first_connection(manner, attempts.collect()).await.map_err(|failures| failures.join("; "))
    }

    async fn dial_name(
        self,
        manner: Manner,
        member: KernelId,
        address: String,
    ) -> Result<Connection, String> {
        let Found { addresses, trouble } = self.names.find(&address).await;
        let attempts = addresses.into_iter().map(|target| {
            let (connector, manner) = (self.clone(), manner.clone());
            async move {
                connector
                    .in_time(connector.dial_address(manner, member, target))
                    .await
                    .map_err(|error| explain(&error))
            }
        });
        self.first_connection(&manner, attempts.collect()).await.map_err(|failures| {
            format!("{address}: {}", Vec::from_iter(trouble.into_iter().chain(failures)).join(", and "))
        })
    }

    async fn dial_address(
        &self,
        Manner { is_offer, is_asking, is_for_charter, taken, if_untaken, .. }: Manner,
        member: KernelId,
        target: SocketAddr,
    ) -> io::Result<Connection> {
        let socket = socket_for(target)?;
        if let Some(ip) = self.dial_from.filter(|ip| ip.is_ipv4() == target.is_ipv4()) {
            socket.bind(SocketAddr::new(ip, 0))?;
        }
        // One that a follower holds will be dropped, and a reset is one packet where a close would be three.
        sockopt::set_socket_linger(&socket, is_asking.then_some(Duration::ZERO))?;
        let mut connecting = pin!(socket.connect(target));
        let connected = match timeout(NEAR, &mut connecting).await {
            Ok(connected) => connected?,
            Err(_) => {
                if_untaken.filter(|_| taken.strong_count() <= 1).inspect(|tell| tell());
                connecting.await?
            }
        };
        let _taken = taken.upgrade();
        let unused_name = ServerName::from(IpAddr::from(Ipv4Addr::UNSPECIFIED));
        let config = match () {
            () if is_for_charter => &self.members.for_charter,
            () if is_offer => &self.members.offering,
            () if is_asking => &self.members.asking,
            () => &self.members.client,
        };
        let connector = TlsConnector::from(config.clone());
        let mut stream = connector.connect(unused_name, prepare(connected)?).await?;
        sockopt::set_socket_linger(stream.get_ref().0.get_ref(), None)?;
        stream.get_mut().1.set_buffer_limit(Some(WRITE_BUFFER_BYTES));
        let mut connection = self.identify(stream.into(), is_for_charter.then_some(member))?;
        if connection.member != member {
            return Err(io::Error::other(format!("{} answered", self.members.describe(connection.member))));
        }
        if is_offer && (!connection.is_offer || connection.stream.fill_buf().await?.is_empty()) {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        Ok(connection)
    }

    pub async fn accept(&self, socket: TcpStream) -> io::Result<Connection> {
        let acceptor = TlsAcceptor::from(self.members.server.clone());
        let mut stream = self.in_time(acceptor.accept(prepare(socket)?)).await?;
        stream.get_mut().1.set_buffer_limit(Some(WRITE_BUFFER_BYTES));
        self.identify(stream.into(), None)
    }

    /// TCP and TLS take a round trip each.
    async fn in_time<T>(&self, step: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        let patience = HANDSHAKE_TIMEOUT.max(3 * self.silence);
        timeout(patience, step).await.unwrap_or_else(|_| Err(ErrorKind::TimedOut.into()))
    }

    fn identify(&self, mut stream: Stream, supposed: Option<KernelId>) -> io::Result<Connection> {
        let key = stream.get_ref().1.peer_certificates().and_then(|keys| PublicKey::from_spki(keys.first()?));
        let is_for_charter = stream.get_ref().1.alpn_protocol() == Some(CHARTER_ALPN_NAME);
        let owner = |key| {
            let replaced = self.members.replaced_owner(key).filter(|_| is_for_charter);
            self.members.owner(key).or(self.members.retired_owner(key)).or(supposed).or(replaced)
        };
        let owned = key.and_then(|key| Some((key, owner(key)?)));
        let (key, member) = owned.ok_or_else(|| io::Error::other("it showed no key"))?;
        let agreed = match stream.get_ref().1.alpn_protocol() {
            Some(CHARTER_ALPN_NAME) => Some((Protocol::NEWEST, false)),
            name => name.and_then(Protocol::agreed),
        };
        let (protocol, is_offer) = agreed.ok_or_else(|| io::Error::other(NO_SUCH_PROTOCOL))?;
        let address = stream.get_ref().0.get_ref().peer_addr()?;
        move_stream(&mut stream, &self.home)?;
        Ok(Connection { member, key, protocol, is_offer, address, relay: None, stream: Box::new(stream) })
    }

    /// The first attempt to succeed, or each different failure.
    async fn first_connection(
        &self,
        manner: &Manner,
        mut attempts: JoinSet<Result<Connection, String>>,
    ) -> Result<Connection, Vec<String>> {
        let (mut failures, mut last_resort) = (Vec::new(), None);
        // TCP and TLS take a round trip each.
        let patience = (Instant::now() + 2 * self.silence).into();
        loop {
            let attempt = match last_resort {
                None => attempts.join_next().await,
                Some(_) => timeout_at(patience, attempts.join_next()).await.unwrap_or(None),
            };
            match attempt {
                Some(Ok(Ok(connection))) if manner.refused_at.contains(&connection.address) => {
                    last_resort.get_or_insert(connection);
                }
                Some(Ok(Ok(connection))) => return Ok(connection),
                Some(Ok(Err(failure))) => failures.push(failure),
                Some(Err(_)) | None => break,
            }
        }
        failures.sort();
        failures.dedup();
        last_resort.ok_or(failures)
    }
}

fn prepare(socket: TcpStream) -> io::Result<BufReader<TcpStream>> {
    socket.set_nodelay(true)?;
    sockopt::set_socket_keepalive(&socket, true)?;
    sockopt::set_tcp_keepidle(&socket, KEEPALIVE_GAP)?;
    sockopt::set_tcp_keepintvl(&socket, KEEPALIVE_GAP)?;
    Ok(BufReader::with_capacity(READ_BUFFER_BYTES, socket))
}

/// With `SO_REUSEADDR` on dialled sockets too, none of them can keep a restarting kernel from its port.
fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    Ok(socket)
}

pub(crate) fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    TcpListener::from_std(vatkeep_gateway::listen(address)?.into())
}

/// Passes on each connection that proves a member's key. Those that `admit` does not give back are closed.
/// When too many handshakes are open the oldest is evicted, so strangers who say nothing keep no member waiting.
pub(crate) async fn accept_forever<
    Admitted: Future<Output = Option<(Connector, TcpStream)>> + Send + 'static,
>(
    listener: TcpListener,
    admit: impl Fn(TcpStream) -> Admitted,
    take: impl Fn(Connection),
) {
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let places = MAX_HANDSHAKES.min(files / HANDSHAKES_SHARE) as usize;
    let (mut handshakes, mut oldest_first) = (JoinSet::new(), VecDeque::<AbortHandle>::new());
    let mut logged_at: Option<Instant> = None;
    loop {
        tokio::select! {
            (socket, from) = next_socket(&listener), if handshakes.len() <= places => {
                oldest_first.retain(|handshake| !handshake.is_finished());
                if oldest_first.len() >= places {
                    oldest_first.pop_front().inspect(AbortHandle::abort);
                }
                let admitted = admit(socket);
                let handshake = async {
                    let (connector, socket) = admitted.await.ok_or(ErrorKind::ConnectionAborted)?;
                    connector.accept(socket).await
                };
                oldest_first.push_back(handshakes.spawn(async move { (handshake.await, from) }));
            }
            Some(ended) = handshakes.join_next() => match ended {
                Ok((Ok(connection), _)) => take(connection),
                Err(_evicted) => {}
                // Other errors mean that the dialler went away, perhaps because another copy answered first.
                Ok((Err(error), from)) => {
                    if error.kind() == ErrorKind::InvalidData && logged_at.is_none_or(|at| at.elapsed() >= REFUSAL_LOG_GAP) {
                        logged_at = Some(Instant::now());
                        tracing::warn!("refused a connection from {from}: {}", explain(&error));
                    }
                }
            },
        }
    }
}

pub(crate) async fn next_socket(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(error) => {
                // Most likely the process is out of files, and trying again at once would spin.
                tracing::warn!("cannot accept a connection: {error}");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

/// A socket or TLS error, in an operator's terms.
pub(crate) fn explain(error: &io::Error) -> String {
    match error.get_ref().and_then(|inner| inner.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(CertificateError::ApplicationVerificationFailure)) => {
            "its key is not on our roster".into()
        }
        Some(rustls::Error::AlertReceived(AlertDescription::AccessDenied)) => KEY_REFUSED.into(),
        Some(
            rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol)
            | rustls::Error::NoApplicationProtocol,
        ) => NO_SUCH_PROTOCOL.into(),
        _ if error.kind() == ErrorKind::UnexpectedEof => "it closed the connection".into(),
        _ => error.to_string(),
    }
}

#[cfg(test)]
mod tests;
