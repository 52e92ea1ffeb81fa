//! Clients and proxies stand for other machines, so they should not wait for a core behind the kernels under test.
//!
//! A low nice value gives a thread a large share, but when it wakes it still waits out the slice of the one that runs.
//! From Linux 6.12, a thread that asks for a shorter slice goes first.

use std::{ffi::OsString, io, os::unix::process::CommandExt, path::Path, process::Command, sync::OnceLock};

use anyhow::{Context, Result};
use rustix::process::{getpriority_process, setpriority_process};
use vatkeep_local::Program;

const NICE: i32 = -20;
/// The least that Linux allows.
const SHORT_SLICE_NS: u64 = 100_000;
const USUAL_SLICE_NS: u64 = 0;

/// The nice value from before [`run_ahead`], if that changed it.
static BEFORE: OnceLock<i32> = OnceLock::new();

#[cfg(target_os = "linux")]
fn set_slice(nice: i32, slice_ns: u64) {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: 0,
        sched_nice: nice,
        sched_priority: 0,
        sched_runtime: slice_ns,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the call only reads the attributes, which give their own size.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}

#[cfg(not(target_os = "linux"))]
fn set_slice(_: i32, _: u64) {}

fn schedule(nice: i32, slice_ns: u64) -> io::Result<()> {
    setpriority_process(None, nice)?;
    set_slice(nice, slice_ns);
    Ok(())
}

/// Raises the priority of this thread and of those that it goes on to start, if the system allows that.
pub fn run_ahead() {
    if let Ok(before) = getpriority_process(None)
        && before > NICE
        && schedule(NICE, SHORT_SLICE_NS).is_ok()
    {
        BEFORE.get_or_init(|| before);
    }
}

/// A process inherits both the nice value and the slice, so kernels are started by way of this.
#[derive(clap::Args)]
pub struct AsBefore {
    #[arg(allow_negative_numbers = true)]
    nice: i32,
    program: OsString,
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    args: Vec<OsString>,
}

impl AsBefore {
    /// Returns only if it fails.
    pub fn run(self) -> Result<()> {
        schedule(self.nice, USUAL_SLICE_NS)?;
        let error = Command::new(&self.program).args(self.args).exec();
        Err(error).with_context(|| format!("cannot start {}", self.program.display()))
    }
}

/// The `kernel` subcommand of a `vatkeep-lab` program, at the priority that we began with.
pub(crate) fn kernel(path: &Path) -> Result<Program> {
    let Some(before) = BEFORE.get() else { return Ok(Program::new(path, &["kernel"])) };
    let args = vec!["as-before".into(), before.to_string().into(), path.into(), "kernel".into()];
    Ok(Program { path: std::env::current_exe()?, args })
}
