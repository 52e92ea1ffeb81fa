# A member's removal hid the withdrawal of its key

- **Found by:** the independent test of the fix in key-added-at-an-old-copy-was-taken-back.md (case core/206). No release has it.
- **How it showed:** a key was withdrawn at a copy that was cut off, and its member removed at another. A roster that listed the member again admitted the key, half of the time.
- **Cause:** each of the two drew a random version, and the higher won.
- **Fix:** when copies merge, a withdrawal that no admission has seen beats a removal, whatever their versions.
- **Test:** `a_removal_that_has_not_seen_a_withdrawal_does_not_let_the_key_return_with_its_member` in crates/node/src/roster/amendments.rs.
- **Cost:** None.
