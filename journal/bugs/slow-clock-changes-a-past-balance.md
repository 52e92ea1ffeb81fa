# A slow clock changes a past balance (open)
- **Found by:** the last independent check of clients' records.
- **How it showed:** 29 answers of `balance_at` later differed. One was -69, for an account that was never overdrawn.
- **Cause:** A line has the wall clock's time, so a slow clock puts it before earlier lines.
- **Fix:** None was tried. To date lines by the latest time so far would bring back the harm of a fast clock.
- **Test:** Only the load's seeds 91405, 91406 and 91409, with clock faults. There is no expected failure.
