# A payment that met a closed ledger was refunded if a release was refused
- **Found by:** the independent reading of the tests: the witness excused any refund that named `reopen`.
- **How it showed:** With a full outbox, such payments used up their IDs, where the manual says that they can be repeated.
- **Cause:** The escrow frees the ID only once the other holds are released, and took backpressure for a release that had failed.
- **Fix:** It waits for room, within the settlement's timeout. The witness has no such excuse.
- **Test:** `deals_that_meet_a_closed_ledger_are_not_refunded_when_their_releases_are_refused` in
  vats/settlement/tests/settlement/room.rs.
- **Cost:** None.
