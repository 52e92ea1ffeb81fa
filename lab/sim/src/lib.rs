//! The deterministic simulator. It runs the shipped kernel, engine, link and store on a seeded clock, network and
//! disk, with native vats that report to an all-seeing oracle.
//!
//! [`run`] is `vatkeep-lab sim`. Scenario tests drive a [`World`] by hand, under the same oracle.

mod oracle;
mod random;
mod runner;
mod stage;
mod vat;
mod watchdog;
mod world;

pub use oracle::{Id, Vat};
pub use random::{
    FIRST_CRAMPED_SEED, FIRST_HASTY_SEED, FIRST_PACED_SEED, FIRST_SEED_WITH_BATCHES, FIRST_SEED_WITH_CORES,
    FIRST_WIDE_SEED,
};
pub use runner::{Args, Report, run, run_seed, run_seeds};
pub use stage::Counters;
pub use vat::{Answer, Crank, Finish, Ref, Task, till};
pub use world::{Backup, Restore, Setup, Url, World, batch, encode, export_of, kernel_id};
