# Two pauses in one drain shrank an outbox
- **Found by:** the independent test of the core.
- **How it showed:** Its limit fell from 6.1 million entries to 0.7 million, until after the next cut.
- **Cause:** The first stall was excused, but let every later one count in full.
- **Fix:** A gap counts for at most twice what any before it did, so five stalls count for under 8 s.
- **Cost:** A pair that always stalls for seconds is timed as slightly faster than it is.
- **Test:** `pauses_during_a_drain_do_not_lower_what_is_admitted` in lab/sim/tests/scenarios/backlogs.rs, seen to fail without the fix.
