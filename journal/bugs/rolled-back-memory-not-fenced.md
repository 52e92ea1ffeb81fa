# A machine that was rolled back with its memory was not fenced, and money vanished
- **Found by:** the independent test of assumptions (case assumptions/01; row 2.3).
- **How it showed:** The kernel skipped a reserve of 1000 as delivered, and took the answer to a lost reserve of 1 for its
  own.
- **Cause:** A mark was a branch and a record number, and only a boot began a branch. Without one, the new history soon had
  the same numbers as the lost.
- **Fix:** Each mark holds a nonce that is drawn from the system's entropy for its record, and is signed for one peer. A
  kernel keeps the last 1,024 marks of a connection, and saves them when it ends. A true mark in that span that is not among
  them fences it. The protocol is unchanged (see store-of-0-4-was-never-fenced.md). Each record that changes a
  connected pair also saves the marks since the peer was last heard, as its old connection brings nothing after a rollback. So a
  crash before that connection is found dead hides nothing.
- **Test:** `each_is_fenced_by_a_peer_that_saw_the_other_however_many_entries_it_has_sent` and
  `that_is_so_even_if_it_crashes_before_it_finds_its_old_link_dead` in crates/kernel/tests/clones.rs.
- **Cost:** One read of the system's entropy for each record, and up to 16 KiB of memory for each peer, which is written when
  its link closes. One short row more for each connected pair that a record changes.
