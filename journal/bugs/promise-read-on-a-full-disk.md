# On a full disk, reading a promise's URL used up the reserve
- **Found by:** the independent test of leads (case leads/22; row 3.1).
- **How it showed:** about 15 reads of a value with 5,000 references failed the log.
- **Cause:** each read makes a URL and a timer for each reference, and was not judged as new work.
- **Fix:** on a full disk such a read gets 429.
- **Test:** `reading_a_promise_makes_no_urls_on_a_full_disk` in crates/engine/tests/engine/full_disk.rs.
- **Cost:** None.
