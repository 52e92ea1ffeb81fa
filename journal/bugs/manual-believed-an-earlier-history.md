# The manual went wrong after a second restore
- **Found by:** the independent test of the clients and money (case money/481), and the follow-up of the testers' leads.
- **How it showed:** A back office's `lost` rows from one restore had the holds of a later, refunded try committed after the next. An escrow that was restored to a backup
  of a history that had been given up said "committed" for legs that no ledger had, and no step put them back.
- **Cause:** The steps assumed one restore: they never emptied `lost`, let it outweigh the escrow's `status`, and adjusted only ledgers that were restored this time.
- **Fix:** A refund comes first in step 3, step 4 covers every ledger of such an escrow, and step 6 empties `lost`.
- **Test:** `step_4_brings_back_what_an_escrow_has_from_a_history_that_was_given_up` in vats/settlement/tests/settlement/repeats.rs shows the second, and that the
  step cures it. Only the manual has changed, so no test fails without the fix.
- **Cost:** None.
