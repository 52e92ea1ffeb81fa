# A float argument of 1e19 or more was refused

- **Found by:** the independent tests of vats (case leads/50; row 2.6).
- **How it showed:** `BadArguments` for 10000000000000000000, which is how JavaScript writes that number.
- **Cause:** Only a signed 64-bit integer was read as a float. Likewise, a 128-bit key was not read in the quotes that
  JSON gives it.
- **Fix:** Any integer is read as a float, and a quoted key at any width.
- **Test:** `any_integer_is_read_as_a_float_and_a_wide_one_as_a_quoted_key` in crates/sdk/tests/cbor.rs.
- **Cost:** None.
