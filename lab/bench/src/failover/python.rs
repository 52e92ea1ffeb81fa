//! Swaps through the shipped Python client, one after another, at one kernel's escrows.

use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::Command;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::bank::Bank;
use crate::rig::Rig;
use crate::waits::ms_since;

const GAP: Duration = Duration::from_millis(2);
const IN_THE_SOURCE_TREE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/python/src");

pub struct Python {
    stopped: Arc<AtomicBool>,
    task: JoinHandle<Result<Vec<(Instant, f64)>>>,
}

impl Python {
    pub fn start(rig: &Rig, bank: &Arc<Bank>, kernel: usize, package: Option<&Path>) -> Result<Self> {
        let addresses =
            rig.slots(kernel).map(|slot| format!("http://{}", rig.network.addresses(slot).client));
        let mut command = Command::new("python3");
        command.args(["-B", "-c", include_str!("settle.py")]).args(addresses).kill_on_drop(true);
        command.env("PYTHONPATH", package.unwrap_or(Path::new(IN_THE_SOURCE_TREE)));
        let mut child =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().context("cannot run python3")?;
        let (bank, stopped) = (bank.clone(), Arc::new(AtomicBool::new(false)));
        let stop = stopped.clone();
        let task = tokio::spawn(async move {
            let (mut input, output) = child.stdin.take().zip(child.stdout.take()).expect("both are pipes");
            let (mut answers, mut rng, mut swaps) =
                (BufReader::new(output).lines(), SmallRng::seed_from_u64(1), vec![]);
            while !stop.load(Relaxed) {
                let began = Instant::now();
                let call = async |line: String| {
                    input.write_all(format!("{line}\n").as_bytes()).await?;
                    answers.next_line().await?.context("the Python client failed; see --python-client")
                };
                bank.settle_elsewhere(&mut rng, kernel, call).await?;
                swaps.push((began, ms_since(began)));
                sleep(GAP).await;
            }
            child.kill().await?;
            Ok(swaps)
        });
        Ok(Self { stopped, task })
    }

    /// Returns when each swap began, and its wait in milliseconds.
    pub async fn stop(self) -> Result<Vec<(Instant, f64)>> {
        self.stopped.store(true, Relaxed);
        self.task.await?
    }
}
