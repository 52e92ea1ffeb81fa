# A repeated return paid back a later payment
- **Found by:** an independent test (cases banks/04 and banks/05).
- **How it showed:** A return named its payment only by an ID or a `TxId`. Another payment then came under that, and the very same return paid that one back too.
- **Cause:** What the return named changed with time: the first line had been pruned, or had left the five days that the worker counted from its own clock.
- **Fix:** The worker counts from the message's own date. A bank refuses a return with no `payer` while it has that part of a return to any other payer under the ID, as `paid_before` if that was paid.
- **What that missed:** A second independent test (cases refunds/01 and refunds/02) restored the bank, which then had only the return's line, so lines are now indexed by part too. It also renewed the message's own date, and pruned the first payment. So the worker looks for the `RtrId` among other days' returns.
- **What it broke:** The first return of an ID that shared 100 bytes with a returned one's got `paid_before` (case refunds/05). For a long ID the other part's root is now worked out again: `long_ids_that_begin_alike_are_each_returned_once_at_a_bank_that_has_pruned`.
- **Tests:** `a_repeat_with_no_payer_returns_no_later_payment_under_that_id`, in `returns.rs`; `a_return_that_gives_no_date_goes_by_its_own_and_not_by_the_day_on_which_it_comes`.
- **Cost:** At a bank that has pruned, one more search for each return with no `payer`. An index entry for each return, and 16 look-ups for each identifier of a pacs.004 with no date.
- **Once the first return was pruned too** (E40), its repeat was the very call that would rightly return the later payment. So the bank now keeps each return's ID, payee and end when it prunes that, or reads its line with no order.
  That is a row for ever, as the ledger has for its ID. To ask for `payer` at every bank that has pruned would need no row, but would break each caller that gives none.
  `a_repeat_with_no_payer_returns_no_later_payment_once_its_first_return_is_pruned` failed before.
- **A pacs.004 still did so** (an independent test, case payers/01): two banks paid under one `TxId`, and the first payment was pruned. The worker names the payer that it finds, so the bank's check did not run, and its own left out that ID.
  It now checks every return that has no key, against all payers' parts and the pruned ones. That is one more look-up for each identifier. The test is `a_repeated_return_pays_back_no_other_banks_payment_whatever_is_pruned`.
- **Many like returns hid the first** (case payers/04): the check passed after 32 of other accounts or long IDs. It now goes through all that it has read, and asks for the `payer` if a list was cut short at 200. `no_number_of_like_returns_hides_the_one_that_a_repeat_is_of` failed before.
- **What those broke or missed** (an independent test, cases last-banks/03 and last-banks/01): Past 200, the repeat of a paid return was refused too, with no code. A part that has been sent now gets its answer.
  And a return that earlier code had only as a recovered line left no row, so pruning that line now writes one: `a_return_that_an_earlier_bank_had_only_as_a_line_is_remembered`.
- **What is left:** Returns that earlier code pruned, or that a new bank vat never read, or read under earlier code (E40). The ledger has only their IDs' hashes, which cover a payer that the call does not name, so no record can be found.
  By reading, also an ID of over 96 bytes whose payer the hub calls otherwise than the line did. And a pacs.004 with no date whose own is renewed by over ten days.
