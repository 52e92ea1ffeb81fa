# A ledger that was connected again after `gone` kept its holds
- **Found by:** the independent test of suspicions (suspicions/02).
- **How it showed:** The money stayed frozen, with no alarm.
- **Cause:** The escrow had dropped those tries without it, and never asked what it held.
- **Fix:** Its first session after that ends each such hold.
- **Cost:** A round trip for each page of holds, before the link opens.
- **Test:** `a_ledger_that_is_connected_again_after_gone_is_rid_of_its_holds` in vats/settlement/tests/settlement/loose_ends.rs, which failed before the
  fix.
