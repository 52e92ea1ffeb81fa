//! A buyer or a seller whose URL was pinned comes back after a restore from a backup that lacks it.
//!
//! An arbiter has no log, and needs none. A party belongs to one settlement for good, and is displaced only once the escrow
//! has dropped that. So the escrow knows whether it is in force.

use vatkeep_sdk::prelude::*;
use vatkeep_settlement::{DeskCalls, Outcome, earlier_deal_name};

use crate::{Arbiter, Buyer, Deal, Seller, check_is_dropped};

/// Its pause is 5 s.
const SLOWEST_LOOK: u32 = 9;

#[record]
pub struct Deed {
    id: String,
    settlement: String,
    expires: Time,
    attempt: u64,
    is_buyer: bool,
}

impl Deed {
    pub fn new(id: &str, deal: &Deal, attempt: u64, is_buyer: bool) -> Self {
        Self {
            id: id.to_owned(),
            settlement: deal.settlement.clone(),
            expires: deal.expires,
            attempt,
            is_buyer,
        }
    }
}

#[object(name = "Reviver")]
pub struct Reviver {
    arbiter: Ref<Arbiter>,
}

#[methods]
impl Reviver {
    pub(crate) fn serve(arbiter: Ref<Arbiter>) {
        Ref::revives(Ref::new(Self { arbiter }));
    }

    pub async fn revive(this: Ref<Self>, deed: Deed) -> Result<Option<Ref>> {
        vatkeep_sdk::check_is_kernel()?;
        tail!(Self::look(this, deed, 0))
    }

    /// For a party from before version 0.8, unless it has been displaced.
    pub fn draw_deed(&self, given: Ref) -> Result<()> {
        vatkeep_sdk::check_is_kernel()?;
        let deed = |(id, attempt): (String, u64), is_buyer| {
            let open = self.arbiter.read(|it| it.find_attempt(&id, attempt))?;
            Ok::<_, Error>(Deed::new(&id, &open.deal, attempt, is_buyer))
        };
        let (buyer, seller) = (given.cast::<Buyer>(), given.cast::<Seller>());
        if buyer.is_own() {
            Ref::give_deed(buyer, &deed(buyer.read(|it| (it.id.clone(), it.attempt)), true)?);
        } else if seller.is_own() {
            Ref::give_deed(seller, &deed(seller.read(|it| (it.id.clone(), it.attempt)), false)?);
        }
        Ok(())
    }

    /// It waits for its operator to `connect` a new desk, and for the escrow to recover and to fund or end the deal.
    async fn look(this: Ref<Self>, deed: Deed, looks: u32) -> Result<Option<Ref>> {
        let arbiter = this.read(|it| it.arbiter);
        let find = || arbiter.read(|it| it.deals.get(&deed.id));
        let is_known = || find().is_some_and(|it| it.deal.settlement == deed.settlement);
        // All tries of a deal that a version before 0.6 first opened have one ID.
        ensure!(
            earlier_deal_name(&deed.settlement).is_none()
                || find().is_some_and(|it| it.attempt == deed.attempt),
            "the escrow cannot tell this try of the deal from another"
        );
        if !is_known() {
            let (has_recovered, status) =
                arbiter.read(|it| (it.escrow.has_recovered(), it.escrow.status(&deed.settlement)));
            match (has_recovered.await, status.await) {
                (Ok(true), Ok(None)) => bail!("the escrow has refused the deal, or pruned it"),
                (_, Ok(Some(status))) if status.funded || status.outcome != Outcome::Pending => {
                    let other = find().map(|it| it.attempt);
                    let is_free = other.is_none() || check_is_dropped(arbiter, &deed.id).await.is_ok();
                    if is_free && !is_known() && find().map(|it| it.attempt) == other {
                        arbiter.update(|it| it.take_back(&deed.id, &status, deed.expires));
                    }
                }
                _ => {}
            }
        }
        let Some(open) = find().filter(|_| is_known()) else {
            ensure!(looks < SLOWEST_LOOK || !is_taken(arbiter, &deed).await, "another deal has its ID");
            sleep(Duration::from_millis(10 << looks)).await;
            tail!(Self::look(this, deed, SLOWEST_LOOK.min(looks + 1)))
        };
        let (id, attempt) = (deed.id.clone(), open.attempt);
        Ok(Some(match deed.is_buyer {
            true => Ref::with_deed(Buyer { arbiter, id, attempt }, &deed).cast(),
            false => Ref::with_deed(Seller { arbiter, id, attempt }, &deed).cast(),
        }))
    }
}

/// Whether the escrow has another settlement of this deal, as after an `open` for another payer since the restore.
async fn is_taken(arbiter: Ref<Arbiter>, deed: &Deed) -> bool {
    let question = arbiter.read(|it| {
        let other = it.deals.get(&deed.id).filter(|open| open.deal.settlement != deed.settlement)?;
        Some(it.escrow.status(other.deal.settlement))
    });
    let Some(question) = question else { return false };
    matches!(question.await, Ok(Some(_)))
}
