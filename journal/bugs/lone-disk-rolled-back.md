# A single copy whose disk is rolled back, with no peer to tell it, answers from its old state
- **Found by:** the check of clients' records against the promises (case record/13; row 2.3).
- **How it showed:** A call that "did not run" ran, and a confirmed write was gone.
- **Cause:** A snapshot puts back every byte, inode and time that the kernel can read.
- **Fix:** None; it is open, and no fix exists within one disk. The state after "snapshot, work, roll back" is the state
  after "snapshot, crash". In the second the kernel must serve, so any rule that reads only that machine serves in the first
  too. A mark in a second file is put back with the rest when the machine or its volume is, and would need its own sync
  before every confirmation to help otherwise, which is what another copy is. A client could carry a position, but the client
  that is told the wrong thing need not be the one that saw the lost history. Three copies, or any peer that saw more, do
  notice.
- **Test:** `an_old_disk_runs_a_call_that_was_rejected_when_its_lost_history_ended_the_vat_and_is_then_fenced` in
  lab/sim/tests/scenarios/incarnations.rs shows the limit.
- **Cost:** None.
