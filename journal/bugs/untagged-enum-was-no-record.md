# An untagged enum that was no record was stored as another variant

- **Found by:** the review of the fixes to vats (row 2.6).
- **How it showed:** `Cents(5)` was confirmed, and read as `Euros(5)`.
- **Cause:** Both variants make the same calls on the serializer, which is given no sized type to take a discriminant of. Only `#[record]` can report the variant.
- **Fix:** A deploy or an upgrade reads each stored type that is no record from nothing, once for each field and variant. An untagged enum shows itself by
  asking for serde's copy of the value, and the vat is refused, naming the place.
- **Left:** A step's result and a `tail!`'s arguments are in no schema. Nor can the search see into serde's copy of a tagged or flattened type that is no record.
  No rule cures those and spares sound programs:
  - A writer sees the same calls from such an enum as from a transparent newtype, and only unsized types, which have no discriminant.
  - Within serde's copy, a reader sees nothing if the first variant fits. To be safe there, every type that is no record would have to be refused, a `Duration` too.
  - Elsewhere it sees the request for a copy. But so it does from a `deserialize_with` function that takes a number or text by way of an untagged enum, and keeps none.
    A trap there would stop sound vats in the middle of a call, where no place can be excused.
  - A reader could note the sized types that ask, for the writer to know by type ID. That needs an unsafe cast, and misses an enum in an `Option`, a `Box` or a copy.
  - The bytes of the value and of its copy differ in padding and pointers.
- **Test:** `an_untagged_enum_that_is_no_record_cannot_be_stored` in crates/testkit/tests/sdk/schemas/misreads.rs;
  `known_issue_an_untagged_enum_that_is_no_record_changes_its_variant_in_a_steps_result` in crates/testkit/tests/sdk/values.rs.
- **Cost:** A sound untagged enum of another crate needs `Vat::UNCHECKED`. The search knows serde's copier by its name, which the test pins.
- **Since 0.6.0:** [A design](../same-values.md) has replaced this guard and its tests, and closes what it left.
