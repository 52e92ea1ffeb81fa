# `vatkeep call` exited with "Failed" for a payment that was made
- **Found by:** the independent test as a user (user/15).
- **How it showed:** The hub crashed between its commit and its answer. The bank's error said to repeat, and the command exited with 1.
- **Cause:** Only the kernel's `effect` chose the exit code.
- **Fix:** The gateway gives the effect `in_doubt` to an error whose `data` has `repeat` true. So the command exits with 3, and no library says that it did not run. It is still `Rejected`, since its key will give no other answer.
- **Cost:** Scripts see 3 for every error that is to be repeated, even one that moved nothing.
- **Test:** `a_call_that_its_vat_says_to_repeat_is_unfinished_and_not_failed` in crates/cli/tests/commands/verdicts.rs, and `test_typed_methods_move_an_amount_with_every_digit` for each library, both seen to fail without the fix.
