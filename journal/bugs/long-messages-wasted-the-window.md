# A backlog of long messages missed the 60 s on a long link
- **Found by:** the independent test of stress (stress/09).
- **How it showed:** Messages just under 2 MiB drained at half the rate that admission counted on.
- **Cause:** An entry leaves only if all of it has credit, so up to one entry's worth of each window went unused.
- **Fix:** A full window is widened by the last entry that had to wait, if the pool has room.
- **Cost:** One link may borrow up to 4 MiB more of the same pool.
- **Test:** `a_long_link_carries_a_whole_window_of_long_messages_in_each_round_trip` in lab/sim/tests/scenarios/backlogs.rs, seen to fail without the fix.
