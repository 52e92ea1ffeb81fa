//! Faults, two at a time and on different kernels. Each kind is drawn once before any is drawn again.
//!
//! A kernel with three copies is whole again before its next fault, as the contract requires.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use futures::future::{try_join, try_join_all};
use serde_json::json;
use tokio::time::sleep;
use vatkeep_client::node::CopiesInfo;
use vatkeep_kernel::admin::Mode;
use vatkeep_local::Slot;
use vatkeep_proxy::Ends;

use super::{KERNELS, Storm, Weather, compound};
use crate::{
    record::{
        Fault,
        FaultKind::{self, *},
        now_ms,
    },
    site::{Site, until},
};

const ANYWHERE: [FaultKind; 15] = [
    Kill, Stutter, Upgrade, Audit, Stop, Pause, PowerLoss, PowerLoss, FullDisk, HungDisk, Cut, OneWayCut,
    Deaf, Isolate, Reset,
];

struct Strike {
    kind: FaultKind,
    kernel: usize,
    other: usize,
    /// The leader if `None`.
    copy: Option<usize>,
    after: Duration,
    lasts: Duration,
}

pub async fn run(storm: &Storm) -> Result<Vec<Fault>> {
    let own: &[FaultKind] = match storm.options.weather {
        Weather::Crashes | Weather::Crowds => &[Move, Restore],
        Weather::Losses => &[Wipe, Wipe, Wipe, Move],
        Weather::Copies => &[EmptyCopy, OldCopy, Blackout, BlackoutAndOldCopy, Churn, Damage, TwoRestarts],
        Weather::Compounds => &compound::OF_THREE.map(Compound),
        Weather::Four => &compound::OF_FOUR.map(Compound),
    };
    let mut dice = Rng::with_seed(!storm.options.seed);
    strike(storm, &mut dice, &[&ANYWHERE, own].concat(), storm.options.faults).await
}

pub async fn strike(storm: &Storm, dice: &mut Rng, kinds: &[FaultKind], count: usize) -> Result<Vec<Fault>> {
    let (mut deck, mut faults) = (Vec::new(), Vec::new());
    while faults.len() < count {
        let mut draw = |dice: &mut Rng, kernel| {
            if deck.is_empty() {
                deck = kinds.to_vec();
                dice.shuffle(&mut deck);
            }
            Strike {
                kind: deck.pop().expect("it was just filled"),
                kernel,
                other: (kernel + dice.usize(1..KERNELS)) % KERNELS,
                copy: (dice.u8(..3) == 0).then(|| dice.usize(..storm.site.network.copies())),
                after: Duration::from_millis(dice.u64(100..900)),
                lasts: Duration::from_millis(dice.u64(..1800)),
            }
        };
        let kernel = dice.usize(..KERNELS);
        let first = draw(dice, kernel);
        let second = draw(dice, first.other);
        // A wipe's introductions need a home at every other kernel, and a moved store cannot be confirmed by a lost one.
        // The story `a_move_while_a_peer_is_wiped` has those two at once.
        let mut both = if matches!((first.kind, second.kind), (Wipe, Wipe | Move) | (Move, Wipe)) {
            [first.run(storm).await?, second.run(storm).await?]
        } else {
            try_join(first.run(storm), second.run(storm)).await?.into()
        };
        for fault in both.iter_mut().filter(|fault| matches!(fault.kind, Move | Restore | Wipe)) {
            storm.until_recovered(fault.kernel).await?;
            fault.put_right_ms = Some(now_ms());
        }
        faults.extend(both);
        ensure!(storm.site.deaths().is_empty(), "a kernel ended by itself");
    }
    Ok(faults)
}

/// Half of the time it strikes during a slow sync, and leaves some of the unsynced sectors written.
pub async fn lose_power(site: &Site, slot: Slot) -> Result<vatkeep_proxy::Fault> {
    let disk = site.disk(slot);
    if fastrand::bool() {
        disk.set_sync_delay(Duration::from_millis(20)).await?;
        sleep(Duration::from_millis(fastrand::u64(10..50))).await;
        disk.tear(fastrand::u64(..)).await?;
    } else {
        disk.lose_power().await?;
    }
    let off = site.proxy.power_off(site.end(slot));
    site.network.kill(slot);
    Ok(off)
}

