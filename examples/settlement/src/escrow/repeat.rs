//! The answer to a try whose ID a ledger has met before, from another escrow or in a history that this one has lost.
//!
//! The try has given up its holds. It is called committed if its legs are, one for one, those that were paid. Otherwise it
//! is refused and forgotten, so that it is never mixed up with the first.

use vatkeep_sdk::prelude::*;

use super::{
    Escrow, Outcome, Run, Status,
    recall::{Findings, Inquiry},
    room::{is_backpressure, wait_for_room},
};
use crate::Cause;

#[tails]
impl Run {
    /// Asks the ledgers what they have of the ID from its `owner`, which at first is taken to be this escrow.
    pub async fn repeat(self, this: Ref<Escrow>, owner: Option<String>) -> Result<Status> {
        let name = this.read(Escrow::name);
        let inquiry: Inquiry = this.read(|escrow| {
            let ledgers: Vec<_> = self.legs.iter().map(|leg| Some(leg.ledger)).collect();
            let legs = escrow.kept(self.number, &self.id).postings();
            Inquiry::ask(&self.id, owner.as_ref().unwrap_or(&name), &legs, &ledgers, [])
        });
        let answers = join_all(&inquiry.answers).await;
        if let Some(source) = answers.iter().position(is_backpressure) {
            let ledger = self.legs[inquiry.first_leg_at(source)].ledger;
            wait_for_room(this, ledger, ledger.cast()).await;
            tail!(Escrow::repeat(this, self, owner));
        }
        let other = inquiry.owners().find(|other| *other != name);
        if owner.is_none() && other.is_some() {
            tail!(Escrow::repeat(this, self, other));
        }
        match this.update(|escrow| escrow.adopt_repeat(&self, &inquiry, &owner)) {
            Ok(status) => Ok(status),
            Err(error) => self.refuse(this, error).await,
        }
    }
}

impl Escrow {
    fn adopt_repeat(&mut self, run: &Run, inquiry: &Inquiry, owner: &Option<String>) -> Result<Status> {
        let (id, record) = (&run.id, self.kept(run.number, &run.id));
        let found = inquiry.findings(&record.postings());
        // The other try may have been withdrawn since it took the key.
        let is_known = found.silence.is_none() && found.held == 0 && !found.may_have_lost;
        let code = if is_known
            && (found.applied > 0 || found.has_paid_others || inquiry.owners().next().is_some())
        {
            Cause::IdUsed
        } else {
            Cause::UnderWay
        };
        let refusal = |why: &str| {
            code.refusal(format!("a ledger has met an earlier `{id}`, {why}; this try moved nothing"))
        };
        let Some(places) = found.all_places().filter(|_| found.is_paid() && !found.has_others) else {
            return Err(refusal(&why_not_paid(&found)));
        };
        if found.unnamed && !self.may_have_forgotten() {
            return Err(refusal("which names no escrow, and is not this one's; use another ID"));
        }
        // A pruned entry has no account, and another escrow's ID may have been another customer's.
        if found.pruned && owner.is_some() {
            return Err(refusal("which another escrow committed, and whose entries are pruned"));
        }
        if found.pruned {
            let status = Status::pruned(id.clone(), Outcome::Committed, true);
            return Err(refusal("which was committed, and is pruned").with_data(&status));
        }
        if !found.is_counted {
            return Err(refusal("which was committed with these legs and perhaps more"));
        }
        if record.when.is_some() && owner.is_some() {
            let status = Status::committed(id.clone(), true);
            return Err(refusal("which another escrow committed without this `when`").with_data(&status));
        }
        self.change(run.number, id, |record| {
            record.reorder(&places);
            record.decide(None);
            record.settled_by.clone_from(owner);
        });
        Ok(self.close(run))
    }
}

fn why_not_paid(found: &Findings) -> String {
    if let Some(silence) = &found.silence {
        format!("which may have been paid, and a ledger has not said what it has of it ({silence})")
    } else if found.held > 0 && !found.has_others {
        "which is still on hold until its escrow ends it, or the ledgers' operators resolve it".to_owned()
    } else {
        "whose legs, as the ledgers have them now, are not these".to_owned()
    }
}
