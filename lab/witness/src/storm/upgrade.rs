//! A rolling upgrade of the program, as `docs/reference/upgrading.md` gives it, with faults between its steps.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use tokio::time::sleep;
use vatkeep_local::Slot;

use super::{
    KERNELS, Storm,
    faults::{strike, until_whole},
};
use crate::{
    record::{
        Fault,
        FaultKind::{self, *},
        now_ms,
    },
    site::{ACTOR, Site, until},
};

/// Those that need no faulty disk, and no module that an earlier program might refuse.
const BETWEEN: [FaultKind; 9] = [Kill, Stutter, Audit, Stop, Pause, Cut, OneWayCut, Isolate, Reset];
/// How long a kernel is cut off before its upgrade, so that its store and its peers' hold a backlog.
const GATHERING: Duration = Duration::from_secs(2);

#[derive(Debug, clap::Args)]
pub struct Upgrade {
    /// The earlier `vatkeep`.
    #[arg(long)]
    pub from: PathBuf,
    /// Its checkout's `crates/vats/wasm`.
    #[arg(long)]
    pub vats: PathBuf,
    /// The later `vatkeep`.
    #[arg(long)]
    pub to: PathBuf,
    /// The two store one format, so the earlier must run on what the later wrote, and not refuse it.
    #[arg(long)]
    pub same_format: bool,
}

/// Gives the escrow and the ledger their present modules, if each is `chosen`.
pub async fn upgrade_examples(site: &Site, kernel: usize, chosen: [bool; 2]) -> Result<()> {
    let vats = [("escrow", vatkeep_vats::ESCROW), ("ledger", vatkeep_vats::LEDGER)];
    for ((name, module), _) in vats.into_iter().zip(chosen).filter(|(_, chosen)| *chosen) {
        site.upgrade(kernel, name, module).await?;
    }
    Ok(())
}

impl Upgrade {
    /// The modules of the actor, the escrow and the ledger with which a run begins.
    pub(crate) fn first_vats(upgrade: Option<&Self>) -> Result<[Vec<u8>; 3]> {
        Ok([
            Self::first_vat(upgrade, "witness", ACTOR)?,
            Self::first_vat(upgrade, "escrow", vatkeep_vats::ESCROW)?,
            Self::first_vat(upgrade, "ledger", vatkeep_vats::LEDGER)?,
        ])
    }

    pub(crate) fn first_vat(upgrade: Option<&Self>, name: &str, present: &[u8]) -> Result<Vec<u8>> {
        let Some(upgrade) = upgrade else { return Ok(present.into()) };
        let path = upgrade.vats.join(name).with_extension("wasm");
        std::fs::read(&path).with_context(|| path.display().to_string())
    }

    pub(super) async fn roll(&self, storm: &Storm) -> Result<Vec<Fault>> {
        let (mut dice, mut faults) = (Rng::with_seed(!storm.options.seed), Vec::new());
        let share = storm.options.faults / (KERNELS + 1);
        for kernel in 0..KERNELS {
            faults.extend(strike(storm, &mut dice, &BETWEEN, share).await?);
            faults.push(self.replace(storm, kernel).await.with_context(|| format!("kernel {kernel}"))?);
            upgrade_examples(&storm.site, kernel, [false, true]).await?;
        }
        for kernel in 0..KERNELS {
            upgrade_examples(&storm.site, kernel, [true, false]).await?;
            // So earlier and later escrows use the same ledgers.
            faults.extend(strike(storm, &mut dice, &BETWEEN, kernel % 2).await?);
        }
        // Calls that the earlier program suspended on the earlier module must finish beside the later module.
        faults.extend(strike(storm, &mut dice, &[FaultKind::Upgrade, Kill, Audit], share).await?);
        Ok(faults)
    }

    /// Crashes make the one upgraded copy lead, and then leave the others to. The operator then upgrades them too.
    async fn fail_over_halfway(&self, site: &Site, kernel: usize) -> Result<()> {
        let network = &site.network;
        let leader = network.ready(kernel).await?;
        let upgraded = Slot { copy: (leader.copy + 1) % network.copies(), ..leader };
        site.install(upgraded, &self.to)?;
        site.restart(upgraded).await?;
        loop {
            until_whole(site, kernel).await?;
            match network.ready(kernel).await? {
                leader if leader == upgraded => break,
                leader => site.restart(leader).await?,
            }
        }
        sleep(GATHERING).await;
        network.kill(upgraded);
        sleep(GATHERING).await;
        for slot in site.slots(kernel) {
            network.kill(slot);
            site.install(slot, &self.to)?;
            network.start(slot)?;
        }
        until_whole(site, kernel).await
    }

    /// Even kernels are stopped, and odd ones killed.
    async fn replace(&self, storm: &Storm, kernel: usize) -> Result<Fault> {
        let (site, network) = (&storm.site, &storm.site.network);
        until_whole(site, kernel).await?;
        let (from_ms, mut cuts) = (now_ms(), Vec::new());
        for other in (0..KERNELS).filter(|other| *other != kernel) {
            cuts.push(site.proxy.cut(site.ends(kernel), site.ends(other)));
        }
        sleep(GATHERING).await;
        let status = network.status(kernel).await?;
        let (entries, calls) = (status.outbox_entries, status.rows.suspended_calls);
        ensure!(entries > 0 && calls > 0, "there is no backlog to upgrade");
        eprintln!("upgrading kernel {kernel}, with {entries} entries to send and {calls} suspended calls");

        if network.copies() > 1 && kernel == KERNELS - 1 {
            cuts.clear();
            self.fail_over_halfway(site, kernel).await?;
        }
        let leader = network.ready(kernel).await?;
        for slot in site.slots(kernel).filter(|slot| *slot != leader).chain([leader]) {
            if kernel.is_multiple_of(2) {
                ensure!(network.stop(slot).await?.success(), "{slot} did not stop cleanly");
            }
            site.install(slot, &self.to)?;
            site.restart(slot).await?;
            until_whole(site, kernel).await?;
        }
        if network.copies() == 1 {
            // An answer is durable, so the later program has written by then.
            site.diary(&storm.living()[kernel].actor).await?;
            network.kill(leader);
            site.install(leader, &self.from)?;
            network.start(leader)?;
            if self.same_format {
                site.diary(&storm.living()[kernel].actor).await.context("back on the earlier program")?;
                sleep(GATHERING).await;
            } else {
                let end =
                    until("the earlier program to refuse", || async { network.exit_status(leader) }).await?;
                ensure!(!end.success(), "the earlier program ended as if all were well");
            }
            site.install(leader, &self.to)?;
            site.restart(leader).await?;
        }
        Ok(Fault { kind: NewProgram, kernel, from_ms, dead_ms: None, until_ms: now_ms(), put_right_ms: None })
    }
}
