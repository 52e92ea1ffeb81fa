# `resolve` gave two like direct legs each other's ledger
- **Found by:** the independent test of money (case money/146).
- **How it showed:** After the ruling, `outcomes` had legs with one account and amount at the wrong places.
- **Cause:** A leg with no named ledger took the first trace with its terms.
- **Fix:** Every such leg looks at its own place before any looks elsewhere.
- **Test:** `a_ruling_leaves_like_legs_at_their_own_ledgers` in vats/settlement/tests/settlement/lost_disks.rs.
- **Cost:** None.
