//! One connection between two kernels, with no I/O, clock or threads: frames, credit and heartbeats.
//!
//! A link knows nothing of what entries mean. Whatever depends on a kernel's state reaches it only as a
//! [`Durable`] value, which only a [`Gate`] makes.

mod credit;
mod frame;
mod gate;
mod pulse;
mod round_trip;
mod session;
mod settings;
mod throughput;

pub use credit::Pool;
pub use frame::{Decoder, Frame, Greeting, PREFACE, Serial, Violation};
pub use gate::{Durable, Gate, Held, Message};
pub use pulse::{Expired, Interest};
pub use session::{Event, Link};
pub use settings::Settings;
pub use throughput::Throughput;

/// One connection. An engine never uses a number twice.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Debug)]
pub struct ConnId(pub u64);
