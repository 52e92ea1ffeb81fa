# A kernel that was stalled on a full disk answered no one
- **Found by:** the independent test of storage (case storage/10; row 3.1).
- **How it showed:** new calls got no answer in 65 s, in place of 429. With no stall, the log ran out of room and the
  kernel booted in a loop.
- **Cause:** a call was refused only in a step, and a stalled kernel took none.
- **Fix:** on a full disk it goes on serving its clients' requests. It also stalls there after 2 MiB of log with no
  checkpoint.
- **Test:** `a_kernel_that_gets_no_checkpoint_on_a_full_disk_stops_logging_and_still_refuses_calls` in
  crates/engine/tests/engine/full_disk.rs.
- **Cost:** A drain on a full disk waits for a checkpoint after each 2 MiB.
