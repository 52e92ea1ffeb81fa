//! All that people do about a lost disk. An operator gives a wiped kernel's new vats their recovery keys, and a client
//! repeats a deal whose `when` was lost. The rest is up to the escrows and ledgers.

use anyhow::{Result, ensure};
use foldhash::HashSet;
use futures::future::try_join_all;
use tokio::time::sleep;
use vatkeep_client::{Admin, Ref};
use vatkeep_rig::{
    Programs,
    examples::{Leg, Recovery, Settlement, Status, for_each_row},
    waits::POLL,
};

use super::{setup, site::Site};
use crate::{
    plan::{Operation, Plan},
    workload::{Kind, Workload},
};

const DIRECTORY: &str = "directory";

/// It follows the workload's own kernels, and has no party and no fault. The test vat needs none.
pub fn directory_kernel(workload: &Workload, programs: &Programs) -> Result<Option<usize>> {
    let loses_a_disk = (0..workload.kernels).any(|kernel| workload.loses(kernel));
    ensure!(!(programs.hold_swaps && loses_a_disk), "--hold-swaps outlasts no lost disk");
    Ok((!programs.hold_swaps).then_some(workload.kernels))
}

/// Returns once the directory runs, whichever of its kernel's machines has deployed it.
pub async fn set_up_directory(site: &Site, kernel: usize) -> Result<()> {
    let deploy = |admin: Admin| async move {
        let module = site.programs.module(kernel, DIRECTORY, vatkeep_vats::DIRECTORY)?;
        let root = admin.deploy(DIRECTORY, &module, &()).await?;
        let address: String = site.kernels[kernel].client.call(root, "address", &()).await?;
        setup::record_baseline(site, kernel, &admin).await?;
        site.board.post(DIRECTORY, &address);
        Ok(())
    };
    tokio::select! {
        biased;
        posted = site.board.read::<String>(site.machines_of(kernel), DIRECTORY) => posted.map(drop),
        here = setup::as_operator(site, kernel, setup::is_passing, deploy) => here,
    }
}

/// A vat whose kernel has been wiped takes the place of the one that had its name, and gets back its log first.
pub async fn enrol(site: &Site, kernel: usize, vat: &str, party: Ref) -> Result<()> {
    let Some(home) = site.directory_kernel else { return Ok(()) };
    let (client, safe) = (&site.kernels[kernel].client, format!("recovery key {kernel} {vat}"));
    let address: String = site.board.read(site.machines_of(home), DIRECTORY).await?;
    let key = site.board.get::<String>(&safe);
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
        let terms = (setup::ledger_name(leg.kernel, leg.ledger), [[leg.account; 2]]);
        let ledger = client.call(program.example, "teller", &terms).await?;
        legs.push(Leg { ledger, account: leg.account, amount: leg.amount, memo: None });
    }
    let settlement = Settlement { id: &site.ids.id(op.id), legs, timeout_ms: None, note: None };
    client.call::<Status>(program.helper, "repeat", &(settlement, op.kind == Kind::Throw)).await?;
    Ok(())
}
