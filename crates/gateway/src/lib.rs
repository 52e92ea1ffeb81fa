//! A kernel's front door: the client port (HTTP, the stream form, health and metrics) and the admin socket.
//!
//! The gateway runs on its owner's Tokio runtime, with no thread of its own and no timer while idle. It passes
//! requests to a [`Backend`] and takes the replies through a [`Port`]. It keeps nothing durable and decides no
//! outcome. When it has no room itself it stops reading, and it refuses only for a kernel that says it is overloaded.

// An error is an ordinary outcome here, and is moved once, so boxing it would only add an allocation.
#![allow(clippy::result_large_err)]

mod admin;
mod admission;
mod answer;
mod backend;
mod console;
mod glance;
mod health;
mod http;
mod listen;
mod lobby;
mod manners;
mod metrics;
mod monitor;
mod order;
mod patience;
mod places;
mod port;
mod proofs;
mod relay;
mod requests;
mod restored;
mod roaming;
mod server;
mod session;
mod stream;
mod throttle;
mod traces;
mod unfinished;
mod uploads;

pub use backend::{Backend, Batch, BoxFuture, Input, Role};
pub use console::Console;
pub use listen::listen;
pub use metrics::{Family, Metrics};
pub use order::Order;
pub use port::Port;
pub use server::{BindError, Config, Gateway, Limits};
pub use traces::Span;
pub use vatkeep_api::node;
