# A repeat of a pending payment brought its own deadline
- **Found by:** An independent test, as a lead from reading.
- **Showed as:** A payment was made after its deadline, if it was repeated with another `name`, by alias in place of its number, or with `queue`.
- **Cause:** Only a repeat that was spelt the same kept the stored order.
- **Fix:** Any repeat with the same payee and amount keeps the first deadline.
- **Cost:** None.
- **Test:** `bank_rules::a_repeat_keeps_the_first_deadline_however_it_names_its_payee`.
