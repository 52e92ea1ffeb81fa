# A number under `deserialize_with` was widened past what serde can read
- **Found by:** the independent test of the SDK's fixes (case vats/623).
- **How it showed:** A `u64` in a tagged record became a `u128`. The upgrade was accepted, and every old object trapped when it was read.
- **Cause:** Only the check of the new code alone refused 128 bits within serde's copy, and that spares what a function makes, since it may read the number as text.
- **Fix:** Within the copy, such a widening is a change of type like any other.
- **Test:** `a_number_under_a_function_is_not_widened_past_what_serde_can_copy` in crates/testkit/tests/sdk/schemas/misreads.rs.
- **Cost:** If the function does read text, the widening needs `Vat::UNCHECKED`.
