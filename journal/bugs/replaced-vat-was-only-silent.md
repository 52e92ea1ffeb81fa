# A vat that was replaced at another kernel was still believed in
- **Found by:** the independent test of the clients and money (cases money/485, 486 and 487).
- **How it showed:** A kernel died and was not retired. The escrow committed on a hold at the dead ledger, whose replacement had let the money be spent again. A
  dead escrow's holds stayed frozen and unlisted. After a `disconnect`, a ledger's replacement was open at once.
- **Cause:** Both vats learned of a loss only from a broken reference, and a dead kernel breaks nothing. `disconnect` forgot that a name had been in use.
- **Fix:** The `connect` of the replacement is the news. The escrow keeps each name that has had another mandate, and a settlement from before that is not `funded`,
  and needs every ledger's answer to commit. A ledger that is greeted under a known name with a new witness asks the earlier ones, and lists the holds of any that is silent.
- **Test:** `a_ledger_that_is_replaced_while_its_kernel_is_only_silent_is_closed_and_its_holds_are_not_believed` in vats/settlement/tests/settlement/closed.rs;
  `the_holds_of_an_escrow_are_listed_once_it_is_replaced_though_its_kernel_is_only_silent` in newcomers.rs beside it.
- **Cost:** Such a `connect` waits 10 s. A deal is not shown as `funded` after a new mandate of the same ledger is connected, though it can still commit.
