# The Rust client read a number that did not fit as nothing

- **Found by:** the independent test of admitted faults (admitted/41).
- **How it showed:** With 3,000,000,000 on hold, a flattened `Option` whose `held` was an `i32` was `None`.
- **Cause:** Serde drops an error within a flattened `Option`, and within an untagged enum that has a variant without the field.
- **Fix:** A number that some type refused is read again with the stand-in of [the check for rounding](rust-client-rounded-a-hidden-float.md). If every type that is offered it had refused the real number, none took it, and the result is `BadResult`. To refuse at any dropped error would have refused most untagged enums.
- **Cost:** One more reading of such a number's row. A variant that ignores a number which another variant refused is now `BadResult`. A field that is missing, or is no number, still gives `None`.
- **Test:** `a_number_that_its_hidden_type_cannot_hold_is_not_read_as_nothing` in crates/api/tests/values.rs, seen to fail without the fix.
