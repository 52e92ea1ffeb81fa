//! Load control: when a queue is overloaded, and whose requests are then let in.
//!
//! [`Pressure`] is the measure of delay, at the door, at a vat and at an outbox. While the door's says overload, the
//! gateway lets requests in by a [`Quota`]. What passes it is judged once more at the door, by the [`crate::policy`].

mod gauge;
mod pressure;
mod quota;
pub(crate) mod tuning;

pub(crate) use gauge::Gauge;
pub use gauge::ThreadTime;
pub(crate) use pressure::{OutboxPressure, Pressure};
pub use quota::{Level, Quota, Weight};
