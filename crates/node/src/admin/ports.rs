//! The admin port and the monitor port. Neither is opened unless `kernel.toml` names it, and both are served on the side thread.

use std::{
    collections::{HashMap, VecDeque},
    io,
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::{Context, Result};
use rustix::net::sockopt::{set_socket_keepalive, set_tcp_keepidle, set_tcp_keepintvl};
use tokio::{
    io::AsyncWriteExt,
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    task::JoinHandle,
    time::timeout,
};
use tokio_rustls::TlsAcceptor;
use vatkeep_gateway::Port;

use super::{Caller, Passes};
use crate::{
    PublicKey,
    connect::{HANDSHAKE_TIMEOUT, listen, next_socket},
    relay::Lead,
    shared::{Shared, lock},
};

/// Of handshakes, and of monitors. Past it the oldest is closed, so those who say nothing keep no one out.
const MOST_STRANGERS: usize = 64;
const MOST_CONNECTIONS_EACH: usize = 64;
const KEEPALIVE: Duration = Duration::from_secs(5);

type Places = Arc<Mutex<HashMap<PublicKey, Arc<Semaphore>>>>;

async fn accept_each<F: Future<Output: Send> + Send + 'static>(
    listener: TcpListener,
    serve: impl Fn(TcpStream) -> F,
) {
    let mut open = VecDeque::<JoinHandle<_>>::new();
    loop {
        let (socket, _) = next_socket(&listener).await;
        open.retain(|task| !task.is_finished());
        if open.len() == MOST_STRANGERS {
            open.pop_front().inspect(JoinHandle::abort);
        }
        open.push_back(tokio::spawn(serve(socket)));
    }
}

/// An answer may take days, so only probes can show that the other machine has gone.
pub(super) fn prepare(socket: &TcpStream) -> io::Result<()> {
    set_socket_keepalive(socket, true)
        .and(set_tcp_keepidle(socket, KEEPALIVE))
        .and(set_tcp_keepintvl(socket, KEEPALIVE))?;
    socket.set_nodelay(true)
}

impl Shared {
    pub fn open_office(self: &Arc<Self>, port: Port) -> Result<()> {
        let _side = self.side.enter();
        self.office.port.get_or_init(|| port);
        self.office.passes.send_replace(Passes::load(&self.dir)?);
        super::delegate::clear_folders(&self.dir);
        tokio::spawn(self.clone().keep_recording_notes());
        tokio::spawn(self.clone().keep_lists_abreast());
        tokio::spawn(self.clone().keep_noting_the_archives_lag());
        tokio::spawn(self.clone().keep_telling_the_archives_end());
        let open = |whom: &str, address: SocketAddr| {
            tracing::info!("kernel {} has {whom} on {address}", self.config.name);
            listen(address).with_context(|| format!("cannot listen for {whom} on {address}"))
        };
        if let Some(address) = self.config.monitor_listen {
            let console = self.console();
            tokio::spawn(accept_each(open("monitors", address)?, move |socket| {
                console.clone().serve_monitor(socket)
            }));
        }
        if let Some(address) = self.config.admin_listen {
            let (listener, shared, places) = (open("operators", address)?, self.clone(), Places::default());
            tokio::spawn(async move {
                // It may have missed the adding of an operator.
                drop(shared.confirm_passes().await);
                accept_each(listener, |socket| shared.clone().greet_operator(socket, places.clone())).await;
            });
        }
        Ok(())
    }

    async fn greet_operator(self: Arc<Self>, socket: TcpStream, places: Places) -> Option<()> {
        prepare(&socket).ok()?;
        let config = self.members().for_operators(self.office.passes.borrow().keys_in_force());
        let mut stream =
            timeout(HANDSHAKE_TIMEOUT, TlsAcceptor::from(config).accept(socket)).await.ok()?.ok()?;
        let key = PublicKey::from_spki(stream.get_ref().1.peer_certificates()?.first()?)?;
        let places =
            lock(&places).entry(key).or_insert_with(|| Semaphore::new(MOST_CONNECTIONS_EACH).into()).clone();
        let place = places.try_acquire_owned().ok()?;
        // It tells the operator that they are in, and whether another copy might serve them better.
        stream.write_u8((self.relays.lead() != Lead::Unknown).into()).await.ok()?;
        stream.flush().await.ok()?;
        tokio::spawn(async move { (self.attend(Caller::Operator(key), stream).await, drop(place)) });
        Some(())
    }
}
