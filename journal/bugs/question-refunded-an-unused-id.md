# A hub's question refunded a split-off account's unused ID
- **Found by:** the independent reading of the fix for orders from split-off accounts.
- **How it showed:** A first `pay` from an `unlimited` split-off account was `refunded` as `refunded_before`, not `not_allowed`. No bank could then pay that ID.
- **Cause:** The hub asked about the ID by a void that was meant to be short of funds. A ledger that declined it for another reason kept a refund.
- **Fix:** The hub calls the escrow's `split_off_id_state`, which only reads. The ledger answers only for accounts that the escrow may debit.
- **Cost:** Such an order is `ledger_unavailable` until the split-off ledger is upgraded and answers.
- **Test:** `a_refused_debit_of_a_split_off_account_leaves_its_id_unused`, which failed before the fix.