pub async fn until_whole(site: &Site, kernel: usize) -> Result<()> {
    let is_sound = |copies: CopiesInfo| copies.copies.iter().all(|copy| copy.sound && copy.voter);
    let settled = || async {
        for slot in site.slots(kernel) {
            site.network.admin(slot).info().await.ok()?.copies.is_none_or(is_sound).then_some(())?;
        }
        Some(site.network.status(kernel).await.ok()?.mode)
            .filter(|it| !matches!(it, Mode::Unconfirmed { .. }))
    };
    let mode = until(&format!("kernel {kernel} to be whole"), settled).await?;
    ensure!(mode == Mode::Running, "kernel {kernel} is fenced, so a peer saw something that was not durable");
    Ok(())
}

/// Returns when the kernel became ready for good. A write that met the full disk may be reported after the disk has room
/// again, so it must stay ready for a while, and that while excuses nothing.
pub async fn until_it_has_room(site: &Site, slot: Slot) -> Result<u64> {
    const STEADY_MS: u64 = 500;
    let since_ms = parking_lot::Mutex::new(None);
    let is_steady = || async {
        let is_ready = site.http(slot, "GET /health/ready", "").await.is_ok_and(|(status, _)| status == 200);
        let mut since_ms = since_ms.lock();
        *since_ms = is_ready.then(|| since_ms.unwrap_or_else(now_ms));
        since_ms.filter(|since_ms| now_ms() >= since_ms + STEADY_MS)
    };
    until("a kernel to find its space", is_steady).await
}

/// Cuts the power of one copy after another, and of each again while the others are still rejoining.
async fn churn(site: &Site, first: Slot, gap: Duration) -> Result<()> {
    for turn in 0..6 {
        let slot = Slot { copy: (first.copy + turn) % site.network.copies(), ..first };
        until("a copy's disk", || async { site.disk(slot).counts().await.ok() }).await?;
        drop(lose_power(site, slot).await?);
        site.network.start(slot)?;
        sleep(gap).await;
    }
    Ok(())
}

/// Flips a bit in every 16 KiB or so of one of the store's files.
pub fn damage(site: &Site, slot: Slot, seed: u64) -> Result<()> {
    site.network.kill(slot);
    let (mut dice, store) = (Rng::with_seed(seed), site.network.store_dir(slot));
    let files = std::fs::read_dir(&store)?.map(|file| file.map(|file| file.path()));
    let mut files = files.collect::<Result<Vec<_>, _>>()?;
    let kind = ["log", "rows"][dice.usize(..2)];
    files.retain(|path| path.file_stem().is_some_and(|stem| stem == kind));
    let path = &files[dice.usize(..files.len())];
    let mut bytes = std::fs::read(path)?;
    bytes.chunks_mut(16 << 10).for_each(|piece| piece[dice.usize(..piece.len())] ^= 1 << dice.u8(..8));
    Ok(std::fs::write(path, bytes)?)
}

async fn restart_beside_the_dead(storm: &Storm, dead: Slot) -> Result<()> {
    let (site, network) = (&storm.site, &storm.site.network);
    let (actor, others) = (&storm.living()[dead.kernel].actor, site.slots(dead.kernel));
    network.kill(dead);
    for slot in others.filter(|slot| *slot != dead) {
        site.call(actor, "last_line", json!([])).await.context("with one copy dead")?;
        ensure!(network.stop(slot).await?.success(), "{slot} did not stop cleanly");
        network.start(slot)?;
    }
    site.call(actor, "last_line", json!([]))
        .await
        .context("after a clean restart beside a dead copy")
        .map(drop)
}

impl Strike {
    async fn run(&self, storm: &Storm) -> Result<Fault> {
        self.apply(storm).await.with_context(|| format!("{:?} at kernel {}", self.kind, self.kernel))
    }

