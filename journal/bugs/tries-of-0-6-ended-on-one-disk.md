# What 0.6 had begun was ended on one disk
- **Found by:** the independent test of ledgers (ledgers/14).
- **How it showed:** A deal from before the upgrade was called refunded while its seller's bank was away, and was paid after a restore. A plain settlement's refund was said too soon as well, and a commit within one kernel was lost.
- **Cause:** Only a new try was given a keeper, and of the earlier ones only a deal was given a witness.
- **Fix:** The upgrade notes the last number of 0.6. Every undecided try up to that gets its keeper or witness when it is next taken up.
- **Cost:** Such a refund waits for a ledger at another kernel.
- **Test:** `a_refund_of_what_0_6_began_beside_a_ledger_outlasts_a_restore` and `a_payment_within_one_kernel_that_0_6_was_screening_gets_a_witness`. Both failed before the fix.
