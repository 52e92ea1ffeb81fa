# A repeat without `id_per_payer` was listed again
- **Found by:** the independent test of suspicions (suspicions/33).
- **How it showed:** `outcomes` had two rows for one payment.
- **Cause:** The two tries have different keys.
- **Fix:** A try that repeats the legs and outcome under the other key gets no row.
- **Cost:** A lookup for each refund.
- **Test:** `a_settlement_is_listed_once_whether_or_not_its_repeat_has_id_per_payer`. It was seen to fail without the fix.
