# `why` showed a wait with no end as a number
- **Found by:** the independent test of users' steps.
- **How it showed:** It said "until 18446744073709551614 ms".
- **Cause:** `Time::NEVER` was printed as a deadline.
- **Fix:** It is left out.
- **Cost:** None.
- **Test:** `a_wait_until_never_has_no_deadline` in crates/cli/src/why.rs, seen to fail without the fix.
