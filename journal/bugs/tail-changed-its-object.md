# `tail` went on with another object

- **Found by:** the independent test of TypeScript vats (typescript/04).
- **How it showed:** Bob's instalments were charged to Ann, whose method had begun them.
- **Cause:** `tail` got only the function, which objects of one class share.
- **Fix:** The builder passes the object too. If the source does not show it, and the call has taken that method from
  another object, `tail` traps.
- **Cost:** None.
- **Test:** `a_tail_goes_on_with_the_object_whose_method_it_names` in crates/typescript/tests/typescript/calls.rs. It
  failed without the fix.
