//! What an escrow may say of an ID when it may have forgotten settling it: after a restore, or in another's place.
//!
//! A commit leaves a mark at every one of its ledgers. So one ledger that has looked and found none proves that these
//! legs were not paid, and only then is a settlement called refunded. Until then no leg is on hold, so waiting for
//! that answer freezes nothing.
//!
//! If a ledger has met the ID, this try keeps no hold. It is called committed if its legs are, one for one, those that
//! were paid, and is otherwise refused and forgotten, so that it is never mixed up with the first.

use vatkeep_sdk::prelude::*;

use super::{
    Escrow, Outcome, PATIENCE, Run, Status,
    book::Verdict,
    recall::{Findings, Inquiry},
    room::{is_backpressure, wait_for_room},
    run::Sent,
};
use crate::{Decision, Mandate, ledger::Earlier};

impl Sent {
    /// The ledger's word that it has had this settlement from this escrow before.
    pub fn met_before(&self) -> Option<(Earlier, Error)> {
        let refusal = self.refusal()?;
        Some((refusal.data().filter(|earlier| *earlier != Earlier::Never)?, refusal))
    }

    fn never_met(&self) -> bool {
        match self.hold.settled() {
            Some(Err(refusal)) => refusal.data() == Some(Earlier::Never),
            answer => answer.is_some(),
        }
    }
}

#[tails]
impl Run {
    pub fn is_repeat(&self) -> bool {
        self.legs.iter().any(|leg| leg.met_before().is_some())
    }

    pub fn is_shown_unpaid(&self) -> bool {
        self.legs.iter().any(Sent::never_met) && !self.is_repeat()
    }

    /// Ends a settlement that cannot commit now, as soon as the ledgers' answers allow.
    pub async fn inquire(self, this: Ref<Escrow>, reason: String) -> Result<Status> {
        if self.is_repeat() {
            tail!(Escrow::repeat(this, self));
        }
        if self.is_shown_unpaid() || self.incarnation != incarnation() {
            return self.conclude(this, Verdict::Refund(reason)).await;
        }
        let mut open = self.holds();
        open.retain(|hold| hold.settled().is_none());
        if !open.is_empty() {
            _ = first(&open).await;
            tail!(Escrow::inquire(this, self, reason));
        }
        let unknown = format!(
            "the escrow may have forgotten it in a restore, or taken another's place, and no ledger has said whether `{}` was settled before \
             ({reason})",
            self.id
        );
        if !self.legs.iter().all(Sent::declined) {
            return self.conclude(this, Verdict::Unknown(unknown)).await;
        }
        self.refuse(this, format!("{unknown}; this try moved nothing, and may be repeated").into()).await
    }

    pub async fn refuse(self, this: Ref<Escrow>, error: Error) -> Result<Status> {
        this.update(|escrow| escrow.forget(&self));
        tail!(Escrow::refuse(this, error))
    }

    /// Frees whatever this try has reserved, and then asks the ledgers what they have of the ID.
    pub async fn repeat(self, this: Ref<Escrow>) -> Result<Status> {
        let held: Vec<_> = self.legs.iter().filter(|leg| !leg.declined()).collect();
        let releases: Vec<_> = held.iter().map(|leg| leg.end(Decision::Release, &self.note)).collect();
        if let Some(place) = join_all(&releases).await.iter().position(is_backpressure) {
            let refused = (held[place].ledger, held[place].hold.pipeline().cast());
            return self.repeat_later(this, refused).await;
        }
        let inquiry: Inquiry = this.read(|escrow| {
            let ledgers: Vec<_> = self.legs.iter().map(|leg| Some(leg.ledger)).collect();
            escrow.ask_ledgers(&self.id, &escrow.kept(self.number, &self.id).postings(), &ledgers)
        });
        _ = timeout(PATIENCE, join_all(&inquiry.answers)).await;
        if let Some(source) = join_all(inquiry.own_answers()).await.iter().position(is_backpressure) {
            let ledger = self.legs[inquiry.first_leg_at(source)].ledger;
            return self.repeat_later(this, (ledger, ledger.cast())).await;
        }
        match this.update(|escrow| escrow.adopt_repeat(&self, &inquiry)) {
            Ok(status) => Ok(status),
            Err(error) => self.refuse(this, error).await,
        }
    }

    async fn repeat_later(self, this: Ref<Escrow>, refused: (Ref<Mandate>, Ref)) -> Result<Status> {
        wait_for_room(this, refused.0, refused.1).await;
        tail!(Escrow::repeat(this, self))
    }
}

impl Escrow {
    fn adopt_repeat(&mut self, run: &Run, inquiry: &Inquiry) -> Result<Status> {
        let (id, found) = (&run.id, inquiry.findings(&self.kept(run.number, &run.id).postings()));
        let refusal = |why: &str| {
            Error::new(format!("a ledger has met an earlier `{id}`, {why}; this try moved nothing"))
        };
        let Some(places) = found.all_places().filter(|_| found.is_paid() && !found.has_others) else {
            return Err(refusal(&why_not_paid(&found)));
        };
        if found.unnamed && !self.may_have_forgotten() {
            return Err(refusal("which names no escrow, and is not this one's; use another ID"));
        }
        if found.pruned {
            let status = Status::pruned(id.clone(), Outcome::Committed, true);
            return Err(refusal("which was committed, and is pruned").with_data(&status));
        }
        let is_pair = self.restores.has_always_counted && found.has_one_as_sent;
        // Only its operator knows whether every ledger has been connected.
        if !found.is_counted && !is_pair && (!found.is_complete || self.is_unreconciled()) {
            return Err(refusal(
                "which had these legs and perhaps more; repeat it once every ledger is upgraded, connected and open, and the \
                 escrow `reconciled`",
            ));
        }
        self.change(run.number, id, |record| {
            record.reorder(&places);
            record.decide(None);
        });
        Ok(self.close(run))
    }
}

fn why_not_paid(found: &Findings) -> String {
    if let Some(silence) = found.silence.as_ref().or(found.too_old.as_ref()) {
        format!("which may have been paid, and a ledger has not said what it has of it ({silence})")
    } else if found.held > 0 && !found.has_others {
        "which is still on hold until the ledgers' operators resolve it".to_owned()
    } else {
        "whose legs, as the ledgers have them now, are not these".to_owned()
    }
}
