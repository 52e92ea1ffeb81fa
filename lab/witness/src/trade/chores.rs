//! The manual's procedures for three copies, one after another. After each, payments flow and no `check` is critical.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use tokio::time::sleep;
use vatkeep_local::Slot;

use super::{DIRECTORY, ESCROWS, Trade, restores::Disaster};
use crate::{lateness::Succession, record::now_ms, storm::until_whole};

#[derive(Clone, Copy, Debug)]
enum Chore {
    RotateKeys,
    ReplaceMachine,
    ReplaceDisk,
    /// From the files that an operator is told to keep.
    RebuildDirectory,
    MoveCopy,
    HandOver,
    KillAll,
    /// A peer removes the member, and adds it again.
    LockOut,
    Restore(Disaster),
    /// The last copy goes on alone, and later becomes three again.
    OneAndThree,
}

impl Trade<'_> {
    pub(super) async fn do_chores(&self, dice: &mut Rng) -> Result<()> {
        use Chore::*;
        for slot in self.site.network.slots() {
            self.site.network.kill(slot);
            self.site.part_roster(slot)?;
        }
        self.until_calm().await?;
        let restores = [Disaster::TwoLost, Disaster::AllLost].map(Restore);
        let others = [
            RotateKeys,
            ReplaceMachine,
            ReplaceDisk,
            RebuildDirectory,
            MoveCopy,
            HandOver,
            KillAll,
            LockOut,
            OneAndThree,
        ];
        let mut chores = [&restores[..], &others].concat().repeat(self.options.rounds);
        dice.shuffle(&mut chores);
        for (step, &chore) in chores.iter().enumerate() {
            let slot = Slot { kernel: dice.usize(..ESCROWS), copy: dice.usize(..3) };
            let from_ms = now_ms();
            let done = async {
                self.do_chore(dice, chore, slot).await?;
                self.until_calm().await
            };
            done.await.with_context(|| format!("{chore:?} at {slot}, after {:?}", &chores[..step]))?;
            let succession = match chore {
                LockOut | RotateKeys => continue,
                HandOver => Succession::Orderly,
                ReplaceMachine | ReplaceDisk | RebuildDirectory | MoveCopy => Succession::Failover,
                KillAll | Restore(_) | OneAndThree => Succession::Blind,
            };
            self.books.borrow_mut().faults.push((slot.kernel, from_ms..=now_ms(), succession));
        }
        Ok(())
    }

    async fn until_calm(&self) -> Result<()> {
        ensure!(self.site.deaths().is_empty(), "a kernel ended by itself");
        self.site.network.start_all().await?;
        for kernel in 0..=DIRECTORY {
            until_whole(&self.site, kernel).await?;
        }
        self.until_paying().await?;
        self.until_nothing_is_critical(|kernel| self.repeat_lost_deals(kernel)).await
    }

    /// Returns what the command printed.
    async fn command(&self, slot: Slot, line: &str) -> Result<String> {
        let output = self.site.vatkeep(self.program, slot, line).await?;
        ensure!(output.status.success(), "`{line}` at {slot}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?.trim().to_owned())
    }

    async fn do_chore(&self, dice: &mut Rng, chore: Chore, slot @ Slot { kernel, copy }: Slot) -> Result<()> {
        let (site, network, from_ms) = (&self.site, &self.site.network, now_ms());
        let peers =
            Vec::from_iter((0..=DIRECTORY).filter(|it| *it != kernel).map(|kernel| Slot { kernel, copy }));
        match chore {
            Chore::RotateKeys => self.rotate_keys(slot, &peers).await?,
            Chore::ReplaceMachine => site.replace_copy(slot).await?,
            Chore::ReplaceDisk => network.wipe(slot)?,
            Chore::RebuildDirectory => self.strip(slot)?,
            Chore::MoveCopy => site.copy_store(slot)?,
            Chore::HandOver => drop(self.command(network.ready(kernel).await?, "copies hand-over").await?),
            Chore::KillAll => site.slots(kernel).for_each(|slot| network.kill(slot)),
            Chore::LockOut => {
                let card = network.root().join("card");
                std::fs::write(&card, self.command(slot, "member card").await?)?;
                self.command(peers[0], &format!("member remove k{kernel} --yes")).await?;
                sleep(Duration::from_millis(500)).await;
                self.command(peers[0], &format!("member add {} --yes", card.display())).await?;
            }
            Chore::Restore(disaster) => {
                self.back_up(kernel).await?;
                let heir = self.lose(dice, &[(kernel, disaster)]).await?;
                site.slots(kernel).filter(|it| Some(*it) != heir).try_for_each(|slot| self.strip(slot))?;
                self.come_back(&[kernel]).await?;
                self.until_recovered(from_ms).await?;
            }
            Chore::OneAndThree => {
                let last = self.lose(dice, &[(kernel, Disaster::TwoLost)]).await?.expect("one is restored");
                site.slots(kernel).filter(|it| *it != last).try_for_each(|slot| self.strip(slot))?;
                let mut copies = None;
                network.configure(last, |config| copies = config.copies.take())?;
                network.new_incarnation(last)?;
                network.start(last)?;
                network.keep_urls(kernel).await?;
                self.until_recovered(from_ms).await?;
                network.configure(last, |config| config.copies = copies)?;
                network.reload(last);
            }
        }
        Ok(())
    }

    async fn rotate_keys(&self, own @ Slot { kernel, .. }: Slot, peers: &[Slot]) -> Result<()> {
        let mut old = std::collections::BTreeSet::new();
        for slot in self.site.slots(kernel) {
            old.insert(self.command(slot, "key show").await?);
            let new = self.command(slot, "key prepare").await?;
            for &peer in peers {
                self.command(peer, &format!("member set k{kernel} --add-key {new}")).await?;
            }
            self.command(slot, "key switch --yes").await?;
            self.command(slot, &format!("key saved {new}")).await?;
        }
        for (key, &slot) in old.iter().flat_map(|key| peers.iter().chain([&own]).map(move |slot| (key, slot)))
        {
            self.command(slot, &format!("member set k{kernel} --withdraw-key {key}")).await?;
        }
        Ok(())
    }

    /// Loses all of a copy's directory but its log and the files that an operator keeps.
    fn strip(&self, slot: Slot) -> Result<()> {
        const KEPT: [&str; 4] = ["key.pem", "kernel.toml", "roster.toml", "roster.history"];
        let network = &self.site.network;
        network.wipe(slot)?;
        for file in std::fs::read_dir(network.dir(slot))? {
            let path = file?.path();
            if path.is_dir() {
                std::fs::remove_dir_all(path)?;
            } else if path != network.log(slot) && !KEPT.iter().any(|name| path.ends_with(name)) {
                std::fs::remove_file(path)?;
            }
        }
        Ok(())
    }
}
