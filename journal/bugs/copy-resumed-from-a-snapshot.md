# A copy that is resumed from a snapshot of its memory can help to lose a record (open)
- **Found by:** reasoning, when the note in shared memory was removed.
- **How it showed:** only in the seeded test. One copy lags, the other two confirm a record, the leader dies, and the second is put back
  with its memory to before the record. It and the lagging copy elect a leader that lacks the record.
- **Cause:** a copy doubts its disk when its process starts, and this process never starts again.
- **Why no fix exists for three:** Let A lead B and C at time t.
  1. A dies at t, and nothing else happens. One machine may be lost, so B and C must go on.
  2. C's machine is frozen at t, with its clocks and connections. A and B confirm a write, as they must, since C may be dead. A dies, B's machine is put back
     to t, and C's is thawed.

  B and C have the same memory, disks and clocks in both, and hear the same. So they go on in the second too, without the write. Only
  something outside both machines could tell them.
- **With [four copies](../four-copies.md), or [two](../pairs.md),** nothing is lost.
- **The part that was fixed:** A third copy that only lagged, and still heard the resumed one, used to serve beside it. Each link now counts its round trips, so any copy that has had two with it since the snapshot drops its
  messages and tells it. That takes about 0.15 s under steady traffic, and up to 1.5 s between idle followers. The test is `a_copy_that_lags_but_was_in_touch_tells_a_resumed_one_before_the_two_can_serve`, seen to fail without the fix.
  The third must now have been out of touch ever since the snapshot, as in the run above. If so, the second need only be slower to answer, and not dead.
- **Not done:** A copy could doubt itself after any gap in its clock, or beside another's. That misses the run above, and with one machine dead,
  each pause of a second copy would stop the kernel until `copies force-join`.
- **Test:** `known_issue_a_copy_that_is_resumed_from_a_snapshot_of_its_memory_helps_to_lose_a_record` in crates/copies/tests/copies/resuming.rs.
