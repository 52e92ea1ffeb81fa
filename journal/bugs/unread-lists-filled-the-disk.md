# A member that read nothing filled a disk with lists of its own table
- **Found by:** the independent test of peers (case peers/02; row 3.9).
- **How it showed:** Each marker of 17 bytes put 1.7 MB in the member's outbox.
- **Cause:** Any number of lists could be outstanding.
- **Fix:** A request for a list is ignored while the last is unacknowledged, which is never so for a true one. This removes
  what a member with no reference can multiply. It is not a bound on answers: a member that goes on calling and never
  acknowledges still grows its outbox. To stop taking its entries would let two honest kernels with full outboxes wait on
  each other for ever, since an entry is acknowledged only once it is taken.
- **Test:** `a_member_that_reads_nothing_gets_one_list_of_its_table` in lab/sim/tests/scenarios/nonsense/bounds.rs.
- **Cost:** None.
