//! How an operator's request reaches a copy, and through it the one that leads. Nothing that may have run is sent again.

use std::{
    fmt::Debug,
    io::ErrorKind,
    pin::Pin,
    sync::Mutex,
    time::{Duration, Instant},
};

use tokio::{io::AsyncReadExt, net::UnixStream, time::timeout};
use vatkeep_api::{
    Code, Effect, Error,
    admin::{AdminAnswer, AdminRequest, Socket, SocketName, read_frame, write_frame},
    node::{CopiesInfo, NodeAnswer, NodeCommand, NodeInfo},
};

use super::{Admin, NOT_RUNNING};

/// Well within the time that a kernel leaves one open.
const IDLE_LIFE: Duration = Duration::from_secs(10);
const ELECTION_PAUSE: Duration = Duration::from_millis(50);

pub type Dialling<'a> = Pin<Box<dyn Future<Output = Result<Box<dyn Socket>, Error>> + Send + 'a>>;

/// Opens connections to a kernel's admin port.
pub trait Dial: Send + Sync {
    fn dial(&self) -> Dialling<'_>;
}

/// A handshake is dear, so these connections are used again.
pub(super) struct Remote {
    pub dialler: Box<dyn Dial>,
    pub idle: Mutex<Vec<(Instant, Box<dyn Socket>)>>,
}

impl Debug for Remote {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Remote")
    }
}

impl Remote {
    async fn connect(&self) -> Result<Box<dyn Socket>, Error> {
        loop {
            let idle = self.idle.lock().expect("not poisoned").pop();
            let Some((since, mut socket)) = idle else { return self.dialler.dial().await };
            if since.elapsed() < IDLE_LIFE && timeout(Duration::ZERO, socket.read_u8()).await.is_err() {
                return Ok(socket);
            }
        }
    }
}

/// A connection on which a request has been made. Dropping it withdraws the request.
pub struct Exchange {
    socket: Box<dyn Socket>,
    place: String,
    is_relayed: bool,
}

impl Exchange {
    fn lost(&self, error: std::io::Error) -> Error {
        Error::interrupted(format!("no answer came on {}: {error}", self.place))
    }

    async fn ask(&mut self, request: &AdminRequest) -> Result<AdminAnswer, Error> {
        write_frame(&mut self.socket, request).await.map_err(|error| self.lost(error))?;
        self.answer().await
    }

    /// The next answer to a request that has several.
    pub async fn answer(&mut self) -> Result<AdminAnswer, Error> {
        read_frame::<AdminAnswer>(&mut self.socket).await.map_err(|error| self.lost(error))?.unless_failed()
    }
}

impl Admin {
    async fn connect(&self) -> Result<Exchange, Error> {
        let place = self.socket.display().to_string();
        if let Some(remote) = &self.remote {
            return Ok(Exchange { socket: remote.connect().await?, place, is_relayed: false });
        }
        let connect = async { UnixStream::connect(&SocketName::of(&self.socket)?.path).await };
        let socket = connect.await.map_err(|error| {
            let why = match error.kind() {
                ErrorKind::NotFound | ErrorKind::ConnectionRefused => NOT_RUNNING.into(),
                ErrorKind::PermissionDenied => "only the kernel's owner may use it".into(),
                _ => error.to_string(),
            };
            Error::refused(Code::Unavailable, format!("cannot open the admin socket {place}: {why}"))
        })?;
        Ok(Exchange { socket: Box::new(socket), place, is_relayed: false })
    }

    /// Returns the request's first answer, and the connection that any more will come on.
    pub async fn begin(&self, request: &AdminRequest) -> Result<(AdminAnswer, Exchange), Error> {
        loop {
            match self.try_once(request).await {
                Err(error) if self.awaits_leader(&error).await => tokio::time::sleep(ELECTION_PAUSE).await,
                answer => return answer,
            }
        }
    }

    async fn awaits_leader(&self, error: &Error) -> bool {
        self.follows_the_lead
            && self.awaits_leader_until.is_some_and(|end| Instant::now() < end)
            && matches!((error.code, error.effect), (Code::NotLeader | Code::Unavailable, Effect::DidNotRun))
            && matches!(
                self.try_once(&AdminRequest::Node(NodeCommand::Info)).await,
                Ok((AdminAnswer::Node(NodeAnswer::Info(NodeInfo { copies: Some(_), .. })), _))
            )
    }

    async fn try_once(&self, request: &AdminRequest) -> Result<(AdminAnswer, Exchange), Error> {
        use NodeCommand::{HandOver, Info, Links, Logs};
        let mut exchange = self.connect().await?;
        // A follower would answer these itself, with nothing to say.
        let is_elsewhere = self.follows_the_lead
            && matches!(
                request,
                AdminRequest::Ready | AdminRequest::Node(Links | Logs { .. } | HandOver { .. })
            )
            && matches!(
                exchange.ask(&AdminRequest::Node(Info)).await?,
                AdminAnswer::Node(NodeAnswer::Info(NodeInfo { copies: Some(CopiesInfo { this, leader: Some(leader), .. }), .. }))
                    if leader != this
            );
        if !is_elsewhere {
            match exchange.ask(request).await {
                Err(error) if error.code == Code::NotLeader && self.follows_the_lead => {}
                answer => return Ok((answer?, exchange)),
            }
        }
        Self::ask_leader(exchange, request).await
    }

    async fn ask_leader(
        mut exchange: Exchange,
        request: &AdminRequest,
    ) -> Result<(AdminAnswer, Exchange), Error> {
        exchange.is_relayed = true;
        exchange.ask(&AdminRequest::ToLeader).await?;
        Ok((exchange.ask(request).await?, exchange))
    }

    /// What the copy that leads says of itself.
    pub async fn leaders_info(&self) -> Result<NodeInfo, Error> {
        match Self::ask_leader(self.connect().await?, &AdminRequest::Node(NodeCommand::Info)).await?.0 {
            AdminAnswer::Node(NodeAnswer::Info(info)) => Ok(info),
            other => Err(super::unexpected(other)),
        }
    }

    /// For a request that has one answer.
    pub async fn exchange(&self, request: AdminRequest) -> Result<AdminAnswer, Error> {
        let (answer, Exchange { socket, is_relayed, .. }) = self.begin(&request).await?;
        if let Some(remote) = self.remote.as_ref().filter(|_| !is_relayed) {
            remote.idle.lock().expect("not poisoned").push((Instant::now(), socket));
        }
        Ok(answer)
    }
}
