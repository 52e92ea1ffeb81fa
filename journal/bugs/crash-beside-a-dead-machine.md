# With one machine dead, a crash of a second copy stops the kernel (open)
- **Found by:** the independent check of clients' records (case record/12; row 3.8).
- **How it showed:** two copies with intact disks ran, and no call did, until `copies force-join`.
- **Cause:** the restarted copy cannot show that its disk is current, so it waits to hear from both others.
- **Fix:** none. Let A run throughout, B restart and C be dead. In one run B's disk is intact. In another, A was cut off,
  B and C confirmed a write, C died, and B came back on an image from just before the cut. A has heard the same in both, and
  B's disk holds the same. Going on loses a confirmed write in the second, with one disk rolled back, so both must wait.
  That A was leading does not help: it may have been deposed unawares. Only a memory of B's promises outside its disk tells
  the two apart. A clean stop leaves one at A. After power loss there can be none. After a crash of the process alone, one in
  the machine's shared memory would do; that has not been built.
- **Test:** `with_one_machine_dead_a_second_restart_waits_for_the_operator` and
  `an_old_disk_and_a_lagging_copy_wait_for_the_one_that_is_up_to_date` in crates/copies/tests/copies/rejoining.rs are the two runs.
- **Cost:** availability, until the operator acts or the dead machine returns.
