# A method that returned `Err` was committed if its type was an alias

- **Found by:** the independent test of vats (case vats/21; row 1.12).
- **How it showed:** A transfer that failed after its debit answered 200 with `{"Err": ..}`, and the debit stayed.
- **Cause:** `#[methods]` knew a `Result`, and a `Promise`, by its spelling.
- **Fix:** The compiler decides by the type, for the dispatcher and the stubs alike.
- **Test:** `an_error_rolls_back_however_its_type_is_spelt` in crates/testkit/tests/sdk/mistakes.rs.
- **Cost:** Once rebuilt, such a method answers with its value, not `{"Ok": value}`.
