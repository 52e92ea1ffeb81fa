# A repeated return paid back a later payment
- **Found by:** an independent test (cases banks/04 and banks/05).
- **How it showed:** A return named its payment only by an ID or a `TxId`. Another payment then came under that, and the very same return paid that one back too.
- **Cause:** What the return named changed with time: the first line had been pruned, or had left the five days that the worker counted from its own clock.
- **Fix:** The worker counts from the message's own date. A bank refuses a return with no `payer` while it has that part of a return to any other payer under the ID, as `paid_before` if that was paid.
- **What that missed:** A second independent test (cases refunds/01 and refunds/02) restored the bank, which then had only the return's line, so lines are now indexed by part too. It also renewed the message's own date, and pruned the first payment. So the worker looks for the `RtrId` among other days' returns.
- **What it broke:** The first return of an ID that shared 100 bytes with a returned one's got `paid_before` (case refunds/05). For a long ID the other part's root is now worked out again: `long_ids_that_begin_alike_are_each_returned_once_at_a_bank_that_has_pruned`.
- **Tests:** `a_repeat_with_no_payer_returns_no_later_payment_under_that_id`, in `returns.rs`; `a_return_that_gives_no_date_goes_by_its_own_and_not_by_the_day_on_which_it_comes`.
- **Cost:** At a bank that has pruned, one more search for each return with no `payer`. An index entry for each return, and 16 look-ups for each identifier of a pacs.004 with no date.
- **What is left:** Once the first return is pruned too, its repeat is the very call that would rightly return the later payment (E40). So is a pacs.004 with no date whose own is renewed by over ten days.
