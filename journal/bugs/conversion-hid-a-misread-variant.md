# A conversion hid a misread variant
- **Found by:** the independent test of the core, the SDKs and the clients.
- **How it showed:** A Rust vat sent 1299 cents, and 1200 arrived.
- **Cause:** [An earlier fix](masked-field-passed-for-a-misread-variant.md) let a field differ from its copy if its type had no variants. They may be in a `from` or a `deserialize_with`.
- **Fix:** A field that is read by a conversion must equal its copy.
- **Cost:** Within a tagged or untagged type, a `with` that loses precision on purpose traps, as it did in 0.6.
- **Test:** `a_variant_that_is_misread_on_the_way_to_a_field_is_not_sent` in crates/testkit/tests/sdk/messages.rs, seen to fail without the fix.
