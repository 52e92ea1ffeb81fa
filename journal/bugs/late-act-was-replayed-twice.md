# A backup of a closed party undid later changes
- **Found by:** the independent test of recovery (recovery/15).
- **How it showed:** A ledger that had been disconnected was connected again.
- **Cause:** An act at a closed party joins the log at the opening. The backup still had it waiting, so it was done again after all the others.
- **Fix:** Each such act ends in random bytes, which readers ignore. One that the fetched log has waits no more.
- **Cost:** Eight bytes for each such act.
- **Test:** `what_was_done_at_a_closed_party_is_replayed_only_in_its_place` in vats/settlement/tests/settlement/gate.rs, which failed before the
  fix.
