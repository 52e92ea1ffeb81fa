//! Faults that take several steps, or strike several of a kernel's copies. Each ends with every copy started.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use serde_json::json;
use tokio::time::sleep;
use vatkeep_client::node::NodeCommand;
use vatkeep_local::Slot;
use vatkeep_proxy::Ends;

use super::{
    Storm,
    faults::{damage, until_it_has_room, until_whole},
};
use crate::record::{
    Compound::{self, *},
    Harm::{self, *},
    now_ms,
};

pub const OF_THREE: [Compound; 9] = [
    HandOver,
    Two(Crash),
    Split,
    InMajority(EmptyDisk),
    InMajority(OldDisk),
    KillInRefill,
    KillInRefill,
    SlowDisks,
    FullDisks,
];
pub const OF_FOUR: [Compound; 9] = [
    HandOver,
    Two(Crash),
    Two(EmptyDisk),
    Split,
    KillInRefill,
    BesideTheDead(Crash),
    BesideTheDead(EmptyDisk),
    BesideTheDead(OldDisk),
    BesideTheDead(FlippedBits),
];

pub async fn strike(
    storm: &Storm,
    kind: Compound,
    leader: Slot,
    victim: Slot,
    lasts: Duration,
) -> Result<()> {
    let (site, network, kernel) = (&storm.site, &storm.site.network, victim.kernel);
    let next = |slot: Slot| Slot { copy: (slot.copy + 1) % network.copies(), ..slot };
    let image = network.root().join(format!("image-{kernel}-{}", now_ms()));
    if matches!(kind, InMajority(OldDisk) | BesideTheDead(OldDisk)) {
        site.disk(victim).save_image(&image).await?;
    }
    let harm = |slot: Slot, harm: Harm| {
        network.kill(slot);
        match harm {
            Crash => Ok(()),
            EmptyDisk => network.wipe(slot),
            OldDisk => network.roll_back_disk(slot, &image),
            FlippedBits => damage(site, slot, lasts.as_millis() as u64),
        }
    };
    let cut_off = |side: &[Slot]| {
        let ends = |inside| {
            site.slots(kernel)
                .filter(|it| side.contains(it) == inside)
                .map(|it| site.end(it))
                .collect::<Ends>()
        };
        site.proxy.cut(ends(true), ends(false))
    };
    let disks = Vec::from_iter(site.slots(kernel).map(|slot| site.disk(slot)));
    match kind {
        HandOver => drop(network.admin(leader).node(NodeCommand::HandOver { to: None }).await),
        Two(how) => {
            [victim, next(victim)].into_iter().try_for_each(|slot| harm(slot, how))?;
            sleep(lasts).await;
        }
        Split => {
            let _cut = cut_off(&[leader, next(leader)][..network.copies() / 2]);
            sleep(lasts).await;
        }
        InMajority(how) => {
            let keeper = if victim == leader { next(leader) } else { leader };
            let cut = cut_off(&[victim, keeper]);
            sleep(lasts).await;
            network.pause(keeper);
            harm(victim, how)?;
            network.start(victim)?;
            // What the cut has held back must not arrive after all.
            site.proxy.reset(site.ends(kernel), site.ends(kernel));
            drop(cut);
            sleep(Duration::from_secs(2)).await;
            network.resume(keeper);
        }
        KillInRefill => {
            harm(next(leader), EmptyDisk)?;
            network.start(next(leader))?;
            sleep(lasts / 8).await;
            let are_all = ![leader, next(leader)].contains(&victim);
            site.slots(kernel).filter(|it| are_all || *it == victim).for_each(|slot| network.kill(slot));
        }
        SlowDisks => {
            try_join_all(disks.iter().map(|disk| disk.set_sync_delay(lasts / 4))).await?;
            sleep(Duration::from_secs(2)).await;
            try_join_all(disks.iter().map(|disk| disk.set_sync_delay(Duration::ZERO))).await?;
        }
        FullDisks => {
            try_join_all(disks.iter().map(|disk| disk.set_full(true))).await?;
            sleep(lasts * 3).await;
            try_join_all(disks.iter().map(|disk| disk.set_full(false))).await?;
            until_whole(site, kernel).await?;
            until_it_has_room(site, network.ready(kernel).await?).await?;
        }
        BesideTheDead(how) => {
            network.kill(next(victim));
            sleep(lasts).await;
            harm(victim, how)?;
            network.start(victim)?;
            let actor = &storm.living()[kernel].actor;
            site.call(actor, "last_line", json!([])).await.context("beside a dead copy")?;
        }
    }
    site.slots(kernel).filter(|slot| network.pid(*slot).is_none()).try_for_each(|slot| network.start(slot))
}
