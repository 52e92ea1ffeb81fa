# A long value of a `when` froze the money
- **Found by:** the independent test of money (case money/14; row 1.11).
- **How it showed:** A `when` that was fulfilled with a list of 400 KB ran the escrow out of fuel at every try, with the
  holds open.
- **Cause:** The escrow walked the value, which it never needs.
- **Fix:** It waits on a type whose reader fails at once, and tells fulfilment from rejection by the kernel's code.
- **Test:** `the_value_of_a_condition_is_not_read_however_long` in vats/settlement/tests/settlement/waiting.rs.
- **Cost:** None.
