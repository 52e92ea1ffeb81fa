//! The Rust client for Vatkeep. It needs a Tokio runtime.
//!
//! ```no_run
//! # async fn example(url: &str) -> Result<(), vatkeep_client::Error> {
//! use vatkeep_client::Client;
//!
//! let (client, account) = Client::for_url(url)?;
//! let balance: u128 = client.call(account, "balance", &()).await?;
//! # Ok(()) }
//! ```
//!
//! [`Client`] retries under an idempotency key until it knows a call's outcome, and finds a kernel's leader among
//! its copies. [`Client::attempt`] and [`Connection`] try once. [`Admin`] gives an operator's commands.

// An error is an ordinary outcome here, and is moved once, so boxing it would only add an allocation.
#![allow(clippy::result_large_err)]

mod address;
mod admin;
mod ages;
mod client;
mod connection;
pub mod cores;
mod dial;
mod holding;
mod leader;
pub mod payments;
mod request;
mod retries;
pub mod settlement;

pub use address::Address;
pub use admin::{Admin, Dial, Dialling, Exchange};
pub use ages::new_key;
pub use client::{Client, Options};
pub use connection::{Answer, Connection};
pub use dial::Trust;
pub use request::{Reply, Request};
pub use vatkeep_api::{Bytes, Code, Effect, Error, Json, Ref, node, stream::Restored};
pub use vatkeep_requests::admin as kernel;
