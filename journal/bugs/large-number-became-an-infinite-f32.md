# 1e300 arrived as an infinite `f32`

- **Found by:** the independent test of the core and the SDKs.
- **How it showed:** An argument changed in silence.
- **Cause:** Serde casts any float.
- **Fix:** A finite number that does not fit is refused.
  Within a tagged, untagged or flattened type, serde casts from its own buffer. So a message is read again for each such number, with a stand-in that an `f32` refuses by name.
- **Left:** [The second of two flattened fields that take one number](rust-client-rounded-behind-a-flattened-value.md).
- **Cost:** One more reading of the row of each buffered number past 3.4e38, so a message with many thousands may run out of fuel. In an untagged enum, one may be refused for a variant that was not chosen.
- **Test:** `a_number_too_large_for_an_f32_is_refused` and the next in crates/testkit/tests/sdk/messages.rs, and `a_buffered_number_is_refused_only_if_an_f32_would_overflow` in crates/sdk/tests/cbor.rs. Each failed without its fix.
- **Its own fault:** The independent test of this fix found that it also refuses for an untagged variant that serde tried and did not choose, and that 400 such numbers in short lists run out of fuel. Serde does not say which variant it chose. The fix stays, since a wrong number is worse than a refusal, and that is a known issue.
