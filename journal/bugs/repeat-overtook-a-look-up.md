# A repeat overtook a look-up, and brought its own deadline
- **Found by:** An independent test, case answers/01.
- **Showed as:** An order to an alias was repeated while the hub was away, with a later deadline or none. It was paid after its first deadline.
- **Cause:** Only a stored order passed its deadline on, and an order is stored only once its payee is known.
- **Fix:** The bank keeps the first deadline while any call is taking the order. A repeat of the same amount gets that, or its own if that is earlier.
- **Cost:** One short-lived row for an order that has a deadline and leaves the batched path.
- **Test:** `bank_rules::a_repeat_that_overtakes_a_look_up_keeps_the_first_deadline`.
