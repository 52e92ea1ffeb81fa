//! Deploys the programs, opens the accounts and makes the standing references.
//!
//! A kernel is set up by the machine on which it leads, since only that one has its operator's socket. Every step
//! may be repeated. A wiped kernel is set up again as its next generation, whose vats take the lost ones' places.

mod connections;

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
pub use connections::ledger_name;
use futures::{StreamExt, TryFutureExt, TryStreamExt, future::try_join_all, stream};
use serde::{Deserialize, Serialize};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};
use vatkeep_client::{Admin, Client, Error, Ref};
use vatkeep_rig::examples;
use vatkeep_wire::Name;

use super::{files::despite_lack_of_files, recovery, scheme, site::Site};
use crate::{
    check::is_backpressure,
    history::Event,
    workload::{Kind, REFS_IN_A_BATCH},
};

/// A recovery that takes longer than this, after its last `connect`, excuses no more refusals.
const REOPENING: Duration = Duration::from_secs(2);
const CALLS_AT_ONCE: usize = 4;
/// Most copies on a machine follow, and are asked in vain for as long as a step takes elsewhere. So the pause doubles.
const FIRST_PAUSE: Duration = Duration::from_millis(25);
const LONGEST_PAUSE: Duration = Duration::from_millis(400);

/// A program's root, its origin or station, and its escrow or ledger.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Program {
    pub root: Ref,
    pub helper: Ref,
    pub example: Ref,
}

/// Each station of a kernel, with its ledger, or with a bank's mandate.
type Roster = Vec<(Ref, Ref)>;

/// The URLs that one kernel's clients use.
#[derive(Clone, Serialize, Deserialize)]
pub struct Directory {
    generation: u32,
    pub escrows: Vec<Program>,
    pub ledgers: Vec<Program>,
    pub peers: BTreeMap<usize, Roster>,
    /// The root of its bank or hub.
    pub companion: Option<Ref>,
}

pub async fn run(site: &Arc<Site>) -> Result<()> {
    let needs_examples =
        [Kind::Pipelined, Kind::LongHold, Kind::Throw, Kind::Handoff].map(|it| site.workload.uses(it));
    ensure!(
        !(site.programs.hold_swaps && needs_examples.contains(&true)),
        "--hold-swaps has no `pipelined`, `long_hold`, `throw` or `handoff`"
    );
    ensure!(!site.programs.hold_swaps || site.workload.scheme.is_none(), "--hold-swaps has no banks");
    site.slots.iter().for_each(|(slot, faults)| site.network.set_args(*slot, faults.lock().args()));
    if site.resumed { start_again(site).await } else { site.network.start_all().await }?;
    let mut kernels = JoinSet::new();
    for kernel in (0..site.workload.kernels).filter(|kernel| site.hosts(*kernel) || site.is_home(*kernel)) {
        let site = site.clone();
        kernels.spawn(async move {
            set_up(&site, kernel).await.with_context(|| format!("cannot set up kernel {kernel}"))
        });
    }
    if let Some(kernel) = site.directory_kernel.filter(|kernel| site.hosts(*kernel)) {
        recovery::set_up_directory(site, kernel).await.context("cannot set up the directory")?;
    }
    while let Some(result) = kernels.join_next().await {
        result??;
    }
    site.board.save().await
}

/// A kernel that is slow to return, or never does, is for the checker to judge, and that needs the rest of the run.
async fn start_again(site: &Site) -> Result<()> {
    for &slot in site.slots.keys() {
        despite_lack_of_files(|| site.network.start(slot)).await?;
    }
    let limit = Duration::from_secs_f64(site.workload.time.setup_s);
    if let Err(error) = timeout(limit, site.network.start_all()).await.context("time ran out").flatten() {
        eprintln!("Going on, though not every kernel has answered: {error:#}");
    }
    Ok(())
}

fn directory_key(kernel: usize) -> String {
    format!("directory {kernel}")
}

fn generation(site: &Site, kernel: usize) -> u32 {
    site.kernels[kernel].generation.load(Relaxed)
}

fn install(site: &Site, kernel: usize, directory: Directory) {
    site.board.post(&directory_key(kernel), &directory);
    *site.kernels[kernel].directory.write() = Some(Arc::new(directory));
}

async fn set_up(site: &Site, kernel: usize) -> Result<()> {
    let key = directory_key(kernel);
    let directory = match site.board.get::<Directory>(&key) {
        Some(saved) => saved,
        None => tokio::select! {
            elsewhere = site.board.read(site.machines_of(kernel), &key) => elsewhere?,
            // A machine that joins late finds three-copy kernels already set up.
            here = build(site, kernel), if site.hosts(kernel) && !(site.clock.has_begun() && site.workload.copies > 1) => here?,
        },
    };
    site.kernels[kernel].generation.fetch_max(directory.generation, Relaxed);
    install(site, kernel, directory);
    Ok(())
}

