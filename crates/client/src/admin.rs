//! The client of a node's admin socket or admin port. No command is retried.

mod exchange;
mod lines;

use std::{
    fmt::Debug,
    hash::{Hash, Hasher},
    path::{Path, PathBuf},
    sync::Arc,
};

pub use exchange::{Dial, Dialling, Exchange};
use serde::Serialize;
use vatkeep_api::{
    Code, Effect, Error, Json, Ref,
    admin::{AdminAnswer, AdminRequest},
    node::{LinkInfo, NodeAnswer, NodeCommand, NodeInfo},
    transcode,
};
use vatkeep_requests::{
    ClientValue,
    admin::{
        Answer, AuditReport, Command, Page, Paging, PeerInfo, PromiseInfo, SEND_THE_MODULE, Status, VatInfo,
        WaitHistogram,
    },
};
use vatkeep_wire::{KernelId, Name};

#[derive(Clone, Debug)]
pub struct Admin {
    /// For a remote kernel, only what messages call it.
    socket: PathBuf,
    remote: Option<Arc<exchange::Remote>>,
    follows_the_lead: bool,
    awaits_leader_until: Option<std::time::Instant>,
}

impl PartialEq for Admin {
    fn eq(&self, other: &Self) -> bool {
        self.socket == other.socket
    }
}

impl Eq for Admin {}

impl Hash for Admin {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.socket.hash(hasher);
    }
}

fn unexpected(answer: impl Debug) -> Error {
    Error::new(Code::Unknown, Effect::InDoubt, format!("the node gave the wrong kind of answer: {answer:?}"))
}

/// Awaits an answer and takes it apart.
const NOT_RUNNING: &str = "the kernel is not running";

macro_rules! expect {
    ($answer:expr, $kind:pat => $value:expr) => {
        match $answer.await? {
            $kind => Ok($value),
            other => Err(unexpected(other)),
        }
    };
}

impl Admin {
    pub fn new(socket: impl Into<PathBuf>) -> Self {
        Self { socket: socket.into(), remote: None, follows_the_lead: false, awaits_leader_until: None }
    }

    pub fn remote(name: &str, dialler: impl Dial + 'static) -> Self {
        let remote = exchange::Remote { dialler: Box::new(dialler), idle: Default::default() };
        Self { remote: Some(remote.into()), ..Self::new(name) }
    }

    /// Whether a copy that follows is asked to pass on what only the leader can answer.
    #[must_use]
    pub fn following_the_lead(self, follows_the_lead: bool) -> Self {
        Self { follows_the_lead, ..self }
    }

    /// For this long from now, a request that follows the lead, and that no copy could take, is made again.
    #[must_use]
    pub fn awaiting_a_leader(self, span: std::time::Duration) -> Self {
        Self { awaits_leader_until: std::time::Instant::now().checked_add(span), ..self }
    }

    pub fn socket(&self) -> &Path {
        &self.socket
    }

    /// Turns a tuple, or [`Json`] that is an array, into the arguments of a deploy or an upgrade.
    pub fn arguments(args: &(impl Serialize + ?Sized)) -> Result<ClientValue, Error> {
        let json = Json::of(args)?;
        transcode::arguments(if json.as_str() == "null" { "" } else { json.as_str() })
    }

    /// Whether nothing listened on the socket. After any other failure, a kernel may be running.
    pub fn found_no_kernel(error: &Error) -> bool {
        error.code == Code::Unavailable && error.message.ends_with(NOT_RUNNING)
    }

    /// Fails as [`Code::NotLeader`] or [`Code::Unavailable`] unless this copy runs the kernel, and as
    /// [`Code::AdminRefused`] if the kernel says no.
    pub async fn kernel(&self, command: Command) -> Result<Answer, Error> {
        expect!(self.exchange(AdminRequest::Kernel(command)), AdminAnswer::Kernel(answer) => answer)
    }

    pub async fn node(&self, command: NodeCommand) -> Result<NodeAnswer, Error> {
        expect!(self.exchange(AdminRequest::Node(command)), AdminAnswer::Node(answer) => answer)
    }

