# A copy with no request resumed an incarnation that the operator had ended
- **Found by:** reading the fix in followers-missed-the-incarnation.md, and then a test on real processes.
- **How it showed:** After `incarnation new`, a copy that had no request, such as an empty one that had just been refilled, was
  elected. It ran the old incarnation on the old store, and the others dropped their requests.
- **Cause:** A boot looked only in its own directory.
- **Fix:** Reports carry the request, and a leader carries out any that it has heard of. All are forgotten once a leader has
  settled the incarnation.
- **Test:** `a_request_for_a_new_incarnation_is_carried_out_by_a_copy_that_had_none` in crates/cli/tests/commands/lives.rs.
- **Cost:** One more field in the part of a report that 0.4.0 ignores.
