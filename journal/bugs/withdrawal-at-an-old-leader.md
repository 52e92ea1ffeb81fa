# A key that was withdrawn at a leader of 0.3.0 was reported as withdrawn for all copies
- **Found by:** the second test of the operator's tools (case operator/89; rows 1.14 and 2.1).
- **How it showed:** During an upgrade, `member set --withdraw-key` at the last 0.3.0 copy exited with 0. After a failover the
  next leader admitted the key.
- **Cause:** That release shares no changes to the roster, and leaves out the field that says so. The command took its absence for
  "saved".
- **Fix:** Its absence means "not saved", so the command fails and says that the change holds only at this copy. It reaches the
  others once that copy runs the new program.
- **Test:** `a_copy_that_says_nothing_of_the_roster_has_not_saved_it` in crates/api/src/node.rs.
- **Cost:** None.
