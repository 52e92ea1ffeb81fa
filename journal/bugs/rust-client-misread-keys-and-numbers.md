# The Rust client read a map with integer keys as `None`, and rounded or refused numbers

- **How it showed:** In a flattened `Option` such a map was `None`, and in an untagged enum a laxer variant. With `serde_json/arbitrary_precision` no float could
  be read. An `f32`, an `f64` and a `Value` rounded what they could not hold.
- **Cause:** Serde buffers those values with their keys as text, and drops the error that follows. Numbers came by `serde_json`'s `deserialize_any`, which its features change.
- **Fix:** The reader has its own error type, so it sees that error being made, and fails with `BadResult`. It reads each number from its text.
- **Rejected:** Refusing every buffered key of digits would refuse maps that are keyed by account numbers as text. Reading again with integers for keys is unsafe,
  since serde takes an integer for the place of a struct's field.
- **Tests:** `a_map_with_integer_keys_whose_type_serde_hides_is_not_read_as_something_else` and `a_number_is_read_exactly_or_not_at_all`. CI also runs their file with that feature on.
- **Cost:** A `Value` or a buffered value is scanned once for each level.
