# Spans that a collector rejected in a success were not counted

- **Found by:** the independent test of assumptions (assumptions/12).
- **How it showed:** It rejected 20, and the count was 0.
- **Cause:** Only the status was read.
- **Fix:** `rejectedSpans` is counted, and its reason logged.
- **Cost:** None.
- **Test:** `spans_that_a_collector_rejects_in_a_success_are_counted_as_dropped` in crates/cli/tests/commands/slow.rs, seen to fail without the fix.
