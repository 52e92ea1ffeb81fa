# A map key failed below its stated limit

- **Found by:** the independent tests (case vats/19; row 4.4).
- **How it showed:** 1,024 letters, or 512 zero bytes, trapped.
- **Cause:** The limit was applied to the encoded key.
- **Fix:** The SDK counts the key's own bytes, and the kernel allows for its encoding.
- **Test:** `a_key_may_have_1024_bytes_whatever_they_are` in crates/testkit/tests/sdk/objects.rs.
- **Cost:** None.
