//! Binds the client port and the admin socket, and accepts connections on both.
//!
//! URLs are secrets, so without TLS the client port is on loopback or is not opened.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use hyper::{server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use rustix::process::{Resource, getrlimit};
use serde::{Deserialize, Serialize};
use socket2::TcpKeepalive;
use tokio::{
    io::{AsyncRead, AsyncWrite, DuplexStream},
    net::{TcpListener, TcpStream},
    sync::mpsc::UnboundedReceiver,
    task::JoinSet,
    time::{MissedTickBehavior, interval, sleep, timeout},
};
use tokio_rustls::TlsAcceptor;

use crate::{
    Backend, Port, Role,
    admin::AdminSocket,
    http::Http,
    lobby::Lobby,
    patience::{PATIENCE, Patient},
    places::{Place, REST},
    relay::Route,
    session::Context,
};

/// The most bytes in a request's head, and in one read of its body.
const HTTP_BUFFER_BYTES: usize = 32 << 10;
const ACCEPTS_AT_ONCE: u64 = 16;

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Connections to the client port. No more than half of the files that the process may open are used for them.
    pub connections: usize,
    /// Answers that their clients have not yet read. Past it, streams that are not being read are closed.
    pub open_requests: usize,
    /// Requests that the kernel has not yet taken, each counted as 1 KiB and its arguments. Past it, no more are read.
    pub untaken_bytes: usize,
    /// Requests that are partly read, as far as `large_requests` does not cover them. Past it, the stalest are ended.
    pub unfinished_bytes: usize,
    /// Results that their clients have not yet read.
    pub reply_bytes: usize,
    /// How many requests over 64 KiB are read at once, besides those that fit in a pool of as much room again.
    pub large_requests: usize,
}

impl Limits {
    /// None of them may be 0.
    pub fn key_at_zero(&self) -> Option<String> {
        let keys = serde_json::json!(self);
        keys.as_object()?.iter().find(|(_, limit)| **limit == 0).map(|(key, _)| key.clone())
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            connections: 4096,
            open_requests: 200_000,
            untaken_bytes: 32 << 20,
            unfinished_bytes: 1 << 30,
            reply_bytes: 128 << 20,
            large_requests: 8,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Config {
    pub listen: SocketAddr,
    /// A socket left there by a process that has died is replaced.
    pub admin_socket: PathBuf,
    pub tls: Option<Arc<rustls::ServerConfig>>,
    pub limits: Limits,
}

#[derive(Debug, thiserror::Error)]
pub enum BindError {
    #[error("the client port {0} is not on loopback, so it needs a TLS certificate and key")]
    NeedsTls(SocketAddr),
    #[error("cannot listen for clients on {0}: {1}")]
    ClientPort(SocketAddr, io::Error),
    #[error("cannot open the admin socket {0}: {1}")]
    AdminSocket(PathBuf, io::Error),
    #[error("the client port's limits must all be at least 1")]
    ZeroLimit,
}

pub struct Gateway {
    listener: std::net::TcpListener,
    address: SocketAddr,
    admin: AdminSocket,
    tls: Option<TlsAcceptor>,
    public_address: Option<Arc<str>>,
    relayed: Option<UnboundedReceiver<(DuplexStream, IpAddr)>>,
    port: Port,
    lobby: Lobby,
}

impl Gateway {
    /// Needs no runtime.
    pub fn bind(config: Config) -> Result<Self, BindError> {
        let Config { listen, admin_socket, tls, mut limits } = config;
        if tls.is_none() && !listen.ip().to_canonical().is_loopback() {
            return Err(BindError::NeedsTls(listen));
        }
        if limits.key_at_zero().is_some() {
            return Err(BindError::ZeroLimit);
        }
        let files = getrlimit(Resource::Nofile).current.and_then(|files| usize::try_from(files).ok());
        limits.connections = limits.connections.min(files.map_or(usize::MAX, |files| files / 2));
        let lobby = Lobby::new(limits.connections.min(files.map_or(usize::MAX, |files| files / 8)));
        let (listener, address) = listen_on(listen).map_err(|error| BindError::ClientPort(listen, error))?;
        let admin =
            AdminSocket::bind(&admin_socket).map_err(|error| BindError::AdminSocket(admin_socket, error))?;
        Ok(Self {
            listener,
            address,
            admin,
            tls: tls.map(TlsAcceptor::from),
            public_address: None,
            relayed: None,
            port: Port::new(limits),
            lobby,
        })
    }

    /// What URLs in results start with, such as a proxy's `https://HOST:PORT`. With `None`, the request's `Host`.
    pub fn with_public_address(self, address: Option<&str>) -> Self {
        // It is written into JSON strings as it stands.
        let escaped = |address: &str| serde_json::Value::from(address.trim_end_matches('/')).to_string();
        Self { public_address: address.map(escaped).map(|quoted| quoted[1..quoted.len() - 1].into()), ..self }
    }

    /// It also serves the other ends of followers' [`Backend::reach_leader`].
    pub fn with_relayed(self, relayed: UnboundedReceiver<(DuplexStream, IpAddr)>) -> Self {
        Self { relayed: Some(relayed), ..self }
    }

    /// The client port, as bound.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn port(&self) -> Port {
        self.port.clone()
    }

    /// Runs until it is dropped, which closes every connection.
    pub async fn serve(mut self, backend: Arc<dyn Backend>) {
        let _stop = Stop(self.port.clone());
        let context = Context { shared: self.port.0, backend };
        let listener = TcpListener::from_std(self.listener).expect("the runtime has I/O enabled");
        let admin = self.admin.listen();
        let mut connections = JoinSet::new();
        let watched = context.shared.clone();
        connections.spawn(async move { watched.restored.watch_for_stalls().await });
        let mut turns = 0;
        let route = |client: IpAddr, own: SocketAddr| {
            let http = Http {
                place: Place::take(context.clone(), client),
                scheme: if self.tls.is_some() { "https" } else { "http" },
                public_address: self.public_address.clone(),
                home: tokio::runtime::Handle::current(),
                own_host: own.to_string(),
            };
            Route::new(http, client)
        };
        let seat = |(socket, from): (TcpStream, IpAddr)| {
            let route = route(from, socket.local_addr().unwrap_or(self.address));
            context.shared.roaming.clone().serve(Box::pin(serve_client(route, socket, self.tls.clone())))
        };
        let (places, mut lobby, mut tick) = (&context.shared.places, self.lobby, interval(REST));
        tick.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let accepted = tokio::select! {
                accepted = listener.accept(), if lobby.has_room() => accepted.map(|(socket, from)| {
                    if lobby.is_empty() && places.are_offered() {
                        connections.spawn(seat((socket, from.ip())));
                    } else {
                        lobby.join(socket, from.ip());
                    }
                }),
                () = async {}, if !lobby.is_empty() && places.are_offered() => {
                    lobby.take().map(|newcomer| connections.spawn(seat(newcomer)));
                    Ok(())
                }
                _ = tick.tick(), if !lobby.is_empty() => {
                    lobby.sweep();
                    continue;
                }
                Some((socket, client)) = async { self.relayed.as_mut()?.recv().await } => {
                    let route = route(client, self.address);
                    connections.spawn(async move { route.http.place.hold(serve_http(route.clone(), socket)).await });
                    Ok(())
                }
                accepted = admin.accept(&context) => accepted.map(|task| drop(connections.spawn(task))),
                Some(_) = connections.join_next() => continue,
            };
            if let Err(error) = accepted {
                // Most likely the process is out of file descriptors, and trying again at once would spin.
                tracing::warn!("cannot accept a client: {error}");
                sleep(Duration::from_millis(100)).await;
            }
            // Connections that have been evicted close, and new ones are read, before many more are accepted.
            turns += 1;
            if turns % ACCEPTS_AT_ONCE == 0 {
                tokio::task::yield_now().await;
            }
        }
    }
}

