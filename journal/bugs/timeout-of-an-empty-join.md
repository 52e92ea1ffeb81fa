# A timeout of an empty join trapped

- **Found by:** the independent test of the core and the SDKs.
- **How it showed:** A transfer with no screeners trapped after its debit.
- **Cause:** A join counted as a wait only if it had members, and all were waits.
- **Fix:** A timeout takes any join that has no helper in it.
- **Cost:** None.
- **Test:** `a_timeout_takes_a_join_of_no_calls_or_of_calls_and_values` in crates/typescript/tests/typescript/waits.rs.
  It failed without the fix.
