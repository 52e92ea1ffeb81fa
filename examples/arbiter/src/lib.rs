//! A three-day escrow with an arbiter.
//!
//! A deal's verdict is one open promise, which the escrow waits on. The kernel settles a promise once, so rulings
//! cannot race each other or the deadline: whoever is too late is told so.

use vatkeep_sdk::prelude::*;
use vatkeep_settlement::{Desk, DeskCalls, Leg, Settlement, Status};

vat!(Arbiter, Buyer, Seller);
export!(run);

pub const TERM: Duration = Duration::from_secs(3 * 24 * 3600);

#[object]
pub struct Arbiter {
    escrow: Ref<Desk>,
    deals: Map<String, Open>,
}

#[record]
struct Open {
    deal: Deal,
    resolver: Resolver<()>,
    outcome: Promise<Status>,
}

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Deal {
    /// Its ID at the escrow.
    pub settlement: String,
    pub expires: Time,
    pub verdict: Option<Verdict>,
}

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Verdict {
    pub ruling: Ruling,
    pub by: String,
    pub reason: String,
    pub at: Time,
}

#[record]
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
#[serde(rename_all = "snake_case")]
pub enum Ruling {
    /// To the seller.
    Release,
    /// To the buyer.
    Refund,
}

/// Each party can only give way to the other.
#[record]
pub struct Parties {
    pub buyer: Ref<Buyer>,
    pub seller: Ref<Seller>,
    pub expires: Time,
}

impl Vat for Arbiter {
    fn start(mut args: Args) -> Result<Ref<Self>> {
        let escrow = args.take("escrow")?;
        args.finish()?;
        Ok(Ref::new(Self { escrow, deals: Map::new() }))
    }
}

#[methods]
impl Arbiter {
    pub fn open(&mut self, this: Ref<Self>, id: String, legs: Vec<Leg>) -> Result<Parties> {
        // The escrow's other clients cannot have used this ID, so its status is never that of another settlement.
        let mut settlement = Settlement::new(format!("{id}-{:016x}", random()), legs);
        settlement.check()?;
        ensure!(!self.deals.contains(&id), "there is already a deal `{id}`");
        let expires = now() + TERM;
        let (verdict, resolver) = Promise::open_for(TERM);
        settlement.when = Some(verdict.cast());
        let outcome = self.escrow.settle(&settlement);
        if let Some(Err(refusal)) = outcome.settled() {
            return Err(refusal);
        }
        let deal = Deal { settlement: settlement.id, expires, verdict: None };
        self.deals.insert(&id, &Open { deal, resolver, outcome });
        let buyer = Ref::new(Buyer { arbiter: this, id: id.clone() });
        Ok(Parties { buyer, seller: Ref::new(Seller { arbiter: this, id }), expires })
    }

    pub fn rule(&mut self, id: String, ruling: Ruling, reason: String) -> Result<()> {
        self.decide(&id, ruling, "arbiter", &reason)
    }

    pub fn deal(&self, id: String) -> Result<Deal> {
        Ok(self.find(&id)?.deal)
    }

    /// Answers once the money has moved.
    pub fn outcome(&self, id: String) -> Result<Promise<Status>> {
        Ok(self.find(&id)?.outcome)
    }

    fn find(&self, id: &str) -> Result<Open> {
        self.deals.get(id).ok_or_else(|| format!("there is no deal `{id}`").into())
    }

    fn decide(&mut self, id: &str, ruling: Ruling, by: &str, reason: &str) -> Result<()> {
        let mut open = self.find(id)?;
        if let Some(earlier) = &open.deal.verdict {
            ensure!(earlier.ruling == ruling, "the {} has already decided otherwise", earlier.by);
            return Ok(());
        }
        let in_time = match ruling {
            Ruling::Release => open.resolver.fulfil(()),
            Ruling::Refund => open.resolver.reject(format!("refunded by the {by}")),
        };
        ensure!(in_time, "the deal has expired");
        open.deal.verdict = Some(Verdict { ruling, by: by.to_owned(), reason: reason.to_owned(), at: now() });
        self.deals.insert(id, &open);
        Ok(())
    }
}

#[object]
pub struct Buyer {
    arbiter: Ref<Arbiter>,
    id: String,
}

#[methods]
impl Buyer {
    pub fn release(&self) -> Result<()> {
        self.arbiter.update(|arbiter| arbiter.decide(&self.id, Ruling::Release, "buyer", ""))
    }
}

#[object]
pub struct Seller {
    arbiter: Ref<Arbiter>,
    id: String,
}

#[methods]
impl Seller {
    pub fn refund(&self) -> Result<()> {
        self.arbiter.update(|arbiter| arbiter.decide(&self.id, Ruling::Refund, "seller", ""))
    }

    pub fn status(&self) -> Result<Promise<Option<Status>>> {
        self.arbiter.read(|arbiter| Ok(arbiter.escrow.status(arbiter.find(&self.id)?.deal.settlement)))
    }
}