/// Streams have tasks of their own, and end when the role does.
struct Stop(Port);

impl Drop for Stop {
    fn drop(&mut self) {
        self.0.set_role(Role::Unavailable("the kernel is stopping".into()));
    }
}

fn listen_on(address: SocketAddr) -> io::Result<(std::net::TcpListener, SocketAddr)> {
    let socket = crate::listen(address)?;
    // Accepted sockets inherit these. Keepalives free the places of clients whose machines have died.
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(Duration::from_secs(60)))?;
    let listener = std::net::TcpListener::from(socket);
    let address = SocketAddr::new(address.ip(), listener.local_addr()?.port());
    Ok((listener, address))
}

async fn serve_client(route: Arc<Route>, socket: TcpStream, tls: Option<TlsAcceptor>) {
    let socket = Patient::new(socket);
    let serve = async {
        match tls {
            None => serve_http(route.clone(), socket).await,
            Some(tls) => match timeout(PATIENCE, tls.accept(socket)).await {
                Ok(Ok(socket)) => serve_http(route.clone(), socket).await,
                Ok(Err(error)) if error.kind() == io::ErrorKind::InvalidData => log_failed_handshake(&error),
                _ => {}
            },
        }
    };
    route.http.place.hold(serve).await;
}

/// At most once a minute, since anyone can cause one.
fn log_failed_handshake(error: &io::Error) {
    static LAST: parking_lot::Mutex<Option<Instant>> = parking_lot::Mutex::new(None);
    let mut last = LAST.lock();
    if last.is_none_or(|last| last.elapsed() >= Duration::from_mins(1)) {
        *last = Some(Instant::now());
        tracing::info!(
            "a client's TLS handshake failed; it needs TLS 1.3, and to trust this port's certificate: {error}"
        );
    }
}

async fn serve_http(route: Arc<Route>, socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static) {
    let service = service_fn(move |request| route.clone().start(request));
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(PATIENCE).max_buf_size(HTTP_BUFFER_BYTES);
    // A failure here is the client's: it has gone, or hyper has already told it what was wrong.
    drop(builder.serve_connection(TokioIo::new(socket), service).with_upgrades().await);
}
