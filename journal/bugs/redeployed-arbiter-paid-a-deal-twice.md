# An arbiter that was deployed anew paid a deal twice
- **Found by:** the independent test of the money fixes (case money/581).
- **How it showed:** The arbiter's kernel was restored or emptied. Its desk had broken, so another arbiter was deployed, and a repeated deal was paid again.
- **Cause:** Settlements' IDs are keyed by the arbiter's fingerprint. It could take neither a new desk nor a lost one's key.
- **Fix:** It has `connect`, `key` and `replace`. Where one may have been lost, a new one opens no deal until `replace` or `never_restored`.
- **Test:** `a_restored_arbiter_takes_a_new_desk_and_still_knows_a_repeat` and the test after it, in examples/arbiter/tests/three_days.rs.
- **Cost:** Four methods and an alarm, and the operator must keep the key. Still open: at a kernel with a new ID, nothing tells an arbiter that it replaces
  one. The escrow would have to know arbiters by name, as a ledger knows escrows; that has not been tried.
