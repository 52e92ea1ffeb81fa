//! Kernels go back to their backups, alone or together, and lesser faults strike while their vats recover.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};
use vatkeep_client::node::NodeCommand;
use vatkeep_local::Slot;
use vatkeep_node::Dir;
use vatkeep_proxy::Ends;

use super::{DIRECTORY, LEDGERS, Trade};
use crate::{lateness::Succession, record::now_ms, storm::until_whole};

/// How far the one copy that is left may be behind the two that are lost.
const LAG_MS: u64 = 3000;
const HOPE: Duration = Duration::from_secs(6);

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Disaster {
    /// Every copy is lost, and one gets a backup.
    AllLost,
    /// One copy is left, and its store is taken for the backup.
    TwoLost,
    /// Every copy's files are replaced by copies.
    Moved,
}

impl Trade<'_> {
    pub(super) async fn restore_in_rounds(&self, dice: &mut Rng) -> Result<()> {
        let site = &self.site;
        for round in 0..self.options.rounds {
            if round > 0 && dice.u8(..3) == 0 {
                self.lose_the_directory(dice).await.context("with the directory restored")?;
            }
            let count = [1, 1, 2, 3][dice.usize(..4)];
            let kernels = dice.choose_multiple(0..LEDGERS, count);
            self.until_more_payments(50).await?;
            self.strike(dice).await?;
            // A kernel that no peer has heard from since its backup can keep its incarnation.
            let side = |inside| {
                let slots =
                    site.network.slots().into_iter().filter(|it| kernels.contains(&it.kernel) == inside);
                slots.map(|slot| site.end(slot)).collect::<Ends>()
            };
            let cut = self.options.is_hopeful().then(|| site.proxy.refuse(side(true), side(false)));
            for kernel in 0..=DIRECTORY {
                self.back_up((kernel + round) % (DIRECTORY + 1)).await?;
            }
            if cut.is_none() && dice.bool() {
                self.strike(dice).await?;
            }
            sleep(Duration::from_millis(dice.u64(..1000))).await;

            let victims = Vec::from_iter(kernels.iter().map(|&kernel| match dice.u8(..5) {
                0 if self.options.copies > 1 => (kernel, Disaster::TwoLost),
                1 if count == 1 => (kernel, Disaster::Moved),
                _ => (kernel, Disaster::AllLost),
            }));
            let from_ms = now_ms();
            let recover = async {
                self.lose(dice, &victims).await?;
                drop(cut);
                self.come_back(&kernels).await?;
                for _ in 0..3 {
                    if self.options.has_old_backups() && dice.u8(..3) == 0 {
                        self.back_up(dice.usize(..LEDGERS)).await?;
                    }
                    if dice.u8(..5) < 2 {
                        self.strike(dice).await?;
                    }
                }
                self.until_recovered(from_ms).await?;
                self.dismiss_joint_losses(&kernels).await
            };
            recover.await.with_context(|| format!("in round {round}, after {victims:?}"))?;
        }
        Ok(())
    }

    /// Any such alarm of kernels that were not lost together stays, for the judge to find.
    async fn dismiss_joint_losses(&self, kernels: &[usize]) -> Result<()> {
        let escrows = self.counters.iter().map(|counter| &counter.escrow);
        for escrow in escrows.filter(|it| kernels.len() > 1 && kernels.contains(&it.kernel)) {
            let status = self.site.operate(|| self.site.network.status(escrow.kernel)).await?;
            let alarms = status.alarms.into_iter().filter(|it| it.name == "joint_loss");
            let was_lost = |ledger: &String| kernels.iter().any(|it| it.to_string() == *ledger);
            for ledger in alarms.flat_map(|it| it.subjects).filter(was_lost) {
                self.site.change(escrow, "dismiss", json!([ledger])).await?;
            }
        }
        Ok(())
    }

    /// A fault that loses nothing.
    pub(super) async fn strike(&self, dice: &mut Rng) -> Result<()> {
        let (site, network, kernel) = (&self.site, &self.site.network, dice.usize(..=DIRECTORY));
        let any = Slot { kernel, copy: dice.usize(..network.copies()) };
        let (slot, mut cut) = (if dice.bool() { network.ready(kernel).await? } else { any }, None);
        ensure!(site.deaths().is_empty(), "a kernel ended by itself");
        let from_ms = now_ms();
        let kind = dice.u8(..if network.copies() > 1 { 7 } else { 4 });
        let succession = match kind {
            1 => Succession::Orderly,
            4 => Succession::Blind,
            _ => Succession::Failover,
        };
        match kind {
            0 => network.kill(slot),
            1 => ensure!(network.stop(slot).await?.success(), "{slot} did not stop cleanly"),
            2 => network.pause(slot),
            3 => cut = Some(site.proxy.cut(site.end(slot), Ends::All)),
            4 => site.slots(kernel).for_each(|slot| network.kill(slot)),
            5 => network.wipe(slot)?,
            _ => site.copy_store(slot)?,
        }
        sleep(Duration::from_millis(dice.u64(100..1500))).await;
        drop(cut);
        network.resume(slot);
        network.start_all().await?;
        until_whole(site, kernel).await?;
        self.books.borrow_mut().faults.push((kernel, from_ms..=now_ms(), succession));
        Ok(())
    }

    fn backup_path(&self, kernel: usize) -> PathBuf {
        self.site.network.root().join(format!("backup-{kernel}-{}", fastrand::u64(..)))
    }

    pub(super) async fn back_up(&self, kernel: usize) -> Result<()> {
        let back_up = || async {
            let (since_ms, to) = (now_ms(), self.backup_path(kernel));
            self.site.network.operator(kernel).await?.node(NodeCommand::Backup { to: to.clone() }).await?;
            Ok((since_ms, to))
        };
        let backup = self.site.operate(back_up).await?;
        self.backups.borrow_mut()[kernel].push(backup);
        Ok(())
    }

    /// Leaves each victim stopped, on what it has left. Returns the last copy that was given a backup.
    pub(super) async fn lose(&self, dice: &mut Rng, victims: &[(usize, Disaster)]) -> Result<Option<Slot>> {
        let (site, network, from_ms, mut restored) = (&self.site, &self.site.network, now_ms(), None);
        for &(kernel, _) in victims {
            site.slots(kernel).for_each(|slot| network.kill(slot));
            sleep(Duration::from_millis(200 * (dice.u64(..3) / 2))).await;
        }
        for &(kernel, disaster) in victims {
            let heir = Slot { kernel, copy: dice.usize(..network.copies()) };
            let backups = &mut self.backups.borrow_mut()[kernel];
            let (since_ms, backup) = match disaster {
                Disaster::Moved => {
                    site.slots(kernel).try_for_each(|slot| site.copy_store(slot))?;
                    continue;
                }
                Disaster::TwoLost => {
                    let backup = self.backup_path(kernel);
                    vatkeep_node::backup_stopped(&Dir::new(network.dir(heir)), &backup)?;
                    (from_ms - LAG_MS, backup)
                }
                Disaster::AllLost => {
                    let choices = if self.options.has_old_backups() && kernel != DIRECTORY { 3 } else { 1 };
                    backups[backups.len() - 1 - dice.usize(..backups.len().min(choices))].clone()
                }
            };
            backups.retain(|(at_ms, _)| *at_ms <= since_ms);
            site.slots(kernel).try_for_each(|slot| network.wipe(slot))?;
            site.restore(heir, &backup)?;
            if !self.options.is_hopeful() || kernel == DIRECTORY {
                network.new_incarnation(heir)?;
            }
            self.books.borrow_mut().losses.push((kernel, since_ms..=now_ms()));
            restored = Some(heir);
        }
        Ok(restored)
    }

    pub(super) async fn come_back(&self, kernels: &[usize]) -> Result<()> {
        let (site, network) = (&self.site, &self.site.network);
        network.start_all().await?;
        for &kernel in kernels.iter().filter(|_| self.options.is_hopeful()) {
            if !matches!(timeout(HOPE, until_whole(site, kernel)).await, Ok(Ok(()))) {
                site.slots(kernel).for_each(|slot| network.kill(slot));
                site.slots(kernel).try_for_each(|slot| network.new_incarnation(slot))?;
                network.start_all().await?;
            }
        }
        for &kernel in kernels {
            until_whole(site, kernel).await?;
            network.keep_urls(kernel).await?;
        }
        Ok(())
    }

    /// Ends the outage that began at `from_ms`.
    pub(super) async fn until_recovered(&self, from_ms: u64) -> Result<()> {
        for (party, _) in self.parties() {
            self.site.until_recovered(party).await?;
        }
        self.until_paying().await?;
        self.introduce_questions().await?;
        self.books.borrow_mut().outages.push(from_ms..=now_ms());
        Ok(())
    }

    async fn lose_the_directory(&self, dice: &mut Rng) -> Result<()> {
        let (site, root) = (&self.site, &self.directory().root);
        self.lose(dice, &[(DIRECTORY, Disaster::AllLost)]).await?;
        self.come_back(&[DIRECTORY]).await?;
        site.operate(|| async {
            let recovery: Value = site.get(root, "recovery", json!([])).await?;
            let parties: Vec<Value> = site.listing(root, "parties").await?;
            let is_whole = recovery["waits_for"] == json!([]) && parties.iter().all(|it| it["whole"] == true);
            ensure!(is_whole, "it has {recovery} and {parties:?}");
            Ok(())
        })
        .await
    }
}
