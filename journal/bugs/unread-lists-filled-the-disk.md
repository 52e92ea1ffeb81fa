# A member that read nothing filled a disk with lists of its own table
- **Found by:** the independent test of peers (case peers/02; row 3.9).
- **How it showed:** Each marker of 17 bytes put 1.7 MB in the member's outbox.
- **Cause:** Any number of lists could be outstanding.
- **Fix:** A request for a list is ignored while the last is unacknowledged, which is never so for a true one. This removes
  what a member with no reference can multiply. For answers, see member-had-no-account.md.
- **Test:** `a_member_that_reads_nothing_gets_one_list_of_its_table` in lab/sim/tests/scenarios/nonsense/bounds.rs.
- **Cost:** None.
