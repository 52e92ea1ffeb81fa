# A repeat without `id_per_payer` was listed again
- **Found by:** the independent test of suspicions (suspicions/33).
- **How it showed:** `outcomes` had two rows for one payment.
- **Cause:** The two tries have different keys.
- **Fix:** A try that repeats the legs and outcome under the other key gets no row.
- **Cost:** A lookup for each refund.
- **Test:** `a_settlement_is_listed_once_whether_or_not_its_repeat_has_id_per_payer`. It was seen to fail without the fix.

## Again, after a prune
- **Found by:** bursts of settlements beside a back office that pruned. Version 0.7 has it too.
- **Cause:** Only its payer's ledger judges a dated ID with `id_per_payer`, so an escrow that had forgotten one took its repeat and listed that.
- **Fix:** A repeat whose date is among the forgotten gets no row, as for any other ID. A ledger does not say which escrow refunded an ID, so such a repeat of another escrow's refund has its row only there.
- **Test:** `a_repeat_of_a_payers_own_id_is_not_listed_again_once_the_escrow_has_forgotten_it`. It was seen to fail without the fix.
