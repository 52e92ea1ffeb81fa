# `status` never ended at a leader whose followers' disks had hung (W60)
- **Found by:** case kernels/07.
- **How it showed:** `status` did not end, and `check` said only that the kernel had not answered.
- **Cause:** A kernel answers only once its earlier work is committed. Its copy kept the lead, since its heartbeats were answered.
- **Fix:** Every 3 s without an answer, both commands ask the copy that leads. If too few others are sound, they end with its alarms, which name the disks.
- **Rejected:** Having such a leader step down. Three disks that stall together would then cost an election.
- **Test:** `status_and_check_at_a_leader_name_the_followers_disks_that_keep_its_kernel_from_answering`.
- **Cost:** None while the kernel answers.
