//! What a kernel's gateway and its clients agree on. `docs/reference/clients.md` describes the same formats for other
//! languages.

pub mod admin;
pub mod blocking;
mod error;
pub mod node;
pub mod operators;
pub mod stream;
pub mod timeline;
pub mod transcode;
mod value;

pub use error::{Code, Error};
pub use value::{Bytes, Json, Ref};
pub use vatkeep_abi::Effect;

/// A capability URL is a kernel's address, this, and a token.
pub const REFS_PATH: &str = "/v1/refs/";
/// The most bytes in an HTTP request's body or in one request line of a stream.
pub const MAX_REQUEST_BYTES: usize = 4 << 20;
/// How deeply arrays and objects may nest in arguments, the argument list included.
pub const MAX_DEPTH: usize = 64;
