# Orders stayed pending once their call was cancelled or had trapped
- **Found by:** Case banks/11, and reading its cause.
- **Showed as:** A payroll's rows stayed `pending` after `vatkeep vat cancel`, and could not be corrected.
- **Cause:** Only a lot's own call passes on the hub's answer. With that gone, the bank went on waiting for it, and so never asked the hub again.
- **Fix:** Cancelling `pay_rows` lets its rows go, in doubt. Any lot's are let go once its call is overdue, also those that an earlier version left. A probe of the hub then tells.
- **Also:** If a list traps the hub's first crank, its orders are sent one by one. They used to fail, and their repeats could form the same list.
- **Cost:** One look-up in each of the bank's rounds, and for each order that is sent alone.
- **Tests:** In `bank_rules.rs`: `rows_that_never_left_can_be_corrected_once_their_call_is_cancelled`, `orders_whose_trip_has_trapped_are_not_pending_for_good` and `a_list_that_traps_the_hub_is_sent_one_by_one`.
