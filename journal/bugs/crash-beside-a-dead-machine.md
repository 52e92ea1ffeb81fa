# With one machine dead, a crash of a second copy stopped the kernel
- **Found by:** the independent check of clients' records (case record/12; row 3.8).
- **How it showed:** two copies with intact disks ran, and no call did, until `copies force-join`.
- **Cause:** the restarted copy could not show that its disk was current, so it waited to hear from both others.
- **Fix:** before anything leaves a copy, it writes its term and the end of its log to the machine's shared memory. The next process
  takes that once, and uses it as the pledge of a clean stop, if its disk bears it out and a voter has met no later process of it.

  After power loss no fix is safe. Let A run throughout, B restart and C be dead. In one run B's disk is intact. In another, A was
  cut off, B and C confirmed a write, C died, and B came back on an image from just before the cut. A has heard the same in both, and
  B's disk holds the same. Going on loses a confirmed write in the second, with one disk rolled back, so both must wait. That A was
  leading does not help: it may have been deposed unawares. Only a memory outside B's disk tells the two apart, and none is left.
- **Test:** `with_one_machine_dead_a_second_copy_comes_back_from_a_crash_of_its_process` and
  `what_a_crashed_process_leaves_in_memory_passes_off_no_old_disk_and_is_void_once_another_has_run` in
  crates/copies/tests/copies/rejoining.rs. The two runs are `with_one_machine_dead_a_second_restart_waits_for_the_operator` and
  `an_old_disk_and_a_lagging_copy_wait_for_the_one_that_is_up_to_date` there.
- **Cost:** one write to memory for each sync or commit, a file of one page in `/dev/shm`, and a number in each report. A second
  crash before the copy has caught up, or one in a container whose `/dev/shm` goes with it, still waits.
