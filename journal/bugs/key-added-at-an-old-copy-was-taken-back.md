# In a rolling upgrade, a key that was added again at a 0.4.0 copy was taken back
- **Found by:** a test of the fix in withdrawal-not-recorded.md (case copies/45).
- **How it showed:** `--add-key` succeeded, and all three copies refused the key.
- **Cause:** 0.4.0 drops a withdrawal's mark, so its admission looked like one that had not seen the withdrawal.
- **Fix:** The mark is the withdrawal's version, which leaps ahead at random. An admission with the very next version has seen it.
  After two withdrawals of one key that did not know of each other, only an upgraded copy can add it again.
- **Test:** `a_copy_of_release_0_4_brings_a_key_back_only_if_it_had_seen_the_withdrawal` in crates/node/src/roster/amendments.rs.
- **Cost:** A mark has 17 random bits, not 32.
