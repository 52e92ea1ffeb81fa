//! `up`: a whole network on this machine, until Ctrl-C.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use vatkeep_client::Ref;
use vatkeep_local::{Network, Options, Program, Slot};

use crate::example::{BANKS, DIRECTORY_KERNEL, ESCROW_KERNEL, Example, KERNELS, TOO_FEW};
use crate::operator::Global;
use crate::output::{cells, print_json, say, with_progress};
use crate::{bank, files, shutdown};

const LISTED_SLOTS: usize = 12;

#[derive(clap::Args)]
pub struct Up {
    /// Where the kernels' directories go. A network that is already there starts again with its state
    #[arg(default_value = "net", value_name = "DIRECTORY")]
    root: PathBuf,
    /// Default: as many as are there, or else 3, and with --example 4
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1000))]
    kernels: Option<u16>,
    /// Copies of each kernel: 1 to 4
    #[arg(long, default_value_t = 1, value_name = "N")]
    copies: usize,
    /// Deploy an escrow on k0, ledgers on k1 and k2 and their directory on k3, and write their URLs to DIRECTORY/example.env
    #[arg(long)]
    example: bool,
    /// Deploy a hub on k0, three banks on k1 to k3 and their directory on k4 from DIRECTORY/network.toml, and write their URLs to DIRECTORY/banks.env
    #[arg(long, conflicts_with_all = ["example", "kernels"])]
    banks: bool,
    /// With --banks: how many hubs make the scheme. The others are on k5 and so on, and the banks send through them in turn
    #[arg(long, requires = "banks", value_name = "N", value_parser = clap::value_parser!(u16).range(1..=64))]
    hubs: Option<u16>,
}

impl Up {
    pub async fn run(self, global: &Global) -> Result<()> {
        let usual =
            if self.banks { bank::example::KERNELS } else { DIRECTORY_KERNEL + usize::from(self.example) };
        let stored = Network::kernels_in(&self.root)?;
        let with_hubs = self.hubs.map(|hubs| usual + usize::from(hubs) - 1);
        let kernels = self.kernels.map(usize::from).or(with_hubs).or(stored).unwrap_or(usual);
        // Earlier releases made it on three, and those still start.
        ensure!(!self.example || kernels >= KERNELS || stored.is_some(), "{TOO_FEW}");
        ensure!(
            !self.banks
                || kernels == usual
                || kernels > usual && (stored.is_none() || self.root.join("network.toml").exists()),
            "--banks needs a directory of its own"
        );
        let stop = shutdown()?;
        let options = Options::new(Program::this("run")?, kernels);
        let network =
            Network::create(Options { copies: self.copies, dir: Some(self.root.clone()), ..options })?;
        let serve = async {
            self.start(&network, global).await?;
            watch(&network).await
        };
        let served = tokio::select! {
            failure = serve => failure,
            () = stop => Ok(()),
        };
        network.stop_all().await?;
        served
    }

    async fn start(&self, network: &Network, global: &Global) -> Result<()> {
        let began = Instant::now();
        let slots = network.slots();
        let running = || slots.iter().filter(|slot| network.pid(**slot).is_some()).count();
        with_progress(network.start_all(), async || {
            format!("{} of {} processes started", running(), slots.len())
        })
        .await?;
        let env = self.root.join("example.env");
        let mut example = recorded(&env).filter(|_| BANKS.iter().all(|&bank| bank < network.kernels()));
        if self.example {
            match Example::install(network).await {
                Ok(installed) => example = Some(installed),
                // Its vats may be another release's, and only a network that runs can upgrade them.
                Err(error) if example.is_some() => eprintln!("The example is left as it was: {error:#}"),
                Err(error) => return Err(error).context("cannot install the example"),
            }
        }
        // The ports may differ at each start.
        if let Some(example) = example {
            files::write_secret(&env, &variables(network, &example))?;
        }
        let env = if self.banks { self.root.join("banks.env") } else { env };
        if self.banks {
            if !env.try_exists()? {
                bank::example::install(network, global).await.context("cannot install the banks")?;
            }
            files::write_secret(&env, &bank::example::variables(network).await?)?;
        }

        let dir = |slot: Slot| self.root.join(network.dir(slot).file_name().unwrap_or_default());
        let address = |slot: Slot| format!("http://{}", network.addresses(slot).client);
        if global.json {
            let row = |&slot: &Slot| json!({ "id": network.id(slot.kernel), "dir": dir(slot), "clients": address(slot), "pid": network.pid(slot) });
            return print_json(&json!({ "kernels": slots.iter().map(row).collect::<Vec<_>>() }));
        }
        let shown: Vec<_> = slots.iter().take(LISTED_SLOTS).map(|&slot| (dir(slot), address(slot))).collect();
        global
            .output()
            .rows(&["DIRECTORY", "CLIENTS"], &shown, |(dir, address)| cells![dir.display(), address])?;
        if slots.len() > shown.len() {
            say!("and {} more", slots.len() - shown.len())?;
        }
        eprintln!("\nTry `vatkeep -d {} status`. Ctrl-C stops everything.", shown[0].0.display());
        if self.example || self.banks {
            eprintln!("For the example's URLs, run `. {}`.", env.display());
        }
        Ok(say!("Ready in {:.1} s.", began.elapsed().as_secs_f64())?)
    }
}

fn variables(network: &Network, example: &Example) -> String {
    let url =
        |kernel: usize, target: Ref| target.url(format_args!("http://{}", network.addresses(kernel).client));
    let variables = [
        ("ESCROW", url(ESCROW_KERNEL, example.escrow)),
        ("TELLER_A", url(ESCROW_KERNEL, example.tellers[0])),
        ("TELLER_B", url(ESCROW_KERNEL, example.tellers[1])),
        ("LEDGER_A", url(BANKS[0], example.ledgers[0])),
        ("LEDGER_B", url(BANKS[1], example.ledgers[1])),
    ];
    variables.map(|(name, url)| format!("export {name}={url}\n")).concat()
}

/// What an earlier start wrote with [`variables`].
fn recorded(env: &Path) -> Option<Example> {
    let text = std::fs::read_to_string(env).ok()?;
    let get = |name: &str| {
        let prefix = format!("export {name}=");
        text.lines().find_map(|line| line.strip_prefix(&prefix))?.parse().ok()
    };
    Some(Example {
        escrow: get("ESCROW")?,
        tellers: [get("TELLER_A")?, get("TELLER_B")?],
        ledgers: [get("LEDGER_A")?, get("LEDGER_B")?],
    })
}

/// Says when a kernel ends. It is not restarted, so that its user can try out what happens while it is down.
async fn watch(network: &Network) -> Result<()> {
    let mut running = network.slots();
    while !running.is_empty() {
        tokio::time::sleep(Duration::from_secs(1)).await;
        running.retain(|&slot| {
            let Some(status) = network.exit_status(slot) else { return true };
            let (log, dir) = (network.log(slot), network.dir(slot));
            eprintln!(
                "{slot} ended ({status}); see {}. `vatkeep run {}` restarts it.",
                log.display(),
                dir.display()
            );
            false
        });
    }
    anyhow::bail!("every kernel has ended")
}
