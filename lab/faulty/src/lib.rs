//! `vatkeep-lab kernel`: the shipped node, on a real disk that can be made to misbehave.
//!
//! Without `--faults` it is exactly `vatkeep run`. With it, a [`Control`] reaches the disk through a socket in the
//! kernel's own directory, which only its owner can enter.

mod control;
mod disk;

use std::{ffi::OsString, path::PathBuf, sync::Arc, time::Duration};

use anyhow::Result;
pub use control::Control;
pub use disk::Counts;
use disk::FaultyDisk;
use vatkeep_node::Dir;
use vatkeep_store::RealDisk;

/// How a kernel's disk behaves from the moment that it starts.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Default, clap::Args)]
pub struct Faults {
    /// Remember what unsynced writes replaced, so that power can be lost. Adds a read to each write.
    #[arg(long, requires = "faults")]
    pub power_loss: bool,
    /// Microseconds to add to each sync.
    #[arg(long, default_value_t, requires = "faults")]
    pub sync_delay_us: u64,
    /// Fail writes that need new space.
    #[arg(long, requires = "faults")]
    pub full: bool,
}

impl Faults {
    /// What goes between `kernel` and the directory.
    pub fn args(self) -> Vec<OsString> {
        let mut args = vec!["--faults".into(), format!("--sync-delay-us={}", self.sync_delay_us).into()];
        args.extend(self.power_loss.then(|| "--power-loss".into()));
        args.extend(self.full.then(|| "--full".into()));
        args
    }
}

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Wrap the disk, and take orders for it on `faults.sock` in the directory.
    #[arg(long)]
    faults: bool,
    #[command(flatten)]
    at_start: Faults,
    /// The kernel's directory.
    dir: PathBuf,
}

pub fn run(args: Args) -> Result<()> {
    let dir = Dir::new(args.dir);
    if !args.faults {
        return vatkeep_node::run(&dir);
    }
    let disk =
        Arc::new(FaultyDisk::new(Box::new(RealDisk::open(dir.store_path())?), args.at_start.power_loss));
    disk.set_sync_delay(Duration::from_micros(args.at_start.sync_delay_us));
    disk.set_full(args.at_start.full);
    control::serve(dir.path(), disk.clone())?;
    vatkeep_node::run_on(&dir, disk)
}
