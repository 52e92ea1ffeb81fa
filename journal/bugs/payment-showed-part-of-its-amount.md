# `payment` showed part of an amount
- **Found by:** reading.
- **How it showed:** A settlement debited one account in many legs. `payment` called it committed with the sum of some, and later with all.
- **Cause:** The bank takes its ledger's lines in slices, and answered from those that it had.
- **Fix:** An answer that rests on lines alone waits for one more reading.
- **Test:** `a_payment_that_only_its_lines_tell_of_is_never_shown_with_part_of_its_amount`, in `answers.rs`.
- **Cost:** That reading, for a payment whose order the bank lacks.
