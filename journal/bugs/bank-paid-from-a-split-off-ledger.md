# A bank paid from a split-off ledger, and did not know it after a restore
- **Found by:** the independent test of settlement.
- **How it showed:** After a restore, `payment` gave `null` and `cancel` gave `no_payment` for a payment that was paid.
- **Cause:** The hub's teller followed splits, but a bank learns of payments, funds and IDs only from the ledger beside it. So did its queues and payrolls.
- **Fix:** The hub uses the escrow's `home_teller`, which refuses such a debit as `not_allowed`. A restored bank gives an error, not `null`, for an account that its ledger lacks.
- **Cost:** A split-off ledger needs a bank of its own, admitted under its own name. A hub pays only once its escrow is upgraded. After a restore, a look-up that finds nothing makes one more local call.
- **Test:** `a_bank_neither_pays_from_nor_speaks_for_an_account_that_was_split_off`, which failed before the fix.
