# April's payroll under March's name said "Paid 2 of 2"

- **Found by:** the independent test by a new user (user/05).
- **How it showed:** No money moved, and it exited with 0.
- **Cause:** A repeat's reference was not compared, and the report did not tell sendings apart.
- **Fix:** Another reference is other terms, for `pay` too. The question and the report count earlier sendings apart.
- **Cost:** One read for each 256 rows.
- **Test:** `a_payroll_pays_no_account_twice_however_it_is_spelt_or_pruned` in crates/cli/tests/commands/banks.rs.
  It was seen to fail without the fix, on 0.6.0, though at an earlier step than this bug's.
