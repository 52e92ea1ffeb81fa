# The arbiter called a deal in doubt for ever
- **Found by:** a review of the escrow's fixes (case money/56).
- **How it showed:** After the escrow's operator had resolved a deal, `outcome` stayed pending and every ruling failed.
- **Cause:** The arbiter kept the first answer of `settle`.
- **Fix:** While that answer is pending, it asks for the status again.
- **Test:** `the_arbiter_learns_how_the_escrows_operator_resolved_a_deal` in vats/arbiter/tests/three_days.rs.
- **Cost:** None.
