//! The vat that is the same in every run: it settles deals' conditions, and screens credits.

use std::collections::BTreeMap;

use vatkeep_sdk::prelude::*;
use vatkeep_settlement::{Proposal, SCREEN_GRANT, Verdict};

vat!(Outsider);

#[object]
pub struct Outsider {
    conditions: BTreeMap<String, Resolver<()>>,
}

impl Vat for Outsider {
    fn start(_: Args) -> Result<Ref<Self>> {
        let this = Ref::new(Self { conditions: BTreeMap::new() });
        this.grant_as(SCREEN_GRANT);
        Ok(this)
    }
}

#[methods]
impl Outsider {
    /// In a list, so that the call does not wait for it.
    pub fn open(&mut self, id: String) -> (Promise,) {
        let (promise, resolver) = Promise::open_until(now() + Duration::from_secs(3600));
        self.conditions.insert(id, resolver);
        (promise.cast(),)
    }

    pub fn end(&mut self, id: String, is_met: bool) -> bool {
        let end = |resolver: Resolver<()>| if is_met { resolver.fulfil(()) } else { resolver.reject("no") };
        self.conditions.remove(&id).is_some_and(end)
    }

    pub fn screen(&self, proposal: Proposal) -> Verdict {
        match proposal.legs.iter().any(|leg| leg.amount % 2 == 1) {
            true => Verdict::Decline("an odd amount".into()),
            false => Verdict::Accept,
        }
    }
}
