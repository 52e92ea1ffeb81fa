# With one machine dead, a crash of a second copy stops the kernel (open)
- **Found by:** the independent check of clients' records (case record/12; row 3.8).
- **How it shows:** two copies with intact disks run, and no call does, until `copies force-join`.
- **Cause:** the restarted copy cannot show that its disk is current, so it waits to hear from both others.
- **Why no fix is safe:** Let A run throughout, B restart and C be dead. In one run B's disk is intact. In another, A was
  cut off, B and C confirmed a write, C died, and B came back on an image from just before the cut. A has heard the same in both, and
  B's disk holds the same. Going on loses a confirmed write in the second, with one disk rolled back, so both must wait. That A was
  leading does not help: it may have been deposed unawares. Nor does a note in B's memory: see memory-vouched-for-an-old-disk.md.
- **Test:** The two runs are `with_one_machine_dead_a_second_restart_waits_for_the_operator` and
  `an_old_disk_and_a_lagging_copy_wait_for_the_one_that_is_up_to_date` in crates/copies/tests/copies/rejoining.rs.
