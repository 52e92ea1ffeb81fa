# A bank said "committed" while only one disk had it
- **Found by:** the second check of clients' records (record2/02).
- **How it showed:** A bank beside its escrow called a pending payment committed, and one restore undid it.
- **Cause:** A bank goes by its ledger's line, and a debit beside the escrow was applied before any other kernel had the commit.
- **Fix:** Every leg beside the escrow commits last.
- **Cost:** Such a payment takes one more local call's time, and its money stays on hold during a cut.
- **Test:** `a_debit_beside_the_escrow_has_no_line_while_its_settlement_is_pending`, which failed before the fix.
