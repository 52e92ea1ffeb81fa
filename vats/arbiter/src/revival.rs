//! A buyer or a seller whose URL was pinned comes back after a restore from a backup that lacks it.
//!
//! An arbiter has no log, and needs none. A party belongs to one settlement for good, and is displaced only once the escrow
//! has dropped that. So the escrow knows whether it is in force.

use vatkeep_sdk::prelude::*;
use vatkeep_settlement::{DeskCalls, Outcome, Sketch, earlier_deal_name, escrow::Evidence};

use crate::{Arbiter, Buyer, Deal, Seller, check_is_dropped};

/// Its pause is 5 s.
const SLOWEST_LOOK: u32 = 9;

#[record]
#[derive(Clone)]
pub struct Deed {
    id: String,
    settlement: String,
    expires: Time,
    attempt: u64,
    is_buyer: bool,
    /// All tries of a deal that a version before 0.6 first opened have one ID, so the escrow tells them apart by this.
    submitted: Option<Time>,
}

/// What a deed needs of a deal's row.
#[record]
struct SketchedDeal {
    deal: Deal,
    #[serde(default)]
    attempt: u64,
}

impl Deed {
    /// `None` if the party had been displaced.
    fn from_sketch(arbiter: Ref<Arbiter>, sketch: &Sketch) -> Option<Self> {
        let buyer = sketch.object(arbiter).map(|it: Buyer| (it.id, it.attempt, true));
        let (id, attempt, is_buyer) =
            buyer.or_else(|| sketch.object(arbiter).map(|it: Seller| (it.id, it.attempt, false)))?;
        let Deal { settlement, expires, .. } =
            sketch.row(arbiter).filter(|it: &SketchedDeal| it.attempt == attempt)?.deal;
        Some(Self { id, settlement, expires, attempt, is_buyer, submitted: None })
    }

    /// The buyer's and the seller's.
    pub async fn draw(arbiter: Ref<Arbiter>, id: &str, deal: &Deal, attempt: u64) -> [Self; 2] {
        let (id, settlement, mut submitted) = (id.to_owned(), deal.settlement.clone(), None);
        if earlier_deal_name(&settlement).is_some() {
            let evidence = arbiter.read(|it| it.escrow.evidence(&settlement, None)).await.ok().flatten();
            let is_in_force = arbiter.read(|it| it.find_attempt(&id, attempt).is_ok());
            submitted = evidence.filter(|_| is_in_force).and_then(|it| it.submitted);
        }
        let buyer = Self { id, settlement, expires: deal.expires, attempt, is_buyer: true, submitted };
        [buyer.clone(), Self { is_buyer: false, ..buyer }]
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

    pub async fn revive_sketch(this: Ref<Self>, sketch: Sketch) -> Result<Option<Ref>> {
        vatkeep_sdk::check_is_kernel()?;
        let Some(deed) = this.read(|it| Deed::from_sketch(it.arbiter, &sketch)) else { return Ok(None) };
        tail!(Self::look(this, deed, 0))
    }

    /// For a party from before version 0.8, unless it has been displaced.
    pub async fn draw_deed(this: Ref<Self>, given: Ref) -> Result<()> {
        vatkeep_sdk::check_is_kernel()?;
        let (arbiter, buyer, seller) =
            (this.read(|it| it.arbiter), given.cast::<Buyer>(), given.cast::<Seller>());
        let (id, attempt) = match (buyer.is_own(), seller.is_own()) {
            (true, _) => buyer.read(|it| (it.id.clone(), it.attempt)),
            (_, true) => seller.read(|it| (it.id.clone(), it.attempt)),
            _ => return Ok(()),
        };
        let deal = arbiter.read(|it| it.find_attempt(&id, attempt))?.deal;
        let [buyers, sellers] = Deed::draw(arbiter, &id, &deal, attempt).await;
        if buyer.is_own() {
            Ref::give_deed(buyer, &buyers)
        } else {
            Ref::give_deed(seller, &sellers)
        }
        Ok(())
    }

    /// It waits for its operator to `connect` a new desk, and for the escrow to recover and to fund or end the deal.
    async fn look(this: Ref<Self>, deed: Deed, looks: u32) -> Result<Option<Ref>> {
        let (arbiter, has_own_id) =
            (this.read(|it| it.arbiter), earlier_deal_name(&deed.settlement).is_none());
        let find = || arbiter.read(|it| it.deals.get(&deed.id));
        let find_own = || find().filter(|it| it.deal.settlement == deed.settlement);
        let mut open = find_own().filter(|it| has_own_id || it.attempt == deed.attempt);
        if open.is_none() {
            let other = find().map(|it| it.attempt);
            let (has_recovered, evidence) =
                arbiter.read(|it| (it.escrow.has_recovered(), it.escrow.evidence(&deed.settlement, None)));
            match (has_recovered.await, evidence.await) {
                (Ok(true), Ok(None)) => bail!("the escrow has refused the deal, or pruned it"),
                (_, Ok(Some(Evidence { status, submitted, .. })))
                    if status.funded || status.outcome != Outcome::Pending =>
                {
                    ensure!(
                        has_own_id || submitted.is_some() && submitted == deed.submitted,
                        "the escrow has another try of the deal"
                    );
                    let is_free = match find_own() {
                        Some(own) => own.is_refused(),
                        None => other.is_none() || check_is_dropped(arbiter, &deed.id).await.is_ok(),
                    };
                    if find().map(|it| it.attempt) == other {
                        is_free.then(|| arbiter.update(|it| it.take_back(&deed.id, &status, deed.expires)));
                        open = find_own();
                    }
                }
                _ => {}
            }
        }
        let Some(open) = open else {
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
