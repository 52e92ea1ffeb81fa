//! A vat that hands out promises to use as a settlement's `when`. It settles the newest first.

use vatkeep_sdk::prelude::*;
use vatkeep_settlement::{
    Desk, DeskCalls, Mandate, Settlement, Status,
    ledger::{Door, DoorCalls},
    wire,
};

vat!(Conditions);

#[object]
pub struct Conditions {
    resolvers: Vec<Resolver<Vec<u8>>>,
}

impl Vat for Conditions {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self { resolvers: Vec::new() }))
    }
}

#[methods]
impl Conditions {
    /// In a list, so that the call does not wait for it.
    pub fn open(&mut self) -> (Promise,) {
        let (promise, resolver) = Promise::open_until(now() + Duration::from_secs(3600));
        self.resolvers.push(resolver);
        (promise.cast(),)
    }

    /// A URL that was made now is passed to another kernel afresh, so it has not broken there.
    pub fn itself(&self, this: Ref<Self>) -> Ref<Self> {
        this
    }

    pub fn open_at(&self, other: Ref<Self>) -> Promise<(Promise,)> {
        other.open()
    }

    /// Settles as a client at this vat's kernel.
    pub fn relay(&self, desk: Ref<Desk>, settlement: Settlement) -> Promise<Status> {
        desk.settle(settlement)
    }

    /// Makes each settlement the other's condition.
    pub fn cross(&self, desk: Ref<Desk>, first: Settlement, second: Settlement) -> Promise<Status> {
        let (when, resolver) = Promise::open();
        let settled = desk.settle(Settlement { when: Some(when.cast()), ..first });
        resolver.follow(desk.settle(Settlement { when: Some(settled.cast()), ..second }));
        settled
    }

    /// Calls a ledger's grant: to join it with a reference, or with an empty batch.
    pub fn knock(&self, address: String, name: String, shown: Option<Ref<Mandate>>) -> Promise<Any> {
        let door = vatkeep_sdk::granted::<Door>(&address, wire::GRANT);
        shown.map_or_else(
            || door.exchange(&name, Bytes::new()).cast(),
            |it| door.join(it, &name, "stranger", 1, false).cast(),
        )
    }

    pub fn exchange(&self, address: String, name: String, batch: Bytes) -> Promise<Any> {
        vatkeep_sdk::granted::<Door>(&address, wire::GRANT).exchange(&name, batch).cast()
    }

    /// Asks a ledger that has never been restored for a page of its tries, a page of its holds, and these tries.
    pub async fn survey(
        _this: Ref<Self>,
        address: String,
        name: String,
        after: u64,
        numbers: Vec<u64>,
    ) -> Result<((u64, Bytes), Vec<u64>, Bytes)> {
        use vatkeep_settlement::ledger::{LedgerAgent, LedgerAgentCalls};
        let agent = vatkeep_sdk::granted::<LedgerAgent>(&address, "party");
        let page = agent.report_after(&name, 0, Some(after)).await?;
        Ok((page, agent.holds(&name, 0, after).await?, agent.report(&name, 0, &numbers).await?))
    }

    pub fn fulfil(&mut self, list: Vec<u8>) -> bool {
        self.resolvers.pop().is_some_and(|resolver| resolver.fulfil(list))
    }

    /// The settlement is queued behind all that the condition wakes.
    pub fn fulfil_and_relay(&mut self, desk: Ref<Desk>, settlement: Settlement) -> Promise<Status> {
        self.fulfil(Vec::new());
        desk.settle(settlement)
    }

    pub fn refuse(&mut self) -> bool {
        self.resolvers.pop().is_some_and(|resolver| resolver.reject("no"))
    }
}
