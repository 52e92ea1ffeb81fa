//! An independent check of `docs/promises.md`, from outside real kernel processes.
//!
//! A [`storm`] runs random load and faults, and only records; [`judge`] then reads the record. A [`trade`] does the
//! same for money, through restores and an operator's chores. A story stages one promise that needs an operator or an exact
//! moment. None uses the simulator, the drill or the client library's calls, so a mistake that those share with the kernel does not hide here.

pub mod aged;
mod directory;
mod follower;
mod ids;
pub mod judge;
pub mod lateness;
pub mod record;
mod site;
pub mod stories;
pub mod storm;
mod stream;
pub mod trade;
mod verdict;

pub use verdict::{Promise, Verdict};
