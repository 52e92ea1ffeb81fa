//! What the gateway needs from the node that owns it.

use std::{io, net::IpAddr, pin::Pin, vec};

use tokio::{io::DuplexStream, net::UnixStream};
use vatkeep_api::node::{NodeAnswer, NodeCommand};
use vatkeep_kernel::{Request, RequestId, admin::AdminError};
use vatkeep_wire::Token;

use crate::{Console, Metrics};

pub type BoxFuture<T> = Pin<Box<dyn Future<Output = T> + Send>>;

/// None of these may block.
pub trait Backend: Send + Sync + 'static {
    /// Passes inputs to the kernel, in order. While the role is [`Role::Serving`], each request must get its
    /// [`crate::Port::reply`] or be cancelled; at other times a batch may be dropped. The gateway bounds the batches
    /// that have not been consumed, so they may wait in an unbounded queue.
    fn submit(&self, batch: Batch);

    /// Whether a kernel is running, and one of these is a live URL of its.
    fn knows_any(&self, tokens: Vec<Token>) -> BoxFuture<bool>;

    /// What keeps a running kernel from running new calls, besides its mode. With `probe`, it also writes to its store,
    /// so that the next reply waits for a disk that has failed while it was idle.
    fn hindrance(&self, probe: bool) -> BoxFuture<Option<String>>;

    /// A connection to the client port of the copy that leads, for the client at this address.
    fn reach_leader(&self, _client: IpAddr) -> BoxFuture<Option<DuplexStream>> {
        Box::pin(async { None })
    }

    fn admin(&self, command: NodeCommand) -> BoxFuture<Result<NodeAnswer, AdminError>>;

    /// Serves a connection to the admin socket.
    fn serve_owner(&self, console: Console, mut socket: UnixStream) -> BoxFuture<io::Result<()>> {
        Box::pin(async move {
            loop {
                let request = Console::next_request(&mut socket, vatkeep_api::admin::MAX_FRAME_BYTES).await?;
                console.respond("the owner", false, request, &mut socket).await?;
            }
        })
    }

    /// Says who makes these claims and when, and signs them.
    fn sign(&self, claims: serde_json::Value) -> BoxFuture<String>;

    fn exports_spans(&self) -> bool {
        false
    }

    fn export_span(&self, _span: crate::Span) {}

    /// If so, the client port serves no metrics.
    fn has_monitor_port(&self) -> bool {
        false
    }

    /// Adds the node's own metrics to a scrape. The gateway adds the kernel's, the links' and its own.
    fn metrics(&self, metrics: &mut Metrics);
}

#[derive(Debug)]
pub enum Input {
    Request(RequestId, Request),
    /// It may name a request that has had its reply.
    Cancel(RequestId),
}

pub struct Batch {
    pub order: crate::Order,
    pub(crate) inputs: Vec<Input>,
    pub(crate) _charges: crate::session::Untaken,
}

impl IntoIterator for Batch {
    type Item = Input;
    type IntoIter = vec::IntoIter<Input>;

    fn into_iter(self) -> Self::IntoIter {
        self.inputs.into_iter()
    }
}

#[derive(Clone, PartialEq, Eq, Debug)]
pub enum Role {
    /// A kernel is taking requests. A fenced kernel is still serving: it gives its own refusals.
    Serving,
    /// `leader` is its client address, as `http://HOST:PORT` or `https://HOST:PORT`.
    Follower { leader: Option<String> },
    /// The reason is shown to clients.
    Unavailable(String),
}
