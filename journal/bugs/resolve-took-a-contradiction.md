# The escrow's `resolve` took a ruling that contradicted the outcome
- **Found by:** the independent test of money (case money/11; row 1.10).
- **How it showed:** One leg was resolved as "commit" and the other as "release", which made money.
- **Cause:** A ruling was compared with nothing.
- **Fix:** It must agree with the outcome. The ruling that sets the outcome is checked against what the ledgers hold and
  have applied.
- **Test:** `a_ruling_contradicts_neither_the_outcome_nor_the_ledgers` in
  vats/settlement/tests/settlement/left_by_0_5.rs.
- **Cost:** That first ruling is refused until each of the legs' ledgers answers or is disconnected.
