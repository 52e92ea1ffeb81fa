//! Load control: when a queue is overloaded, and whose requests are then let in.
//!
//! [`Pressure`] tells overload from a burst, at the door, at a vat and at an outbox. While the door's says overload, the
//! gateway lets requests in by a [`Quota`]. What passes it is judged once more at the door, by the [`crate::policy`].
//! What has been let in is ordered by the [scheduler](crate::schedule). All their numbers are in [`tuning`].

mod delay;
mod gauge;
mod pressure;
mod quota;
pub(crate) mod tuning;

pub(crate) use delay::Delay;
pub(crate) use gauge::Gauge;
pub use gauge::ThreadTime;
pub(crate) use pressure::{OutboxPressure, Pressure};
pub use quota::{Level, Quota, Weight};