/// Waits until the kernel leads here, and tries again after an error that `is_passing`.
pub async fn as_operator<T, F>(
    site: &Site,
    kernel: usize,
    is_passing: fn(&Error) -> bool,
    act: impl Fn(Admin) -> F,
) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    let mut pause = FIRST_PAUSE;
    loop {
        if let Some(slot) = site.network.leader(kernel).await {
            match act(site.network.admin(slot)).await {
                Err(error) if error.downcast_ref::<Error>().is_some_and(is_passing) => {}
                result => return result,
            }
        }
        sleep(pause).await;
        pause = LONGEST_PAUSE.min(2 * pause);
    }
}

/// Whether the error comes from a fault, after which the step can be repeated.
pub fn is_passing(error: &Error) -> bool {
    let text = error.to_string();
    error.retry
        || is_backpressure(&text)
        || ["UnknownUrl", "PeerRestarted", "fenced", "was restored"].iter().any(|it| text.contains(it))
}

async fn build(site: &Site, kernel: usize) -> Result<Directory> {
    as_operator(site, kernel, is_passing, |admin| async move {
        let mut directory = provision(site, kernel, &admin).await?;
        let links =
            site.workload.peers[kernel].keys().map(|peer| link(site, kernel, *peer, &admin, &directory));
        let (rosters, companion) =
            tokio::try_join!(try_join_all(links), scheme::set_up(site, kernel, &admin, &directory))?;
        directory.companion = companion;
        directory.peers = site.workload.peers[kernel].keys().copied().zip(rosters).collect();
        let peers = directory.peers.iter().map(|(peer, roster)| (*peer, roster)).collect();
        connections::connect(site, kernel, &directory.escrows, peers).await?;
        if let Some(root) = companion {
            scheme::open(site, kernel, root).await?;
        }
        Ok(directory)
    })
    .await
}

async fn provision(site: &Site, kernel: usize, admin: &Admin) -> Result<Directory> {
    let (workload, client, generation) =
        (&site.workload, &site.kernels[kernel].client, generation(site, kernel));
    let deploy_one = move |role: &'static str, place: usize| async move {
        let (name, module) =
            (format!("{role}-{place}"), site.programs.module(kernel, "drill", vatkeep_vats::DRILL)?);
        anyhow::Ok((
            admin.deploy(&name, &module, &(site.programs.drill_role(role), kernel, place)).await?,
            name,
        ))
    };
    // On a busy machine, kernels that wait too long for the first to compile it would all begin to do so.
    site.compiled.get_or_try_init(|| deploy_one("escrow", 0).map_ok(drop)).await?;
    // The rest need not be sent a module that the kernel has.
    deploy_one("escrow", 0).await?;
    let deploy = |role: &'static str, count| {
        let one = move |place: usize| async move {
            let (root, name) = deploy_one(role, place).await?;
            let (helper, example) = client.call(root, "parts", &()).await?;
            recovery::enrol(site, kernel, &name, example).await?;
            if role == "ledger" && generation == 0 {
                open_accounts(site, client, example, place).await?;
            }
            anyhow::Ok(Program { root, helper, example })
        };
        stream::iter(0..count).map(one).buffered(CALLS_AT_ONCE).try_collect::<Vec<_>>()
    };
    let (escrows, ledgers) =
        tokio::try_join!(deploy("escrow", workload.escrows()), deploy("ledger", workload.ledgers()))?;
    let mut roster: Roster = ledgers.iter().map(|program| (program.helper, program.example)).collect();
    if workload.roles.is_bank(kernel) {
        roster[0].1 = scheme::mandate(site, kernel, ledgers[0].example).await?;
    }
    client.call::<()>(ledgers[0].helper, "set_roster", &(roster,)).await?;
    record_baseline(site, kernel, admin).await?;
    site.board.post(&format!("name {kernel} {generation}"), &admin.share(ledgers[0].helper).await?);
    Ok(Directory { generation, escrows, ledgers, peers: BTreeMap::new(), companion: None })
}

pub async fn record_baseline(site: &Site, kernel: usize, admin: &Admin) -> Result<()> {
    let rows = admin.status().await?.rows;
    site.record(Event::Baseline { kernel, objects: rows.objects - rows.imports });
    Ok(())
}

