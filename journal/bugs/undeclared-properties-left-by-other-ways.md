# Undeclared properties still left a vat

- **Found by:** the independent test of the core and the SDKs.
- **How it showed:** A client got a PIN, and an account's reference.
- **Cause:** `Frozen` was unknown, and a result of an unknown type was not cut. A returned promise was trusted to hold
  only what its interface declared. A call that was taken over forgot its result's type. `Omit` of a union and `Pick` of
  a `Record` kept too much.
- **Fix:** A public method's stated result must be checkable, or the build fails. A returned promise of data is awaited
  and cut, unless this call opened it; its rejection passes unchanged. A `tail` saves the name of the first method to
  state the type. A promise within a message traps if its type is wider than the one declared.
- **Left:** A promise within a message, or one given to a `Resolver`, gives all that another vat really returned.
  Awaiting it would hold up the message, perhaps for ever. A hidden call to cut it could be refused by backpressure, and
  so report `did_not_run` for a call that ran. Neither was built.
- **Cost:** A call that forwards a promise of data is suspended until that settles.
- **Test:** `a_result_is_cut_however_its_type_is_written_and_wherever_it_came_from` and
  `a_call_that_is_taken_over_keeps_its_first_methods_result_type` in crates/typescript/tests/typescript/results.rs. They
  failed without the fix.
