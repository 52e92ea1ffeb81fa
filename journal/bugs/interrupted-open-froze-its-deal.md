# A restore during an arbiter's `open` left a deal that no one could rule on
- **Found by:** the test of suspicions (suspicions/06).
- **How it showed:** The escrow got the deal back funded, but the arbiter had forgotten it.
- **Cause:** Any failure to learn the status removed the deal, also one in doubt.
- **Fix:** A deal that the escrow may have is kept. A repeat of `open` sends the same settlement with the same verdict, so the escrow compares the
  legs.
- **Cost:** None.
- **Test:** `an_opening_that_a_restore_interrupts_is_finished_by_its_repeat` in vats/arbiter/tests/three_days.rs, which failed before the fix.
