# Payments came back to the wrong mandate
- **Found by:** the independent test of recovery (recovery/16).
- **How it showed:** A ledger was restored from before its `enrol`. Its payments returned to the backup's mandate, so a newer one's limit could be used again.
- **Cause:** With no directory it took books at once, before a later `enrol` gave back its mandates.
- **Fix:** A ledger takes no book until its directory or its operator has vouched for its log.
- **Cost:** A ledger with no directory fetches its settlements only after `open_without`. Three tests of a closed ledger that has its book now enrol it.
- **Test:** `a_ledger_takes_no_book_before_a_late_enrol_has_given_back_its_mandates` in vats/settlement/tests/settlement/gate.rs, which failed before the
  fix.
