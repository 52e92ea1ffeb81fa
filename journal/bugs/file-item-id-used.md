# A file's item was wrongly `id_used`
- **Found by:** the review of admitted limits and the independent test of money (admitted/28, money/09).
- **How it showed:** Another customer's settlement, or the item's own with its legs swapped, barred it.
- **Cause:** The ID was looked up with no payer, and legs were compared in order.
- **Fix:** Legs are sorted. An item whose ID is taken uses `id_per_payer`, and its ledger judges. Plain `settle` still shares IDs, since `status` names no payer.
- **Cost:** None.
- **Test:** `another_payers_settlement_uses_up_no_id_of_a_file`. It was seen to fail without the fix.
