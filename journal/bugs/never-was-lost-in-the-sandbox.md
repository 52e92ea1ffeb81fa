# Crossed conditions still froze money in the built escrow

- **Found by:** a [review of the money changes](../money-review.md), on real processes.
- **How it showed:** Two settlements that waited on each other had 1,400 on hold after 76 s, though the regression test passed.
- **Cause:** The kernel took only `u64::MAX` for `Time::NEVER`. A module sends one less, since that number means no deadline. The test ran the escrow natively.
- **Fix:** The kernel takes both. The cycle now ends in 6 s.
- **Test:** `settlements_that_wait_on_each_other_end_within_a_minute` in vats/settlement/tests/settlement/deadlines.rs, which now runs the built modules.
- **Cost:** None.
