//! What drills and benchmarks share: IDs, percentiles, and the choice of what is run.

mod ids;
mod priority;
mod programs;
mod waits;

pub use ids::Ids;
pub use priority::run_ahead;
pub use programs::Programs;
pub use waits::Waits;
