//! What kernels say to each other and to their stores. Each message's rules are written beside its type.

mod entry;
mod ids;
pub mod reconcile;
pub mod record;
mod session;
pub mod trace;

pub use entry::{Entry, Export, Passed, Payload, Question, Receipt, Reference, ReplyTo, Target};
pub use ids::{Incarnation, KernelId, Name, ParseIdError, Tag, Token};
pub use session::{Ack, Batch, Hello, Mark};

/// The version of everything sent between kernels.
pub const PROTOCOL_VERSION: u16 = 1;
