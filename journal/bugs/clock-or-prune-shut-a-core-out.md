# A wrong clock or a short `keep_for` shut a core out
- **Found by:** cases clients/06 and user/08.
- **How it showed:** After a clock was ahead for two seconds, or after a prune with `keep_for` under a day, every new payment was refused for the rest of the day.
- **Cause:** To release one offer, the bank had its ledger refuse every earlier deadline. Retries were filed by the wrong clock. An ISO 20022 payment's ID is dated at midnight, which one forgotten ID put behind the ledger's floor.
- **Fix:** The ledger bars just that payment. No retry is filed over 10 s ahead, so one that seems to be is due. UUIDs that are dated at midnight have a floor of their own, which stays two days behind.
- **Test:** `a_wrong_clock_holds_up_nothing_once_it_is_right` and `a_short_keep_for_refuses_no_new_id_that_is_dated_at_its_days_start` in vats/payments/tests/payments/core_rules.rs.
- **Cost:** With `keep_for` under two days, a ledger keeps the keys of such IDs for good, as it does undated ones.
