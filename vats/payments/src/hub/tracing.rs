//! Which window has a payment. "None" is said only of one that no escrow of the scheme is paying, or can have paid.

use vatkeep_sdk::prelude::*;

use super::{
    Hub, current,
    scheme::{Peer, PeerCalls, Scheme, ask, ask_each, peer},
    windows::Unfinished,
};
use crate::{
    PATIENCE, Page, answer, answer_if_served,
    messages::{Outcome, Side, TOO_OLD},
    refusal, silent, under_way,
};

const THE_ESCROW: &str = "the escrow";

/// A bank may read a payment's line while its escrow still calls it pending, so that is no "none".
pub(super) async fn window_of(hub: Ref<Hub>, id: &str, payer: Option<&Side>) -> Result<Option<u64>> {
    if let Some(window) = find(hub, id, payer).await? {
        return Ok(Some(window));
    }
    let hubs = hub.read(Hub::all_hubs);
    let ask_hub = |it: &str| peer(it).with_expiry(PATIENCE).is_paying(id, payer.cloned());
    let answers = ask_each(hubs.iter().map(|it| (it, ask_hub(it)))).await;
    match find(hub, id, payer).await? {
        None if answers.contains(&Ok(true)) => Err(under_way(id)),
        None => answers.into_iter().try_for_each(|it| it.map(drop)).map(|()| None),
        window => Ok(window),
    }
}

async fn find(hub: Ref<Hub>, id: &str, payer: Option<&Side>) -> Result<Option<u64>> {
    let Some(Scheme(all)) = Scheme::of(hub).await? else {
        return current(hub).await?.read(|windows| windows.find(id, payer));
    };
    let find = |it: &str| peer(it).with_expiry(PATIENCE).window_of(id, payer.cloned());
    let found = ask(all.iter().map(|it| (&it.address, find(&it.address)))).await?;
    let mut found = all.iter().zip(found).filter_map(|(it, own)| Some(it.offset? + own?));
    let first = found.next();
    ensure!(found.next().is_none(), "several have paid under that ID; give the `payer`");
    Ok(first)
}

impl Unfinished {
    fn may_yet_be_counted(&self) -> bool {
        self.outcome != Outcome::Refunded && !self.applied
    }
}

/// Fails if the hub may have counted it, and then pruned it.
fn check_unpruned(hub: Ref<Hub>, id: &str, advice: &str) -> Result<bool> {
    match hub.read(|hub| hub.windows.read(|windows| windows.last_pruned())) {
        0 => Ok(false),
        _ => Err(refusal(
            TOO_OLD,
            format!("`{id}` may be in a window whose payments have been pruned{advice}"),
        )),
    }
}

/// For an ID that the hub has in no window. It fails if its escrow is not paying that, but may have.
pub(super) async fn is_paying(hub: Ref<Hub>, id: &str, payer: &Side) -> Result<bool> {
    let escrow = hub.read(|hub| hub.place.party);
    let status = escrow.call::<Option<Unfinished>>("status_of", (id, payer));
    let may_have_paid = match answer(THE_ESCROW, PATIENCE, status).await? {
        Some(status) if status.may_yet_be_counted() => return Ok(true),
        Some(status) => status.outcome == Outcome::Committed,
        None => {
            let asked = escrow.call::<bool>("may_have_forgotten", (id,));
            answer_if_served(THE_ESCROW, PATIENCE, asked).await?.unwrap_or(true)
        }
    };
    if may_have_paid { check_unpruned(hub, id, "") } else { Ok(false) }
}

/// An escrow finds a payer's own ID only with that payer. So without one, its unfinished settlements are looked through.
#[record]
#[derive(Clone)]
pub struct Search {
    id: String,
    after: Option<u64>,
    last_try: u64,
    /// No one waits for its answer after this.
    until: Moment,
}

impl Search {
    pub(super) async fn begin(hub: Ref<Hub>, id: &str) -> Result<Self> {
        let last_try = hub.read(|hub| hub.place.party).call("last_try", ());
        let last_try = answer(THE_ESCROW, PATIENCE, last_try).await?;
        Ok(Self { id: id.to_owned(), after: None, last_try, until: Moment::now() + PATIENCE })
    }

    /// Looks through one page. Its answer is that of [`is_paying`].
    #[tails]
    pub(super) async fn go_on(&self, this: Ref<Peer>) -> Result<bool> {
        if Moment::now() > self.until {
            return Err(silent(THE_ESCROW));
        }
        let hub = this.read(|it| it.hub);
        let page = hub.read(|hub| hub.place.party).call("unfinished", (self.after, page_of(1000)));
        let Page::<Unfinished, u64> { rows, next, .. } = answer(THE_ESCROW, PATIENCE, page).await?;
        if rows.iter().any(|it| it.id == self.id && it.payer.is_some() && it.may_yet_be_counted()) {
            return Ok(true);
        }
        match next.filter(|next| *next < self.last_try) {
            None => check_unpruned(hub, &self.id, "; give its `payer`, if it has one"),
            after => tail!(Peer::search(this, Self { after, ..self.clone() })),
        }
    }
}
