# A single copy whose disk is rolled back, with no peer to tell it, answers from its old state (open)
- **Found by:** the check of clients' records against the promises (case record/13; row 2.3).
- **How it showed:** A call that "did not run" ran, and a confirmed write was gone.
- **Cause:** A snapshot puts back every byte, inode and time that the kernel can read.
- **Why no fix exists:** Take a snapshot of the machine at time t.
  1. It loses power at t, and starts later. The kernel must serve unaided.
  2. It runs on, confirms a write to one client, and tells no peer. It is put back to the snapshot, and starts at that same later time.

  The kernel reads the same in both, and its peers and other clients have heard the same. So it serves them in the second too, without the write.
  To tell the runs apart, something outside the machine must store a mark before each confirmation, and be asked at each start. That is another copy.
- **Not done:** A mark in a second file goes back with the rest. A position that clients carry protects only those that saw the lost history, and only once others
  may have been answered wrongly.
- **Test:** `an_old_disk_runs_a_call_that_was_rejected_when_its_lost_history_ended_the_vat_and_is_then_fenced` in
  lab/sim/tests/scenarios/incarnations.rs shows the limit.
