# A copied store ran on words that bound no one
- **Found by:** review of the fixes for core/61 and recovery/80.
- **How it showed:** The original could go on with any member that the copy had only probed, so two histories both had peers. A
  peer that was fenced, or was an unconfirmed backup itself, confirmed a store whose later history it had forgotten.
- **Cause:** A probe changes nothing at the peer, and any answer to it counted.
- **Fix:** After a fresh round of probes the store opens a link to every member, takes nothing from it, and runs once each has
  saved a mark of its boot. A peer that is fenced or still probing opens no link. Release 0.4 saves the mark as it always has.
  Stores that are restored together, and that no other member has seen past, still confirm each other: nothing that is left
  differs from a site that was moved.
- **Test:** `once_a_backup_has_run_every_member_fences_the_store_that_it_was_taken_from`,
  `a_peer_that_is_fenced_or_unconfirmed_itself_does_not_confirm_a_backup` and `stores_that_are_moved_together_confirm_each_other`
  in lab/sim/tests/scenarios/incarnations.rs.
- **Cost:** One more handshake with each member, which leaves a row for the pair. A copied store waits for a member that is fenced.
  If the original is still running and reaches a member in the moment between the probes and the binding, both are fenced.
