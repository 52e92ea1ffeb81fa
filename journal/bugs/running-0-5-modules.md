# Three losses needed a running 0.5
- **Found by:** the independent tests of members and of recovery, and the known issues (members/12, recovery/03).
- **How it showed:** A root made money with no line in the record, a restored ledger opened without an old escrow's payments, and an old escrow called a paid ID refunded.
- **Cause:** Ledgers still served the protocol of 0.5, and kernels ran its modules.
- **Fix:** These were removed, and not cured. `greet` and `reserve` refuse, and kernels stop those modules. Stored holds still end.
- **Cost:** Every module must go to 0.6 first. A settlement of 0.5 whose reserve is still on its way moves nothing. Each boot reads each module once.
- **Test:** `an_upgraded_ledger_holds_nothing_for_an_escrow_of_0_5_which_leaves_the_id_unused`. It was not run without the fix.
