# A restored arbiter left a deal funded for ever
- **Found by:** following a lead of an independent test.
- **How it showed:** A deal from after the arbiter's backup could not be decided, and never expired.
- **Cause:** The arbiter told the escrow that there was no such deal, and the escrow went on asking.
- **Fix:** The arbiter asks its own desk, and takes back a funded deal that names it, with its first term. A repeat of `open` gives new parties.
- **Cost:** An escrow asks for a lost `when` every 32 s, in place of 256 s.
- **Test:** `a_deal_that_a_restored_arbiter_lacks_can_be_decided_or_else_expires`, which failed before the fix.
