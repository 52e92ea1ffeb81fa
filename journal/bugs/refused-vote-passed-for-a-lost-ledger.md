# A vote that had no room passed for a lost ledger
- **Found by:** the test of suspicions (suspicions/18).
- **How it showed:** Legs were in doubt, and the link refused everything.
- **Cause:** Every failure of `vote` was a loss.
- **Fix:** Backpressure drops only that try, as `busy`.
- **Cost:** None.
- **Test:** `a_vote_that_finds_no_room_puts_nothing_in_doubt`, which failed before the fix.
