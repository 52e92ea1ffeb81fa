//! What drills and benchmarks share: a network of the chosen programs, the examples' client side, IDs, pacing,
//! percentiles, and probes of the machine.

pub mod examples;
mod ids;
mod priority;
pub mod probe;
mod programs;
pub mod waits;

pub use ids::Ids;
pub use priority::{AsBefore, run_ahead};
pub use programs::Programs;
pub use waits::Waits;
