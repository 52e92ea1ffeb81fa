//! What kernels say to each other and to their stores. Each message's rules are written beside its type.

mod bounded;
mod entry;
mod ids;
mod protocol;
pub mod reconcile;
pub mod record;
mod session;
pub mod trace;

pub use entry::{Canvass, Entry, Export, Passed, Payload, Question, Receipt, Reference, ReplyTo, Target};
pub use ids::{Incarnation, KernelId, Name, ParseIdError, Tag, Token};
pub use protocol::Protocol;
pub use session::{Ack, Batch, Contest, Hello, Mark, Retirement};
