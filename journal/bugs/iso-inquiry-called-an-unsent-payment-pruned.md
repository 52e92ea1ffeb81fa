# An inquiry called a payment pruned that had yet to come
- **Found by:** an independent test, before any release. The [fix of E33](iso-inquiry-denied-a-repeat.md) had caused it.
- **How it showed:** At a bank that had pruned a day, an inquiry with a header and no date got 410. The payment was then sent, and paid.
- **Cause:** The search for a repeat's first header goes five days back, and every ID of a pruned day is too old, whether or not it was used.
- **Fix:** That search counted only payments that the bank still had, which left E33. It is now gone, and such an inquiry gets 409.
- **Test:** `an_inquiry_with_no_date_neither_denies_a_pruned_payment_nor_calls_an_unsent_one_pruned` in crates/cli/tests/commands/iso20022.rs.
- **Cost:** Such an inquiry must give a date.
