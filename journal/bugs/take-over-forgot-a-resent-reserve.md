# The take-over forgot a reserve that 0.4 had sent again to a ledger of 0.3
- **Found by:** the rerun of the first cases (cases money/21 and 680).
- **How it showed:** The deal was refunded and called applied, and its hold stayed frozen and unlisted.
- **Cause:** A take-over and a `cancel` see a call's arguments, and 0.4 kept the second reserve only in a local variable.
- **Fix:** Such a call is left to its own code, which saves the hold at its next wait. If it could commit at once, or is cancelled, it is refunded and the leg is listed as in doubt.
- **Test:** `a_reserve_that_0_4_sent_again_to_a_ledger_of_0_3_is_ended_or_listed_after_the_upgrade` in vats/settlement/tests/settlement/upgrade.rs.
- **Cost:** A leg may be listed that has no hold.
