# A call of a vat's own `grant_as` published its object

- **Found by:** the independent test of the core and the SDKs.
- **How it showed:** Another member's vat withdrew from an account.
- **Cause:** The names that `#[methods]` refuses lacked `grant_as`, `object` and `wake_on_restore`.
- **Fix:** They are refused, and a test compares the list with the SDK's source.
- **Cost:** A public method with such a name must be renamed.
- **Test:** `every_method_of_a_reference_or_a_promise_is_taken` in crates/sdk-macros/src/methods.rs. It failed without
  the fix.
