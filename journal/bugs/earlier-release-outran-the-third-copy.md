# In a rolling upgrade one fault left no leader
- **Found by:** the independent test of copies (case copies/432), and seeded tests.
- **How it showed:** The leader died under load while the 0.4.0 copy was a few entries ahead of the third, and none could both win and run.
  Or a copy that was catching up elected the 0.4.0 one, which exited, though the leader was only restarting.
- **Cause:** The 0.4.0 copy was held behind the leader, but not behind the third. A copy that was away counted as one that could not help.
  And a closed connection made a copy forget the other's release.
- **Fix:** The 0.4.0 copy gets an entry once the third has it too, unless that one is unsound, is 2 s behind, or has not taken it in 0.55 s.
  A copy that is catching up votes for it only if all three answer, and it is ahead of both others. A release is remembered until the next report.
- **What is left, and why:** While the third copy is away, the kernel either stops for that one fault, or confirms entries that only the leader
  and the 0.4.0 copy have. If the leader is then lost, the next must get them from that copy. 0.4.0 sends entries only as leader, boots its kernel in
  the step that elects it, and exits on the new format. So it must be upgraded first, which the alarm now says.
- **Test:** `a_leader_that_dies_under_load_leaves_no_copy_of_an_earlier_release_ahead_of_a_slower_one` and the three after it in
  crates/copies/tests/copies/operating.rs. The `known_issue_` test there shows what is left.
- **Cost:** Beside a 0.4.0 copy, commits go at the pace of the upgraded follower, and wait up to 0.55 s each for a few seconds when that one fails silently.
- **Since 0.6:** the same holds for copies of 0.5 ([why](../breaking-sites.md)).
- **Since 0.8:** copies of 0.5 are not served, and the code and tests for them are gone.
