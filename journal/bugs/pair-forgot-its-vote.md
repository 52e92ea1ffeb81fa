# After a vote, the two that were left waited for the dead copy
- **Found by:** case core/03.
- **How it showed:** One of two voters lost its store, and the other was stopped cleanly and started. Both waited for the third, and a damaged one could not even be forced.
- **Cause:** A log does not show that its last change of the members is committed. So after a restart the vote counted only once a checkpoint covered it, and a quiet kernel makes none.
- **Fix:** Each voter saves that entry's position in its ballot as it learns of the commit.
- **Rejected:** Counting any later entry as proof, since a leader appends records before the change is committed.
- **Test:** `a_voter_that_has_stopped_cleanly_repairs_the_other_with_no_checkpoint_and_no_third`.
- **Cost:** One save of the ballot for each vote. A kernel that an earlier program left waiting has no such note, and still needs the third copy or `force-join`.
