# A plain write was confirmed, and its object could never be read
- **Found by:** the independent test of the SDK's fixes (case vats/565).
- **How it showed:** After a field was set to 400,000 empty seats, every call of the object ran out of memory.
- **Cause:** Plain records had stopped being read back. Serde grows a list of over 1 MiB by doubling, so its reader needed more memory than its writer.
- **Fix:** Such a list proves nothing, and its record is read back.
- **Test:** `only_a_value_that_is_shown_to_come_back_is_spared_the_reading` in crates/testkit/tests/sdk/plain.rs.
- **Cost:** Those records are read back again.
