//! What an escrow may say of an ID when it may have forgotten settling it: after a restore, or in another's place.
//!
//! A commit leaves a mark at every one of its ledgers. So one ledger that has looked and found none proves that these
//! legs were not paid, and only then is a settlement called refunded. Until then no leg is on hold, so waiting for
//! that answer freezes nothing.

use vatkeep_sdk::prelude::*;

use super::{Escrow, Run, Status, book::Verdict, run::Sent};
use crate::ledger::Earlier;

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
    pub async fn inquire(mut self, this: Ref<Escrow>, reason: String, timeout_ms: u64) -> Result<Status> {
        if self.is_repeat() {
            let verdict = self.judge_repeat(Duration::from_millis(timeout_ms)).await;
            this.update(|escrow| escrow.record(&self, &verdict));
            return Ok(this.update(|escrow| escrow.close(&self)));
        }
        if self.is_shown_unpaid() || self.incarnation != incarnation() {
            return self.conclude(this, Verdict::Refund(reason)).await;
        }
        self.ask_old_ledgers_again(this);
        let mut open = self.holds();
        open.retain(|hold| hold.settled().is_none());
        if !open.is_empty() {
            _ = first(&open).await;
            tail!(Escrow::inquire(this, self, reason, timeout_ms));
        }
        let unknown = format!(
            "the escrow may have forgotten it in a restore, and no ledger has said whether `{}` was settled before \
             ({reason})",
            self.id
        );
        if !self.legs.iter().all(Sent::declined) {
            return self.conclude(this, Verdict::Unknown(unknown)).await;
        }
        this.update(|escrow| escrow.forget(&self));
        tail!(Escrow::refuse(this, format!("{unknown}; this try moved nothing, and may be repeated")))
    }

    /// It committed in the history that was lost if every ledger says so. Anything less is for an operator, since
    /// the other legs may not be the ones that it had then.
    async fn judge_repeat(&self, patience: Duration) -> Verdict {
        _ = timeout(patience, join_all(&self.holds())).await;
        let answers: Vec<_> = self.legs.iter().map(Sent::met_before).collect();
        if answers.iter().all(|answer| matches!(answer, Some((Earlier::Applied(_), _)))) {
            return Verdict::Commit;
        }
        let (_, said) = answers.into_iter().flatten().next().expect("it is a repeat");
        Verdict::Unknown(format!("the escrow was restored from before this settlement, and {said}"))
    }
}
