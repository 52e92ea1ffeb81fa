# A message was refused or rejected, and then paid
- **Found by:** cases iso20022/01, clients/07 and clients/09.
- **How it showed:** A payment got 403 when its worker's URL was revoked, and was paid. A return that was `RJCT` became `ACSC` after a restore, or under a new vat.
- **Cause:** The worker went by an error's code, and not its effect. It asked for a return's next part while an earlier one was open, and knew of restores but not of new vats or prunes.
- **Fix:** An error that is in doubt is 503, as is any failure after a return has been made. A new part is asked for only once all earlier ones have ended, and are known to be other messages'.
- **Test:** `a_call_that_may_have_run_is_never_refused` in crates/iso20022/src/tests.rs; `no_answer_about_a_payment_that_has_ended_says_less_unless_it_says_that_it_does_not_know` in vats/payments/tests/payments/core_rules.rs.
- **Cost:** A payment with a rejected return that the bank may have forgotten takes no new pacs.004, and needs `return_payment`.
