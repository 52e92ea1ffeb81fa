# A clean stop's pledge was lost, and the kernel stopped
- **Found by:** the independent test of the copies (cases copies/06, copies/07 and copies/08) and the independent test
  of earlier leads (leads/30, leads/31); row 3.8.
- **How it showed:** With one machine dead, a copy that had been stopped cleanly waited for it at its next start.
- **Cause:** The pledge was only queued, for the copy last heard from, which might have just died. It was dropped when
  its keeper changed the members, was spent on the opening of a damaged store, and was not looked at if a store of
  another history had answered.
- **Fix:** A stopping copy asks both others, gives the pledge to the first that answers, and waits until it is noted. A
  leader's own change of members keeps it. A process keeps it over openings of its store. A store of another history
  counts as dead.
- **Test:** `a_clean_stop_leaves_its_pledge_with_a_copy_that_is_alive_though_messages_are_lost` and
  `a_pledge_outlasts_a_damaged_store_and_its_keepers_change_of_members` in crates/copies/tests/copies/repairing.rs;
  `a_store_of_another_history_does_not_keep_out_a_copy_that_stopped_cleanly` in crates/copies/tests/copies/histories.rs.
- **Cost:** A stop takes two round trips more, 1.5 s if both other copies have just fallen silent, and 10 s at most.