    async fn apply(&self, storm: &Storm) -> Result<Fault> {
        let Self { kind, kernel, other, .. } = *self;
        let site = &storm.site;
        let (network, proxy) = (&site.network, &site.proxy);
        until_whole(site, kernel).await?;
        let leader = network.ready(kernel).await?;
        let slot = self.copy.map_or(leader, |copy| Slot { kernel, copy });
        let image = network.root().join(format!("image-{kernel}-{}", now_ms()));
        if matches!(kind, OldCopy | BlackoutAndOldCopy) {
            site.disk(slot).save_image(&image).await?;
        }
        sleep(self.after).await;

        let (from_ms, mut outages) = (now_ms(), Vec::new());
        match kind {
            Kill => network.kill(slot),
            Stutter => {
                for ms in [5, 15, 40] {
                    network.kill(slot);
                    network.start(slot)?;
                    sleep(Duration::from_millis(ms)).await;
                }
                network.kill(slot);
            }
            Upgrade => site.upgrade_actor(kernel, self.lasts.as_millis() as u8 % 4).await?,
            Audit => storm.audit(kernel).await?,
            Move => site.copy_store(kernel)?,
            Restore => {
                network.kill(slot);
                vatkeep_node::backup_stopped(&vatkeep_node::Dir::new(network.dir(slot)), &image)?;
                site.restore(kernel, &image)?;
            }
            Stop => ensure!(network.stop(slot).await?.success(), "{slot} did not stop cleanly"),
            Pause => network.pause(slot),
            PowerLoss => outages.push(lose_power(site, slot).await?),
            FullDisk => site.disk(slot).set_full(true).await?,
            HungDisk => site.disk(slot).set_hung(true).await?,
            Cut => outages.push(proxy.cut(site.ends(kernel), site.ends(other))),
            OneWayCut => outages.push(proxy.cut_one_way(site.end(slot), Ends::All)),
            Deaf => outages.push(proxy.cut_one_way(Ends::All, site.end(slot))),
            Isolate => outages.push(proxy.cut(site.end(slot), Ends::All)),
            Reset => proxy.reset(site.end(slot), Ends::All),
            Wipe => storm.lose(kernel).await?,
            EmptyCopy => network.wipe(slot)?,
            OldCopy => network.roll_back_disk(slot, &image)?,
            Blackout | BlackoutAndOldCopy => {
                outages = try_join_all(site.slots(kernel).map(|slot| lose_power(site, slot))).await?;
                if kind == BlackoutAndOldCopy {
                    network.roll_back_disk(slot, &image)?;
                }
            }
            Churn => churn(site, slot, self.lasts / 4).await?,
            Damage => damage(site, slot, self.lasts.as_millis() as u64)?,
            TwoRestarts => restart_beside_the_dead(storm, slot).await?,
            Compound(kind) => compound::strike(storm, kind, leader, slot, self.lasts).await?,
            NewProgram => unreachable!("it is never drawn"),
        }
        let dead_ms = site.slots(kernel).all(|slot| network.pid(slot).is_none()).then(now_ms);
        // A full disk fails nothing until the store has used the space that it had.
        sleep(self.lasts * if kind == FullDisk { 3 } else { 1 }).await;

        outages.clear();
        let mut over_ms = None;
        match kind {
            Pause => network.resume(slot),
            FullDisk => {
                site.disk(slot).set_full(false).await?;
                if network.copies() == 1 {
                    over_ms = Some(until_it_has_room(site, slot).await?);
                }
            }
            HungDisk => site.disk(slot).set_hung(false).await?,
            Kill | Stutter | Stop | PowerLoss | Move | Restore | EmptyCopy | OldCopy | Damage
            | TwoRestarts => network.start(slot)?,
            Blackout | BlackoutAndOldCopy => site.slots(kernel).try_for_each(|slot| network.start(slot))?,
            Cut | OneWayCut | Deaf | Isolate | Reset | Upgrade | Audit | Wipe | Churn | NewProgram
            | Compound(_) => {}
        }
        until_whole(site, kernel).await?;
        let until_ms = over_ms.unwrap_or_else(now_ms);
        Ok(Fault { kind, kernel, from_ms, dead_ms, until_ms, put_right_ms: None })
    }
}
