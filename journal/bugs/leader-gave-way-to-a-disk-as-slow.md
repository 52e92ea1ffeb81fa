# A leader handed over when all three disks stalled, if its own was the first (W62)
- **Found by:** `three_disks_that_suddenly_stall_cause_no_election`, which failed in 2 of 24 crowded runs. It had failed now and then before, and a want of cores was blamed.
- **How it showed:** The leader called its disk hung and handed over, 13 ms before its sync ended. The heir called its own disk hung 50 ms later.
- **Cause:** One record that a follower had synced first made all of the leader's wait count, though that follower had synced nothing since. The same held if the followers' disks were the first to go on, and for a kernel that was stuck on its disk.
- **Fix:** A leader is [timed against its followers](../shown-to-be-quicker.md) on the same entries.
- **Tests:** `no_stall_of_all_the_disks_moves_the_lead_whichever_is_the_first_to_stop_or_to_go_on`. The test on real processes passed 24 runs of 24 at a load of 90 on 32 cores.
- **A slip in the fix:** At first only a leader that ran a kernel gave its followers entries to prove its lag, so one whose disk hung as it was elected never said so. `a_leader_whose_disk_hangs_before_its_kernel_has_begun_says_so` shows that.
  Giving them entries then too was worse, as an independent test found: a kernel starts only once its whole log is committed, and with syncs of 0.5 to 2 s there was always one more. Until it starts, the lag now needs no proof (`a_leader_whose_every_sync_takes_most_of_a_second_starts_its_kernel_after_the_first`).
- **Cost:** A hung disk is found one sync of a follower's later, and a beat at the least. Those entries at first [led to more without end](probes-led-to-more-probes.md).
