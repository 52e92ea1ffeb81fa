//! Undecided settlements move to the new code at an upgrade.
//!
//! The code of versions 0.3 and 0.4 neither watches its holds nor asks after them, so it must never be the one to commit.
//! It may still refund, and see through what it has decided.

use vatkeep_sdk::prelude::*;

use super::{
    Escrow, Label, Run,
    book::{EARLIER, Found},
    when::verdict,
};

impl Escrow {
    /// [`Vat::TAKE_OVER`], also for a vat that has an escrow inside it.
    pub fn take_over(mut call: Cancelled) -> Result<Option<Restart>> {
        let this = call.target.cast::<Self>();
        if !this.is_own() || !matches!(call.method, "await_condition" | "decide") {
            return Ok(None);
        }
        let mut run: Run = call.args.take("run")?;
        // Version 0.3 had only `decide`.
        let has_when = call.method == "await_condition" || run.number == EARLIER;
        let when: Option<Promise> = if has_when { call.args.take("when")? } else { None };
        let timeout_ms: u64 = call.args.take("timeout_ms")?;
        // Until it has its holds, it is left to wait out what remains of its timeout.
        let has_holds = || run.legs.iter().all(|leg| matches!(leg.hold.settled(), Some(Ok(_))));
        if when.is_none() && !has_holds() {
            return Ok(None);
        }
        // Only the old code can end such a hold, and it will be offered again before it could commit. If it could
        // commit at once, the settlement is refunded here, and that leg is listed.
        if run.suspect_resending() && when.is_some_and(|when| !matches!(verdict(when), Some(Ok(())))) {
            return Ok(None);
        }
        let Some(number) = this.update(|escrow| escrow.number_if_undecided(&run)) else { return Ok(None) };
        run.number = number;
        let legs = this.read(|escrow| escrow.kept(number, &run.id).postings());
        run.stale_at = legs.iter().any(|leg| matches!(leg.ledger, Label::Direct(_))).then(now);
        Ok(Some(match when {
            Some(when) => Restart::new("await_condition", (run, when, timeout_ms)),
            None => Restart::new("decide", (run, timeout_ms)),
        }))
    }

    fn number_if_undecided(&mut self, run: &Run) -> Option<u64> {
        let Found::Kept(mut number, record) = self.find(&run.id)? else { return None };
        if number != run.number || record.closed || record.decision().is_some() {
            return None;
        }
        if number == EARLIER {
            self.settlements.remove(&run.id);
            number = self.number_anew(&self.key(&run.id));
            self.save(number, &record, false);
        }
        // The call that would have removed it is replaced.
        self.waiting.remove(&number);
        self.suspect_holds_through(number);
        Some(number)
    }
}
