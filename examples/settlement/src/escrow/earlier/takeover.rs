//! Undecided settlements move to the new code at an upgrade.
//!
//! The code of versions 0.3 and 0.4 neither watches its holds nor asks after them, so it must never be the one to commit.
//! It may still refund, and see through what it has decided.

use vatkeep_sdk::prelude::*;

use super::{
    Escrow, Run,
    book::{EARLIER, Found},
    run::Sent,
    when::verdict,
};
use crate::is_default;

impl Escrow {
    /// [`Vat::TAKE_OVER`], also for a vat that has an escrow inside it.
    pub fn take_over(mut call: Cancelled) -> Result<Option<Restart>> {
        let this = call.target.cast::<Self>();
        match call.method {
            _ if !this.is_own() => return Ok(None),
            // Code before version 0.6 would leave its ledger out of the index.
            "connect" => {
                let args: (String, Ref) = (call.args.take("ledger")?, call.args.take("mandate")?);
                return Ok(Some(Restart::new("connect", args)));
            }
            "await_condition" | "decide" => {}
            _ => return Ok(None),
        }
        let mut run: Run = call.args.take("run")?;
        // Version 0.3 had only `decide`.
        let has_when = call.method == "await_condition" || run.number == EARLIER;
        let when: Option<Promise> = if has_when { call.args.take("when")? } else { None };
        let has_due = !is_default(&run.due);
        let timeout_ms: u64 = if has_due { 0 } else { call.args.take("timeout_ms")? };
        // Until it has its holds, it is left to wait out what remains of its timeout, or for ledgers that were never greeted.
        if (when.is_none() || run.is_unconnected()) && !run.legs.iter().all(Sent::is_ready) {
            return Ok(None);
        }
        // Only the old code can end such a hold, and it will be offered again before it could commit. If it could
        // commit at once, the settlement is refunded here, and that leg is listed.
        if run.suspect_resending() && when.is_some_and(|when| !matches!(verdict(when), Some(Ok(())))) {
            return Ok(None);
        }
        let Some(number) = this.update(|escrow| escrow.number_if_undecided(&run)) else { return Ok(None) };
        run.number = number;
        if let Some(when) = when {
            return Ok(Some(Restart::new("await_condition", (run, when, timeout_ms))));
        }
        if !has_due {
            let checked: Option<u64> = call.args.take("checked")?;
            let spent_ms = this.read(|escrow| escrow.spent_ms(&run)).filter(|_| checked.is_none());
            run = run.due_in(timeout_ms);
            run.due.0 = run.due.0.saturating_sub(spent_ms.unwrap_or(0)).max(1);
        }
        Ok(Some(Restart::new("decide", (run,))))
    }

    /// Code before version 0.6 kept its deadline where no other can read it. The record shows when a timeout began, unless
    /// a `when` began it. A call that has checked its holds has had that time taken off already.
    fn spent_ms(&self, run: &Run) -> Option<u64> {
        let record = self.kept(run.number, &run.id);
        record.at.filter(|_| record.when.is_none()).map(|at| now().0.saturating_sub(at.0))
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
