# One `vat cancel` stopped a bank's queue or a hub's reading for good

- **Found by:** the independent test of the operator's tools (operator/03, 04).
- **How it showed:** Queued payments were neither paid nor expired, and statements and windows failed. No restart or
  upgrade helped.
- **Cause:** Each loop was woken only by its own last line.
- **Fix:** A cancel wakes it again. An upgrade begins every errand anew from stored state, and a later call supersedes
  an earlier one, so none runs twice.
- **Cost:** None.
- **Test:** `work_goes_on_after_a_cancel_or_an_upgrade` in vats/payments/tests/payments/losses.rs, which was seen to
  fail without the fix.
