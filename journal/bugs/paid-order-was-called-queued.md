# A paid order was called queued
- **Found by:** an independent test of the fixes to money, on real kernels.
- **How it showed:** After a restore of a split-off ledger's bank, `pay` and `queued` showed a paid order as queued until its turn came. Under load, an order was answered `queued` after it had been paid, and a restore then left its payer with no notice.
- **Cause:** The first had named its payee by the member's name, and its line by the ledger's own, so the line did not end it. The second was paid before the directory had it. It then needs no note, but its call still gave the answer from before that wait.
- **Fix:** An open order whose ID a line has paid is not listed, and its repeat goes to the escrow, which compares the terms. An order that is paid during the wait is answered `committed`.
- **Cost:** A look-up for each row of `queued`. The first order's notice still waits for its turn, or for a repeat.
- **Test:** `a_paid_order_is_not_called_queued_though_its_line_names_the_payees_ledger_otherwise` in vats/payments/tests/payments/splits.rs, and `without_its_directory_a_bank_pays_but_calls_nothing_queued_or_refused` in losses.rs. Both failed before the fix.
