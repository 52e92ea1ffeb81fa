# A retired kernel whose key had been withdrawn first was never told
- **Found by:** the independent test of admitted faults (admitted/19).
- **How it showed:** Its calls stayed open, with no cut.
- **Cause:** Only the keys that it had at its retirement passed TLS to be told.
- **Fix:** The roster remembers whose each withdrawn key was, and all of a retired member's pass.
- **What is left:** A kernel that cannot dial, and a key that 0.6 withdrew outside a charter.
- **Cost:** A thief with such a key can cost the kernel a handshake, and learn of the retirement.
- **Test:** `a_kernel_whose_key_was_withdrawn_before_its_retirement_is_told_of_that` in crates/cli/tests/commands/operators.rs. It was seen to fail without the fix.
