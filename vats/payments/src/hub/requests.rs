//! A request goes to the bank that has its alias, and from there to the one that has its account, if that was split off.

use vatkeep_sdk::prelude::*;

use super::{Hub, counter};
use crate::{
    PATIENCE, answer, answer_if_served,
    bank::CounterCalls,
    messages::{Demand, Keeper, PassedOn, RequestState},
};

async fn split_of(hub: Ref<Hub>, member: &str) -> Result<Vec<Keeper>> {
    let asked = hub.read(|hub| hub.place.party).call::<Vec<(u64, String)>>("split_of", (member,));
    let ranges = answer_if_served("the escrow", PATIENCE, asked).await?.unwrap_or_default();
    Ok(hub.read(|hub| {
        let keeper = |(first, ledger): &(u64, String)| Keeper {
            first: *first,
            ledger: (ledger != member).then(|| ledger.clone()),
            has_bank: hub.banks.contains(ledger),
        };
        ranges.iter().map(keeper).collect()
    }))
}

pub(super) async fn present(hub: Ref<Hub>, from: &str, to: &str, demand: Demand) -> Result<RequestState> {
    counter(hub, to).await?;
    let demand = Demand { split: split_of(hub, to).await?, ..demand };
    let state =
        answer(to, PATIENCE, counter(hub, to).await?.with_expiry(PATIENCE).present(from, &demand)).await;
    let passed = state.as_ref().err().and_then(Error::data::<PassedOn>);
    let Some(account) = passed.map(|it| it.split_off_account) else { return state };
    let Some((keeper, _)) = demand.keeper_of(account) else { return state };
    let asked = counter(hub, keeper).await?.with_expiry(PATIENCE).present_to(from, account, &demand);
    answer(keeper, PATIENCE, asked).await
}
