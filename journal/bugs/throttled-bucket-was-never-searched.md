# A bucket that throttles was not written after a restore
- **Found by:** the independent test of the last fixes.
- **How it showed:** After 64 earlier starts, a bucket that refused over 32 requests at once still lacked the new work after 60 s.
- **Cause:** The fix of a start's long wait reads 64 streams at once. One refusal failed the search, which began again just as wide.
- **Fix:** Each failure in a row quarters that width.
- **Cost:** A search after other failures is slower.
- **Test:** `a_search_ends_at_a_bucket_that_takes_few_requests_at_once` in crates/archive/src/tests/faults.rs, seen to fail without the fix.
