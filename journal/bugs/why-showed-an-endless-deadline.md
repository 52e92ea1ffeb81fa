# `why` showed a wait with no end as a number
- **Found by:** the independent test of users' steps.
- **How it showed:** It said "until 18446744073709551614 ms". So did `promise list` and `vat calls`.
- **Cause:** `Time::NEVER` was printed as a deadline.
- **Fix:** It is left out.
- **Cost:** None.
- **Test:** `a_wait_until_never_has_no_deadline` in crates/cli/src/why.rs and `a_call_that_waits_until_never_is_listed_with_no_deadline` in vat.rs beside it, each seen to fail without the fix.
