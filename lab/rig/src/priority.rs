//! Clients and proxies stand for other machines, so they should not wait for a core behind the kernels under test.

use std::{path::Path, sync::OnceLock};

use rustix::process::{getpriority_process, setpriority_process};
use vatkeep_local::Program;

const NICE: i32 = -20;

/// The nice value from before [`run_ahead`], if that changed it.
static BEFORE: OnceLock<i32> = OnceLock::new();

/// Raises the priority of this thread and of those that it goes on to start, if the system allows that.
pub fn run_ahead() {
    if let Ok(before) = getpriority_process(None)
        && before > NICE
        && setpriority_process(None, NICE).is_ok()
    {
        BEFORE.get_or_init(|| before);
    }
}

/// The `kernel` subcommand of a `vatkeep-lab` program, at the priority that we began with.
pub(crate) fn kernel(path: &Path) -> Program {
    let Some(before) = BEFORE.get() else { return Program::new(path, &["kernel"]) };
    let args = vec!["-n".into(), (before - NICE).to_string().into(), path.into(), "kernel".into()];
    Program { path: "nice".into(), args }
}
