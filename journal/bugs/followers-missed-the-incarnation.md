# Followers forgot a request for a new incarnation, and never noted one
- **Found by:** the independent test of earlier leads (cases leads/08 and leads/09; row 1.6).
- **How it showed:** The old incarnation went on if the first leader crashed in its boot. An ended incarnation's backup
  ran at any copy but the one that had ended it.
- **Cause:** A follower dropped its request on first hearing a leader, and only the leader wrote the `incarnation` file.
- **Fix:** The leader reports its incarnation once its boot's record is committed. Each copy then notes it and drops its
  request. With copies a request names the incarnation that it ends, so one that outlives its leader ends no other.
- **Test:** `every_copy_notes_a_new_incarnation_and_a_request_that_outlives_it_ends_no_other` in
  crates/cli/tests/commands/lives.rs; `every_copy_hears_of_an_incarnation_once_it_is_durable_and_no_sooner` in
  crates/copies/tests/copies/histories.rs.
- **Cost:** Reports between copies gain a part, which 0.4.0 ignores. `incarnation new` replays the log of one of three
  copies.
