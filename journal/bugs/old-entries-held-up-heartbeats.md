# A leader with slow reads lost the lead when a follower caught up
- **Found by:** the independent test of earlier leads (case leads/37; row 3.8).
- **How it showed:** The term rose, and calls waited 2 s.
- **Cause:** Old entries were read under the copy's lock.
- **Fix:** Entries that were committed over 2 s ago are read by a job, on the thread that makes checkpoints.
- **Test:** `a_leader_reads_old_entries_only_in_a_job` in crates/copies/tests/copies/slow_disks.rs.
- **Cost:** A copy that is catching up takes turns with checkpoints.
