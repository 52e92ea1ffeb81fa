# The Rust client rounded a number that a flattened `Value` had taken first

- **Found by:** the known issues.
- **How it showed:** A type with a flattened map of `Value`, and then a flattened struct with an `f64`, read 2^53 + 1 as 2^53.
- **Cause:** A flattened map leaves its entries to the next flattened field. It refused the stand-in, which ended the trial before the float was offered it.
- **Fix:** Where `Value` refuses the stand-in, there is a second trial with text, which `Value` takes and no number does.
- **Cost:** A third reading of such a row.
- **Test:** `a_number_that_a_flattened_value_takes_first_is_still_read_exactly` in crates/api/tests/values.rs, seen to fail without the fix.
- **A first field of integers or `f64`s:** A float then accepts every input that the first accepts, and serde reads its buffer without calling the reader. So no input tells that type from one without the second field, and both are refused: a number that a flattened map or enum takes must be one that every float holds. To write the result out and compare it needs `Serialize` of every result type, and the processor's flag for an inexact result is unspecified in Rust.
- **Telling them from a struct,** which takes its entries away and so is safe: only a map is offered a repeated entry, and only a map or an enum trips over a key that is no text. The repeat alone was not enough, since an enum's variant says "duplicate field" as a struct does. It costs up to four more readings of an excerpt for each such number, and one for each map around it within an enum.
- **Test:** `a_number_that_a_flattened_map_or_enum_leaves_to_the_next_field_must_fit_every_float`, whose first case was the expected failure, and `the_forms_that_the_refusal_names_take_any_amount`.
- **Not fixed:** Three first fields look like a flattened struct in all of these trials: an enum after another flattened map or enum, an enum that is flattened within a tagged or untagged one, and a struct that has a flattened field of its own. In each, the key that is no text is refused before the number is reached, as it is when a plain struct stands there. To refuse them would refuse large amounts in such structs.
