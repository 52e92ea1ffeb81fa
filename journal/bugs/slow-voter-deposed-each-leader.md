# A voter with a slow disk deposed each new leader
- **Found by:** an independent test.
- **How it showed:** One follower's syncs took 400 ms, and the leader died. The other won, stepped down after 0.5 s and won again: 15 terms in 30 s, with no service and no alarm.
- **Cause:** A follower saves its ballot once more when it first hears a new leader, and answers nothing meanwhile. That outlasted the leader's lease.
- **Fix:** Until its first commit, a leader's lease is longer by twice what its election took, which included such a save.
- **Left:** Among four copies, a quick voter can still stand against a slow candidate. That costs two more terms or so, as each waits longer.
- **Test:** `however_slow_the_disks_that_a_commit_needs_a_new_leader_serves_after_a_few_of_their_syncs`. The copies' world now holds a copy for that save too.
- **Cost:** A new leader on slow disks that is deaf from the start is replaced that much later.
