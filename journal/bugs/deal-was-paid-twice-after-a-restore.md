# An arbiter's deal that was repeated after a restore was paid twice
- **Found by:** the independent test of the clients and money (case money/483).
- **How it showed:** A deal was opened and released, and its kernel restored from before that. The client's repeat paid again.
- **Cause:** Each `open` drew a new settlement ID, so the ledgers could not know the repeat.
- **Fix:** The ID's suffix is a keyed hash of the deal's, and the key is one that every backup of the arbiter has.
  An `open` whose `status` call meets backpressure now asks again, since giving up would use up the ID.
- **Test:** `a_deal_that_is_repeated_after_a_restore_is_paid_once` in vats/arbiter/tests/three_days.rs.
- **Cost:** None. A lost deal that earlier code opened had a random ID, and is not recognised.
