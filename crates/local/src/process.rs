//! Child processes that cannot outlive their parent.
//!
//! Every child joins the process group of a watchdog, a shell that waits on a pipe from us and then kills its
//! group. The pipe closes however we end, and the kill reaches paused children too. A child is signalled only
//! before it has been reaped, so its ID is never another process's.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use nix::sys::signal::{self, Signal};
use nix::unistd::Pid;

/// Its children die when it is dropped, or when this process ends for any reason.
pub struct Group {
    watchdog: Child,
}

impl Group {
    pub fn new() -> Result<Self> {
        // A group with a paused member is sent SIGHUP when its parent dies.
        let watchdog = Command::new("/bin/sh")
            .args(["-c", "trap '' HUP INT TERM; read -r _; kill -s KILL 0"])
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()
            .context("cannot start /bin/sh")?;
        Ok(Self { watchdog })
    }

    /// Starts `command` with its output appended to `log`.
    pub fn spawn(&self, command: &mut Command, log: &Path) -> Result<Process> {
        let output = File::options().create(true).append(true).open(log);
        let output = output.with_context(|| format!("cannot write {}", log.display()))?;
        command.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output);
        let child = command.process_group(self.watchdog.id().cast_signed()).spawn();
        Ok(Process(child.with_context(|| format!("cannot start {}", command.get_program().display()))?))
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        // Waiting closes the pipe first.
        let _ = self.watchdog.wait();
    }
}

/// What a process has used.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Default)]
pub struct Usage {
    pub rss_bytes: u64,
    pub peak_rss_bytes: u64,
    /// User and system time, over all threads.
    pub cpu: Duration,
}

impl Usage {
    /// The usage of a process and of the one that replaced it.
    pub(crate) fn then(self, next: Self) -> Self {
        Self {
            rss_bytes: next.rss_bytes,
            peak_rss_bytes: self.peak_rss_bytes.max(next.peak_rss_bytes),
            cpu: self.cpu + next.cpu,
        }
    }
}

/// Killed and reaped when dropped.
pub struct Process(Child);

impl Process {
    pub fn id(&self) -> u32 {
        self.0.id()
    }

    /// How it ended, if it has.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().ok().flatten()
    }

    pub fn signal(&mut self, signal: Signal) {
        if self.exit_status().is_none() {
            let _ = signal::kill(self.pid(), signal);
        }
    }

    /// `None` once it has ended.
    pub fn usage(&mut self) -> Option<Usage> {
        if self.exit_status().is_some() {
            return None;
        }
        let status = fs::read_to_string(format!("/proc/{}/status", self.id())).ok()?;
        let bytes = |key: &str| {
            let kib = status.lines().find_map(|line| line.strip_prefix(key))?.trim().strip_suffix(" kB")?;
            Some(kib.parse::<u64>().ok()? * 1024)
        };
        let cpu = nix::time::clock_getcpuclockid(self.pid()).ok()?.now().ok()?.into();
        Some(Usage { rss_bytes: bytes("VmRSS:")?, peak_rss_bytes: bytes("VmHWM:")?, cpu })
    }

    fn pid(&self) -> Pid {
        Pid::from_raw(self.id().cast_signed())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
