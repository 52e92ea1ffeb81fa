# A settlement committed on a lost hold whose mandate had been revoked
- **Found by:** the independent test of money (case money/140).
- **How it showed:** The ledger was restored and reopened, the payer spent the money again, and the late commit made money.
- **Cause:** Only `connect` made legs with tellers check their holds, and a revoked mandate is not connected again.
- **Fix:** The escrow watches each mandate, and one that breaks has the same effect. The manual connects such a ledger under
  another mandate, for an escrow that has not heard of the restore.
- **Test:** `a_settlement_does_not_commit_on_a_lost_hold_whose_mandate_was_revoked` in
  vats/settlement/tests/settlement/lost_disks.rs.
- **Cost:** Settlements that are open at a revocation take one more round trip. The SDK has `Ref::object`, since a promise
  cannot be watched.
