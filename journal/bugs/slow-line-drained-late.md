# An outbox admitted an hour's backlog for a slow line
- **Found by:** the independent test of stress (stress/08).
- **How it showed:** At 10 Mbit/s, an outbox that was 2% full missed the 60 s.
- **Cause:** Admission went by the round trip alone.
- **Fix:** A link times its acknowledgements. Once a megabyte has stood on it for two seconds, its outbox admits 45 s of the best rate seen. Any faster delivery raises that.
- **Left:** A line that was never full shows no rate, and peers that share a line are judged apart. The known issues have the row.
- **Cost:** A slow receiver lowers the limit too, until it is seen to be faster. The stored row has one more field, which 0.6 ignores.
- **Test:** `a_slow_line_is_given_no_more_than_it_has_shown_that_it_can_drain` in lab/sim/tests/scenarios/backlogs.rs, seen to fail without the fix.
