//! Starting, stopping and measuring the processes.

use std::process::{Command, ExitStatus};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures::future::{select_ok, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use nix::sys::signal::Signal;
use tokio::time::{sleep, timeout};
use vatkeep_client::Error;

use crate::{Network, Slot, SlotState, Usage};

/// Kernels that start at once. More would only fight for the disk, and hold elections for want of CPU.
const STARTING: usize = 64;
const START_PATIENCE: Duration = Duration::from_secs(120);
const STOP_PATIENCE: Duration = Duration::from_secs(30);
/// A copy that has not answered within this is paused or stuck.
const ANSWER_PATIENCE: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(10);

impl Network {
    /// Starts every slot that is not running, and waits until every kernel answers. Of a kernel that has copies on
    /// other machines, it waits only for those here to open their sockets.
    pub async fn start_all(&self) -> Result<()> {
        self.start_those(|_| true).await
    }

    /// Like [`Network::start_all`], as if the other slots were on other machines.
    pub async fn start_those(&self, is_wanted: impl Fn(&Slot) -> bool + Copy) -> Result<()> {
        let start = |kernel| async move {
            let here = Vec::from_iter(self.copies_here(kernel).into_iter().filter(is_wanted));
            here.iter().filter(|slot| self.pid(**slot).is_none()).try_for_each(|slot| self.start(*slot))?;
            for &slot in &here {
                self.wait_for(&[slot], || async move { self.admin(slot).info().await }).await?;
            }
            if here.len() == self.copies() { self.ready(kernel).await.map(drop) } else { Ok(()) }
        };
        stream::iter(0..self.kernels()).map(start).buffer_unordered(STARTING).try_collect().await
    }

    /// Starts the process and returns at once.
    pub fn start(&self, slot: impl Into<Slot>) -> Result<()> {
        let slot = slot.into();
        let mut state = self.state(slot);
        if state.process.as_mut().is_some_and(|process| process.exit_status().is_none()) {
            bail!("{slot} is already running");
        }
        self.layout.prepare(slot, &state.routes)?;
        let program = state.program.as_ref().unwrap_or(&self.program);
        let mut command = Command::new(&program.path);
        command.args(&program.args).args(&state.args).arg(self.dir(slot));
        state.process = Some(self.group.spawn(&mut command, &self.log(slot))?);
        Ok(())
    }

    /// Waits until the kernel answers its operator, and says which copy leads. Fails if its processes have ended.
    pub async fn ready(&self, kernel: usize) -> Result<Slot> {
        self.wait_for(&self.copies_here(kernel), || self.find_leader(kernel)).await
    }

    /// The copy that leads now, if one on this machine says so promptly.
    pub async fn leader(&self, kernel: usize) -> Option<Slot> {
        self.find_leader(kernel).await.ok()
    }

    async fn find_leader(&self, kernel: usize) -> Result<Slot> {
        let here = self.copies_here(kernel);
        anyhow::ensure!(!here.is_empty(), "kernel {kernel} is not on this machine");
        let ask = |slot: Slot| Box::pin(async move { self.admin(slot).status().await.map(|_| slot) });
        let answer: Result<_, Error> =
            timeout(ANSWER_PATIENCE, select_ok(here.into_iter().map(ask))).await.context("no answer")?;
        Ok(answer?.0)
    }

    async fn wait_for<T, E: Into<anyhow::Error>, F: Future<Output = Result<T, E>>>(
        &self,
        slots: &[Slot],
        ask: impl Fn() -> F,
    ) -> Result<T> {
        let deadline = Instant::now() + START_PATIENCE;
        loop {
            let error = match timeout(START_PATIENCE, ask()).await {
                Ok(Ok(answer)) => return Ok(answer),
                Ok(Err(error)) => error.into(),
                Err(late) => late.into(),
            };
            if Instant::now() > deadline || slots.iter().all(|&slot| self.pid(slot).is_none()) {
                let tell = |&slot: &Slot| {
                    let ended = self
                        .exit_status(slot)
                        .map(|status| format!(" ended ({status}) and"))
                        .unwrap_or_default();
                    format!("\n{slot}{ended} logged:\n{}", self.log_tail(slot))
                };
                bail!("a kernel did not come up: {error:#}{}", slots.iter().map(tell).collect::<String>());
            }
            sleep(POLL).await;
        }
    }

    /// SIGKILL. The process is gone on return.
    pub fn kill(&self, slot: impl Into<Slot>) {
        let mut state = self.state(slot);
        state.earlier = Usage { rss_bytes: 0, ..state.usage() };
        state.process = None;
    }

    /// SIGTERM, then waits for the process to end.
    pub async fn stop(&self, slot: impl Into<Slot>) -> Result<ExitStatus> {
        let slot = slot.into();
        anyhow::ensure!(self.state(slot).process.is_some(), "{slot} is not running");
        let used = Usage { rss_bytes: 0, ..self.usage(slot) };
        self.signal(slot, Signal::SIGTERM);
        self.resume(slot);
        let deadline = Instant::now() + STOP_PATIENCE;
        while self.pid(slot).is_some() && Instant::now() < deadline {
            sleep(POLL).await;
        }
        let status = self.exit_status(slot);
        self.kill(slot);
        self.state(slot).earlier = used;
        status.with_context(|| format!("{slot} ignored SIGTERM for {STOP_PATIENCE:?}, and was killed"))
    }

    pub async fn stop_all(&self) -> Result<()> {
        let running = self.slots().into_iter().filter(|&slot| self.pid(slot).is_some());
        try_join_all(running.map(|slot| self.stop(slot))).await.map(drop)
    }

    /// Returns once it has stopped. One thread takes the signal, and the others run on until that one has had a core.
    pub fn pause(&self, slot: impl Into<Slot>) {
        let slot = slot.into();
        self.signal(slot, Signal::SIGSTOP);
        // Another caller may resume it meanwhile.
        for _ in (0..2000).take_while(|_| self.pid(slot).is_some_and(has_running_thread)) {
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
    }

    pub fn resume(&self, slot: impl Into<Slot>) {
        self.signal(slot, Signal::SIGCONT);
    }

    /// SIGHUP, on which a kernel reads its roster and key again.
    pub fn reload(&self, slot: impl Into<Slot>) {
        self.signal(slot, Signal::SIGHUP);
    }

    fn signal(&self, slot: impl Into<Slot>, signal: Signal) {
        if let Some(process) = &mut self.state(slot).process {
            process.signal(signal);
        }
    }

    /// `None` unless it is running or paused.
    pub fn pid(&self, slot: impl Into<Slot>) -> Option<u32> {
        let mut state = self.state(slot);
        let process = state.process.as_mut()?;
        process.exit_status().is_none().then(|| process.id())
    }

    /// How the process ended, if it did so by itself.
    pub fn exit_status(&self, slot: impl Into<Slot>) -> Option<ExitStatus> {
        self.state(slot).process.as_mut()?.exit_status()
    }

    /// Over the slot's present process and those that were killed or stopped before it.
    pub fn usage(&self, slot: impl Into<Slot>) -> Usage {
        self.state(slot).usage()
    }
}

impl SlotState {
    fn usage(&mut self) -> Usage {
        self.earlier.then(self.process.as_mut().and_then(|process| process.usage()).unwrap_or_default())
    }
}

/// One that waits for a disk does not count, since it stops before it runs any more of the program.
fn has_running_thread(pid: u32) -> bool {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let mut states = threads.filter_map(|it| std::fs::read_to_string(it.path().join("status")).ok());
    states.any(|it| it.contains("State:\tR") || it.contains("State:\tS"))
}
