//! Applies the workload's faults. Each machine does its part of each: to the copies that it runs, and in its proxy.
//! Faults may overlap: a process comes back, wakes or gets its space back only when the last one on it has ended.

use std::{
    ffi::OsString,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures::future::{select_ok, try_join_all};
use tokio::{
    sync::watch,
    task::{JoinSet, block_in_place},
    time::{sleep, timeout},
};
use vatkeep_client::Connection;
use vatkeep_faulty::{Control, Faults};
use vatkeep_kernel::admin::Mode;
use vatkeep_local::Slot;
use vatkeep_proxy::Ends;
use vatkeep_rig::Programs;

use super::{
    files::despite_lack_of_files,
    members, restarts, scheme, setup,
    site::{DOOR, Site},
};
use crate::{
    history::{Event, Hit},
    workload::{Fault, FaultKind, Which, Workload},
};

/// On several machines the leader is chosen this long ahead, so that each chooses before any has struck.
const CHOOSE_AHEAD_S: f64 = 0.3;
pub const POLL: Duration = Duration::from_millis(10);
/// How long a process may take to have a leader, to open its socket or to notice that it is fenced.
const PATIENCE: Duration = Duration::from_secs(3);

/// The faults now on one copy.
pub struct SlotFaults {
    pub may_be_cut: bool,
    /// `None` if no fault needs the disk wrapped.
    disk: Option<Faults>,
    down: u32,
    paused: u32,
    full: u32,
}

impl SlotFaults {
    pub fn new(workload: &Workload, slot: Slot) -> Self {
        let kinds = Vec::from_iter(workload.faults_on(slot.kernel).map(|fault| fault.kind));
        let wrapped = [FaultKind::PowerLoss, FaultKind::SlowDisk, FaultKind::FullDisk, FaultKind::Backup];
        let power_loss = kinds.contains(&FaultKind::PowerLoss);
        Self {
            may_be_cut: kinds.iter().any(|kind| kind.hits_links()),
            disk: kinds
                .iter()
                .any(|kind| wrapped.contains(kind))
                .then(|| Faults { power_loss, ..Faults::default() }),
            down: 0,
            paused: 0,
            full: 0,
        }
    }

    pub fn is_down(&self) -> bool {
        self.down > 0
    }

    pub fn args(&self) -> Vec<OsString> {
        self.disk.map(|disk| Faults { full: self.full > 0, ..disk }.args()).unwrap_or_default()
    }
}

/// A kernel that ends by itself has failed, whatever else happens.
pub async fn watch_processes(site: Arc<Site>) {
    let mut alive: Vec<Slot> = site.network.slots();
    loop {
        sleep(Duration::from_millis(500)).await;
        alive.retain(|slot| {
            let Some(status) = site.network.exit_status(*slot) else { return true };
            site.trouble(format_args!(
                "{slot} ended by itself ({status}):\n{}",
                site.network.log_tail(*slot)
            ));
            false
        });
    }
}

/// The set is empty once every fault has ended. A machine that starts late leaves out those that have begun.
pub fn start(site: &Arc<Site>) -> JoinSet<()> {
    let (mut tasks, mut due) = (JoinSet::new(), Vec::new());
    for (index, fault) in site.workload.faults.iter().map(|fault| fault.get_ref()).enumerate() {
        for (place, kernel) in site.workload.members(&fault.target).into_iter().enumerate() {
            let at_s = fault.at_s + fault.stagger_s * place as f64;
            let concerns_us = site.hosts(kernel)
                || fault.kind == FaultKind::Move
                || fault.kind.hits_links()
                || fault.kind.amends_rosters()
                || site.workload.loses_state(fault);
            if concerns_us && at_s + 1.0 > site.clock.now_s() {
                due.push((index, fault.clone(), kernel, at_s, watch::Sender::new(())));
            }
        }
    }
    // A backup may run late, and a process that is killed meanwhile would leave half an image.
    let backups = due.iter().filter(|(_, fault, ..)| fault.kind == FaultKind::Backup);
    let backups = Vec::from_iter(backups.map(|(_, _, kernel, at_s, end)| (*kernel, *at_s, end.subscribe())));
    for (index, fault, kernel, at_s, end) in due {
        let earlier = backups.iter().filter(|it| fault.kind.restarts() && it.0 == kernel && it.1 <= at_s);
        let (site, earlier) = (site.clone(), Vec::from_iter(earlier.map(|(.., end)| end.clone())));
        tasks.spawn(async move {
            for mut end in earlier {
                _ = end.changed().await;
            }
            if let Err(error) = apply(&site, index, &fault, kernel, at_s).await {
                site.trouble(error.context(format!("{:?} of kernel {kernel} failed", fault.kind)));
            }
            drop(end);
        });
    }
    tasks
}

async fn choose_copies(site: &Site, kernel: usize, fault: &Fault) -> Result<Vec<Slot>> {
    let which = fault.copy;
    if let Some(copy) = fault.site {
        return Ok(vec![Slot { kernel, copy }]);
    }
    if site.workload.copies == 1 || which == Which::All || fault.kind == FaultKind::Move {
        return Ok(site.copies_of(kernel).collect());
    }
    // Only the copy that serves accepts a stream.
    let serves = |slot: Slot| {
        Box::pin(async move {
            while Connection::open(&site.client_address(slot), None).await.is_err() {
                sleep(POLL).await;
            }
            anyhow::Ok(slot)
        })
    };
    let (leader, _) = timeout(PATIENCE, select_ok(site.copies_of(kernel).map(serves)))
        .await
        .context("it has no leader")??;
    Ok(vec![if which == Which::Leader {
        leader
    } else {
        Slot { kernel, copy: (leader.copy + 1) % site.workload.copies }
    }])
}

async fn apply(site: &Site, index: usize, fault: &Fault, kernel: usize, at_s: f64) -> Result<()> {
    site.clock.until_s(at_s - if site.machine.placement.machines > 1 { CHOOSE_AHEAD_S } else { 0.0 }).await;
    let chosen = choose_copies(site, kernel, fault).await?;
    site.clock.until_s(at_s).await;
    let here: Vec<Slot> = chosen.iter().copied().filter(|slot| site.slots.contains_key(slot)).collect();
    let hit =
        Hit { fault: index, kind: fault.kind, kernel, copies: chosen.iter().map(|slot| slot.copy).collect() };
    let until_s = site.clock.now_s() + fault.for_s.unwrap_or(0.0);
    // Every machine that has a copy writes the fault down, since any one of them may be lost.
    let note = |event| site.hosts(kernel).then(|| site.record(event));
    note(Event::Fault { t: site.clock.now(), hit: hit.clone() });
    let mut restarted = None;
    if fault.kind.hits_links() {
        on_links(site, fault, &chosen, until_s).await;
    } else if fault.kind == FaultKind::Leave {
        members::leave(site, kernel, until_s).await?;
    } else if fault.kind == FaultKind::Move {
        scheme::move_bank(site, kernel, until_s).await?;
    } else if fault.kind == FaultKind::NewKey {
        members::change_keys(site, kernel, until_s).await?;
    } else {
        let starts = try_join_all(here.iter().map(|slot| on_process(site, fault, *slot, until_s))).await?;
        site.clock.until_s(until_s).await;
        restarted = starts.into_iter().flatten().min();
    }
    note(Event::Heal { t: site.clock.now(), hit });

    match (fault.kind, restarted) {
        (FaultKind::WipeDisk, _) if site.workload.loses_state(fault) => setup::again(site, kernel).await,
        (FaultKind::RestoreOldDisk, _) if site.workload.loses_state(fault) => {
            if site.workload.scheme.is_none() {
                site.clock.until_s(site.workload.time.load_s).await;
            }
            if !here.is_empty() {
                end_fence(site, &here).await?;
            }
            setup::rename(site, kernel).await?;
            if site.workload.scheme.is_some() && !here.is_empty() {
                site.record(Event::Relinked { t: site.clock.now(), kernel });
            }
            Ok(())
        }
        (kind, Some(started)) if !kind.replaces_disk() => restarts::time(site, &here, started).await,
        _ => Ok(()),
    }
}

async fn on_links(site: &Site, fault: &Fault, chosen: &[Slot], until_s: f64) {
    let ours: Ends = chosen.iter().map(|slot| site.end(*slot)).collect();
    let kernels = fault
        .peers
        .as_ref()
        .map_or_else(|| (0..site.network.kernels()).collect(), |peers| site.workload.members(peers));
    // With no peers named, one copy is cut off from its fellows too.
    let others =
        kernels.into_iter().flat_map(|kernel| site.copies_of(kernel)).filter(|slot| !chosen.contains(slot));
    let clients = (fault.kind == FaultKind::PacketLoss && fault.peers.is_none()).then_some(DOOR);
    let theirs: Ends = others.map(|slot| site.end(slot)).chain(clients).collect();
    if let (Some(down_ms), Some(up_ms)) = (fault.down_ms, fault.up_ms) {
        let mut next_s = site.clock.now_s();
        while next_s < until_s {
            let down = site.proxy.refuse(ours.clone(), theirs.clone());
            site.clock.until_s(until_s.min(next_s + down_ms / 1e3)).await;
            drop(down);
            next_s += (down_ms + up_ms) / 1e3;
            site.clock.until_s(until_s.min(next_s)).await;
        }
    } else {
        let _fault = match (fault.kind, fault.loss_pct) {
            (_, Some(loss_pct)) => site.proxy.lose_packets(ours, theirs, loss_pct / 100.0),
            (FaultKind::ClientCut, _) => site.proxy.cut(ours, DOOR),
            (FaultKind::OneWayCut, _) => site.proxy.cut_one_way(ours, theirs),
            _ => site.proxy.cut(ours, theirs),
        };
        site.clock.until_s(until_s).await;
    }
}

/// Returns when the process was started again, if it was.
async fn on_process(site: &Site, fault: &Fault, slot: Slot, until_s: f64) -> Result<Option<Instant>> {
    let (network, state) = (&site.network, &site.slots[&slot]);
    let sync_us = (fault.sync_ms.unwrap_or(0.0) * 1e3) as u64;
    match fault.kind {
        FaultKind::Pause => {
            state.lock().paused += 1;
            network.pause(slot);
            site.clock.until_s(until_s).await;
            let mut state = state.lock();
            state.paused -= 1;
            // A process that has lost power is frozen too, and must stay so.
            if state.paused == 0 && state.down == 0 {
                network.resume(slot);
            }
        }
        FaultKind::SlowDisk => {
            state.lock().disk.iter_mut().for_each(|disk| disk.sync_delay_us += sync_us);
            update_disk(site, slot).await?;
            site.clock.until_s(until_s).await;
            state.lock().disk.iter_mut().for_each(|disk| disk.sync_delay_us -= sync_us);
            update_disk(site, slot).await?;
        }
        FaultKind::FullDisk => {
            state.lock().full += 1;
            let before = update_disk(site, slot).await?;
            site.clock.until_s(until_s).await;
            state.lock().full -= 1;
            let count = update_disk(site, slot).await?.saturating_sub(before);
            site.record(Event::FailedWrites { kernel: slot.kernel, count });
        }
        FaultKind::Backup => {
            let image = image(site, slot);
            let _ = std::fs::remove_dir_all(&image);
            let is_still = Some(state.lock()).is_some_and(|state| state.down + state.paused > 0);
            match is_still {
                true => block_in_place(|| network.save_disk(slot, &image))?,
                false => {
                    order(site, slot, |disk| async move { disk.save_image(&self::image(site, slot)).await })
                        .await
                        .map(drop)?
                }
            }
        }
        _ => return take_down(site, fault, slot, until_s).await,
    }
    Ok(None)
}

async fn take_down(site: &Site, fault: &Fault, slot: Slot, until_s: f64) -> Result<Option<Instant>> {
    let (network, state) = (&site.network, &site.slots[&slot]);
    let mut powered_off = None;
    if fault.kind == FaultKind::PowerLoss {
        if state.lock().down == 0 {
            network.resume(slot);
            order(site, slot, |disk| async move { disk.lose_power().await }).await?;
        }
        powered_off = Some(site.proxy.power_off(site.end(slot)));
    }
    state.lock().down += 1;
    block_in_place(|| {
        match fault.kind {
            FaultKind::Crash => network.kill(slot),
            FaultKind::WipeDisk => network.wipe(slot)?,
            FaultKind::RestoreOldDisk => {
                anyhow::ensure!(
                    image(site, slot).exists(),
                    "{slot} has no backup; give the `backup` copy = \"all\""
                );
                network.roll_back_disk(slot, &image(site, slot))?;
            }
            _ => {}
        }
        if fault.kind == FaultKind::WipeDisk && site.workload.loses_state(fault) {
            network.new_incarnation(slot)?;
        }
        Ok(())
    })?;
    site.clock.until_s(until_s).await;
    // The fault lasts until the process has started, so that no other takes it to be up meanwhile.
    despite_lack_of_files(|| {
        let mut state = state.lock();
        let started =
            (state.down == 1).then(|| block_in_place(|| start_anew(site, slot, &state, &mut powered_off)));
        started.transpose().inspect(|_| state.down -= 1)
    })
    .await
}

fn start_anew(
    site: &Site,
    slot: Slot,
    state: &SlotFaults,
    powered_off: &mut Option<vatkeep_proxy::Fault>,
) -> Result<Instant> {
    let network = &site.network;
    network.kill(slot);
    *powered_off = None;
    network.set_args(slot, state.args());
    if site.upgrade {
        network.set_program(slot, Programs::own()?);
    }
    let started = Instant::now();
    network.start(slot)?;
    if state.paused > 0 {
        network.pause(slot);
    }
    Ok(started)
}

fn image(site: &Site, slot: Slot) -> PathBuf {
    site.network.dir(slot).join("backup")
}

/// Gives an order to a disk, and returns nothing if its process is down. One that has just started is waited for.
async fn order<T, F: Future<Output = Result<T>>>(
    site: &Site,
    slot: Slot,
    give: impl Fn(Control) -> F,
) -> Result<Option<T>> {
    let began = Instant::now();
    while site.slots[&slot].lock().down == 0 {
        match give(Control::new(site.network.dir(slot))).await {
            Err(_) if began.elapsed() < PATIENCE || site.slots[&slot].lock().down > 0 => sleep(POLL).await,
            result => return result.map(Some),
        }
    }
    Ok(None)
}

/// Returns how many writes the process has had refused. A process that is down gets its faults when it starts.
async fn update_disk(site: &Site, slot: Slot) -> Result<u64> {
    let update = |disk: Control| async move {
        let (delay_us, full) = Some(site.slots[&slot].lock())
            .map(|it| (it.disk.unwrap_or_default().sync_delay_us, it.full > 0))
            .unwrap_or_default();
        disk.set_sync_delay(Duration::from_micros(delay_us)).await?;
        let before = disk.counts().await?.failed_writes;
        disk.set_full(full).await?;
        Ok(if full { before } else { disk.counts().await?.failed_writes })
    };
    Ok(order(site, slot, update).await?.unwrap_or(0))
}

/// A restored kernel is left fenced until load ends, except in a scheme. Then the drill does what an operator with no newer store would.
async fn end_fence(site: &Site, slots: &[Slot]) -> Result<()> {
    let kernel = slots[0].kernel;
    while slots.iter().any(|slot| site.slots[slot].lock().down > 0) {
        sleep(POLL).await;
    }
    let fenced = async {
        while !site
            .network
            .status(kernel)
            .await
            .is_ok_and(|status| matches!(status.mode, Mode::Fenced { .. }))
        {
            sleep(POLL).await;
        }
    };
    site.record(Event::Fence { kernel, fenced: timeout(PATIENCE, fenced).await.is_ok() });
    block_in_place(|| {
        slots.iter().for_each(|slot| site.network.kill(*slot));
        slots
            .iter()
            .try_for_each(|slot| site.network.new_incarnation(*slot).and_then(|()| site.network.start(*slot)))
    })?;
    // What an earlier release listed of revocations is not known to be whole.
    if site.upgrade {
        site.network.ready(kernel).await?;
        site.network.keep_urls(kernel).await?;
    }
    Ok(())
}
