//! What a scheme's operators do: deploy a bank beside each ledger and a hub beside each escrow, move banks, and close windows.

pub mod audit;
pub mod client;

use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::json;
use tokio::time::sleep;
use vatkeep_client::{Admin, Json, Ref, Request};
use vatkeep_rig::waits::pieces;

use super::{
    setup::{Directory, is_passing, ledger_name},
    site::Site,
};
use crate::history::{Event, Window};

const BANK: &str = "bank";
const HUB: &str = "hub";
const ALIASES_IN_A_CALL: u64 = 1000;
const CALLS_AT_ONCE: usize = 32;
const RETRY: Duration = Duration::from_millis(50);

/// The first account that no ledger has opened has none.
fn alias(bank: usize, account: u64) -> String {
    format!("+44{bank:04}{account:08}")
}

fn holder(bank: usize, account: u64) -> String {
    format!("Holder{account} Of{bank}")
}

fn bank_named(name: &str) -> Option<usize> {
    name.strip_suffix(".0")?.parse().ok()
}

fn address(site: &Site, kernel: usize, vat: &str) -> String {
    format!("{}/{vat}", site.network.id(kernel))
}

fn companion(site: &Site, kernel: usize) -> Ref {
    site.directory(kernel).companion.expect("it is a bank or a hub")
}

/// A call that may be repeated freely, which is made until no fault is in its way.
async fn insist<R: DeserializeOwned>(
    site: &Site,
    (kernel, target): (usize, Ref),
    method: &str,
    args: &impl Serialize,
) -> Result<R> {
    let request = Request::call(target, method, Json::of(args)?, None);
    loop {
        match site.kernels[kernel].overdue.attempt(&request).await.and_then(|reply| reply.decode()) {
            Err(error) if is_passing(&error) || client::asks_for_a_repeat(&error) => sleep(RETRY).await,
            result => return result.with_context(|| format!("`{method}` failed at kernel {kernel}")),
        }
    }
}

/// What escrows connect in place of a bank's ledger. The hubs share it.
pub async fn mandate(site: &Site, kernel: usize, ledger: Ref) -> Result<Ref> {
    let terms = json!({"debit": [[0, u64::MAX]], "limit": i64::MAX});
    Ok(site.kernels[kernel].client.call(ledger, "mandate", &("hubs", terms)).await?)
}

/// Returns the root of the kernel's bank or hub, if it has one.
pub async fn set_up(site: &Site, kernel: usize, admin: &Admin, urls: &Directory) -> Result<Option<Ref>> {
    let roles = &site.workload.roles;
    let deploy = async |name, built_in, party: Ref| {
        anyhow::Ok(admin.deploy(name, &site.programs.module(kernel, name, built_in)?, &(party,)).await?)
    };
    if roles.is_hub(kernel) {
        let hub = deploy(HUB, vatkeep_vats::HUB, urls.escrows[0].example).await?;
        let admit = |bank: usize| async move {
            insist::<()>(site, (kernel, hub), "admit", &(ledger_name(bank, 0), address(site, bank, BANK)))
                .await
        };
        stream::iter(roles.banks.clone())
            .map(admit)
            .buffer_unordered(8 * CALLS_AT_ONCE)
            .try_collect::<()>()
            .await?;
        return Ok(Some(hub));
    }
    if !roles.is_bank(kernel) {
        return Ok(None);
    }
    let deploy_bank = || deploy(BANK, vatkeep_vats::BANK, urls.ledgers[0].example);
    site.compiled_bank.get_or_try_init(async || deploy_bank().await.map(drop)).await?;
    let bank = (kernel, deploy_bank().await?);
    let load = |(first, count): (u64, u64)| async move {
        let row = |it| json!({"alias": alias(kernel, it), "account": it, "name": holder(kernel, it)});
        insist::<()>(site, bank, "set_aliases", &(Vec::from_iter((first..first + count).map(row)),)).await
    };
    let loads = Vec::from_iter(pieces(site.workload.accounts_per_ledger, ALIASES_IN_A_CALL));
    stream::iter(loads).map(load).buffer_unordered(2).try_collect::<()>().await?;
    Ok(Some(bank.1))
}

/// For a hub whose escrow has connected every ledger, or a bank. The hubs link to each other, and then the banks join them.
pub async fn open(site: &Site, kernel: usize, root: Ref) -> Result<()> {
    let (roles, key) = (&site.workload.roles, |step: &str, hub: usize| format!("{step} {hub}"));
    let await_hub = async |step, hub| site.board.read::<bool>(site.machines_of(hub), &key(step, hub)).await;
    if roles.is_bank(kernel) {
        await_hub("linked", roles.hub_of(kernel, false)).await?;
        return join(site, (kernel, root), roles.hub_of(kernel, false)).await;
    }
    site.board.post(&key("connected", kernel), &true);
    if let Some(hubs) = several_hubs(site) {
        for &hub in &roles.hubs {
            await_hub("connected", hub).await?;
        }
        insist::<()>(site, (kernel, root), "link", &(hubs,)).await?;
    }
    site.board.post(&key("linked", kernel), &true);
    Ok(())
}

/// Their addresses. A single hub needs no list, and so may be of any release.
fn several_hubs(site: &Site) -> Option<Vec<String>> {
    let hubs = &site.workload.roles.hubs;
    (hubs.len() > 1).then(|| hubs.iter().map(|hub| address(site, *hub, HUB)).collect())
}

async fn join(site: &Site, bank: (usize, Ref), hub: usize) -> Result<()> {
    let hub = address(site, hub, HUB);
    match several_hubs(site) {
        Some(hubs) => insist(site, bank, "join_scheme", &(hub, hubs)).await,
        None => insist(site, bank, "join", &(hub,)).await,
    }
}

/// To the next hub, and back at `until_s`.
pub async fn move_bank(site: &Site, kernel: usize, until_s: f64) -> Result<()> {
    if !site.is_home(kernel) {
        site.clock.until_s(until_s).await;
        return Ok(());
    }
    let (roles, bank) = (&site.workload.roles, (kernel, companion(site, kernel)));
    join(site, bank, roles.hub_of(kernel, true)).await?;
    site.clock.until_s(until_s).await;
    join(site, bank, roles.hub_of(kernel, false)).await
}

/// Every window but the last, which the audit closes. Each hub is asked, so all but one get a repeat.
pub async fn close_windows(site: &Site, hub: usize) {
    for (number, at_s) in site.workload.closes() {
        site.clock.until_s(at_s).await;
        if let Err(error) = close_window(site, hub, number).await {
            return site.trouble(error);
        }
    }
}

async fn close_window(site: &Site, hub: usize, number: u64) -> Result<()> {
    #[derive(Deserialize)]
    struct Closed {
        positions: Vec<Position>,
    }
    #[derive(Deserialize)]
    struct Position {
        ledger: String,
        net: i64,
    }
    let closed: Closed = insist(site, (hub, companion(site, hub)), "close_window", &(number,)).await?;
    let position = |Position { ledger, net }| {
        Ok((bank_named(&ledger).with_context(|| format!("a window has a position of `{ledger}`"))?, net))
    };
    let positions = closed.positions.into_iter().map(position).collect::<Result<_>>()?;
    site.record(Event::Window(Window { hub, number, positions }));
    Ok(())
}
