# 1e300 arrived as an infinite `f32`

- **Found by:** the independent test of the core and the SDKs.
- **How it showed:** An argument changed in silence.
- **Cause:** Serde casts any float.
- **Fix:** A finite number that does not fit is refused.
- **Left:** Within an internally tagged, untagged or flattened type, serde reads from its own buffer, and still casts.
- **Cost:** None.
- **Test:** `a_number_too_large_for_an_f32_is_refused` in crates/testkit/tests/sdk/messages.rs. It failed without the
  fix.
