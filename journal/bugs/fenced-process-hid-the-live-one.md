# A fenced process won every dial, and hid the sound one at the member's other address
- **Found by:** the independent test of the core (case core/62).
- **How it showed:** A call to a sound kernel stayed open, and the kernel was given up.
- **Cause:** The first address to finish TLS won, and a fenced process refuses only afterwards.
- **Fix:** An address whose connection ended before it was a link counts next time only if no other answers soon.
- **Test:** `a_process_that_proves_a_members_key_and_gives_no_link_does_not_hide_its_other_address` in
  crates/cli/tests/node/addresses.rs.
- **Cost:** After a refused greeting, the next dial takes up to 1.6 s longer if another of the member's addresses is silent.
