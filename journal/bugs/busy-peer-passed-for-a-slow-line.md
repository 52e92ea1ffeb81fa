# A busy peer passed for a slow line
- **Found by:** the independent test of the core.
- **How it showed:** One burst of costly calls cut an outbox from 4 GiB to a few MB for good, and an idle link then refused a long call.
- **Cause:** The line was timed by acknowledgements, which come only as the peer runs the calls.
- **Fix:** A line is full only if an echo waits too, for a quarter as long as a batch.
- **Cost:** None.
- **Test:** `a_busy_peer_is_not_taken_for_a_slow_line` in lab/sim/tests/scenarios/backlogs.rs, seen to fail without the fix.
