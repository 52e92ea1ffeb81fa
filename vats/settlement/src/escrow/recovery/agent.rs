//! The object through which an escrow recovers, and is asked for a book. Any member's vat can call it.

use vatkeep_sdk::{caller, prelude::*};

use crate::{
    Sketch,
    escrow::Escrow,
    party::{self, Deed, GRANT, Party, Role, Roll, Tie, Turn},
};

#[object(name = "EscrowAgent", compact)]
pub struct EscrowAgent {
    escrow: Ref<Escrow>,
}

#[methods]
impl EscrowAgent {
    pub(super) fn create(escrow: Ref<Escrow>) -> Ref<Self> {
        let this = Ref::new(Self { escrow });
        this.grant_as(GRANT);
        this.wake_on_restore();
        Ref::revives(this);
        this
    }

    pub fn roll(&self, after: Option<Tie>) -> Roll {
        party::roll(self.escrow, after.as_ref())
    }

    /// For the kernel.
    pub async fn revive(this: Ref<Self>, deed: Deed) -> Result<Option<Ref>> {
        let root = this.read(|agent| agent.escrow);
        party::revive(root, &deed, |escrow| escrow.give_again(root, &deed).map(Some)).await
    }

    /// For the kernel.
    pub async fn revive_sketch(this: Ref<Self>, sketch: Sketch) -> Result<Option<Ref>> {
        let (root, kind) = this.read(|agent| (agent.escrow, Escrow::kind_of(agent.escrow, &sketch)));
        party::revive_sketch(root, &sketch, kind, |escrow, deed| escrow.give_sketched(root, deed, &sketch))
            .await
    }

    /// For the kernel.
    pub fn draw_deed(&self, given: Ref) -> Result<()> {
        vatkeep_sdk::check_is_kernel().map(|()| self.escrow.update(|escrow| escrow.draw_deed(given)))
    }

    /// Tells the ledger that is connected as `own_name` which ledger has another name.
    pub fn address_of(&self, name: String, own_name: String, identity: u64) -> Result<Option<String>> {
        let ledger = caller();
        self.escrow.read(|escrow| {
            let address =
                |name: &str| escrow.links.find(name).map(|it| it.address).filter(|it| !it.is_empty());
            escrow.check_has_log()?;
            escrow.check_identity(identity)?;
            ensure!(ledger.is_some() && address(&own_name) == ledger, "it does not know this ledger");
            Ok(address(&name))
        })
    }

    /// Whether it has pruned one of the calling ledger's tries after this one.
    pub fn has_pruned(&self, name: String, identity: u64, after: u64) -> Result<bool> {
        self.address_of(name.clone(), name.clone(), identity)?;
        Ok(self.escrow.read(|escrow| escrow.books.forgotten.get(&name) > Some(after)))
    }

    /// For a restored ledger that has lost how late it had been.
    pub fn clock(&self) -> Time {
        now()
    }

    /// An object that can do nothing, for a ledger to watch.
    pub fn witness(&self, identity: u64) -> Result<Ref> {
        self.escrow.read(|escrow| escrow.check_identity(identity).map(|()| escrow.witness.cast()))
    }

    /// From the ledger of this name, which has been restored. One that has had a book without some reports `wants_all`.
    /// Returns false if the escrow never finished connecting it.
    pub fn send_book(&self, name: String, identity: u64, wants_all: bool) -> Result<bool> {
        let ledger = caller();
        self.escrow.update(|escrow| {
            escrow.party().read(Party::epoch_if_listening)?;
            escrow.check_identity(identity)?;
            let link = escrow.links.find(&name).filter(|it| Some(&it.address) == ledger.as_ref());
            if link.is_none() && escrow.party().read(Party::is_whole) {
                return Ok(false);
            }
            let link = link.filter(|it| !it.standing.is_stranger && !it.standing.is_gone);
            let link = link.ok_or("it does not know this ledger; have it `connect` again")?;
            if wants_all {
                escrow.absentees(&[])?;
            }
            escrow.begin_session(&name, link, 0);
            Ok(true)
        })
    }

    #[on_broken]
    fn directory_lost(&mut self, _directory: Ref, _error: Error) {
        party::record_again(self.escrow);
    }

    #[on_group_end]
    async fn wake(this: Ref<Self>) {
        if let Some(turn) = party::take_turn(this.read(|agent| agent.escrow)) {
            tail!(Self::consult(this, turn));
        }
    }

    async fn consult(this: Ref<Self>, turn: Turn) {
        if let Some(turn) = turn.step(this.read(|agent| agent.escrow)).await {
            tail!(Self::consult(this, turn));
        }
    }
}

impl Escrow {
    fn check_identity(&self, identity: u64) -> Result<()> {
        ensure!(identity == self.party().read(Party::identity), "another escrow has taken its address");
        Ok(())
    }
}
