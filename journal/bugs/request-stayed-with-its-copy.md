# A copy with no request resumed an incarnation that the operator had ended
- **Found by:** reading the fix in followers-missed-the-incarnation.md, and then a test on real processes.
- **How it showed:** After `incarnation new`, a copy that had no request, such as an empty one that had just been refilled, was
  elected. It ran the old incarnation on the old store, and the others dropped their requests.
- **Cause:** A boot looked only in its own directory.
- **Fix:** Reports carry the request, and a leader carries out that of any copy that answers. A process that has known a settled
  incarnation heeds none. At first a request outlived its sender, and was kept until the leader's next report, so one that had been
  cancelled or forgotten ended an incarnation (cases copies/161 and copies/162;
  `a_request_for_a_new_incarnation_counts_only_while_its_copy_runs_and_no_leader_has_settled_one`).
- **Test:** `a_request_for_a_new_incarnation_is_carried_out_by_a_copy_that_had_none` in crates/cli/tests/commands/lives.rs.
- **Cost:** One more field in the part of a report that 0.4.0 ignores.
