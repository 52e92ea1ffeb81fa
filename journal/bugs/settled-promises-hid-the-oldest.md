# Settled promises hid the oldest open one from the metrics and the dashboard
- **Found by:** the second test of the clients (case clients/70; row 2.9).
- **How it showed:** Behind 4,000 settled promises that URLs kept, `vatkeep_oldest_promise_age_seconds` was missing. Behind 32,000
  the dashboard showed no open promise.
- **Cause:** A page reads at most 4,000 rows. The metrics gave up in silence after one page, and the dashboard after eight.
- **Fix:** Both go on for as long as their time allows. The kernel remembers the runs of IDs in which a listing found nothing
  open, so each search begins where the last ended.
- **Test:** `the_oldest_promise_is_found_behind_thousands_that_have_settled` in crates/cli/tests/commands/verdicts.rs.
- **Cost:** After a start, millions of settled promises may take several scrapes to pass.
