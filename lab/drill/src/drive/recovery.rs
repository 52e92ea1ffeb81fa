//! All that people do about a lost disk. An operator gives a wiped kernel's new vats their recovery keys, and a client
//! repeats a deal whose `when` was lost. The rest is up to the escrows and ledgers.

use anyhow::{Context, Result, ensure};
use foldhash::HashSet;
use futures::future::try_join_all;
use tokio::time::sleep;
use vatkeep_client::Ref;
use vatkeep_rig::{
    Programs,
    examples::{Leg, Recovery, Settlement, Status, for_each_row},
    waits::POLL,
};

use super::site::Site;
use crate::{
    plan::{Operation, Plan},
    workload::{Kind, Workload},
};

const DIRECTORY: &str = "directory";

/// The last of the kernels with the fewest faults, of those that keep their state.
pub fn directory_kernel(workload: &Workload, programs: &Programs) -> Result<Option<usize>> {
    let intact = Vec::from_iter((0..workload.kernels).rev().filter(|kernel| !workload.loses(*kernel)));
    if programs.hold_swaps {
        ensure!(intact.len() == workload.kernels, "--hold-swaps outlasts no lost disk");
        return Ok(None);
    }
    let calmest = intact.into_iter().min_by_key(|kernel| workload.faults_on(*kernel).count());
    calmest.context("one kernel must keep its disk, for the directory").map(Some)
}

pub async fn deploy_directory(site: &Site, kernel: usize, admin: &vatkeep_client::Admin) -> Result<()> {
    if site.directory_kernel == Some(kernel) {
        let module = site.programs.module(kernel, DIRECTORY, vatkeep_vats::DIRECTORY)?;
        let root = admin.deploy(DIRECTORY, &module, &()).await?;
        site.board.post(DIRECTORY, &site.kernels[kernel].client.call::<String>(root, "address", &()).await?);
    }
    Ok(())
}

/// A vat whose kernel has been wiped takes the place of the one that had its name, and gets back its log first.
pub async fn enrol(site: &Site, kernel: usize, vat: &str, party: Ref) -> Result<()> {
    let Some(home) = site.directory_kernel else { return Ok(()) };
    let (client, safe) = (&site.kernels[kernel].client, format!("recovery key {kernel} {vat}"));
    let address: String = site.board.read(site.machines_of(home), DIRECTORY).await?;
    let key = match site.board.get::<String>(&safe) {
        // A workload has no kernel to spare for the directory, and only a key enrols a party beside it.
        None if kernel == home => client.call(party, "recovery_key", &()).await?,
        key => key,
    };
    client.call::<()>(party, "enrol", &(address, key)).await?;
    if site.workload.loses(kernel) {
        site.board.post(&safe, &client.call::<String>(party, "recovery_key", &()).await?);
        until(site, kernel, party, Recovery::has_its_log).await?;
    }
    Ok(())
}

async fn until(site: &Site, kernel: usize, party: Ref, has_come: fn(&Recovery) -> bool) -> Result<()> {
    while !has_come(&Recovery::of(&site.kernels[kernel].client, party).await?) {
        sleep(POLL).await;
    }
    Ok(())
}

/// Once the faults and the load have ended.
pub async fn finish(site: &Site) -> Result<()> {
    let mut funded = HashSet::default();
    for kernel in (0..site.workload.kernels).filter(|it| site.is_home(*it) && site.workload.loses(*it)) {
        let urls = site.directory(kernel);
        for program in urls.escrows.iter().chain(&urls.ledgers) {
            until(site, kernel, program.example, Recovery::is_over).await?;
        }
        for program in &urls.escrows {
            let note = |status: Status| {
                funded.extend(status.funded.then_some(site.operation(&status.id)?));
                Ok(())
            };
            for_each_row(&site.kernels[kernel].client, program.example, "unfinished", ().into(), note)
                .await?;
        }
    }
    let deals = Plan::new(&site.workload).filter(|op| funded.contains(&op.id)).take(funded.len());
    try_join_all(deals.map(|op| repeat(site, op))).await.map(drop)
}

/// By tellers, since a restore may have taken its URLs of the ledgers.
async fn repeat(site: &Site, op: Operation) -> Result<()> {
    let (client, program) = (&site.kernels[op.origin].client, site.directory(op.origin).escrows[op.escrow]);
    sleep(site.clock.time_until(op.release.unwrap_or(0))).await;
    let mut legs = Vec::new();
    for leg in &op.legs {
        let terms = (super::setup::ledger_name(leg.kernel, leg.ledger), [[leg.account; 2]]);
        let ledger = client.call(program.example, "teller", &terms).await?;
        legs.push(Leg { ledger, account: leg.account, amount: leg.amount, memo: None });
    }
    let settlement = Settlement { id: &site.ids.id(op.id), legs, timeout_ms: None, note: None };
    client.call::<Status>(program.helper, "repeat", &(settlement, op.kind == Kind::Throw)).await?;
    Ok(())
}
