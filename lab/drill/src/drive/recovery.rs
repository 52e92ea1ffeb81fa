//! All that people do about a lost disk. An operator gives a wiped kernel's new vats their recovery keys, and a client
//! repeats a deal whose `when` was lost. The rest is up to the escrows and ledgers.

use anyhow::{Result, ensure};
use foldhash::HashSet;
use futures::future::try_join_all;
use tokio::time::sleep;
use vatkeep_client::{Admin, Ref};
use vatkeep_rig::{
    Programs,
    examples::{Decision, Leg, Recovery, Settlement, Status, for_each_row},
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
    let is_lost_here = |kernel: &usize| site.is_home(*kernel) && site.workload.loses(*kernel);
    let lost = Vec::from_iter((0..site.workload.kernels).filter(is_lost_here));
    for &kernel in &lost {
        let urls = site.directory(kernel);
        for program in urls.escrows.iter().chain(&urls.ledgers) {
            until(site, kernel, program.example, Recovery::is_over).await?;
        }
    }
    // A deal is funded again only some time after each of its ledgers has recovered too.
    loop {
        let pending = pending_at(site, &lost).await?;
        if pending.is_empty() {
            return Ok(());
        }
        let funded = pending.iter().filter(|status| status.funded);
        let funded: HashSet<u64> = funded.map(|status| site.operation(&status.id)).collect::<Result<_>>()?;
        let deals = Plan::new(&site.workload).filter(|op| funded.contains(&op.id)).take(funded.len());
        try_join_all(deals.map(|op| repeat(site, op))).await?;
        sleep(POLL).await;
    }
}

/// The settlements with no outcome at these kernels' escrows.
async fn pending_at(site: &Site, kernels: &[usize]) -> Result<Vec<Status>> {
    let mut pending = Vec::new();
    for &kernel in kernels {
        for program in &site.directory(kernel).escrows {
            let note = |status: Status| {
                pending.extend(Some(status).filter(|it| it.outcome == Decision::Pending));
                Ok(())
            };
            for_each_row(&site.kernels[kernel].client, program.example, "unfinished", ().into(), note)
                .await?;
        }
    }
    Ok(pending)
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
