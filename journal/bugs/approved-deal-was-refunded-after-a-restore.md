# A deal whose condition was met was refunded a day after a restore
- **Found by:** the independent test of admitted limits (admitted/12).
- **How it showed:** The `when` was fulfilled at another kernel, and the restored escrow refunded the deal as `condition_failed`.
- **Cause:** A day without a repeat was taken for a refusal.
- **Fix:** The deal stays funded, and raises `lost_when`, until a repeat or its `when_from` gives the promise again, or its operator cancels it. A
  bare promise cannot be fetched again, since the new incarnation has no name for it.
- **Cost:** The money stays on hold until someone acts.
- **Test:** `a_funded_deal_outlasts_the_loss_of_a_ledger_and_then_of_its_escrow` in vats/settlement/tests/settlement/recovery.rs, which failed
  before the fix. It used to require the refund.
