# The Rust client rounded a number within a tagged, untagged or flattened type

- **How it showed:** 2^53 + 1 was read as the `f64` 2^53, and 1e300 as an infinite `f32`.
- **Cause:** Serde copies such a value to a buffer, and later casts from it. That makes no error, so the reader saw nothing.
- **Fix:** For each buffered number that an `f32` cannot hold, the value is read again with a stand-in there that no type takes. The errors name each type that
  was offered it. If one is a float that would round, the result is `BadResult`, unless the errors of the real reading show that it ended before that type.
  Long lists and maps are cut down for those readings, and grow again if serde misses a part.
- **Rejected:** Refusing every such number would refuse a `u64` of 16,777,217. Writing the value out to compare it, as the SDK [compares copies](../same-values.md), needs `Serialize` of
  every result. One reading with every stand-in stops at the first.
- **Tests:** `a_float_whose_type_serde_hides_is_not_rounded` and the two after it, in crates/api/tests/values.rs.
- **Cost:** One more reading of a number's row. `Json::decode` no longer lends. In an untagged enum, a number may be refused for a variant that was not chosen.
- **Not seen:** Some cases of [two flattened fields that take one number](rust-client-rounded-behind-a-flattened-value.md). A cast in a type's own code is that type's doing: it is given the exact number.
