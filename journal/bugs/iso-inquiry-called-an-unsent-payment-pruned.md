# An inquiry called a payment pruned that had yet to come
- **Found by:** an independent test, before any release. The [fix of E33](iso-inquiry-denied-a-repeat.md) had caused it.
- **How it showed:** At a bank that had pruned a day, an inquiry with a header and no date got 410. The payment was then sent, and paid.
- **Cause:** The search for a repeat's first header goes five days back, and every ID of a pruned day is too old, whether or not it was used.
- **Fix:** That search counts only payments that the bank still has. So E33 remains for one that has been pruned since its repeat.
- **Test:** `a_payment_that_has_yet_to_come_is_not_taken_for_one_of_a_pruned_day` in crates/cli/tests/commands/iso20022.rs.
