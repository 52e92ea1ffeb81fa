# The Rust client rounded a number that a flattened `Value` had taken first

- **Found by:** the known issues.
- **How it showed:** A type with a flattened map of `Value`, and then a flattened struct with an `f64`, read 2^53 + 1 as 2^53.
- **Cause:** A flattened map leaves its entries to the next flattened field. It refused the stand-in, which ended the trial before the float was offered it.
- **Fix:** Where `Value` refuses the stand-in, there is a second trial with text, which `Value` takes and no number does.
- **Cost:** A third reading of such a row.
- **Test:** `a_number_that_a_flattened_value_takes_first_is_still_read_exactly` in crates/api/tests/values.rs, seen to fail without the fix.
- **Not fixed:** The first field may be an integer or an `f64`. A float then accepts every input that the first accepts, and serde reads its buffer without calling the reader. So no input tells that type from one without the second field. Three ways are left, and none was built. To refuse for both types would refuse 16,777,217 in every flattened map or enum. To write the result out and compare it needs `Serialize` of every result type, so most programs would stop compiling, and it misses a field that is not written. The processor's flag for an inexact result is unspecified in Rust. It stays a known issue.
