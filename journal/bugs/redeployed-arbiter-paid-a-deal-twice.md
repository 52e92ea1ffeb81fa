# An arbiter that was deployed anew paid a deal twice
- **Found by:** the independent test of the money fixes (case money/581).
- **How it showed:** The arbiter's kernel was restored or emptied. Its desk had broken, so another arbiter was deployed, and a repeated deal was paid again.
- **Cause:** Settlements' IDs are keyed by the arbiter's fingerprint. It could take neither a new desk nor a lost one's key.
- **Fix:** It has `connect`, `key` and `replace`. Where one may have been lost, a new one opens no deal until `replace` or `never_restored`.
  A kernel with a new ID knows of no loss, nor does a backup from before `replace` (case money/661), so an arbiter that has no deal first asks whether its escrow may ever have had a `when`.
- **Test:** `a_restored_arbiter_takes_a_new_desk_and_still_knows_a_repeat` and the tests after it, in vats/arbiter/tests/three_days.rs.
- **Cost:** Four methods and an alarm, and the operator must keep the key. A second arbiter needs one call. A desk has one more method, and the
  escrow counts its settlements that have a `when`.
