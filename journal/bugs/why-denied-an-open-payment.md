# `why --payer` denied a payment that had no outcome yet
- **Found by:** following the manual, once its stuck payment went through a hub.
- **How it showed:** At a hub, `why` found nothing, and advised asking at the escrow's kernel, which that was. For a client's own `settle` it said that no escrow had the ID, and exited with 1.
- **Cause:** The escrow's "no outcome yet" differed from "unknown" only by `retry`, which the admin socket does not carry. And a hub's list is one call, which names none of its payments.
- **Fix:** The command knows that answer by its text, which earlier kernels give too, and reports it even if it finds no call.
- **Cost:** None.
- **Test:** `a_payment_with_no_outcome_yet_is_found_by_its_payer` in crates/cli/tests/commands/slow.rs, and the manual's chapter 8. Both were seen to fail without the fix.
