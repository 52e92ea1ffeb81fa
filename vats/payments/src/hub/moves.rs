//! How a bank comes to a hub. It *enlists* at each of its scheme's, and *arrives* at the one that it is to send through.
//!
//! A move needs nothing of the hub that is left, which may be dead. The paying account's ledger keeps each ID, so whatever
//! both hubs are sent is paid once.

use vatkeep_sdk::{member, prelude::*};

use super::{
    Hub, Note,
    members::{self, Admission, check_seat, not_admitted},
    scheme::{PeerCalls, peer},
    transfers,
};
use crate::{answer, check_address, companion, for_now, heard, is_lasting, refusal};

/// As long as an escrow gives a ledger that it connects.
pub(crate) const CONNECTING: Duration = Duration::from_secs(60);
/// How long the scheme's other hubs have to object to a newcomer.
const OBJECTING: Duration = Duration::from_secs(5);

/// A member's vat `bank` goes by that member's name, unless the hub has given the name to another or has expelled it.
fn name_for(hub: &Hub, bank: &str) -> Option<String> {
    let name = member(bank.strip_suffix("/bank")?)?.name;
    (members::check_name(&name).is_ok() && hub.is_open_to(&name, bank)).then_some(name)
}

/// Connects the bank's ledger, and only then admits the bank, if the hub takes any member's.
pub(super) async fn enlist(
    hub: Ref<Hub>,
    bank: &String,
    ledger: &str,
    anew: bool,
    wanted: Option<&str>,
) -> Result<()> {
    check_address(ledger)?;
    ensure!(members::is_beside(ledger, bank), "a bank's ledger is on its own kernel");
    wanted.map(members::check_name).transpose()?;
    let (escrow, admitted, open) =
        hub.read(|hub| (hub.place.party, hub.names.get(bank), name_for(hub, bank)));
    let is_admitted = admitted.is_some();
    let name = admitted.or(open).ok_or_else(|| not_admitted(bank))?;
    if let Some(wanted) = wanted.filter(|it| *it != name) {
        return Err(refusal(
            "not_allowed",
            format!("the hub knows {bank} as `{name}`, and not as `{wanted}`"),
        ));
    }
    if hub.read(|hub| hub.seats.name_of(bank).is_none()) {
        ask_other_hubs(hub, &name, bank, is_admitted).await?;
        if !hub.read(|hub| hub.names.get(bank).as_ref() == Some(&name) || hub.is_open_to(&name, bank)) {
            return Err(not_admitted(bank));
        }
    }
    answer::<()>("the escrow", CONNECTING, escrow.call("enlist", (&name, ledger, anew))).await?;
    if !is_admitted {
        companion::note(hub, &Note::Enlisted(name, bank.clone())).await?;
    }
    members::seat_of(hub, bank).await.map(drop)
}

/// A name is for good, so none is connected that another hub has otherwise. A bank that the operator has admitted need not
/// wait for a hub that is away, but one that only asks does, since that hub may have expelled it.
async fn ask_other_hubs(hub: Ref<Hub>, name: &str, bank: &str, is_admitted: bool) -> Result<()> {
    let hubs = hub.read(Hub::peers);
    let asked = Vec::from_iter(hubs.iter().map(|it| peer(it).with_expiry(OBJECTING).admission(name, bank)));
    _ = timeout(OBJECTING, join_all(&asked)).await;
    for (other, answer) in hubs.iter().zip(asked.iter().map(|it| it.settled())) {
        let is_away =
            answer.as_ref().is_none_or(|it| it.as_ref().is_err_and(|it| it.code() != Some(Code::Threw)));
        let why = match heard(&format!("the hub {other}"), answer) {
            Err(_) if is_away && is_admitted => continue,
            Err(error) => return Err(error),
            Ok(Admission::Refused(why)) => why,
            Ok(Admission::Expelled) if !is_admitted => format!("`{name}` has been expelled"),
            Ok(Admission::Taken(holder)) if !is_admitted => format!("`{name}` has been given to {holder}"),
            Ok(_) => continue,
        };
        return Err(refusal("not_allowed", format!("at the hub {other}, {why}")));
    }
    Ok(())
}

/// Fails unless the hub can pay for the bank, which would otherwise have its queues refused here, and can add up its windows.
pub(super) async fn receive(hub: Ref<Hub>, bank: &str, hubs: &[String], from: Option<&str>) -> Result<()> {
    let linked = hub.read(Hub::all_hubs);
    if let Some(other) = hubs.iter().find(|it| !linked.contains(it)) {
        return Err(for_now("unavailable", format_args!("the hub has yet to be given {other} in `link`")));
    }
    let not_yet =
        |error: Error| if is_lasting(&error) { for_now("unavailable", error.message()) } else { error };
    let name = members::seat_of(hub, bank).await.map_err(not_yet)?;
    transfers::vet(hub, &name).await.map_err(not_yet)?;
    arrive(hub, &name, from).await?;
    check_seat(hub, bank, &name).map_err(not_yet)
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
