# One reference kept `apply` from making all the rest
- **Found by:** the independent test of operators' tools (cases operator/340 and operator/344).
- **How it showed:** Two restored kernels each failed on the other's old reference, and neither wrote its new one. With a peer away, `apply` was
  silent for 90 s, and then failed.
- **Cause:** A reference that had broken, and a call that had not ended, were errors.
- **Fix:** Both are things that `apply` waits for: it goes on with the rest, and exits with 3. It gives a call 20 s, and the next `apply` takes
  that call up under the same key.
- **Test:** `a_reference_that_has_broken_or_a_peer_that_is_away_is_waited_for_and_holds_up_nothing_else` in crates/cli/tests/commands/reapply.rs.
- **Cost:** A call that takes over 20 s needs a second `apply`.
