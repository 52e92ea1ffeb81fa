# In a rolling upgrade a crash of the leader left no copy that could lead
- **Found by:** a test of the fix in earlier-release-was-elected.md (case copies/160).
- **How it showed:** The leader came back, and had to catch up with the 0.4.0 copy. That one was elected, and exited before it had passed
  on its entries.
- **Cause:** A leader sends entries while it syncs them, so after a crash a follower can have more than it does.
- **Fix:** A copy of an earlier release, like a learner, is sent only what the leader has synced. If the leader's machine or disk is lost
  while that copy is ahead of the third, none leads until it is upgraded. It may hold confirmed entries, and 0.4.0 gives them up only
  by leading, which ends it.
- **Test:** `a_leader_that_crashes_leaves_no_copy_of_an_earlier_release_with_the_longest_log` in crates/copies/tests/copies/operating.rs.
  For what is left, see earlier-release-outran-the-third-copy.md.
- **Cost:** A commit that needs that copy takes two syncs in a row. Beside one, a leader whose disk stalls for 2 s is sick even if the others' stall too.
- **Since 0.6:** the same holds for copies of 0.5 ([why](../breaking-sites.md)).
- **Since 0.8:** copies of 0.5 are not served, and the code and tests for them are gone.
