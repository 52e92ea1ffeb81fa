# A full disk stored new watches, alarms and claims, and a member's answers had no bound in bytes
- **Found by:** the independent reading of the fixes.
- **How it showed:** by reading, and then in the tests below.
- **Cause:** none of the three counted as adding a row. A member past its share paid for each call with one acknowledgement, however long the answer.
- **Fix:** a new watch or alarm counts as adding. On a full disk a member may hand over 1,024 references whose homes are not connected. At twice its
  share in bytes, no long answer is made for it: a new call is declined and a resumed one waits. Its stream does not, so no ring of waits can form.
- **Test:** `a_peers_call_may_renew_a_watch_or_an_alarm_on_a_full_disk_but_not_add_one` in crates/engine/tests/engine/full_disk.rs,
  `a_full_disk_stores_few_claims_for_a_kernel_that_is_away` in lab/sim/tests/scenarios/disks.rs, and
  `long_answers_for_a_peer_that_acknowledges_nothing_are_bounded_in_bytes` in small_disks.rs.
- **Cost:** more calls are declined.
