# A ledger with two million late accounts could never be opened
- **Found by:** case limits/04.
- **How it showed:** `open_without` trapped, each time.
- **Cause:** It moved all that the operator had done meanwhile into the log in one crank.
- **Fix:** The party is sure at once, and moves those acts in slices. New acts queue behind them, and the directory is sent nothing until all are moved. A stage of its own was rejected, since every caller of `open_without` goes on as if the party were sure.
- **Test:** `any_amount_may_be_done_while_a_ledger_waits_for_its_operator_and_outlasts_the_next_restore` in vats/settlement/tests/settlement/ledger_sizes.rs.
- **Cost:** None.
