//! Lets kernels that only make load stand for other machines, with cores and disks of their own.
//!
//! Hundreds of them on one box would otherwise queue at the disk and the cores of the kernel under test, and its
//! bystanders would time that queue.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

use crate::rig::Rig;

/// What a sync takes on a disk of their own. It does not reach the real one.
const SYNC: Duration = Duration::from_micros(200);

pub struct Apart<'a> {
    rig: &'a Rig,
    kernels: Range<usize>,
    cores: CpuSet,
}

impl<'a> Apart<'a> {
    /// `kernels`, which must have been started with faults, get half of the cores. The others and this process share
    /// the rest.
    pub async fn begin(rig: &'a Rig, kernels: Range<usize>) -> Result<Self> {
        let apart = Self { rig, kernels, cores: sched_getaffinity(None)? };
        let cores = listed(&apart.cores);
        let [ours, theirs] = [&cores[..cores.len().div_ceil(2)], &cores[cores.len() / 2..]].map(set_of);
        apart.arrange(&ours, &theirs, true).await?;
        Ok(apart)
    }

    pub async fn end(self) -> Result<()> {
        self.arrange(&self.cores, &self.cores, false).await
    }

    async fn arrange(&self, ours: &CpuSet, theirs: &CpuSet, is_apart: bool) -> Result<()> {
        for disk in self.rig.disks(self.kernels.clone()) {
            disk.set_sync_delay(if is_apart { SYNC } else { Duration::ZERO }).await?;
            disk.set_detached(is_apart).await?;
        }
        for slot in self.rig.network.slots() {
            if let Some(process) = self.rig.network.pid(slot) {
                confine(process, if self.kernels.contains(&slot.kernel) { theirs } else { ours })?;
            }
        }
        confine(std::process::id(), ours)
    }
}

/// Returns `each` cores for each copy of a kernel. This process, and those that it starts, keep to the rest.
pub fn set_aside(each: usize, copies: usize) -> Result<Vec<Vec<usize>>> {
    let cores = listed(&sched_getaffinity(None)?);
    ensure!(
        each * copies < cores.len(),
        "--cores leaves none of this machine's {} for the load",
        cores.len()
    );
    let (aside, rest) = cores.split_at(each * copies);
    confine(std::process::id(), &set_of(rest))?;
    Ok(aside.chunks(each).map(Vec::from).collect())
}

fn listed(cores: &CpuSet) -> Vec<usize> {
    (0..CpuSet::MAX_CPU).filter(|&core| cores.is_set(core)).collect()
}

fn set_of(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    set
}

pub fn confine(process: u32, cores: &CpuSet) -> Result<()> {
    for thread in std::fs::read_dir(format!("/proc/{process}/task"))? {
        match sched_setaffinity(Pid::from_raw(thread?.file_name().to_string_lossy().parse()?), cores) {
            Ok(()) | Err(rustix::io::Errno::SRCH) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}
