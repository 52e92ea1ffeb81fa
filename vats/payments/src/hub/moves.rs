//! How a bank comes to a hub. It *enlists* at each of its scheme's, and *arrives* at the one that it is to send through.
//!
//! A move needs nothing of the hub that is left, which may be dead. The paying account's ledger keeps each ID, so whatever
//! both hubs are sent is paid once.

use vatkeep_sdk::{member, prelude::*};

use super::{Hub, Note, check_member, check_member_name, not_admitted, transfers};
use crate::{answer, companion, for_now};

/// As long as an escrow gives a ledger that it connects.
pub(crate) const CONNECTING: Duration = Duration::from_secs(60);

/// A member's vat `bank` goes by that member's name, unless the hub has given the name to another or has expelled it.
fn name_for(hub: &Hub, bank: &str) -> Option<String> {
    let name = member(bank.strip_suffix("/bank")?)?.name;
    let is_free = !hub.banks.contains(&name) && !hub.former.contains(bank);
    (hub.admits_members && is_free && check_member_name(&name).is_ok()).then_some(name)
}

/// Admits the bank if the hub takes any member's, and connects its ledger.
pub(super) async fn enlist(hub: Ref<Hub>, bank: &str, ledger: &str, anew: bool) -> Result<()> {
    ensure!(ledger.split('/').next() == bank.split('/').next(), "a bank's ledger is on its own kernel");
    if let Some(name) = hub.read(|hub| name_for(hub, bank).filter(|_| !hub.names.contains(bank))) {
        companion::note(hub, &Note::Member(name, Some(bank.to_owned()))).await?;
    }
    let (escrow, name) = hub.read(|hub| (hub.place.party, hub.names.get(bank)));
    let name = name.ok_or_else(|| not_admitted(bank))?;
    answer("the escrow", CONNECTING, escrow.call("enlist", (name, ledger, anew))).await
}

/// Fails unless the hub can pay for the bank, which would otherwise have its queues refused here, and can add up its windows.
pub(super) async fn receive(hub: Ref<Hub>, bank: &str, hubs: &[String], from: Option<&str>) -> Result<()> {
    let linked = hub.read(Hub::all_hubs);
    if let Some(other) = hubs.iter().find(|it| !linked.contains(it)) {
        return Err(for_now("unavailable", format_args!("the hub has yet to be given {other} in `link`")));
    }
    let not_yet = |error: Error| for_now("unavailable", error.message());
    let name = hub.read(|hub| hub.names.get(bank)).ok_or_else(|| not_yet(not_admitted(bank)))?;
    transfers::vet(hub, &name).await.map_err(not_yet)?;
    arrive(hub, &name, from).await?;
    check_member(hub, bank, &name).map_err(not_yet)
}

/// The scheme's side of a move, before the bank sends anything here. That it comes `from` a hub is only its own word.
async fn arrive(hub: Ref<Hub>, name: &str, from: Option<&str>) -> Result<()> {
    // An escrow that is recovering would leave the bank with no hub that pays.
    companion::catch_up(hub).await?;
    if let Some(from) = from.filter(|it| *it != vatkeep_sdk::address()) {
        info!("`{name}` moves here from {from}");
    }
    Ok(())
}
