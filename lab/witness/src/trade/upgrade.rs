//! The changelog's steps from the last release, and then two kernels go back to backups that the last release took.

use anyhow::{Context, Result};
use fastrand::Rng;

use super::{DIRECTORY, ESCROWS, LEDGERS, Trade, restores::Disaster};
use crate::{
    record::now_ms,
    storm::{Upgrade, until_whole, upgrade_examples},
};

/// One with a ledger alone, and then one that also has an escrow.
const RESTORED: [usize; 2] = [LEDGERS - 1, ESCROWS - 1];

impl Trade<'_> {
    pub(super) async fn upgrade(&self, upgrade: &Upgrade, dice: &mut Rng) -> Result<()> {
        let (site, network) = (&self.site, &self.site.network);
        self.until_more_payments(200).await?;
        for kernel in RESTORED {
            self.back_up(kernel).await?;
        }
        for kernel in 0..=DIRECTORY {
            self.strike(dice).await?;
            let (leader, is_leader_first) = (network.ready(kernel).await?, dice.bool());
            let mut slots = Vec::from_iter(site.slots(kernel));
            slots.sort_by_key(|slot| (*slot == leader) != is_leader_first);
            for slot in slots {
                network.stop(slot).await?;
                site.install(slot, &upgrade.to)?;
                site.restart(slot).await?;
                until_whole(site, kernel).await.with_context(|| format!("with {slot} upgraded"))?;
            }
        }
        site.upgrade(DIRECTORY, "directory", vatkeep_vats::DIRECTORY).await?;
        for (kernels, vats) in [(LEDGERS, [false, true]), (ESCROWS, [true, false])] {
            for kernel in 0..kernels {
                self.strike(dice).await?;
                upgrade_examples(site, kernel, vats).await?;
            }
        }
        for kernel in 0..ESCROWS {
            site.upgrade(kernel, "arbiter", vatkeep_vats::ARBITER).await?;
        }

        for kernel in RESTORED {
            self.until_more_payments(150).await?;
            let from_ms = now_ms();
            self.lose(dice, &[(kernel, Disaster::AllLost)]).await?;
            self.come_back(&[kernel]).await?;
            upgrade_examples(site, kernel, [kernel < ESCROWS, true]).await?;
            if kernel < ESCROWS {
                site.upgrade(kernel, "arbiter", vatkeep_vats::ARBITER).await?;
            }
            let recovered = self.until_recovered(from_ms).await;
            recovered.with_context(|| format!("with kernel {kernel} on the earlier release's backup"))?;
            self.backups.borrow_mut()[kernel].clear();
        }
        Ok(())
    }
}
