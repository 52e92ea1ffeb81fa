//! Compiling in a child process, with limits of its own.
//!
//! Some small, valid modules take Cranelift gigabytes or hours, and no look at a module tells them all. A failed allocation
//! ends its process, so that must not be the kernel's. The child is the running program again: it reads a module, and
//! writes its native code or what is wrong with it.

use std::io::{self, Read, Write};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Command, Output, Stdio, exit};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};

use crate::compiler::native_code;

const MAX_MEMORY_MIB: u64 = 1024;
const MAX_CPU_S: u64 = 120;
/// This is the running program even if its file has been replaced.
const PROGRAM: &str = "/proc/self/exe";
const NAME: &str = "vatkeep-compiler";
/// The child's status after it has said what is wrong with the module.
const REFUSED: i32 = 65;
/// The size of the pool on which wasmtime compiles.
const THREADS: &str = "RAYON_NUM_THREADS";

static IS_IN_USE: AtomicBool = AtomicBool::new(false);

/// Has this program compile each module in a child process. Call it first in `main`: in such a child it does not return.
pub fn compile_in_children() {
    if std::env::args_os().next().is_some_and(|name| name == NAME) {
        let (status, said) = serve().map_or_else(|why| (REFUSED, why.into_bytes()), |code| (0, code));
        let written = io::stdout().write_all(&said).and_then(|()| io::stdout().flush());
        exit(if written.is_ok() { status } else { 1 });
    }
    IS_IN_USE.store(true, Relaxed);
}

pub(crate) fn is_in_use() -> bool {
    IS_IN_USE.load(Relaxed)
}

/// Fails if no child could ever be started.
pub(crate) fn check() -> Result<(), String> {
    let failed = |error| format!("a kernel needs /proc, to start its compiler as {PROGRAM}: {error}");
    let program = std::fs::read_link(PROGRAM).map_err(failed)?;
    if run(b"", 1).is_ok_and(|output| output.status.code().is_some_and(|code| code != REFUSED)) {
        return Err(format!(
            "a kernel runs itself as its compiler, but this process's program is {}; start it directly",
            program.display()
        ));
    }
    Ok(())
}

fn serve() -> Result<Vec<u8>, String> {
    let failed = |error: io::Error| format!("the compiler could not start: {error}");
    for (resource, most) in
        [(Resource::Data, MAX_MEMORY_MIB << 20), (Resource::Cpu, MAX_CPU_S), (Resource::Core, 0)]
    {
        let most = Some(getrlimit(resource).current.map_or(most, |current| current.min(most)));
        setrlimit(resource, Rlimit { current: most, maximum: most }).map_err(|error| failed(error.into()))?;
    }
    let mut module = Vec::new();
    io::stdin().read_to_end(&mut module).map_err(failed)?;
    // An empty one is only `check`, which must get its refusal.
    if !module.is_empty() {
        crate::scarcity::give_way();
    }
    native_code(&module, std::env::var(THREADS).is_ok_and(|threads| threads != "1"))
}

fn run(module: &[u8], threads: u64) -> io::Result<Output> {
    let mut command = Command::new(PROGRAM);
    command.env(THREADS, threads.to_string());
    let mut child =
        command.arg0(NAME).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    // It writes nothing until it has read all. If it has ended, its status says why.
    _ = child.stdin.take().expect("it was piped").write_all(module);
    child.wait_with_output()
}

pub(crate) fn compile(module: &[u8], threads: u64) -> Result<Vec<u8>, String> {
    let output = run(module, threads).map_err(|error| format!("cannot run the compiler: {error}"))?;
    let complaint =
        String::from_utf8_lossy(&output.stderr).trim().lines().next().map(|line| format!(" ({line})"));
    match output.status.code() {
        Some(0) => Ok(output.stdout),
        Some(REFUSED) => Err(String::from_utf8_lossy(&output.stdout).into_owned()),
        // Threads share the limit on memory, and whether a module fits must not depend on the cores. The limit on time kills.
        _ if threads > 1 && output.status.signal() != Some(Signal::KILL.as_raw()) => compile(module, 1),
        _ => Err(format!(
            "its compiler ended with {}{}; a module may take {MAX_MEMORY_MIB} MiB of memory and {MAX_CPU_S} s to compile",
            output.status,
            complaint.unwrap_or_default()
        )),
    }
}
