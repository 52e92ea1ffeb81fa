# A copy that is resumed from a snapshot of its memory can help to lose a record
- **Found by:** reasoning, when the note in shared memory was removed.
- **How it showed:** only in the seeded test. One copy lags, the other two confirm a record, the leader dies, and the second is put back
  with its memory to before the record. It and the lagging copy elect a leader that lacks the record.
- **Cause:** a copy doubts its disk when its process starts, and this process never starts again.
- **Fix:** none is possible from inside the process. It holds and hears just what it would if it had been paused while the leader ran
  alone, and a paused copy beside a dead leader must vote. It takes three faults at once.
- **Test:** `known_issue_a_copy_that_is_resumed_from_a_snapshot_of_its_memory_helps_to_lose_a_record` in crates/copies/tests/copies/rejoining.rs.
- **Cost:** None.
