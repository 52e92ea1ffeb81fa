# A deal that met a closed ledger could not be repeated
- **Found by:** the independent test of the clients and money (case money/484).
- **How it showed:** `open` succeeded, every ruling failed, and after `reopen` the repeat got "there is already a deal".
- **Cause:** The escrow can refuse a settlement after showing it as pending, and the arbiter kept the deal.
- **Fix:** A deal that the escrow has refused may be opened again. The parties of the earlier try have no say in it.
  `open` does not wait for the ledgers, since it must answer during a cut.
- **Test:** `a_deal_that_meets_a_closed_ledger_can_be_opened_again_for_new_parties_only` in vats/arbiter/tests/three_days.rs.
- **Cost:** None.
