//! What drills and benchmarks share: IDs, percentiles, and the choice of what is run.

mod ids;
mod programs;
mod waits;

pub use ids::Ids;
pub use programs::Programs;
pub use waits::Waits;
