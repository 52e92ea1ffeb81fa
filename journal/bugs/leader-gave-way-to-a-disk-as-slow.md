# A leader hands over when all three disks stall, if its own is the first (W62, open)
- **Found by:** `three_disks_that_suddenly_stall_cause_no_election`, which failed in 2 of 24 crowded runs. It had failed now and then before, and a want of cores was blamed.
- **How it showed:** The leader called its disk hung and handed over, 13 ms before its sync ended. The heir called its own disk hung 50 ms later.
- **Cause:** One record that a follower has synced first makes all of the leader's wait count (`outpaced_beats` in running/health.rs), though that follower has synced nothing since. The reserve begins its sync later, so it still looks sound.
- **Fix:** None yet. An heir should have synced something that was proposed well after the leader's wait began.
- **Test:** `known_issue_the_lead_moves_if_all_disks_stall_and_the_leaders_is_the_first`. The test on real processes is ignored until then, but for its invariants.