    /// Why a call sent to this copy would not be run, if it would not.
    pub async fn hindrance(&self) -> Result<Option<String>, Error> {
        match self.exchange(AdminRequest::Ready).await {
            Err(error) if error.code == Code::Unavailable => Ok(Some(error.message)),
            answer => answer.map(|_| None),
        }
    }

    pub async fn info(&self) -> Result<NodeInfo, Error> {
        expect!(self.node(NodeCommand::Info), NodeAnswer::Info(info) => info)
    }

    pub async fn links(&self) -> Result<Vec<LinkInfo>, Error> {
        expect!(self.node(NodeCommand::Links), NodeAnswer::Links(links) => links)
    }

    pub async fn status(&self) -> Result<Status, Error> {
        expect!(self.kernel(Command::Status), Answer::Status(status) => *status)
    }

    /// How long clients' calls have taken, by vat and method.
    pub async fn waits(&self) -> Result<Vec<WaitHistogram>, Error> {
        expect!(self.kernel(Command::Waits), Answer::Waits(waits) => waits)
    }

    pub async fn peers(&self) -> Result<Vec<PeerInfo>, Error> {
        expect!(self.kernel(Command::Peers), Answer::Peers(peers) => peers)
    }

    pub async fn vats(&self) -> Result<Vec<VatInfo>, Error> {
        expect!(self.kernel(Command::Vats), Answer::Vats(vats) => vats)
    }

    /// Unsettled promises, oldest first.
    pub async fn promises(&self, paging: Paging) -> Result<Page<PromiseInfo>, Error> {
        expect!(self.kernel(Command::Promises { paging }), Answer::Promises(page) => page)
    }

    pub async fn audit(&self, peer: Option<KernelId>, recount: bool) -> Result<AuditReport, Error> {
        expect!(self.kernel(Command::Audit { peer, recount }), Answer::Audit(report) => report)
    }

    /// Returns the new vat's root.
    pub async fn deploy(
        &self,
        vat: &str,
        module: &[u8],
        args: &(impl Serialize + ?Sized),
    ) -> Result<Ref, Error> {
        let (code, args) = (blake3::hash(module).into(), Self::arguments(args)?);
        // A kernel's vats mostly share one module, which is megabytes long. An earlier program does not know this command.
        match self.url(Command::DeployAgain { vat: vat.into(), code, args: args.clone() }).await {
            Err(error) if error.code == Code::BadRequest || error.message == SEND_THE_MODULE => {
                self.url(Command::Deploy { vat: vat.into(), module: module.into(), args }).await
            }
            answer => answer,
        }
    }

    pub async fn upgrade(
        &self,
        vat: &str,
        module: &[u8],
        args: &(impl Serialize + ?Sized),
    ) -> Result<(), Error> {
        let command =
            Command::Upgrade { vat: vat.into(), module: module.into(), args: Self::arguments(args)? };
        self.kernel(command).await.map(drop)
    }

    pub async fn root(&self, vat: &str) -> Result<Ref, Error> {
        self.url(Command::Root { vat: vat.into(), for_key: false, stand_in: false }).await
    }

    /// What names a vat's root in calls [through](crate::Address::through) this, and is no secret. `for_key` asks where to
    /// repeat or look up a key that was used by the vat's name, which may be a URL that has been revoked.
    pub async fn stand_in(&self, vat: &str, for_key: bool) -> Result<Ref, Error> {
        self.url(Command::Root { vat: vat.into(), for_key, stand_in: true }).await
    }

    /// The name by which another kernel's operator can import this object.
    pub async fn share(&self, url: Ref) -> Result<Name, Error> {
        expect!(self.kernel(Command::Share { url: url.0 }), Answer::Name(name) => name)
    }

    pub async fn import(&self, name: Name) -> Result<Ref, Error> {
        self.url(Command::Import { name }).await
    }

    async fn url(&self, command: Command) -> Result<Ref, Error> {
        expect!(self.kernel(command), Answer::Url(token) => Ref(token))
    }
}