async fn open_accounts(site: &Site, client: &Client, ledger: Ref, place: usize) -> Result<(), Error> {
    let (accounts, balance) = (site.workload.accounts_per_ledger, site.workload.opening_balance);
    if place == 0 && site.workload.has_hot_account() {
        client.call::<u64>(ledger, "open_accounts", &(0, 1, balance, true)).await?;
    }
    examples::open_accounts(client, ledger, accounts, balance).await
}

/// Imports the peer's stations and ledgers, and then as many plain objects as make up its half of the pair's share.
async fn link(
    site: &Site,
    kernel: usize,
    peer: usize,
    admin: &Admin,
    directory: &Directory,
) -> Result<Roster> {
    let client = &site.kernels[kernel].client;
    let name: Name =
        site.board.read(site.machines_of(peer), &format!("name {peer} {}", generation(site, peer))).await?;
    let roster: Roster = client.call(admin.import(name).await?, "roster", &()).await?;
    let plain = site.workload.plain_refs(kernel, peer);
    let stock = |batch: u64| {
        let origin = directory.escrows[(peer + batch as usize) % directory.escrows.len()].helper;
        let (station, _) = roster[(kernel + batch as usize) % roster.len()];
        let count = REFS_IN_A_BATCH.min(plain - batch * REFS_IN_A_BATCH);
        async move { client.call::<()>(origin, "stock", &((peer, batch), station, count)).await }
    };
    stream::iter(0..plain.div_ceil(REFS_IN_A_BATCH))
        .map(stock)
        .buffer_unordered(CALLS_AT_ONCE)
        .try_collect::<()>()
        .await?;
    Ok(roster)
}

/// Whether a ledger there is closed, or an escrow waits for one.
async fn is_recovering(site: &Site, kernel: usize) -> bool {
    site.network.status(kernel).await.is_ok_and(|status| {
        status.alarms.iter().any(|alarm| ["closed_ledger", "leg_in_doubt"].contains(&alarm.name.as_str()))
    })
}

/// After `wiped` has been started empty: sets it up again if it runs here, and links this machine's kernels to it.
pub async fn again(site: &Site, wiped: usize) -> Result<()> {
    site.kernels[wiped].generation.fetch_add(1, Relaxed);
    let itself = async {
        if site.is_home(wiped) {
            install(site, wiped, build(site, wiped).await?);
        }
        Ok(())
    };
    let relink = |kernel: usize| {
        as_operator(site, kernel, is_passing, move |admin| async move {
            let directory = site.directory(kernel);
            if directory.generation != generation(site, kernel) {
                return Err(Error::refused(
                    vatkeep_client::Code::Unavailable,
                    "it is being set up again too",
                )
                .into());
            }
            let roster = link(site, kernel, wiped, &admin, &directory).await?;
            connections::connect(site, kernel, &directory.escrows, vec![(wiped, &roster)]).await?;
            // Another peer may have been linked meanwhile.
            let mut shared = site.kernels[kernel].directory.write();
            if let Some(now) = shared.as_mut().filter(|now| now.generation == directory.generation) {
                Arc::make_mut(now).peers.insert(wiped, roster);
                site.board.post(&directory_key(kernel), &**now);
            }
            Ok(())
        })
    };
    let peers = site.workload.peers[wiped].keys().copied().filter(|peer| site.is_home(*peer));
    tokio::try_join!(itself, try_join_all(peers.clone().map(relink)))?;
    site.record(Event::Relinked { t: site.clock.now(), kernel: wiped });
    site.board.save().await?;
    // A `connect` waits for its own escrow's book alone. The ledger opens after the last, and its escrows hear that later still.
    let reopened = async {
        for kernel in [wiped].into_iter().filter(|it| site.is_home(*it)).chain(peers) {
            while is_recovering(site, kernel).await {
                sleep(FIRST_PAUSE).await;
            }
        }
    };
    _ = timeout(REOPENING, reopened).await;
    site.record(Event::Reopened { t: site.clock.now(), kernel: wiped });
    Ok(())
}

/// After `restored` has begun an incarnation on its old store. It keeps its URLs, but a wiped peer that has still to
/// link to it needs its new name.
pub async fn rename(site: &Site, restored: usize) -> Result<()> {
    let generation = site.kernels[restored].generation.fetch_add(1, Relaxed) + 1;
    if site.is_home(restored) {
        let directory = Directory { generation, ..(*site.directory(restored)).clone() };
        let station = directory.ledgers[0].helper;
        let name =
            as_operator(site, restored, is_passing, |admin| async move { Ok(admin.share(station).await?) })
                .await?;
        site.board.post(&format!("name {restored} {generation}"), &name);
        install(site, restored, directory);
    }
    Ok(())
}
