# The Rust client read a `$map` in a flattened or untagged type as another value
- **Found by:** the independent test of the clients (case vats/783).
- **How it showed:** A map with tuple keys in a flattened `Option` was `None`, and in an untagged enum gave a later variant. An infinite float did the same.
- **Cause:** Serde buffers such a value before it knows the type, and takes the failure to read the form for a mismatch.
- **Fix:** A `$map` or `$float` in that buffer is `BadResult`.
- **Test:** `a_special_form_whose_type_serde_hides_is_not_read_as_nothing` in crates/api/tests/values.rs.
- **Cost:** It is refused even if the type would have ignored it, or held it in a `Value`.
- **Integer keys** were [fixed later](rust-client-misread-keys-and-numbers.md).
