# The worker repeated for ever a page that its receiver found too large

- **Found by:** the independent test of reports (reports/17).
- **How it showed:** After an outage, a receiver that takes 100 kB answered 413 to the same page for good.
- **Cause:** A page was never split.
- **Fix:** Rows are halved after a 413, and after each failure from the third on, since a receiver may refuse a large body in any way. The next page begins whole.
- **Cost:** After an outage, one page may come a row at a time. One row that is too large is still repeated, with a complaint.
- **Test:** `a_page_that_its_receiver_will_not_take_is_sent_in_parts` in crates/cli/tests/commands/worker.rs, seen to fail without the fix.
