//! Load control: when a queue is overloaded, and whose requests are then let in.

mod gauge;
mod quota;
mod tuning;

pub(crate) use gauge::Gauge;
pub use gauge::ThreadTime;
pub use quota::{Level, Quota, Weight};
